package httpapi

import (
	"crypto/tls"

	"github.com/feeddb/feeddb/internal/rawsocket"
	"github.com/feeddb/feeddb/internal/router"
)

func (e exchange) getCaller() router.Caller {
	socket := e.Conn().(*lingeringConnection).Conn
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	receivedAt, isKnown := rawsocket.GetReceiveTime(socket)
	if !isKnown {
		receivedAt = e.Time()
	}
	return router.Caller{Socket: socket, ReceivedAt: receivedAt}
}
