// Package httpapi serves feeddb's HTTP interface, which docs/api.md describes.
package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
)

const (
	// bufferBytes lets a usual answer take one system call. It also limits the headers.
	bufferBytes          = 16 << 10
	maxActiveRequests    = 1 << 16
	acceptRetryInterval  = 100 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
	ioTimeout            = time.Minute
	// idleTimeout exceeds that of load balancers, of which Google Cloud's has the longest fixed one, 600 s.
	idleTimeout = 11 * time.Minute
	// maxPooledBodyBytes is the largest body whose buffer and parser are reused, so that pools do not retain large buffers.
	maxPooledBodyBytes = 1 << 20
)

// Options are the dependencies of a Server.
type Options struct {
	Router   *router.Router  // Nil on a node without the router role.
	Loop     *eventloop.Loop // Optional.
	TLS      *tls.Config     // Optional.
	Ready    func() error    // Answers /readyz.
	Registry prometheus.Gatherer
	// Authorize, if set, runs before every handler, and refuses the request by returning an error.
	Authorize func(header *fasthttp.RequestHeader, required security.Permission) *api.Error
	Logger    *slog.Logger
}

// Server is the HTTP server of one node.
type Server struct {
	Options
	server         fasthttp.Server
	routes         atomic.Pointer[[]route]
	parkedWrites   *parkedWrites
	admitRead      func(routerWait time.Duration) *api.Error // That of Router.
	drain          drainState
	handshakes     *concurrency.ThrottledQueue
	hostWindows    handshakeWindows
	bodyBudget     bodyBudget
	valueLimiter   valueLimiter
	retentionClock retentionClock
	exportCount    atomic.Int32 // Of the responses in progress.
	// serving is done from the start of Shutdown.
	serving     context.Context
	stopServing context.CancelFunc
	connections sync.Map // Its keys are the open *connection values.
	answers     sync.Map // Its keys are the *answerMemory values of the responses in progress.

	incompleteRequests    incompleteRequests
	maxIncompleteRequests atomic.Int64
}

// New returns a Server that is ready for Serve.
func New(options Options) *Server {
	s := &Server{Options: options, valueLimiter: newValueLimiter(valueWaitTimeout)}
	s.routes.Store(&builtInRoutes)
	s.AddRoutes(listDiagnosticRoutes(options.Registry)...)
	s.bodyBudget = bodyBudget{limitBytes: maxReservedBytes, incomplete: map[*upload]struct{}{}}
	if options.Router != nil {
		s.bodyBudget.limitBytes = computeBodyLimit(options.Router.MemoryLimitBytes)
		s.admitRead = options.Router.AdmitRead
		s.parkedWrites = &parkedWrites{loop: options.Loop, countWaiting: options.Router.CountWaitingWrites}
	}
	s.maxIncompleteRequests.Store(int64(s.bodyBudget.limitBytes / incompleteRequestBytes))
	s.handshakes = concurrency.NewThrottledQueue()
	s.hostWindows.byHost = map[string]*handshakeWindow{}
	s.serving, s.stopServing = context.WithCancel(context.Background())
	s.server = fasthttp.Server{
		Handler: s.handleRequest, ErrorHandler: s.handleMalformedRequest, HeaderReceived: s.screenBody, ExpectHandler: handleExpectation, ConnState: recordState,
		Concurrency: maxActiveRequests, MaxRequestBodySize: api.MaxBodyBytes, ReadBufferSize: bufferBytes, WriteBufferSize: bufferBytes,
		ReadTimeout: ioTimeout, WriteTimeout: ioTimeout,
		StreamRequestBody: true, NoDefaultServerHeader: true, DisablePreParseMultipartForm: true,
		SecureErrorLogMessage: true, // Keeps headers, and so tokens, out of errors.
		Logger:                slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve takes ownership of a TCP listener, and accepts connections until Shutdown.
func (s *Server) Serve(socket net.Listener) error {
	task := s.Loop.NewTask()
	listener, err := s.Loop.AdoptListener(socket.(*net.TCPListener), task)
	if err != nil {
		return err
	}
	context.AfterFunc(s.serving, func() { _ = listener.Close() })
	gate := &descriptors.Gate{Reserve: descriptors.ReserveForPeersAndFiles, Logger: s.Logger}
	task.Run(func() {
		for !errors.Is(err, net.ErrClosed) {
			if err != nil {
				s.Logger.Warn("accept failed", "error", err)
				task.RunBlocking(func() { time.Sleep(acceptRetryInterval) })
			}
			err = s.acceptConnection(listener, gate)
		}
	})
	return nil
}

// Shutdown closes the listener, and waits for the requests in progress or for the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.BeginDrain()
	s.stopServing()
	for s.closeIdleConnections() > 0 {
		if !concurrency.Sleep(ctx, shutdownPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// closeIdleConnections fails the reads that wait for a request. Each connection's task then closes it.
func (s *Server) closeIdleConnections() (openCount int) {
	for key := range s.connections.Range {
		if c := key.(*connection); !c.hasRequest.Load() {
			_ = c.socket.SetReadDeadline(time.Now())
		}
		openCount++
	}
	return openCount
}

func (s *Server) handleRequest(ctx *fasthttp.RequestCtx) {
	defer s.releaseBody(ctx)
	if err := s.dispatchRequest(ctx); err != nil {
		writeError(ctx, err)
	}
	if c := ctx.Conn().(*connection); c.suspended.run == nil {
		s.completeResponse(ctx, findRequestID(&ctx.Request.Header))
	}
}

// completeResponse adds what every response has.
func (s *Server) completeResponse(ctx *fasthttp.RequestCtx, requestID []byte) {
	if len(requestID) > 0 {
		ctx.Response.Header.SetBytesV(api.HeaderRequestID, requestID)
	}
	if s.drain.closesConnections.Load() {
		ctx.SetConnectionClose()
	}
	if s.Router != nil && (s.drain.isUnready.Load() || !s.Router.IsReady()) {
		ctx.Response.Header.Set(api.HeaderReady, "false")
	}
	now := time.Now()
	ctx.Conn().(*connection).handledAt = now
	// Without a deadline from the handler, fasthttp holds the response until it has handled the requests that are pipelined behind it.
	_ = ctx.SetWriteDeadline(now.Add(s.server.WriteTimeout)) // The write reports a closed connection.
}

// handleMalformedRequest answers a request that could not be read. Its connection is then closed.
func (s *Server) handleMalformedRequest(ctx *fasthttp.RequestCtx, err error) {
	closeWithUnreadInput(ctx)
	writeError(ctx, ctx.Conn().(*connection).describeReadError(err))
}
