package transport

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestLargeQueryRepliesKeepTheConnection(t *testing.T) {
	const callCount, expectedReplyCount = 10, 8
	network := newTestNetwork(t)
	caller, callee := network.startNode("a"), network.startNode("b")
	assertion.RequireNoError(t, callEcho(caller, "b"))
	reply := make([]byte, 32<<20)
	var requests []*Request
	callee.Handle(methodCustom, func(request *Request) {
		requests = append(requests, request)
		if len(requests) < callCount {
			return
		}
		writeMutex := &request.connection.sender.writeMutex
		go func() {
			writeMutex.Lock() // All replies are queued before the first is written.
			defer writeMutex.Unlock()
			for _, held := range requests {
				held.Reply(reply)
			}
		}()
	})
	results := make(chan error, callCount)
	for range callCount {
		caller.Go("b", classLargeQuery, methodCustom, nil, time.Minute, func(_ []byte, err error) { results <- err })
	}
	replyCount := 0
	for range callCount {
		err := <-results
		if _, isRemote := errors.AsType[*RemoteError](err); err == nil {
			replyCount++
		} else if !isRemote {
			t.Fatalf("error = %v, expected nil or a *RemoteError", err)
		}
	}
	if replyCount != expectedReplyCount {
		t.Errorf("%d calls succeeded, expected %d", replyCount, expectedReplyCount)
	}
}

func TestLargeQueryBodiesDelayNoOtherQuery(t *testing.T) {
	large := bytes.Repeat([]byte("large"), maxInlineBodySize)
	for name, request := range map[string][]byte{"small request": nil, "large request": large} {
		network := newTestNetwork(t)
		caller, callee := network.startNode("a"), network.startNode("b")
		replied, replies := make(chan struct{}), make(chan []byte, 1)
		callee.Handle(methodCustom, func(request *Request) {
			request.Reply(large)
			close(replied)
		})
		for range maxLargeReplyReads { // The large reply then stays in its connection.
			caller.largeReplyReads <- struct{}{}
		}
		caller.Go("b", ClassQuery, methodCustom, request, time.Minute, func(reply []byte, _ error) { replies <- reply })
		<-replied
		err := callEcho(caller, "b")
		<-caller.largeReplyReads
		if reply := <-replies; err != nil || !bytes.Equal(reply, large) {
			t.Errorf("%s: the next call's error is %v and the reply has %d bytes, expected nil and %d", name, err, len(reply), len(large))
		}
	}
}

func TestReplyToATimedOutCallNotifiesItsSender(t *testing.T) {
	network := newTestNetwork(t)
	caller, callee := network.startNode("a"), network.startNode("b")
	assertion.RequireNoError(t, callEcho(caller, "b"))
	requests, results, notified := make(chan *Request, 1), make(chan error, 1), make(chan struct{})
	callee.Handle(methodCustom, func(request *Request) { requests <- request })
	caller.Go("b", ClassQuery, methodCustom, nil, 20*time.Millisecond, func(_ []byte, err error) { results <- err })
	<-results
	(<-requests).ReplyAndNotify(make([]byte, 2*maxInlineBodySize), func() { close(notified) })
	select {
	case <-notified:
	case <-time.After(ticketLifetime / 4):
		t.Error("onSent was not called for a reply that the caller has freed")
	}
}
