package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/pack"
)

// One hold of a shard's mutex inserts rowSliceLength identities, or applies about maxSliceChanges changes at most.
const (
	rowSliceLength  = 2048
	maxSliceChanges = 512
)

// packApplier applies one pack to one shard in slices: first all identities, then all ops.
// Between slices the shard has identities whose increments it lacks. No checkpoint may save that
// state, and no other copy of such an op may be applied to it.
type packApplier struct {
	applyWindow
	timestamps [windowSize]hlc.Timestamp
	coalescer  pack.Coalescer
	cursor     recordCursor
}

var packApplierPool = sync.Pool{New: func() any { return new(packApplier) }}

// ApplyPack has the effect of Apply on the entries of a pack. It calls yield between slices of
// about 100 µs. Checkpoints wait meanwhile, but reads and other writes do not.
// An error in the pack's content stops the store.
func (s *Store) ApplyPack(source pack.Pack, yield func()) error {
	state, err := s.beginShardCall(source.Shard)
	if err != nil {
		return err
	}
	defer s.endCall()
	s.postponement.recordPack(time.Now())
	if err := s.limitBufferedBytes(packStallFactor); err != nil {
		return err
	}
	if s.options.BeforeApplyPack != nil {
		s.options.BeforeApplyPack(source)
	}
	s.packGate.RLock()
	defer s.packGate.RUnlock()
	state.packMutex.Lock()
	defer state.packMutex.Unlock()
	if err := crdt.SkipApplied(s.Applied(source.Shard), &source); err != nil || source.Len() == 0 {
		return err
	}
	applier := packApplierPool.Get().(*packApplier)
	defer packApplierPool.Put(applier)
	if err := s.recordFailure(applier.applyPack(state, source, yield)); err != nil {
		return fmt.Errorf("apply entries %d to %d of stream %x of shard %d: %w", source.After+1, source.Through, source.Origin, source.Shard, err)
	}
	return nil
}

func (a *packApplier) applyPack(state *shardState, source pack.Pack, yield func()) (err error) {
	defer a.cursor.closeIterator()
	a.coalescer.Reset(source)
	for unreadCount := source.Len(); unreadCount > 0 && err == nil; unreadCount -= rowSliceLength {
		err = a.insertIdentities(state, min(unreadCount, rowSliceLength))
		yield()
	}
	for count, hasMore := 0, true; hasMore && err == nil; {
		if count, hasMore, err = a.decodeOps(state.store); err == nil {
			err = a.applyOps(state, source, count, hasMore)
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

func (a *packApplier) insertIdentities(state *shardState, rowCount int) error {
	a.lockShard(state)
	defer a.unlockShard(state)
	defer state.recordGrowth()
	state.active.identityBytes += rowCount * identity.RecordSize
	err := a.coalescer.ReadRows(state.identities, rowCount)
	state.partialPackEnd = a.coalescer.IdentityEnd
	return err
}

// decodeOps fills the window with the ops of one slice.
func (a *packApplier) decodeOps(s *Store) (count int, hasMore bool, err error) {
	for changeCount := 0; count < windowSize && changeCount < maxSliceChanges; count++ {
		decoded := &a.decoded[count]
		if a.timestamps[count], hasMore, err = a.coalescer.NextOp(&decoded.op); !hasMore {
			break
		}
		if decoded.resolveTarget(s); decoded.err != nil {
			return 0, false, decoded.err
		}
		changeCount += len(decoded.op.Changes)
	}
	a.prefetchEntities(s, a.decoded[:count])
	return count, hasMore, err
}

func (a *packApplier) applyOps(state *shardState, source pack.Pack, count int, hasMore bool) error {
	a.lockShard(state)
	defer a.unlockShard(state)
	for position := range count {
		decoded := &a.decoded[position]
		if err := state.applyOp(&decoded.op, &decoded.target, crdt.Stamp{Timestamp: a.timestamps[position], Origin: source.Origin}); err != nil {
			return err
		}
	}
	if !hasMore {
		state.applied.Advance(source.Origin, source.Through)
		state.isDirty, state.partialPackEnd = true, 0
	}
	return nil
}

// lockForEntries locks the shard's mutex. If one of the entries may be a copy of an op in a pack that
// is being applied, it first waits for that pack: the copy would become visible without its increments.
func (s *shardState) lockForEntries(entries []decodedEntry) {
	s.mutex.Lock()
	if s.partialPackEnd != 0 && slices.ContainsFunc(entries, s.mayBeInPartialPack) {
		s.mutex.Unlock()
		s.packMutex.Lock()
		defer s.packMutex.Unlock()
		s.mutex.Lock()
	}
}

func (s *shardState) mayBeInPartialPack(entry decodedEntry) bool {
	if entry.op.Identity.IsZero() || entry.op.Identity.UnixMilli() >= s.partialPackEnd {
		return false
	}
	found, _ := s.identities.Contains(entry.op.Identity) // Applying the entry meets the same error.
	return found
}
