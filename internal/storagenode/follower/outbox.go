package follower

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	// maxOutboxBytes decides how long a reader can be away without needing snapshots.
	maxOutboxBytes     = 64 << 20
	batchOverheadBytes = 64
	packBatchBytes     = 64 << 10
	maxReplyBytes      = 2 << 20
	maxConcurrentPulls = 256
	// pullInterval separates the replies to a reader that keeps up. A pull costs as much as applying dozens of entries.
	pullInterval = 4 * time.Millisecond
	// leaseTime allows for a reader's clock that runs slower than its source's.
	leaseTime = storageapi.ServingLease * 101 / 100
)

// Source is the storage node whose store an Outbox follows.
type Source interface {
	// Lags yields each shard in service with the age of its freshness proof.
	Lags() iter.Seq2[shard.ID, time.Duration]
	Store() *store.Store
	Now() time.Time
}

// readerProgress is what an Outbox knows about one reader.
type readerProgress struct {
	processedCount uint64 // The batches that the reader has acknowledged.
	lease          *tier.ReaderLease
	// The last reply that reached the end of the outbox was built at servedAt, and ended at servedCount.
	servedAt    time.Time
	servedCount uint64
}

// Outbox runs on a storage node. Without readers it stores nothing and delays nothing.
// It keeps a lease for each reader, so that the reply to an immediate write waits until the reader has it or has stopped serving.
// It is safe for concurrent use.
type Outbox struct {
	id         uint64
	hasReaders atomic.Bool
	newLease   func() *tier.ReaderLease

	mutex      sync.Mutex
	readers    map[shardmap.NodeID]*readerProgress
	batches    [][]byte // Encoded entries; batches[0] has the index firstIndex.
	firstIndex uint64
	sizeBytes  int
	scratch    []byte
	appended   chan struct{} // Closed and replaced by each Append.
}

// NewOutbox returns the Outbox for the readers that the shard map assigns to the node self.
func NewOutbox(self shardmap.NodeID, cache *meta.Cache, newLease func() *tier.ReaderLease) *Outbox {
	f := &Outbox{id: rand.Uint64(), newLease: newLease, readers: map[shardmap.NodeID]*readerProgress{}, appended: make(chan struct{})}
	cache.Subscribe(func(state *meta.State) { f.setReaders(state.Map.ListReaders(self)) })
	return f
}

func (f *Outbox) setReaders(ids []shardmap.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for id, reader := range f.readers {
		if !slices.Contains(ids, id) {
			reader.lease.End(now)
			delete(f.readers, id)
		}
	}
	for _, id := range ids {
		if f.readers[id] == nil {
			f.readers[id] = &readerProgress{lease: f.newLease()}
			f.readers[id].lease.Renew(now.Add(leaseTime), now) // The previous process may have granted one.
		}
	}
	f.hasReaders.Store(len(ids) > 0)
	if len(ids) == 0 {
		f.trimBatches(0)
	}
}

// Append must be called before the store applies entries, so that the outbox is never behind a
// version vector of the store.
func (f *Outbox) Append(entries []stream.Entry) {
	if !f.hasReaders.Load() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scratch = f.scratch[:0]
	for index := range entries {
		f.scratch = appendEntry(f.scratch, &entries[index])
	}
	f.appendBatch(f.scratch)
}

// AppendPack is Append for the entries of a pack.
func (f *Outbox) AppendPack(source pack.Pack) {
	if !f.hasReaders.Load() {
		return
	}
	var batch []byte
	for entry, err := range source.Entries() {
		if err != nil {
			return // The store fails on the same entry.
		}
		batch = appendEntry(batch, &entry)
		if len(batch) >= packBatchBytes || entry.Sequence == source.Through {
			f.mutex.Lock()
			f.appendBatch(batch)
			f.mutex.Unlock()
			batch = batch[:0]
		}
	}
}

func (f *Outbox) appendBatch(batch []byte) {
	f.batches, f.sizeBytes = append(f.batches, slices.Clone(batch)), f.sizeBytes+len(batch)+batchOverheadBytes
	f.trimBatches(maxOutboxBytes)
	close(f.appended)
	f.appended = make(chan struct{})
}

func (f *Outbox) trimBatches(limitBytes int) {
	for ; f.sizeBytes > limitBytes; f.firstIndex++ {
		f.sizeBytes -= len(f.batches[0]) + batchOverheadBytes
		f.batches[0], f.batches = nil, f.batches[1:]
	}
}

func (f *Outbox) countBatches() uint64 { return f.firstIndex + uint64(len(f.batches)) }

// ConfirmIdleReaders must precede the holding of a reply. A reader that has the whole outbox sends no pull that would release it.
func (f *Outbox) ConfirmIdleReaders() {
	if !f.hasReaders.Load() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, reader := range f.readers {
		f.confirmProgress(reader)
	}
}

func (f *Outbox) confirmProgress(reader *readerProgress) {
	switch now := time.Now(); {
	case reader.servedAt.IsZero(): // It may still hold the state of the previous process.
	case reader.processedCount >= f.countBatches():
		reader.lease.Confirm(now.Add(time.Nanosecond), now)
	case reader.processedCount >= reader.servedCount:
		reader.lease.Confirm(reader.servedAt, now)
	}
}

// Serve answers the readers' pulls.
func (f *Outbox) Serve(network *transport.Transport, source Source) {
	slots := make(chan struct{}, maxConcurrentPulls)
	network.Handle(methodPull, func(call *transport.Request) {
		select {
		case slots <- struct{}{}:
		default:
			call.ReplyError(fmt.Errorf("%d pulls are already in progress", maxConcurrentPulls))
			return
		}
		go func() {
			defer func() { <-slots }()
			if body, err := f.servePull(call.From, call.Body, source); err != nil {
				call.ReplyError(err)
			} else {
				call.Reply(body)
			}
		}()
	})
}

func (f *Outbox) servePull(from shardmap.NodeID, body []byte, source Source) ([]byte, error) {
	request, err := decodePullRequest(body)
	if err != nil {
		return nil, err
	}
	if request.outboxID != f.id {
		request.batchIndex = 0
	}
	reader, appended, dueAt := f.recordProgress(from, request.batchIndex)
	time.Sleep(time.Until(dueAt))
	var reply pullReply
	switch {
	case reader == nil:
		return nil, fmt.Errorf("the shard map does not list %s as a reader of this node", from)
	case request.waitTime == 0:
		// Each vector is read last, so it covers the proof and the horizon.
		for id, lag := range source.Lags() {
			reply.proofs = append(reply.proofs, shardProof{id, lag, source.Store().Horizon(id), source.Store().Applied(id)})
		}
	case appended != nil:
		select {
		case <-appended:
		case <-time.After(request.waitTime):
		}
	}
	batches, nextIndex, isComplete := f.readBatches(reader, request.batchIndex, len(reply.proofs) > 0)
	if !isComplete {
		reply.proofs = nil
	}
	reply.next, reply.catalogVersion, reply.wallTime = cursor{f.id, nextIndex}, source.Store().Catalog().Version, source.Now()
	return slices.Concat(slices.Insert(batches, 0, reply.encodeHeader())...), nil
}

// recordProgress also returns the earliest time for the reply and, if the reader is at the end of the outbox, the channel that signals a new batch.
func (f *Outbox) recordProgress(id shardmap.NodeID, processedCount uint64) (reader *readerProgress, appended <-chan struct{}, dueAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reader = f.readers[id]
	if reader != nil {
		reader.processedCount, dueAt = processedCount, reader.servedAt.Add(pullInterval)
		f.confirmProgress(reader)
	}
	if processedCount >= f.countBatches() {
		appended = f.appended
	}
	return reader, appended, dueAt
}

// readBatches returns the retained batches from startIndex on. If they include the last one, proofs in the same reply renew the reader's lease.
func (f *Outbox) readBatches(reader *readerProgress, startIndex uint64, hasProofs bool) (batches [][]byte, nextIndex uint64, isComplete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	nextIndex = min(max(startIndex, f.firstIndex), f.countBatches())
	for sizeBytes := 0; nextIndex < f.countBatches() && sizeBytes < maxReplyBytes; nextIndex++ {
		batch := f.batches[nextIndex-f.firstIndex]
		batches, sizeBytes = append(batches, batch), sizeBytes+len(batch)
	}
	isComplete = nextIndex == f.countBatches()
	if isComplete {
		reader.servedAt, reader.servedCount = time.Now(), nextIndex
	}
	if isComplete && hasProofs {
		reader.lease.Renew(reader.servedAt.Add(leaseTime), reader.servedAt)
	}
	return batches, nextIndex, isComplete
}
