package httpapi

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/eventloop"
	"github.com/feeddb/feeddb/internal/router"
)

const (
	lingerTimeout       = 5 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// Larger requests and responses are processed outside the event loop, so that they delay no others.
	maxInlineRequestBytes  = 32 << 10
	maxInlineResponseBytes = 256 << 10
)

// servingListener serves each connection on a task, and so returns none from Accept.
// fasthttp shuts down gracefully only if it has been given a listener.
type servingListener struct {
	net.Listener
	server *Server
}

func (l servingListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err == nil {
			err = l.server.startConnection(socket.(*net.TCPConn))
		}
		if err != nil {
			l.server.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

// connection is a client's connection as fasthttp sees it.
type connection struct {
	net.Conn // socket, or TLS over it.
	socket   eventloop.Conn
	task     *eventloop.Task

	isClosed       atomic.Bool
	closeOnce      sync.Once
	hasUnreadInput bool
}

func (s *Server) startConnection(accepted *net.TCPConn) error {
	task := s.Loop.NewTask()
	socket, err := s.Loop.Adopt(accepted, task, task)
	if err == nil {
		go s.serveConnection(&connection{Conn: socket, socket: socket, task: task})
	}
	return err
}

// serveConnection ignores errors, which concern only that client and end its connection.
func (s *Server) serveConnection(c *connection) {
	defer c.closeSocket()
	if s.TLS != nil {
		encrypted := tls.Server(c.socket, s.TLS)
		if c.SetDeadline(time.Now().Add(ioTimeout)) != nil || encrypted.Handshake() != nil {
			return
		}
		c.Conn = encrypted
	}
	c.task.Run(func() { _ = s.server.ServeConn(c) })
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(buffer)
}

func (c *connection) Write(data []byte) (count int, err error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	if len(data) > maxInlineResponseBytes {
		return c.writeLarge(data)
	}
	if count, err = c.Conn.Write(data); err == nil {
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

// Close only fails further reads and writes. Shutdown calls it from another goroutine, which must not use the task.
func (c *connection) Close() (err error) {
	c.closeOnce.Do(func() {
		c.isClosed.Store(true)
		err = c.SetDeadline(time.Now())
	})
	return err
}

// closeSocket first discards unread input. Closing at once would reset the connection, and a client
// that is still sending an oversized body would never see the 413. Errors only end that early.
func (c *connection) closeSocket() {
	_ = c.Close()
	if c.hasUnreadInput {
		_ = c.SetDeadline(time.Now().Add(lingerTimeout))
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	_ = c.Conn.Close()
}

func (e exchange) getConnection() *connection { return e.Conn().(*connection) }

func (e exchange) getCaller() router.Caller {
	c := e.getConnection()
	receivedAt, isKnown := c.socket.GetReceiveTime()
	if !isKnown {
		receivedAt = e.Time()
	}
	return router.Caller{Task: c.task, Socket: c.socket, ReceivedAt: receivedAt}
}
