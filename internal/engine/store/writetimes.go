package store

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// writeTimes bounds the timestamp of each entity's last register write since its shard was loaded.
// An edit from a backlog is older than its shard's newest write, but seldom older than its entity's.
// Each slot is a Unix second after every write of the entities that hash to it. An entity has two
// slots, nearly always in one cache line, and its bound is the lower.
type writeTimes []atomic.Uint32

// newWriteTimes takes a sixteenth of the write buffer's size.
func newWriteTimes(writeBufferBytes int64) writeTimes { return make(writeTimes, 1+writeBufferBytes/64) }

func (w writeTimes) getSlot(entity crdt.KeyHash) *atomic.Uint32 { return &w[entity.Low%uint64(len(w))] }

func (w writeTimes) getSecondSlot(entity crdt.KeyHash) *atomic.Uint32 {
	return &w[min(entity.Low%uint64(len(w))^(1+entity.High%15), uint64(len(w)-1))]
}

func (w writeTimes) recordWrite(entity crdt.KeyHash, timestamp hlc.Timestamp) {
	end := uint32(min(timestamp.UnixMilli()/1000+1, math.MaxUint32))
	for _, slot := range [...]*atomic.Uint32{w.getSlot(entity), w.getSecondSlot(entity)} {
		for known := slot.Load(); known < end && !slot.CompareAndSwap(known, end); known = slot.Load() {
		}
	}
}

func (w writeTimes) getBound(entity crdt.KeyHash) hlc.Timestamp {
	if end := min(w.getSlot(entity).Load(), w.getSecondSlot(entity).Load()); end < math.MaxUint32 {
		return hlc.FromTime(time.Unix(int64(end), 0))
	}
	return math.MaxUint64
}

// removeTimes bounds the timestamp of the last remove from each set.
type removeTimes struct {
	bySet writeTimes
	// loadedAt is when a shard was last loaded from tables, or nil. Only its monotonic reading
	// is used, because the wall clock may be wrong until the peers have corrected it.
	loadedAt atomic.Pointer[time.Time]
}

func hashSet(entity crdt.KeyHash, field schema.FieldID) crdt.KeyHash {
	const slotsPerCacheLine = 16
	entity.Low += slotsPerCacheLine * uint64(field)
	return entity
}

func (r *removeTimes) recordLoad() { r.loadedAt.Store(new(time.Now())) }

func (r *removeTimes) recordRemove(entity crdt.KeyHash, field schema.FieldID, timestamp hlc.Timestamp) {
	r.bySet.recordWrite(hashSet(entity, field), timestamp)
}

// getBound takes the cluster's time as now.
func (r *removeTimes) getBound(entity crdt.KeyHash, field schema.FieldID, now time.Time) hlc.Timestamp {
	const maxClockLead = time.Second
	bound := r.bySet.getBound(hashSet(entity, field))
	if loadedAt := r.loadedAt.Load(); loadedAt != nil {
		bound = max(bound, hlc.FromTime(now.Add(maxClockLead-time.Since(*loadedAt))))
	}
	return bound
}
