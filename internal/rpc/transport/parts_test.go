package transport

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// partCollector joins the parts of one call.
type partCollector struct {
	joined []byte
	ended  chan error
}

func (c *partCollector) HandleFailure(err error) { c.ended <- err }

func (c *partCollector) HandlePart(body []byte, isLast bool) {
	if c.joined = append(c.joined, body...); isLast {
		c.ended <- nil
	}
}

func callInParts(caller *Transport, method Method, body []byte, timeout time.Duration) ([]byte, error) {
	collector := &partCollector{ended: make(chan error, 1)}
	caller.GoInParts(time.Now(), "b", ClassQuery, method, body, timeout, collector)
	if err := <-collector.ended; err != nil {
		return nil, err
	}
	return collector.joined, nil
}

func TestCallEndsWithItsLastPart(t *testing.T) {
	network := newTestNetwork(t)
	caller, expected := network.startNode("a"), bytes.Repeat([]byte("0123456"), MaxPartSize/7)
	network.startNode("b").HandleInParts(methodCustom, func(request *Request) {
		rest := expected
		for _, size := range []int{0, 1, readBufferSize, readBufferSize + 1, 100} {
			request.ReplyPart(rest[:size], false)
			rest = rest[size:]
		}
		if len(request.Body) == 0 {
			request.ReplyPart(rest, true)
		}
	})
	if joined, err := callInParts(caller, methodCustom, nil, testTimeout); err != nil || !bytes.Equal(joined, expected) {
		t.Errorf("received %d bytes with error %v, expected the %d that were sent", len(joined), err, len(expected))
	}
	if _, err := callInParts(caller, methodCustom, []byte("no last part"), 20*time.Millisecond); !errors.Is(err, ErrTimeout) {
		t.Errorf("a call without a last part ended with %v, expected ErrTimeout", err)
	}
	assertion.RequireNoError(t, callEcho(caller, "b"))
	if _, err := callInParts(caller, methodEcho, nil, testTimeout); err == nil || errors.Is(err, ErrTimeout) {
		t.Errorf("a whole reply to a call in parts gave %v, expected a protocol error", err)
	}
}
