package transport

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const (
	methodEcho = iota + 1
	methodCustom
	testTimeout = 30 * time.Second
)

var batchIntervalFlag = flag.Duration("batch-interval", time.Millisecond, "batch interval of the event loops")

// testNetwork runs transports on loopback. A node's region is the first letter of its id.
type testNetwork struct {
	testing.TB
	nodes          sync.Map
	faultDirectory string
}

func newTestNetwork(t testing.TB) *testNetwork {
	network := &testNetwork{TB: t, faultDirectory: t.TempDir()}
	network.setFaults((*fault.State).Heal)
	return network
}

func (n *testNetwork) setFaults(change func(*fault.State)) {
	assertion.RequireNoError(n, fault.Update(n.faultDirectory, change))
}

func (n *testNetwork) resolveNode(id shardmap.NodeID) (shardmap.Node, bool) {
	entry, _ := n.nodes.Load(id)
	node, found := entry.(shardmap.Node)
	return node, found
}

func (n *testNetwork) startNode(id shardmap.NodeID, adjustments ...func(*Options)) *Transport {
	self := shardmap.Node{ID: id, Region: string(id[:1])}
	injector, err := fault.Open(n.faultDirectory, self)
	assertion.RequireNoError(n, err)
	options := Options{Self: self, Cluster: "test", ListenAddress: "127.0.0.1:0", Resolve: n.resolveNode, Faults: injector}
	if self.Region == "a" { // The others cover the path without a loop.
		options.Loop, err = eventloop.New(*batchIntervalFlag)
		assertion.RequireNoError(n, err)
		n.Cleanup(func() { assertion.RequireNoError(n, options.Loop.Close()) })
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	started, err := New(options)
	assertion.RequireNoError(n, err)
	started.Handle(methodEcho, func(request *Request) { request.Reply(request.Body) })
	started.Start()
	self.Address = started.Address()
	n.nodes.Store(id, self)
	n.Cleanup(func() { assertion.RequireNoError(n, started.Close()) })
	return started
}

// startTestCall returns a channel that receives the error of one call with an empty body.
func startTestCall(from *Transport, to shardmap.NodeID, method Method, timeout time.Duration) <-chan error {
	result := make(chan error, 1)
	from.Go(to, ClassQuery, method, nil, timeout, func(_ []byte, err error) { result <- err })
	return result
}

func callEcho(from *Transport, to shardmap.NodeID) error {
	return <-startTestCall(from, to, methodEcho, testTimeout)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	assertion.WaitUntil(t, testTimeout, description, condition)
}
