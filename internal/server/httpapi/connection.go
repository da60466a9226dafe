package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/valyala/fasthttp"
)

const (
	lingerTimeout = 5 * time.Second
	// prefixBytes is the size of the first read of a request. It holds a usual query, and is all that a parked write keeps in memory.
	prefixBytes = 2 << 10
	// Larger requests and responses are processed outside the event loop, so that they delay no others.
	maxInlineRequestBytes  = 32 << 10
	maxInlineResponseBytes = 256 << 10
)

var prefixBuffers = sync.Pool{New: func() any { return new([prefixBytes]byte) }}

// connection is a client's connection. fasthttp sees it end after each response, and so returns its buffers to
// their pools. Memory then follows the requests in progress, not the connections: see journal/overload.md.
type connection struct {
	net.Conn // socket, or TLS over it.
	server   *Server
	socket   eventloop.Conn
	task     *eventloop.Task
	// leaveWindow is set once a TLS handshake has begun.
	leaveWindow func()

	// prefix is the start of a request that fasthttp has not read. prefixBuffer backs it, and is nil while it is empty.
	prefix                        []byte
	prefixBuffer                  *[prefixBytes]byte
	parking                       parkingState
	idleDeadline, requestDeadline time.Time
	handledAt                     time.Time   // When the handler of the previous request returned.
	hasRequest                    atomic.Bool // From the read of a prefix until the response is written.
	// isBetweenRequests is set while fasthttp has written a response, keeps the connection, and has buffered no further input.
	isBetweenRequests bool
	hasUnreadInput    bool

	maySuspend bool // The request in progress has bypassed fasthttp's connection loop.
	suspended  suspendedQuery

	body       *[]byte   // From bodyBuffers, while a handler runs.
	bodyReadAt time.Time // When the last body that fasthttp had not prefetched was complete.
	upload     upload
	answer     *answerMemory // Of the response in progress, if that has a reservation.
}

func (s *Server) acceptConnection(listener eventloop.Listener, gate *descriptors.Gate) error {
	task := s.Loop.NewTask()
	socket, err := listener.Accept(task)
	if err != nil {
		return err
	}
	if !gate.AdmitConnection() {
		return socket.Close()
	}
	c := &connection{Conn: socket, server: s, socket: socket, task: task, upload: upload{socket: socket}, idleDeadline: time.Now().Add(s.server.ReadTimeout)}
	s.connections.Store(c, nil)
	task.Start(c.serveInput)
	return nil
}

// serveInput serves the requests that have arrived. It ignores errors, which concern only that client and end its connection.
func (c *connection) serveInput() (deadline time.Time, isDone bool) {
	for isOpen := c.suspended.run != nil || c.completeHandshake(); isOpen; {
		if c.suspended.run != nil {
			isOpen = c.resumeQuery()
		} else if err := c.readPrefix(); errors.Is(err, eventloop.ErrNoInput) && c.server.serving.Err() == nil {
			return c.idleDeadline, false
		} else if err != nil {
			break
		} else if bytes.HasPrefix(c.prefix, writeRequestPrefix) && c.server.parkedWrites.parkRequest(&c.parking, c.task, c.mayParkWrite) {
			return time.Time{}, false
		} else {
			isOpen = c.serveRequest()
		}
		if c.suspended.run != nil {
			return c.suspended.wakeAt, false
		}
	}
	c.closeSocket()
	return time.Time{}, true
}

// mayParkWrite reports whether the headers within c.prefix permit a write, and do not announce a small one.
func (c *connection) mayParkWrite() bool {
	const headerEnd = "\r\n"
	lines := slices.Concat(c.prefix[:bytes.LastIndexByte(c.prefix, '\n')+1], []byte(headerEnd))
	var header fasthttp.RequestHeader
	if header.Read(bufio.NewReaderSize(bytes.NewReader(lines), len(lines))) != nil {
		return false
	}
	isSmall := header.ContentLength() > 0 && header.ContentLength() <= routing.MaxSmallWriteBytes
	return !isSmall && c.server.authorize(&header, security.PermissionWrite) == nil
}

func (c *connection) completeHandshake() (isOpen bool) {
	if _, isEncrypted := c.Conn.(*tls.Conn); isEncrypted || c.server.TLS == nil {
		return true
	}
	socket := &handshakeSocket{Conn: c.socket, throttle: c.server.handshakes, isClosedByPeer: c.socket.IsClosedByPeer}
	socket.window, c.leaveWindow = c.server.hostWindows.addConnection(c.socket)
	encrypted, err := tls.Server(socket, c.server.TLS), c.SetDeadline(c.idleDeadline)
	c.task.RunBlocking(func() {
		defer socket.endHandshake()
		err = cmp.Or(err, encrypted.Handshake())
	})
	if err == nil {
		c.Conn = encrypted
	}
	return err == nil
}

// readPrefix does nothing if a request was parked with its prefix.
func (c *connection) readPrefix() error {
	if len(c.prefix) > 0 {
		return nil
	}
	if err := c.socket.SetReadDeadline(c.idleDeadline); err != nil {
		return err
	}
	c.prefixBuffer = prefixBuffers.Get().(*[prefixBytes]byte)
	c.socket.SetNonblocking(true)
	count, err := c.Conn.Read(c.prefixBuffer[:])
	c.socket.SetNonblocking(false)
	c.setPrefix(c.prefixBuffer[:count])
	if count == 0 {
		return cmp.Or(err, io.ErrNoProgress)
	}
	c.hasRequest.Store(true)
	return nil
}

func (c *connection) setPrefix(prefix []byte) {
	c.prefix = prefix
	if len(prefix) == 0 {
		prefixBuffers.Put(c.prefixBuffer)
		c.prefix, c.prefixBuffer = nil, nil
	}
}

// serveRequest serves the request that starts with c.prefix, and those that are pipelined with it.
func (c *connection) serveRequest() (isOpen bool) {
	if isOpen, isServed := c.serveWholeQuery(); isServed {
		return isOpen
	}
	c.isBetweenRequests = false
	err := c.server.server.ServeConn(c)
	c.endRequest()
	return err == nil && c.isBetweenRequests
}

func (c *connection) endRequest() {
	c.idleDeadline = time.Now().Add(idleTimeout)
	c.hasRequest.Store(false)
}

func recordState(c net.Conn, state fasthttp.ConnState) {
	if state != fasthttp.StateClosed {
		c.(*connection).isBetweenRequests = state == fasthttp.StateIdle
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	switch {
	case len(c.prefix) > 0:
		count := copy(buffer, c.prefix)
		c.setPrefix(c.prefix[count:])
		return count, nil
	case c.isBetweenRequests:
		return 0, io.EOF
	}
	if err := c.Conn.SetReadDeadline(c.requestDeadline); err != nil {
		return 0, err
	}
	if c.upload.isEvicted.Load() { // The call above may have replaced the eviction's deadline.
		return 0, os.ErrDeadlineExceeded
	}
	if c.body == nil {
		return c.server.incompleteRequests.readInput(c, buffer, int(c.server.maxIncompleteRequests.Load()))
	}
	return c.Conn.Read(buffer)
}

// SetReadDeadline takes effect in Read, since most requests need no more than their prefix.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.requestDeadline = deadline
	return nil
}

// SetWriteDeadline skips the TLS layer, which would only pass the call on.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.socket.SetWriteDeadline(deadline)
}

func (c *connection) Write(data []byte) (count int, err error) {
	if len(data) > maxInlineResponseBytes {
		return c.writeLarge(data)
	}
	if c.answer != nil {
		c.answer.recordProgress()
	}
	count, err = c.Conn.Write(data)
	if err == nil {
		err = c.socket.Flush()
	}
	return count, err
}

func (c *connection) writeLarge(data []byte) (writtenCount int, err error) {
	c.task.RunBlocking(func() {
		for count := 0; writtenCount < len(data) && err == nil; writtenCount += count {
			count, err = c.Write(data[writtenCount:min(len(data), writtenCount+maxInlineResponseBytes)])
		}
	})
	return writtenCount, err
}

// Close does nothing, because fasthttp calls it after each response.
func (c *connection) Close() error { return nil }

// closeSocket first discards unread input. Closing at once would reset the connection, and a client
// that is still sending an oversized body would never see the 413. Errors only end that early.
func (c *connection) closeSocket() {
	defer c.server.connections.Delete(c)
	if c.leaveWindow != nil {
		defer c.leaveWindow()
	}
	if c.hasUnreadInput {
		_ = c.SetDeadline(time.Now().Add(lingerTimeout))
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	_ = c.Conn.Close()
}

func (e exchange) getConnection() *connection { return e.Conn().(*connection) }

// Time returns when the whole request had been read.
func (e exchange) Time() time.Time {
	if bodyReadAt := e.getConnection().bodyReadAt; bodyReadAt.After(e.RequestCtx.Time()) {
		return bodyReadAt
	}
	return e.RequestCtx.Time()
}

// admitRead leaves out of the request's wait the time that it spent behind the client's own pipelined requests.
func (e exchange) admitRead(caller router.Caller) *api.Error {
	c, readAt := e.getConnection(), e.Time()
	return c.server.admitRead(min(readAt.Sub(caller.ReceivedAt), readAt.Sub(c.handledAt)))
}

func (e exchange) getCaller() router.Caller {
	c := e.getConnection()
	receivedAt, isKnown := c.socket.GetReceiveTime()
	if !isKnown {
		receivedAt = e.Time()
	}
	return router.Caller{Task: c.task, Socket: c.socket, ReceivedAt: receivedAt, RequestID: findRequestID(&e.Request.Header)}
}
