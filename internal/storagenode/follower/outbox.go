package follower

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// MaxOutboxBytes decides how long a mirror can be away without needing snapshots.
	MaxOutboxBytes = 64 << 20
	// Nearly every node has viewer copies, so their outbox keeps only a sixteenth of its size for longer than viewerRetention.
	viewerRetention    = 2 * time.Minute
	batchOverheadBytes = 64
	packBatchBytes     = 64 << 10
	// leaseTime allows for a reader's clock that runs slower than its source's.
	leaseTime = storageapi.ServingLease * 101 / 100
	// maxConfirmationDelay is how long after a reply to the region's viewer copy writes wait for its next pull.
	maxConfirmationDelay = 50 * time.Millisecond
)

// OutboxOptions configures an Outbox.
type OutboxOptions struct {
	Self shardmap.NodeID
	// IsForReaders is false for the outbox of viewer copies.
	IsForReaders bool
	// NewLease may be nil unless IsForReaders is set. No reply then waits for a mirror.
	NewLease   func() *tier.ReaderLease
	LimitBytes int
	Now        func() time.Time // A monotonic clock.
	Random     func() uint64
}

// Outbox holds the entries that a storage node has applied lately, for one kind of mirror. Without mirrors it stores nothing.
// It is safe for concurrent use.
//
// It also knows what the mirrors of its region have applied. A reader hears only from its source, so the reply to an immediate write
// waits for it in the node's write gate. A viewer copy also takes leases from other regions, which its source cannot wait out.
// So that reply says whether the copy has the write, and otherwise the router fences the copy (see CopyFence).
// A fence costs several times a confirmation, and would make a busy copy later still. So the reply also waits in the
// gate for a copy that is pulling, but only for maxConfirmationDelay. No guarantee depends on that wait.
type Outbox struct {
	options    OutboxOptions
	format     pullFormat
	hasMirrors atomic.Bool

	mutex   sync.Mutex
	id      uint64
	mirrors []*mirrorProgress
	filter  entryFilter // Unused in formatReader.
	batches []batch     // batches[0] has the index firstIndex.
	// Invariant: firstIndex <= countBatches(), and the batches hold endOffset - batches[0].offset bytes.
	firstIndex uint64
	endOffset  int
	// urgentAsOf is when the last immediate write was applied. A viewer copy of the region that has confirmed it waits for the next proof.
	urgentAsOf time.Time
	scratch    []byte

	// confirmationMutex follows mutex and the write gate's, which calls CheckViewerCopy.
	confirmationMutex sync.Mutex
	confirmation      copyConfirmation
}

// copyConfirmation states that the region's viewer copies have every entry of collections that was applied before asOf.
type copyConfirmation struct {
	collections schema.CollectionSet
	hasCopies   bool
	asOf        time.Time
}

type batch struct {
	entries    []byte // Encoded, and immutable.
	offset     int    // The size of all earlier batches, with their overhead.
	appendedAt time.Time
}

// mirrorProgress is what an Outbox knows about one mirror.
type mirrorProgress struct {
	node           shardmap.NodeID
	isInRegion     bool
	lease          *tier.ReaderLease // Nil for a mirror in another region.
	processedCount uint64            // The batches that the mirror has acknowledged.
	// The last reply that reached the end of the outbox was built at servedAt, and ended at servedCount.
	servedAt    time.Time
	servedCount uint64
	// The mirror has every entry that was applied before confirmedAsOf, or else does not serve its shard.
	confirmedAsOf time.Time
	waiting       *HeldPull // Its last pull, unless that has become due.
}

// NewOutbox returns an Outbox without mirrors.
func NewOutbox(options OutboxOptions) *Outbox {
	o := &Outbox{options: options, format: formatViewerCopy, id: options.Random()}
	if options.IsForReaders {
		o.format = formatReader
	}
	return o
}

// Configure sets the mirrors that layout assigns to the node. It must precede the application of ops that need a newer catalog than that of the last selection.
func (o *Outbox) Configure(layout *shardmap.Map, selection Selection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.format == formatViewerCopy && selection != o.filter.Selection {
		o.setMirrors(nil)
		o.filter = entryFilter{Selection: selection}
	}
	isInRegion := map[shardmap.NodeID]bool{}
	switch {
	case o.format == formatReader:
		for _, id := range layout.ListReaders(o.options.Self) {
			isInRegion[id] = true
		}
	case !selection.IsEmpty():
		for id := range layout.ListReadableShards(o.options.Self).All() {
			for region, holder := range layout.Shards[id].Log {
				isInRegion[holder] = layout.Shards[id].Full[region] == o.options.Self
			}
		}
		delete(isInRegion, "")
	}
	o.setMirrors(isInRegion)
	o.publishConfirmation()
}

func (o *Outbox) setMirrors(isInRegion map[shardmap.NodeID]bool) {
	now := o.options.Now()
	o.mirrors = slices.DeleteFunc(o.mirrors, func(mirror *mirrorProgress) bool {
		_, remains := isInRegion[mirror.node]
		if !remains && mirror.lease != nil {
			mirror.lease.End(now)
		}
		return !remains
	})
	for _, id := range slices.Sorted(maps.Keys(isInRegion)) {
		if o.findMirror(id) != nil {
			continue
		}
		added := &mirrorProgress{node: id, isInRegion: isInRegion[id]}
		if added.isInRegion && o.options.NewLease != nil {
			added.lease = o.options.NewLease()
		}
		if o.format == formatReader {
			o.renewLease(added, now) // The previous process may have granted one.
		}
		o.mirrors = append(o.mirrors, added)
	}
	if hadMirrors := o.hasMirrors.Swap(len(isInRegion) > 0); hadMirrors && len(isInRegion) == 0 {
		o.id, o.firstIndex, o.batches = o.options.Random(), o.countBatches(), nil // A cursor would not show the entries that are not stored.
	}
}

// renewLease makes the replies to immediate writes wait for mirror.
func (o *Outbox) renewLease(mirror *mirrorProgress, now time.Time) {
	switch {
	case mirror.lease == nil:
	case o.format == formatReader:
		mirror.lease.Renew(schema.AllCollections(), now.Add(leaseTime), now)
	default:
		mirror.lease.Renew(o.filter.Collections, now.Add(maxConfirmationDelay), now)
	}
}

func (o *Outbox) findMirror(id shardmap.NodeID) *mirrorProgress {
	if index := slices.IndexFunc(o.mirrors, func(mirror *mirrorProgress) bool { return mirror.node == id }); index >= 0 {
		return o.mirrors[index]
	}
	return nil
}

// Append must be called before the store applies entries, so that the outbox is never behind a
// version vector of the store.
func (o *Outbox) Append(entries []stream.Entry) {
	if !o.hasMirrors.Load() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index := range entries {
		o.encodeEntry(&entries[index])
	}
	o.finishBatch()
}

// AppendPack is Append for the entries of a pack.
func (o *Outbox) AppendPack(source pack.Pack) {
	if !o.hasMirrors.Load() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	collections, id := o.filter.Collections, o.id
	if o.format == formatReader {
		collections = schema.AllCollections()
	}
	for entry, err := range source.EntriesOf(collections) {
		if err != nil || o.id != id { // The store fails on the same entry. A new selection leaves a gap.
			break
		}
		o.encodeEntry(&entry)
		if len(o.scratch) >= packBatchBytes {
			o.finishBatch()
			o.mutex.Unlock() // Live writes append in between.
			runtime.Gosched()
			o.mutex.Lock()
		}
	}
	o.finishBatch()
}

func (o *Outbox) encodeEntry(entry *stream.Entry) {
	if o.format == formatViewerCopy {
		o.scratch = o.filter.appendEntry(o.scratch, entry)
	} else {
		o.scratch = (&pulledEntry{Entry: *entry}).appendTo(o.scratch, formatReader)
	}
}

// finishBatch appends the entries in scratch, if there are any.
func (o *Outbox) finishBatch() {
	if len(o.scratch) == 0 {
		return
	}
	now := o.options.Now()
	o.batches = append(o.batches, batch{slices.Clone(o.scratch), o.endOffset, now})
	o.endOffset += len(o.scratch) + batchOverheadBytes
	if o.scratch = o.scratch[:0]; cap(o.scratch) > maxReplyBytes {
		o.scratch = nil
	}
	for len(o.batches) > 0 && o.isOldestBatchDue(now) {
		o.batches[0], o.batches, o.firstIndex = batch{}, o.batches[1:], o.firstIndex+1
	}
	o.wakeDuePulls()
}

func (o *Outbox) isOldestBatchDue(now time.Time) bool {
	limitBytes := o.options.LimitBytes
	if o.format == formatViewerCopy && now.Sub(o.batches[0].appendedAt) > viewerRetention {
		limitBytes /= 16
	}
	return o.endOffset-o.batches[0].offset > limitBytes
}

func (o *Outbox) countBatches() uint64 { return o.firstIndex + uint64(len(o.batches)) }

// HastenDelivery takes immediate writes on collections that were applied by appliedAt, and precedes the holding of their reply.
// A mirror that has the whole outbox sends no pull that would confirm them.
func (o *Outbox) HastenDelivery(collections schema.CollectionSet, appliedAt time.Time) {
	if !o.hasMirrors.Load() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.format == formatViewerCopy && !o.filter.Collections.Overlaps(collections) {
		return
	}
	if appliedAt.After(o.urgentAsOf) {
		o.urgentAsOf = appliedAt
	}
	for _, mirror := range o.mirrors {
		if mirror.isInRegion {
			o.confirmProgress(mirror)
			o.wakeIfDue(mirror)
		}
	}
}

// CheckViewerCopy is storagenode.Options.CheckViewerCopy. It follows HastenDelivery.
func (o *Outbox) CheckViewerCopy(collections schema.CollectionSet, appliedAt time.Time) storageapi.ViewerCopyState {
	o.confirmationMutex.Lock()
	defer o.confirmationMutex.Unlock()
	hasWrite := !appliedAt.IsZero() && o.confirmation.asOf.After(appliedAt)
	switch {
	case !o.confirmation.collections.Overlaps(collections):
		return storageapi.ViewerCopyUnaffected
	case o.confirmation.hasCopies && !hasWrite:
		return storageapi.ViewerCopyUnconfirmed
	default:
		return storageapi.ViewerCopyConfirmed
	}
}

func (o *Outbox) publishConfirmation() {
	next := copyConfirmation{collections: o.filter.Collections}
	for _, mirror := range o.mirrors {
		if isEarliest := !next.hasCopies || mirror.confirmedAsOf.Before(next.asOf); mirror.isInRegion && isEarliest {
			next.hasCopies, next.asOf = true, mirror.confirmedAsOf
		}
	}
	o.confirmationMutex.Lock()
	defer o.confirmationMutex.Unlock()
	o.confirmation = next
}

// confirmProgress advances mirror.confirmedAsOf, and releases the replies that wait for that.
func (o *Outbox) confirmProgress(mirror *mirrorProgress) {
	now := o.options.Now()
	var asOf time.Time
	switch {
	case mirror.servedAt.IsZero(), mirror.processedCount < mirror.servedCount: // At first it may still hold the state of the previous process.
		return
	case mirror.processedCount >= o.countBatches():
		mirror.confirmedAsOf, asOf = now, now.Add(time.Nanosecond)
	case mirror.servedAt.After(mirror.confirmedAsOf):
		mirror.confirmedAsOf, asOf = mirror.servedAt, mirror.servedAt
	default:
		asOf = mirror.confirmedAsOf
	}
	o.publishConfirmation()
	if mirror.lease != nil {
		mirror.lease.Confirm(asOf, now)
	}
}
