package replication

import (
	"cmp"
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A fetch timeout is twice the duration of the previous fetch, so that a slow link still makes progress.
const (
	minFetchTimeout = 2 * time.Second
	maxFetchTimeout = 16 * time.Second
)

// maxFetchedBatchSize is the size in bytes of a batch beyond which a reply is dropped, to be fetched again.
const maxFetchedBatchSize = 64 << 20

// fetcher closes the gaps that pushes leave.
//
// A push is sent once and may be lost, and none reaches a node that is away. So a replica compares its positions with those
// that the members report, and asks any of them for the ranges that are overdue. Its state is in each peer's fetches.
type fetcher struct {
	*nodeState
	sequencer   *sequencer
	snapshotter *snapshotter
}

// Fetch asks one peer for log entries. A peer has at most one in flight for each kind of replica.
type Fetch struct {
	From    shardmap.NodeID
	Body    []byte
	Timeout time.Duration
	// Pipeline is where the entries go. Writes may be waiting for a fetch into PipelineLive.
	Pipeline Pipeline

	peer      *peer
	kind      shardmap.Kind
	epoch     uint64
	sentAt    time.Duration
	streams   []*streamState
	intervals []byte
	// ordersSets is set if a replica in the request holds counter sets.
	ordersSets bool
}

func (p *peer) abandonFetches() {
	for _, fetch := range p.fetches {
		if fetch != nil {
			fetch.release()
		}
	}
}

func (f *Fetch) release() {
	for _, stream := range f.streams {
		stream.isFetching = false
	}
	f.peer.fetches[f.kind] = nil
}

// markOverdue gives an entry one tick to arrive from its origin after another member reports it.
func (r *replica) markOverdue() {
	for _, stream := range r.streams {
		stream.overdue, stream.reported = stream.reported, stream.getHighestRemote()
	}
}

// SetMergeWidth sets the number of shards of a backlog that the driver applies in parallel.
// A full reply holds about one, so a batch collects that many.
func (c *committer) SetMergeWidth(width int) { c.pipelines.setBulkWidth(width) }

// canFetch reports whether the replica, which may be nil, can append fetched entries. The record that created it must precede them in the log.
func (r *replica) canFetch() bool { return r.canAppend() && r.isLogged }

func (f *fetcher) hasBulkCapacity() bool {
	next := f.pipelines.getNext(PipelineBulk)
	if len(next.Record) < f.options.FetchSize {
		return true
	}
	replyCount := max(next.fullReplyCount, len(next.Record)/(2*f.options.FetchSize))
	for _, peer := range f.sessions.peers {
		if peer.fetches[shardmap.KindFull] != nil {
			replyCount++
		}
	}
	return replyCount < f.pipelines.getWidth(PipelineBulk) && len(next.Record) < maxFetchedBatchSize/2
}

// planFetches requests every missing range for which a source is idle.
func (f *fetcher) planFetches() {
	firstNew := len(f.actions.Fetches)
	hasBulkCapacity := f.hasBulkCapacity()
	var batched shard.Set
	appends := f.pipelines.getNext(PipelineBulk).appends
	for index := range appends {
		batched.Add(appends[index].slot.shard())
	}
	// Packs answer the first ranges of a fetch, and a batch of different shards is applied in parallel.
	f.planReplicaFetches(hasBulkCapacity, func(id shard.ID) bool { return !batched.Contains(id) })
	if !batched.IsEmpty() {
		f.planReplicaFetches(hasBulkCapacity, batched.Contains)
	}
	for _, fetch := range f.actions.Fetches[firstNew:] {
		fetch.Body = append(codec.AppendUvarint([]byte{wireVersion}, len(fetch.streams)), fetch.intervals...)
	}
}

func (f *fetcher) planReplicaFetches(hasBulkCapacity bool, isSelected func(shard.ID) bool) {
	rotation := 0
	for _, replica := range f.replicas.all {
		if replica.isFull() {
			rotation++
		}
		switch {
		case !replica.canFetch() || !isSelected(replica.slot.shard()):
		case !replica.isFull():
			f.planLogFetches(replica)
		case hasBulkCapacity && replica.snapshot == nil && f.snapshotter.mayCopy(replica):
			f.planFullFetches(replica, rotation)
		}
	}
}

// planLogFetches copies every entry above the watermark from a partner that needs this log replica.
func (f *fetcher) planLogFetches(replica *replica) {
	for _, link := range replica.links {
		if link.pairIndex < 0 || f.pipelines.isLiveFull() {
			continue
		}
		for _, stream := range replica.streams {
			remote := stream.remotes[link.index]
			if remote.base > stream.appended {
				f.sequencer.appendWatermark(stream, remote.base)
			}
			isNeeded := link.status.usesLog && link.isAheadIn(stream)
			if isNeeded && !stream.isFetching && f.isReachable(link.peer) {
				f.addToFetch(link, stream, PipelineLive)
			}
		}
	}
}

func (f *fetcher) planFullFetches(replica *replica, rotation int) {
	var previous *link
	for _, stream := range replica.streams {
		if stream.appended >= stream.overdue || stream.isFetching || stream.heldSet != nil {
			continue
		}
		if source := f.chooseSource(stream, previous); source != nil {
			previous = source
			f.addToFetch(source, stream, PipelineBulk)
		} else if f.snapshotter.requestSnapshot(stream, rotation) {
			return
		}
	}
}

// chooseSource returns the reachable member whose log holds most of the overdue entries.
// Among equals it prefers a full replica, then one that has packs, then the source of the shard's previous
// stream, since only different shards are applied in parallel, then the least loaded, then the nearest.
func (f *fetcher) chooseSource(stream *streamState, previous *link) (best *link) {
	var bestScore uint64
	for index, link := range stream.replica.links {
		remote := stream.remotes[index]
		if remote.base > stream.appended || remote.committed <= stream.appended || !f.isReachable(link.peer) {
			continue
		}
		score := 8 * min(remote.committed, stream.overdue)
		for bit, isPreferred := range [...]bool{link == previous, link.peer.mayHavePacks, link.isFull()} {
			if isPreferred {
				score |= 1 << bit
			}
		}
		if best == nil || cmp.Or(cmp.Compare(bestScore, score), compareSources(link.peer, best.peer)) < 0 {
			best, bestScore = link, score
		}
	}
	return best
}

func compareSources(a, b *peer) int {
	return cmp.Or(cmp.Compare(a.getFetchLoad(), b.getFetchLoad()), cmp.Compare(a.roundTrip, b.roundTrip))
}

// getFetchLoad counts the streams in the fetch being planned. A fetch in flight accepts no more.
func (p *peer) getFetchLoad() int {
	switch fetch := p.fetches[shardmap.KindFull]; {
	case fetch == nil:
		return 0
	case fetch.Body != nil:
		return math.MaxInt
	default:
		return len(fetch.streams)
	}
}

func pickLink(candidates []*link, rotation int) *link {
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rotation%len(candidates)]
}

// addToFetch adds a stream to the source's next fetch, unless one is in flight.
func (f *fetcher) addToFetch(source *link, stream *streamState, pipeline Pipeline) {
	peer, kind := source.peer, source.replica.slot.kind()
	if peer.fetches[kind] == nil {
		peer.fetches[kind] = &Fetch{From: peer.id, Timeout: peer.fetchTimeout, Pipeline: pipeline, peer: peer, kind: kind, epoch: f.shardMap.Epoch, sentAt: f.now}
		f.actions.Fetches = append(f.actions.Fetches, peer.fetches[kind])
	}
	if fetch := peer.fetches[kind]; fetch.Body == nil {
		fetch.streams, stream.isFetching = append(fetch.streams, stream), true
		fetch.ordersSets = fetch.ordersSets || f.sequencer.ordersSets(stream.replica)
		fetch.intervals = interval{source.getKey(), stream.origin, stream.appended, stream.remotes[source.index].committed}.appendTo(fetch.intervals)
	}
}

// FinishFetch appends the runs that a fetch returned, and does not keep them.
// After a failure runs is empty, and the next tick tries again.
func (f *fetcher) FinishFetch(now time.Duration, fetch *Fetch, runs []Run) {
	f.setNow(now)
	if peer := fetch.peer; peer.fetches[fetch.kind] == fetch {
		fetch.release()
		peer.mayHavePacks = len(runs) > 0 && runs[0].isPacked && peer.mayHavePacks
		peer.fetchTimeout = min(max(2*(now-fetch.sentAt), minFetchTimeout), maxFetchTimeout)
	}
	batch := f.pipelines.getNext(fetch.Pipeline)
	if len(batch.Record) > maxFetchedBatchSize {
		return
	}
	if measureRuns(runs) >= f.options.FetchSize {
		// A large backlog fills every batch. Growing in steps would fault in the pages of each.
		batch.Record = codec.Grow(batch.Record, (f.pipelines.getWidth(fetch.Pipeline)+1)*f.options.FetchSize-len(batch.Record))
		batch.fullReplyCount++
	}
	batch.Record = reserveRuns(batch.Record, runs)
	for index := range runs {
		run := &runs[index]
		replica := f.replicas.find(run.slot)
		// After a change of layout the source may no longer be a member.
		if !replica.canFetch() || run.slot.kind() != fetch.kind || replica.layout.Epoch > fetch.epoch {
			continue
		}
		stream := replica.getStream(run.origin)
		if f.sequencer.tryAppendOrdered(stream, run, fetch.Pipeline) {
			f.sequencer.drainReorderBuffer(stream)
			f.scheduleFetchPlan()
		} else if stream.heldSet != nil {
			run.unpack()
			f.sequencer.reorderBuffer.add(now, stream, *run)
		}
	}
}
