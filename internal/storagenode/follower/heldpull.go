package follower

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	maxReplyBytes     = 2 << 20
	typicalShardCount = 8 // Of a node. It only sizes buffers.
	// maxDeferredBytes bounds the entries that wait for a viewer copy's next proof.
	maxDeferredBytes = 256 << 10
	// pullInterval separates the replies to a mirror that keeps up. A pull costs as much as applying dozens of entries.
	pullInterval = 4 * time.Millisecond
)

// errOtherSelection means that one of two nodes has an older catalog.
var errOtherSelection = errors.New("the node copies other collections of viewers")

// SourceState is the storage node whose store an Outbox follows.
type SourceState interface {
	// Lags yields each shard in service with the age of its freshness proof.
	Lags() iter.Seq2[shard.ID, time.Duration]
	Applied(shard.ID) stream.Vector
	Horizon(shard.ID) time.Time
	CatalogVersion() uint64
	Now() time.Time // The cluster's time.
}

// HeldPull is a pull at its source. The driver calls Outbox.FinishPull once it has been woken or at LatestAt, but not before EarliestAt.
type HeldPull struct {
	EarliestAt, LatestAt time.Time

	request    pullRequest
	mirror     *mirrorProgress
	outboxID   uint64
	receivedAt time.Time
	wake       func()
}

// BeginPull takes a pull. It calls wake, at most once and with the outbox locked, when the reply need not wait any longer.
func (o *Outbox) BeginPull(from shardmap.NodeID, body []byte, wake func()) (*HeldPull, error) {
	request, err := decodePullRequest(body)
	if err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	mirror, now := o.findMirror(from), o.options.Now()
	switch {
	case request.selectionKey != o.filter.Key:
		return nil, errOtherSelection
	case mirror == nil || request.format != o.format:
		return nil, fmt.Errorf("the shard map does not list %s as a mirror of this node", from)
	case request.outboxID != o.id:
		request.waitTime, mirror.processedCount = 0, 0 // Only proofs show what the mirror lacks.
	default:
		mirror.processedCount = request.batchIndex
	}
	o.confirmProgress(mirror)
	pull := &HeldPull{EarliestAt: now, LatestAt: now.Add(request.waitTime), request: request, mirror: mirror, outboxID: o.id, receivedAt: now, wake: wake}
	if request.waitTime > 0 {
		pull.EarliestAt = mirror.servedAt.Add(pullInterval)
	}
	if mirror.waiting != nil {
		mirror.waiting.wake() // The mirror no longer awaits it.
	}
	mirror.waiting = pull
	o.wakeIfDue(mirror)
	return pull, nil
}

func (o *Outbox) wakeDuePulls() {
	for _, mirror := range o.mirrors {
		o.wakeIfDue(mirror)
	}
}

func (o *Outbox) wakeIfDue(mirror *mirrorProgress) {
	if mirror.waiting != nil && o.isDue(mirror.waiting) {
		mirror.waiting.wake()
		mirror.waiting = nil
		if o.format == formatViewerCopy { // A write may finish before the reply is built.
			o.renewLease(mirror, o.options.Now())
		}
	}
}

func (o *Outbox) isDue(pull *HeldPull) bool {
	switch index := pull.request.batchIndex; {
	case pull.request.waitTime == 0, index < o.firstIndex:
		return true
	case index >= o.countBatches():
		return false
	case o.format == formatReader, pull.mirror.isInRegion && !pull.mirror.confirmedAsOf.After(o.urgentAsOf):
		return true
	default:
		return o.endOffset-o.batches[index-o.firstIndex].offset >= maxDeferredBytes
	}
}

// FinishPull returns the reply to pull.
func (o *Outbox) FinishPull(pull *HeldPull, source SourceState) ([]byte, error) {
	reply, now := pullReply{format: o.format}, o.options.Now()
	startIndex := o.findStart(pull)
	if o.format == formatViewerCopy {
		reply.heldTime = min(now.Sub(pull.receivedAt)*99/100, maxWaitTime) // The copy's clock may run slower.
	}
	// Early proofs in the reply for an immediate write save a pull of their own.
	isCopyDue := o.format == formatViewerCopy && pull.LatestAt.Sub(now) < proofInterval/2
	if pull.request.waitTime == 0 || isCopyDue || o.hasDropped(startIndex) {
		reply.kind, reply.proofs = replyProven, make([]shardProof, 0, typicalShardCount)
		// Each vector is read last, so it covers the proof and the horizon.
		for id, lag := range source.Lags() {
			reply.proofs = append(reply.proofs, shardProof{id, lag, source.Horizon(id), source.Applied(id)})
		}
	}
	batches, err := o.readBatches(pull, startIndex, &reply)
	reply.catalogVersion, reply.wallTime = source.CatalogVersion(), source.Now()
	return slices.Concat(slices.Insert(batches, 0, reply.encodeHeader())...), err
}

func (o *Outbox) hasDropped(index uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return index < o.firstIndex
}

// findStart returns the index of the first batch of the reply. A viewer copy that changes its source thereby gets only what it lacks.
func (o *Outbox) findStart(pull *HeldPull) uint64 {
	request := &pull.request
	if len(request.positions) == 0 && request.outboxID == pull.outboxID {
		return request.batchIndex
	} else if len(request.positions) == 0 {
		return 0
	}
	positions := map[shard.ID]stream.Vector{}
	for _, position := range request.positions {
		positions[position.shard] = position.applied
	}
	o.mutex.Lock()
	oldCount := 0
	if request.searchedAge > 0 && request.outboxID != pull.outboxID {
		oldCount, _ = slices.BinarySearchFunc(o.batches, pull.receivedAt.Add(-request.searchedAge), func(b batch, start time.Time) int { return b.appendedAt.Compare(start) })
	}
	index, batches := o.firstIndex+uint64(oldCount), slices.Clone(o.batches[oldCount:])
	o.mutex.Unlock()
	for _, searched := range batches {
		if request.outboxID == pull.outboxID && index >= request.batchIndex || searched.continuesAny(positions) {
			break
		}
		index++
	}
	return index
}

func (b *batch) continuesAny(positions map[shard.ID]stream.Vector) bool {
	for reader := codec.NewReader(b.entries); reader.Len() > 0; {
		entry := readEntry(reader, formatViewerCopy)
		if applied, isRequested := positions[entry.Shard]; isRequested && entry.continues(applied) {
			return true
		}
	}
	return false
}

// readBatches returns the retained batches from startIndex on, and completes reply. Proofs count only if the batches include the last one.
func (o *Outbox) readBatches(pull *HeldPull, startIndex uint64, reply *pullReply) (batches [][]byte, _ error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	mirror := pull.mirror
	if mirror.waiting == pull {
		mirror.waiting = nil
	}
	if pull.outboxID != o.id {
		return nil, errOtherSelection
	}
	for _, proof := range reply.proofs {
		o.scratch = o.filter.appendOmissions(o.scratch, proof.shard)
	}
	o.finishBatch()
	nextIndex := min(max(startIndex, o.firstIndex), o.countBatches())
	for sizeBytes := 0; nextIndex < o.countBatches() && sizeBytes < maxReplyBytes; nextIndex++ {
		entries := o.batches[nextIndex-o.firstIndex].entries
		batches, sizeBytes = append(batches, entries), sizeBytes+len(entries)
	}
	reply.next = cursor{o.id, nextIndex}
	if hasUnprovenGap := startIndex < o.firstIndex && reply.kind != replyProven; nextIndex < o.countBatches() || hasUnprovenGap {
		reply.kind, reply.proofs = replyPartial, nil
		mirror.servedAt = time.Time{} // Its acknowledgement of this reply confirms nothing.
		return batches, nil
	}
	mirror.servedAt, mirror.servedCount = o.options.Now(), nextIndex
	if len(reply.proofs) > 0 || o.format == formatViewerCopy {
		o.renewLease(mirror, mirror.servedAt)
	}
	return batches, nil
}
