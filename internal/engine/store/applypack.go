package store

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/pack"
)

// One hold of a shard's mutex inserts the identities of one bucket, or applies about maxSliceChanges changes at most.
const maxSliceChanges = 512

// packApplier applies packs of one stream to its shard in slices: first all identities, then all ops.
// Between slices the shard has identities whose increments it lacks. No checkpoint may save that
// state, and no other copy of such an op may be applied to it.
type packApplier struct {
	applyWindow
	timestamps [windowSize]hlc.Timestamp
	coalescer  pack.Coalescer
	cursor     recordCursor
}

var packApplierPool concurrency.LargePool[packApplier]

// ApplyPacks has the effect of Apply on the entries of one or more packs of one stream. It calls yield between
// slices of at most about 100 µs. Checkpoints wait meanwhile, but reads and other writes do not.
// An error in the content of a pack stops the store.
func (a *applier) ApplyPacks(sources []pack.Pack, yield func()) error {
	state, err := a.beginShardCall(sources[0].Shard)
	if err != nil {
		return err
	}
	defer a.endCall()
	a.postponeMaintenance(sources)
	if err := a.checkpointer.limitBufferedBytes(packStallFactor); err != nil {
		return err
	}
	if a.options.BeforeApplyPack != nil {
		for _, source := range sources {
			a.options.BeforeApplyPack(source)
		}
	}
	a.checkpointer.packGate.RLock()
	defer a.checkpointer.packGate.RUnlock()
	state.packMutex.Lock()
	defer state.packMutex.Unlock()
	sources, err = crdt.SkipApplied(a.Applied(state.id), sources)
	if len(sources) == 0 {
		return err
	}
	applier := packApplierPool.Get()
	defer packApplierPool.Put(applier)
	if err := a.recordFailure(applier.applyPacks(state, sources, yield)); err != nil {
		return fmt.Errorf("apply %d packs after entry %d of stream %x of shard %d: %w", len(sources), sources[0].After, sources[0].Origin, state.id, err)
	}
	return nil
}

func (a *packApplier) applyPacks(state *shardState, sources []pack.Pack, yield func()) (err error) {
	defer a.cursor.closeIterator()
	err = a.coalescer.ReadRows(sources, yield)
	for isDone := false; !isDone && err == nil; {
		isDone, err = a.insertIdentities(state)
		yield()
	}
	for count, hasMore := 0, true; hasMore && err == nil; {
		count, hasMore, err = a.decodeOps(&state.store.applier)
		if err == nil {
			err = a.applyOps(state, sources, count, hasMore)
		}
		yield()
	}
	return err
}

func (a *packApplier) lockShard(state *shardState) {
	state.mutex.Lock()
	state.cursor = &a.cursor
}

func (a *packApplier) unlockShard(state *shardState) {
	state.cursor = nil
	state.mutex.Unlock()
}

func (a *packApplier) insertIdentities(state *shardState) (isDone bool, err error) {
	a.lockShard(state)
	defer a.unlockShard(state)
	isDone, err = a.coalescer.InsertIdentities(state.identities)
	state.partialPackEnd = a.coalescer.IdentityEnd
	return isDone, err
}

// decodeOps fills the window with the ops of one slice.
func (a *packApplier) decodeOps(applier *applier) (count int, hasMore bool, err error) {
	for changeCount := 0; count < windowSize && changeCount < maxSliceChanges; count++ {
		decoded := &a.decoded[count]
		a.timestamps[count], hasMore, err = a.coalescer.NextOp(&decoded.op)
		if !hasMore {
			break
		}
		decoded.resolveTarget(applier)
		if decoded.err != nil {
			return 0, false, decoded.err
		}
		changeCount += len(decoded.op.Changes)
	}
	a.prefetchEntities(applier, a.decoded[:count])
	return count, hasMore, err
}

func (a *packApplier) applyOps(state *shardState, sources []pack.Pack, count int, hasMore bool) error {
	a.lockShard(state)
	defer a.unlockShard(state)
	for position := range count {
		decoded := &a.decoded[position]
		if err := state.applyDeduplicatedOp(&decoded.op, &decoded.target, crdt.StampOf(&decoded.op, a.timestamps[position], sources[0].Origin)); err != nil {
			return err
		}
	}
	if !hasMore {
		for _, source := range sources {
			state.applied.Advance(source.Origin, source.Through)
			state.active.identityBytes += source.Len() * identity.RecordSize
		}
		state.recordGrowth()
		state.isDirty, state.partialPackEnd = true, 0
	}
	return nil
}

// lockForEntries locks the shard's mutex. If one of the entries may be a copy of an op in a pack that
// is being applied, it first waits for that pack: the copy would become visible without its increments.
func (s *shardState) lockForEntries(entries []decodedEntry) {
	s.mutex.Lock()
	if s.partialPackEnd != 0 && slices.ContainsFunc(entries, func(entry decodedEntry) bool { return s.mayBeInPartialPack(entry.op.Identity) }) {
		s.waitForPacks()
	}
}

// waitForPacks releases the shard's mutex until no pack is partly applied.
func (s *shardState) waitForPacks() {
	s.mutex.Unlock()
	s.packMutex.Lock()
	defer s.packMutex.Unlock()
	s.mutex.Lock()
}

func (s *shardState) mayBeInPartialPack(opIdentity operation.Identity) bool {
	if opIdentity.IsZero() || opIdentity.UnixMilli() >= s.partialPackEnd {
		return false
	}
	found, _ := s.identities.Contains(opIdentity) // The caller's own search meets the same error.
	return found
}
