package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/shardmap"
	"github.com/feeddb/feeddb/internal/transport"
	"github.com/feeddb/feeddb/internal/wal"
)

// maxConcurrentReads bounds the fetches and snapshot chunks that a node serves at once.
const maxConcurrentReads = 32

func (n *Node) runFetch(fetch *replication.Fetch) {
	class := transport.ClassBulk
	if fetch.Lane == replication.LaneLive {
		class = transport.ClassReplication
	}
	var runs []replication.Run
	data, err := n.callCompressed(fetch.From, class, methodFetch, fetch.Body, fetch.Timeout)
	if err == nil {
		runs, err = replication.DecodeRuns(nil, data)
	}
	if err != nil {
		runs = nil
		n.options.Logger.Debug("fetch failed", "peer", fetch.From, "error", err)
	}
	n.update(func(now time.Duration) { n.machine.FinishFetch(now, fetch, runs) })
}

// callCompressed makes a call whose reply is one S2 block, and returns its content.
func (n *Node) callCompressed(to shardmap.NodeID, class transport.Class, method transport.Method, body []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	reply, err := n.options.Transport.Call(ctx, to, class, method, body)
	if err != nil {
		return nil, err
	}
	defer transport.Release(reply)
	n.metrics.catchUpBytes.Add(float64(len(reply)))
	if size, err := s2.DecodedLen(reply); err == nil && size > wal.MaxRecordSize {
		return nil, fmt.Errorf("reply from %s expands to %d bytes, above the maximum %d", to, size, wal.MaxRecordSize)
	}
	return s2.Decode(nil, reply)
}

func (n *Node) handleFetch(request *transport.Request) { n.serveInBackground(request, n.serveFetch) }

func (n *Node) serveFetch(request *transport.Request) ([]byte, error) {
	var plan *replication.ReadPlan
	err := errClosed
	if n.update(func(time.Duration) { plan, err = n.machine.PlanRead(request.Body) }); err != nil {
		return nil, err
	}
	runs, err := n.storage.Read(plan)
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
		n.fail(err)
	}
	if err != nil {
		return nil, err
	}
	return s2.Encode(nil, replication.EncodeRuns(runs)), nil
}
