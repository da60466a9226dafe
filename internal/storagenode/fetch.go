package storagenode

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	// maxConcurrentReads bounds the fetches and snapshot chunks that a node serves at once.
	maxConcurrentReads = 32
	// compressionBlockSize keeps each call of S2 short. Its assembly cannot be preempted,
	// so a long call would hold up a garbage collection, and with it every query.
	compressionBlockSize = 64 << 10
	// packingInterval bounds the entries that are merged one by one after a split.
	packingInterval = 2 * time.Second
)

// fetchBuffers is the reusable memory of one fetch, at either end.
type fetchBuffers struct{ collected, plain, compressed []byte }

var fetchBufferPool concurrency.LargePool[fetchBuffers]

// The first byte of the reply to a fetch.
const (
	replyCompressed = iota
	replyPlain
)

// encodeReply does not compress packs, which are mostly hashes.
func (b *fetchBuffers) encodeReply(runs []replication.Run) []byte {
	if len(runs) > 0 && runs[0].IsPacked() {
		b.plain = replication.AppendRuns(append(b.plain[:0], replyPlain), runs)
		return b.plain
	}
	b.plain = replication.AppendRuns(b.plain[:0], runs)
	return b.compress()
}

// compress returns the reply that holds plain.
func (b *fetchBuffers) compress() []byte {
	b.compressed = append(codec.Grow(b.compressed[:0], len(b.plain)), replyCompressed)
	block := make([]byte, s2.MaxEncodedLen(min(len(b.plain), compressionBlockSize)))
	for chunk := range slices.Chunk(b.plain, compressionBlockSize) {
		b.compressed = codec.AppendBytes(b.compressed, s2.Encode(block, chunk))
		concurrency.Yield()
	}
	return b.compressed
}

// decodeReply returns runs that alias reply or the buffers.
func (b *fetchBuffers) decodeReply(reply []byte) ([]replication.Run, error) {
	reader := codec.NewReader(reply)
	encoding := reader.Bounded(replyPlain)
	content, err := reader.Raw(reader.Len()), reader.Err()
	if err == nil && encoding == replyCompressed {
		err = b.decompress(content)
		content = b.plain
	}
	if err != nil {
		return nil, err
	}
	return replication.DecodeRuns(nil, content)
}

func (b *fetchBuffers) decompress(compressed []byte) error {
	b.plain = codec.Grow(b.plain[:0], 2*len(compressed))
	reader := codec.NewReader(compressed)
	for reader.Len() > 0 {
		block, start := reader.Bytes(), len(b.plain)
		size, err := s2.DecodedLen(block)
		if err == nil && (size > compressionBlockSize || start+size > wal.MaxRecordSize) {
			err = s2.ErrTooLarge
		}
		if err == nil {
			b.plain = codec.Grow(b.plain, size)[:start+size]
			_, err = s2.Decode(b.plain[start:], block)
		}
		if err != nil {
			reader.Failf("block of %d bytes after %d: %v", size, start, err)
		}
	}
	return reader.Err()
}

func (n *Node) runFetch(fetch *replication.Fetch) {
	buffers := fetchBufferPool.Get()
	defer fetchBufferPool.Put(buffers)
	var runs []replication.Run
	reply, err := n.sendFetch(fetch)
	if err == nil {
		defer transport.Release(reply)
		runs, err = buffers.decodeReply(reply)
	}
	if err != nil {
		runs = nil
		n.options.Logger.Debug("fetch failed", "peer", fetch.From, "error", err)
	}
	n.metrics.catchUpBytes.Add(float64(len(reply)))
	for _, run := range runs {
		if run.IsPacked() {
			n.metrics.packedEntries.Add(float64(run.Len()))
		}
	}
	fetch.InspectRuns(runs)
	n.finishFetch(fetch, runs)
}

func (n *Node) sendFetch(fetch *replication.Fetch) ([]byte, error) {
	class := transport.ClassBulk
	if fetch.Pipeline == replication.PipelineLive {
		class = transport.ClassReplication
	}
	ctx, cancel := context.WithTimeout(n.ctx, fetch.Timeout)
	defer cancel()
	return n.options.Transport.Call(ctx, fetch.From, class, methodFetch, fetch.Body)
}

func (n *Node) readLog(plan *replication.ReadPlan) ([]replication.Run, error) {
	runs, err := n.storage.Read(plan)
	return runs, n.checkReadError(err)
}

// checkReadError stops the node if err means that the log is corrupt, and returns err.
func (n *Node) checkReadError(err error) error {
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
		n.fail(err)
	}
	return err
}

func (n *Node) handleFetch(request *transport.Request) { n.serveInBackground(request, n.serveFetch) }

func (n *Node) serveFetch(request *transport.Request) error {
	var plan *replication.ReadPlan
	err := errClosed
	n.update(func(time.Duration) { plan, err = n.machine.PlanRead(request.From, request.Body) })
	if err != nil {
		return err
	}
	buffers := fetchBufferPool.Get()
	defer fetchBufferPool.Put(buffers)
	runs, err := n.storage.ReadForPeer(plan, &buffers.collected)
	if err != nil {
		return n.checkReadError(err)
	}
	request.Reply(buffers.encodeReply(runs))
	return nil
}

// runPacking prepares what unreachable replicas will fetch, and deletes the packs that none needs.
func (n *Node) runPacking() {
	for concurrency.WaitForTick(n.ctx, packingInterval) {
		var plan *replication.PackingPlan
		if !n.update(func(time.Duration) { plan = n.machine.PlanPacking(n.storage.Packs().PackedThrough()) }) {
			return
		}
		buffers := fetchBufferPool.Get()
		if err := n.storage.UpdatePacks(plan, &buffers.collected, func() bool { return n.ctx.Err() != nil }); err != nil {
			n.options.Logger.Warn("packing failed; the entries will be merged one by one", "error", err)
		}
		fetchBufferPool.Put(buffers)
	}
}
