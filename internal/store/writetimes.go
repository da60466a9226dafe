package store

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/hlc"
)

// writeTimes bounds the timestamp of each entity's last register write since its shard was loaded.
// An edit from a backlog is older than its shard's newest write, but seldom older than its entity's.
// Each slot is a Unix second after every write of the entities that hash to it.
type writeTimes []atomic.Uint32

// newWriteTimes takes a sixteenth of the write buffer's size.
func newWriteTimes(writeBufferBytes int64) writeTimes { return make(writeTimes, 1+writeBufferBytes/64) }

func (w writeTimes) getSlot(entity crdt.KeyHash) *atomic.Uint32 { return &w[entity.Low%uint64(len(w))] }

func (w writeTimes) recordWrite(entity crdt.KeyHash, timestamp hlc.Timestamp) {
	slot, end := w.getSlot(entity), uint32(min(timestamp.UnixMilli()/1000+1, math.MaxUint32))
	for known := slot.Load(); known < end && !slot.CompareAndSwap(known, end); known = slot.Load() {
	}
}

func (w writeTimes) getBound(entity crdt.KeyHash) hlc.Timestamp {
	if end := w.getSlot(entity).Load(); end < math.MaxUint32 {
		return hlc.FromTime(time.Unix(int64(end), 0))
	}
	return math.MaxUint64
}
