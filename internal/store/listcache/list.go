package listcache

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
)

const (
	// retainedChangeCount is the number of newest changes that keep their own stamp after they are
	// merged into Keys, so that writes that regions deliver slightly out of order need no reload.
	retainedChangeCount = 4
	changeSize          = 32
	listOverheadBytes   = 96
)

type change struct {
	key     uint64
	stamp   crdt.Stamp
	removed bool
}

// list is one cached set. It holds 8 bytes for each element and no stamps: LastAdd and LastRemove
// bound the timestamps of every write that is not in changes, which decides almost every new write.
type list struct {
	field schema.FieldID
	crdt.Summary
	// changes[mergedCount:] are not in Keys yet. Keys is immutable, since readers hold it without
	// a lock, so writes accumulate until a reader needs them.
	changes     []change
	mergedCount int
}

func (l *list) sizeBytes() int { return listOverheadBytes + cap(l.Keys) + changeSize*cap(l.changes) }

// recordWrite adds a write. It returns false if only the stored set can tell whether the write wins,
// or if an element has expired: the next read would reload the list, and until then it would only grow.
func (l *list) recordWrite(hasher *shard.Hasher, element *crdt.Element, ttl time.Duration) bool {
	lastOpposite := l.LastAdd
	if !element.Removed {
		lastOpposite = l.LastRemove
		l.Validity.End = min(l.Validity.End, element.Expiry(ttl))
	}
	if element.Stamp.Timestamp <= lastOpposite || element.Stamp.Timestamp.UnixMilli() >= l.Validity.End {
		return false
	}
	l.changes = append(l.changes, change{hasher.ComputeKey(element.Value), element.Stamp, element.Removed})
	return true
}

// limitChanges merges in proportion to the list's length, which keeps the cost of a write constant.
func (l *list) limitChanges() {
	if len(l.changes) >= 4*retainedChangeCount+l.Keys.Len()/32 {
		l.mergeChanges()
	}
}

func (l *list) mergeChanges() {
	slices.SortFunc(l.changes, func(a, b change) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return b.stamp.Compare(a.stamp)
	})
	l.changes = slices.CompactFunc(l.changes, func(a, b change) bool { return a.key == b.key })

	remaining := l.Keys
	merged := make(query.KeyList, 0, len(remaining)+8*len(l.changes))
	for _, winner := range l.changes {
		index, found := remaining.Search(winner.key)
		merged, remaining = append(merged, remaining[:8*index]...), remaining[8*index:]
		if found {
			remaining = remaining[8:]
		}
		if !winner.removed {
			merged = codec.AppendUint64(merged, winner.key)
		}
	}
	l.Keys = append(merged, remaining...)
	l.dropOldChanges()
}

func (l *list) dropOldChanges() {
	l.mergedCount = min(len(l.changes), retainedChangeCount)
	slices.SortFunc(l.changes, func(a, b change) int { return b.stamp.Compare(a.stamp) })
	for _, old := range l.changes[l.mergedCount:] {
		if old.removed {
			l.LastRemove = max(l.LastRemove, old.stamp.Timestamp)
		} else {
			l.LastAdd = max(l.LastAdd, old.stamp.Timestamp)
		}
	}
	if l.changes = l.changes[:l.mergedCount]; cap(l.changes) > 2*retainedChangeCount {
		l.changes = slices.Clone(l.changes)
	}
}
