package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	network := newTestNetwork(t)
	caller := network.startNode("a")
	network.startNode("b")
	var callers sync.WaitGroup
	for seed := range byte(16) {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			random := rand.New(source)
			for range 60 {
				body := make([]byte, random.IntN(1<<random.IntN(23)))
				_, _ = source.Read(body)
				reply, err := caller.Call(t.Context(), "b", Class(seed%2), methodEcho, body)
				if err != nil || !bytes.Equal(reply, body) {
					t.Errorf("seed %d: echo of %d bytes returned %d different bytes, error %v", seed, len(body), len(reply), err)
				}
				Release(reply)
			}
		})
	}
	callers.Wait()
	assertion.RequireNoError(t, callEcho(caller, "a"))
}

func TestMessagesStayInOrderUnderDelayAndLoss(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.startNode("a"), network.startNode("b")
	const messageCount = 5000
	received := make(chan uint32, messageCount)
	receiver.Handle(methodCustom, func(request *Request) { received <- binary.LittleEndian.Uint32(request.Body) })
	for index := range uint32(messageCount) {
		if index == messageCount/2 {
			network.setFaults(func(state *fault.State) {
				state.RoundTrips = []fault.RoundTrip{{Regions: [2]string{"a", "b"}, Duration: 4 * time.Millisecond}}
				state.PacketLoss[fault.AllNodes] = 0.002
			})
		}
		assertion.RequireNoError(t, sender.Send("b", ClassReplication, methodCustom, binary.LittleEndian.AppendUint32(nil, index)))
	}
	for expected := range uint32(messageCount) {
		if actual := <-received; actual != expected {
			t.Fatalf("received message %d, expected %d", actual, expected)
		}
	}
}

func TestCallErrors(t *testing.T) {
	network := newTestNetwork(t)
	caller := network.startNode("a")
	network.startNode("b").Handle(methodCustom, func(request *Request) { request.ReplyError(errors.New("handler failed")) })
	network.startNode("foreign", func(options *Options) { options.Cluster = "other" })
	network.startNode("moved", func(options *Options) { options.Self.ID = "successor" })
	for _, testCase := range []struct {
		result          <-chan error
		expectedText    string
		expectedNotSent bool
	}{
		{startTestCall(caller, "b", methodCustom, testTimeout), "handler failed", false},
		{startTestCall(caller, "b", 200, testTimeout), "method 200 has no handler", true},
		{startTestCall(caller, "b", methodEcho, 0), "deadline exceeded", true},
		{startTestCall(caller, "unknown", methodEcho, testTimeout), "no known address", true},
		{startTestCall(caller, "foreign", methodEcho, testTimeout), `cluster "other", not "test"`, true},
		{startTestCall(caller, "moved", methodEcho, testTimeout), `node "successor", not "moved"`, true},
	} {
		err := <-testCase.result
		if err == nil || !strings.Contains(err.Error(), testCase.expectedText) || errors.Is(err, ErrNotSent) != testCase.expectedNotSent {
			t.Errorf("error = %v, expected %q with ErrNotSent = %t", err, testCase.expectedText, testCase.expectedNotSent)
		}
	}
}

func TestShortTimeoutExpiresBehindALongOne(t *testing.T) {
	network := newTestNetwork(t)
	caller, requests := network.startNode("a"), make(chan *Request, 3)
	network.startNode("b").Handle(methodCustom, func(request *Request) { requests <- request })
	long := startTestCall(caller, "b", methodCustom, time.Hour)
	first := <-requests
	if err := <-startTestCall(caller, "b", methodCustom, 5*time.Millisecond); !errors.Is(err, ErrTimeout) || errors.Is(err, ErrNotSent) {
		t.Errorf("error = %v, expected ErrTimeout without ErrNotSent", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
	defer cancel()
	if _, err := caller.Call(ctx, "b", ClassQuery, methodCustom, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %v, expected the context's", err)
	}
	(<-requests).Reply(nil) // A late reply is dropped.
	first.Reply(nil)
	assertion.RequireNoError(t, <-long)
}

func TestPeerExitFailsCallsUntilItReturns(t *testing.T) {
	network := newTestNetwork(t)
	caller, callee, arrived := network.startNode("a"), network.startNode("b"), make(chan struct{})
	callee.Handle(methodCustom, func(*Request) { close(arrived) })
	pending := startTestCall(caller, "b", methodCustom, time.Hour)
	<-arrived
	assertion.RequireNoError(t, callee.Close())
	if err := <-pending; err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("error of a delivered call = %v, expected one without ErrNotSent", err)
	}
	if err := callEcho(caller, "b"); !errors.Is(err, ErrNotSent) {
		t.Errorf("error of a call to a closed port = %v, expected ErrNotSent", err)
	}
	network.startNode("b")
	waitUntil(t, "the restarted peer answers", func() bool { return callEcho(caller, "b") == nil })
	assertion.RequireNoError(t, caller.Close())
	if err := callEcho(caller, "b"); !errors.Is(err, ErrClosed) {
		t.Errorf("error after Close = %v, expected ErrClosed", err)
	}
}

func TestCallThatFailedAsNotSentIsNeverDelivered(t *testing.T) {
	network := newTestNetwork(t)
	caller, deliveryCount := network.startNode("a"), new(atomic.Int32)
	network.startNode("b").Handle(methodCustom, func(*Request) { deliveryCount.Add(1) })
	network.setFaults(func(state *fault.State) { state.Partitions = []fault.Partition{{From: "b"}} })
	if err := <-startTestCall(caller, "b", methodCustom, 10*time.Millisecond); !errors.Is(err, ErrNotSent) {
		t.Fatalf("error = %v, expected ErrNotSent", err)
	}
	network.setFaults((*fault.State).Heal)
	waitUntil(t, "the peer answers", func() bool { return callEcho(caller, "b") == nil })
	if count := deliveryCount.Load(); count != 0 {
		t.Errorf("deliveryCount = %d, expected 0", count)
	}
}

func TestPartitionIsSilentUntilTheConnectionIsDeclaredDead(t *testing.T) {
	network := newTestNetwork(t)
	caller, callee := network.startNode("a"), network.startNode("b")
	assertion.RequireNoError(t, callEcho(caller, "b"))
	network.setFaults(func(state *fault.State) { state.Partitions = []fault.Partition{{From: "b"}} })
	assertion.RequireNoError(t, callee.Close())
	pending := startTestCall(caller, "b", methodEcho, time.Hour)
	if err := <-startTestCall(caller, "b", methodEcho, 50*time.Millisecond); !errors.Is(err, ErrTimeout) {
		t.Errorf("error = %v, expected ErrTimeout although the peer has closed its socket", err)
	}
	for range maxSilentTicks + 1 {
		caller.checkConnections()
	}
	if err := <-pending; !errors.Is(err, errPeerSilent) {
		t.Errorf("error = %v, expected %v", err, errPeerSilent)
	}
}

func TestBlockedBulkHandlerFillsTheQueueAndKeepsTheConnection(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.startNode("a"), network.startNode("b")
	ctx, unblock := context.WithCancel(t.Context())
	defer unblock()
	receivedCount := new(atomic.Int32)
	receiver.Handle(methodCustom, func(*Request) { receivedCount.Add(1); <-ctx.Done() })
	body, sentCount := make([]byte, 1<<20), int32(0)
	for ; !errors.Is(sender.Send("b", ClassBulk, methodCustom, body), ErrQueueFull); sentCount++ {
		if int(sentCount)*len(body) > 2*maxQueuedBytes {
			t.Fatalf("no ErrQueueFull after %d messages", sentCount)
		}
	}
	waitUntil(t, "the handler blocks", func() bool { return receivedCount.Load() == 1 })
	connection := sender.getConnection("b", ClassBulk)
	waitUntil(t, "a heartbeat arrives", func() bool {
		receiver.checkConnections()
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.silentTicks == 0
	})
	unblock()
	waitUntil(t, "every accepted message arrives", func() bool { return receivedCount.Load() == sentCount })
}

func TestInjectedDelaysAddUp(t *testing.T) {
	network := newTestNetwork(t)
	caller := network.startNode("a")
	network.startNode("b")
	assertion.RequireNoError(t, callEcho(caller, "b"))
	network.setFaults(func(state *fault.State) {
		state.RoundTrips = []fault.RoundTrip{{Regions: [2]string{"b", "a"}, Duration: 30 * time.Millisecond}}
		state.Stalls["b"] = fault.Stall{Probability: 1, Duration: 20 * time.Millisecond}
	})
	startTime := time.Now()
	assertion.RequireNoError(t, callEcho(caller, "b"))
	if elapsed := time.Since(startTime); elapsed < 50*time.Millisecond {
		t.Errorf("the call took %v, expected at least 50ms", elapsed)
	}
}

func TestHandlerThatReleasesTheReaderDelaysNoOtherCall(t *testing.T) {
	const methodLong = methodEcho + 50
	network := newTestNetwork(t)
	caller, callee := network.startNode("a0"), network.startNode("b0")
	release := make(chan struct{})
	callee.Handle(methodLong, func(request *Request) {
		request.ReleaseReader()
		<-release
		request.Reply(nil)
	})
	earlier, long := startTestCall(caller, "b0", methodEcho, time.Minute), startTestCall(caller, "b0", methodLong, time.Minute)
	assertion.RequireNoError(t, errors.Join(<-earlier, callEcho(caller, "b0")))
	close(release)
	assertion.RequireNoError(t, errors.Join(<-long, callEcho(caller, "b0")))
}
