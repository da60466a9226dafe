package httpapi

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// Each client sends one byte and then nothing. A slot that stayed held would deadlock the test.
func TestSlowClientsHoldNoHandshakeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := concurrency.NewThrottle()
		for range runtime.GOMAXPROCS(0) + 1 {
			client, server := net.Pipe()
			t.Cleanup(func() { client.Close() })
			socket := &handshakeSocket{Conn: server, throttle: throttle}
			go client.Write([]byte{0})
			if _, err := socket.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			go socket.Read(make([]byte, 1))
		}
	})
}
