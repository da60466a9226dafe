package httpapi

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

const lingerTimeout = 5 * time.Second

type lingeringListener struct{ net.Listener }

func (l lingeringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &lingeringConnection{Conn: connection}, nil
}

// lingeringConnection discards unread input before it closes. Closing at once would reset
// the connection, and a client that is still sending an oversized body would never see the 413.
type lingeringConnection struct {
	net.Conn
	hasUnreadInput atomic.Bool
}

// Close ignores the errors of lingering, which only end it early.
func (c *lingeringConnection) Close() error {
	if writer, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.hasUnreadInput.Swap(false) {
		_ = c.SetDeadline(time.Now().Add(lingerTimeout))
		_ = writer.CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
	}
	return c.Conn.Close()
}
