package replica

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/transport"
	"github.com/feeddb/feeddb/internal/wal"
)

const (
	// maxConcurrentReads bounds the fetches and snapshot chunks that a node serves at once.
	maxConcurrentReads = 32
	// compressionBlockSize keeps each call of S2 short. Its assembly cannot be preempted,
	// so a long call would hold up a garbage collection, and with it every query.
	compressionBlockSize = 64 << 10
)

// fetchBuffers is the reusable memory of one fetch, at either end.
type fetchBuffers struct{ collected, plain, compressed []byte }

var fetchBufferPool = sync.Pool{New: func() any { return new(fetchBuffers) }}

func (b *fetchBuffers) compress() {
	b.compressed = slices.Grow(b.compressed[:0], len(b.plain))
	block := make([]byte, s2.MaxEncodedLen(min(len(b.plain), compressionBlockSize)))
	for chunk := range slices.Chunk(b.plain, compressionBlockSize) {
		b.compressed = codec.AppendBytes(b.compressed, s2.Encode(block, chunk))
		runtime.Gosched()
	}
}

func (b *fetchBuffers) decompress(compressed []byte) error {
	b.plain = slices.Grow(b.plain[:0], 2*len(compressed))
	reader := codec.NewReader(compressed)
	for reader.Len() > 0 {
		block, start := reader.Bytes(), len(b.plain)
		size, err := s2.DecodedLen(block)
		if err == nil && (size > compressionBlockSize || start+size > wal.MaxRecordSize) {
			err = s2.ErrTooLarge
		}
		if err == nil {
			b.plain = slices.Grow(b.plain, size)[:start+size]
			_, err = s2.Decode(b.plain[start:], block)
		}
		if err != nil {
			reader.Failf("block of %d bytes after %d: %v", size, start, err)
		}
	}
	return reader.Err()
}

func (n *Node) runFetch(fetch *replication.Fetch) {
	buffers := fetchBufferPool.Get().(*fetchBuffers)
	defer fetchBufferPool.Put(buffers)
	runs, err := n.fetchRuns(fetch, buffers)
	if err != nil {
		runs = nil
		n.options.Logger.Debug("fetch failed", "peer", fetch.From, "error", err)
	}
	n.update(func(now time.Duration) { n.machine.FinishFetch(now, fetch, runs) })
}

// fetchRuns returns runs that alias buffers.
func (n *Node) fetchRuns(fetch *replication.Fetch, buffers *fetchBuffers) ([]replication.Run, error) {
	class := transport.ClassBulk
	if fetch.Lane == replication.LaneLive {
		class = transport.ClassReplication
	}
	ctx, cancel := context.WithTimeout(n.ctx, fetch.Timeout)
	defer cancel()
	reply, err := n.options.Transport.Call(ctx, fetch.From, class, methodFetch, fetch.Body)
	if err != nil {
		return nil, err
	}
	defer transport.Release(reply)
	n.metrics.catchUpBytes.Add(float64(len(reply)))
	if err := buffers.decompress(reply); err != nil {
		return nil, err
	}
	return replication.DecodeRuns(nil, buffers.plain)
}

// readLog stops the node if the log is corrupt.
func (n *Node) readLog(plan *replication.ReadPlan) ([]replication.Run, error) {
	runs, err := n.storage.Read(plan)
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
		n.fail(err)
	}
	return runs, err
}

func (n *Node) handleFetch(request *transport.Request) { n.serveInBackground(request, n.serveFetch) }

func (n *Node) serveFetch(request *transport.Request) error {
	var plan *replication.ReadPlan
	err := errClosed
	if n.update(func(time.Duration) { plan, err = n.machine.PlanRead(request.From, request.Body) }); err != nil {
		return err
	}
	buffers := fetchBufferPool.Get().(*fetchBuffers)
	defer fetchBufferPool.Put(buffers)
	buffers.collected = plan.Reserve(buffers.collected)
	runs, err := n.readLog(plan)
	if err != nil {
		return err
	}
	buffers.plain = replication.AppendRuns(buffers.plain[:0], runs)
	buffers.compress()
	request.Reply(buffers.compressed)
	return nil
}
