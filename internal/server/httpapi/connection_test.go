package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// rawClient is one connection whose bytes the test controls.
type rawClient struct {
	net.Conn
	reader *bufio.Reader
}

func (c *testCluster) dialRouter() rawClient {
	socket := requireSuccess(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))
	c.Cleanup(func() { socket.Close() })
	return rawClient{socket, bufio.NewReader(socket)}
}

func (c rawClient) countHits() int {
	response := requireSuccess(http.ReadResponse(c.reader, nil))
	return strings.Count(string(requireSuccess(io.ReadAll(response.Body))), `"score"`)
}

// formatQuery returns a request of size bytes for limit hits.
func formatQuery(limit, size int) string {
	const header = "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: %6d\r\n\r\n"
	bodySize := size - len(fmt.Sprintf(header, 0))
	return fmt.Sprintf(header+"%*s", bodySize, bodySize, fmt.Sprintf(`{"collection":"videos","deadline_ms":20000,"limit":%d}`, limit))
}

func TestPipelinedAndSplitRequestsAreAnsweredInOrder(t *testing.T) {
	client, random := startCluster(t).dialRouter(), rand.New(rand.NewPCG(1, 1))
	sizes := []int{200, prefixBytes - 200, prefixBytes - 1, prefixBytes, prefixBytes + 1, prefixBytes + bufferBytes, 2 * maxInlineRequestBytes}
	for _, firstSize := range sizes {
		for _, secondSize := range sizes {
			requests := []byte(formatQuery(1, firstSize) + formatQuery(2, secondSize))
			for part := range slices.Chunk(requests, 100+random.IntN(len(requests))) {
				requireSuccess(client.Write(part))
			}
			if first, second := client.countHits(), client.countHits(); first != 1 || second != 2 {
				t.Fatalf("sizes %d and %d: %d and %d hits, expected 1 and 2", firstSize, secondSize, first, second)
			}
		}
	}
}

func TestIdleConnectionsHoldNoGoroutineAndCloseAtShutdown(t *testing.T) {
	const connectionCount = 200
	c := startCluster(t)
	initialCount := runtime.NumGoroutine()
	var clients []rawClient
	for range connectionCount {
		client := c.dialRouter()
		requireSuccess(io.WriteString(client, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		client.countHits()
		clients = append(clients, client)
	}
	if addedCount := runtime.NumGoroutine() - initialCount; c.server.Loop != nil && addedCount > connectionCount/2 {
		t.Errorf("%d idle connections added %d goroutines", connectionCount, addedCount)
	}
	requireSuccess(0, c.server.Shutdown(t.Context()))
	for _, client := range clients {
		if _, err := client.reader.ReadByte(); err != io.EOF {
			t.Fatalf("read error after Shutdown = %v, expected EOF", err)
		}
	}
}

func TestParkedWritesAreReleasedInOrderAsThePacerDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waitingCount atomic.Int64
		var loop *eventloop.Loop
		parked := &parkedWrites{countWaiting: func() int { return int(waitingCount.Load()) }}
		states := make([]parkingState, 4)
		checkParked := func(index int, expected bool) {
			t.Helper()
			if isParked := parked.parkRequest(&states[index], loop.NewTask(), func() bool { return true }); isParked != expected {
				t.Errorf("request %d: isParked = %t, expected %t", index, isParked, expected)
			}
		}
		checkParked(0, false)
		waitingCount.Store(maxWaitingWrites)
		checkParked(1, true)
		checkParked(2, true)
		time.Sleep(unparkInterval * 5 / 2)
		checkParked(1, true)
		waitingCount.Store(maxWaitingWrites - 1)
		checkParked(3, true) // It may not overtake the others.
		for index := 1; index < len(states); index++ {
			checkParked(index, true)
			time.Sleep(unparkInterval)
			checkParked(index, false)
		}
	})
}

func TestReleasedWritesCountUntilTheyReachThePacer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waitingCount atomic.Int64
		var loop *eventloop.Loop
		parked := &parkedWrites{countWaiting: func() int { return int(waitingCount.Load()) }}
		waitingCount.Store(maxWaitingWrites)
		states := make([]parkingState, maxWaitingWrites+1)
		for index := range states {
			parked.parkRequest(&states[index], loop.NewTask(), func() bool { return true })
		}
		waitingCount.Store(0)
		for step, expected := range []bool{true, true, false} {
			if !expected {
				parked.recordArrival()
			}
			parked.wakeReleaser()
			synctest.Wait()
			if isParked := parked.parkRequest(&states[maxWaitingWrites], loop.NewTask(), func() bool { return true }); isParked != expected {
				t.Errorf("step %d: isParked = %t for the last request, expected %t", step, isParked, expected)
			}
		}
	})
}

// A balancer that reuses a connection as the node closes it answers 502.
func TestIdleConnectionOutlastsThatOfALoadBalancer(t *testing.T) {
	const longestBalancerTimeout = 600 * time.Second // That of Google Cloud, which cannot be changed.
	var idle connection
	idle.endRequest()
	if remaining := time.Until(idle.idleDeadline); remaining <= longestBalancerTimeout {
		t.Errorf("an idle connection is closed after %v, expected over %v", remaining, longestBalancerTimeout)
	}
}
