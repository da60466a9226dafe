package rawsocket

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestWrappedConnectionConformsToNetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		dialed, err = net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		accepted, err = listener.Accept()
		return Wrap(dialed), Wrap(accepted), func() { dialed.Close(); accepted.Close() }, err
	})
}
