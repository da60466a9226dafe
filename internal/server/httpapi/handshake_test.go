package httpapi

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

func TestOnlyOverloadedRouterDropsDelayedHandshake(t *testing.T) {
	for _, testCase := range []struct {
		wait          time.Duration
		isOverloaded  bool
		expectedError error
	}{{time.Second, false, nil}, {time.Second, true, errHandshakeOverload}, {maxOverloadedHandshakeWait / 2, true, nil}} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			socket := &handshakeSocket{Conn: server, throttle: concurrency.NewThrottle(), isOverloaded: func() bool { return testCase.isOverloaded }}
			for range max(runtime.GOMAXPROCS(0)/2, 1) {
				time.AfterFunc(testCase.wait, socket.throttle.AcquireSlot())
			}
			go client.Write([]byte{0})
			if _, err := socket.Read(make([]byte, 1)); err != testCase.expectedError {
				t.Errorf("%+v: Read returned %v", testCase, err)
			}
		})
	}
}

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
