package httpapi

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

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

func TestOnlyHostThatReusesConnectionsIsPaced(t *testing.T) {
	for _, testCase := range []struct {
		dialCount               int
		reuseAge, expectedDelay time.Duration
	}{{dialBurst, 0, 0}, {dialBurst + 10, 0, 10 * dialInterval}, {100_000, 2 * hostReuseTime, 0}} {
		var host clientHost
		var delay time.Duration
		now := time.Unix(1e9, 0)
		host.recordReuse(now.Add(-testCase.reuseAge))
		for range testCase.dialCount {
			delay = host.reserveHandshake(now)
		}
		if delay != testCase.expectedDelay {
			t.Errorf("%+v: the last handshake waits %v", testCase, delay)
		}
	}
}
