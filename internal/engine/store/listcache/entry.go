package listcache

import (
	"math"
	"math/bits"
	"time"
	"unsafe"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// entry is the header of one entity's block of an arena. The block continues with listCount lists,
// changeCapacity changes, the keys of each list in turn, and unused space.
type entry struct {
	entity    crdt.SeededHash
	sizeBytes int // Of the block.
	// The changes from mergedCount to changeCount are not in the keys yet.
	mergedCount, changeCount, changeCapacity uint32

	shard     shard.ID
	listCount uint16
	isLive    bool
	isUsed    bool // It has been read since the arena last moved it.
}

// list describes one cached set. Its keys have no stamps: adds and removes bound the
// timestamps of every write that is not among the entry's changes, which decides almost every new write.
type list struct {
	validity      crdt.Interval
	adds, removes timestampBound
	keyBytes      uint32
	field         schema.FieldID
}

type change struct {
	key     uint64
	stamp   changeStamp
	field   schema.FieldID
	removed bool
}

// changeStamp is a crdt.Stamp without its Floor, which orders only copies of one op.
type changeStamp struct {
	Timestamp hlc.Timestamp
	Origin    stream.Origin
}

func (s changeStamp) After(other changeStamp) bool {
	return crdt.Stamp{Timestamp: s.Timestamp, Origin: s.Origin}.After(crdt.Stamp{Timestamp: other.Timestamp, Origin: other.Origin})
}

// Write is one add or remove.
type Write struct {
	change
	expiry  int64
	element *crdt.Element // Set if the write may concern a weights field.
	// isDuplicate is set if the write may only lower the stamp of an earlier add, down to its own.
	isDuplicate bool
}

// NewWrite returns the write of element to a set whose elements expire after ttl. It needs no Fingerprint.
func NewWrite(hasher *shard.Hasher, field schema.FieldID, ttl time.Duration, element *crdt.Element) Write {
	// A hidden version may lower a stamp that only the stored set has, and a weights.List lacks the sums. So both invalidate the list.
	if element.IsHidden() || weights.IsWrite(element.Value) {
		copied := *element // Only this case lets it escape.
		return Write{change: change{field: field}, expiry: math.MinInt64, element: &copied}
	}
	stamp := changeStamp{element.Stamp.Timestamp, element.Stamp.Origin}
	return Write{change: change{hasher.ComputeKey(element.Value), stamp, field, element.Removed}, expiry: element.Expiry(ttl)}
}

// computeHeaderSize returns the offset in a block that follows its lists and changeCount changes.
func computeHeaderSize(listCount, changeCount int) int {
	return int(unsafe.Sizeof(entry{})) + listCount*int(unsafe.Sizeof(list{})) + changeCount*int(unsafe.Sizeof(change{}))
}

func sliceBlock[T any](e *entry, offset, length int) []T {
	return unsafe.Slice((*T)(unsafe.Add(unsafe.Pointer(e), offset)), length)
}

func (e *entry) getLists() []list {
	return sliceBlock[list](e, computeHeaderSize(0, 0), int(e.listCount))
}

func (e *entry) getChanges() []change {
	return sliceBlock[change](e, computeHeaderSize(int(e.listCount), 0), int(e.changeCapacity))[:e.changeCount]
}

// getKeys returns the keys of all lists and the unused space.
func (e *entry) getKeys() []byte {
	return sliceBlock[byte](e, 0, e.sizeBytes)[computeHeaderSize(int(e.listCount), int(e.changeCapacity)):]
}

// findList returns nil if the field is not cached.
func (e *entry) findList(field schema.FieldID) (*list, query.KeyList) {
	lists, keys := e.getLists(), e.getKeys()
	for index := range lists {
		if lists[index].field == field {
			return &lists[index], keys[:lists[index].keyBytes]
		}
		keys = keys[lists[index].keyBytes:]
	}
	return nil, nil
}

func (e *entry) hasValidLists(fields []schema.FieldID, now int64) bool {
	for _, field := range fields {
		if cached, _ := e.findList(field); cached == nil || !cached.validity.Contains(now) {
			return false
		}
	}
	return true
}

func (l *list) isInvalidated() bool { return l.validity.End == math.MinInt64 }

// admitWrite invalidates the list and returns false if only the stored set can tell whether the write
// wins, or if an element has expired: the next read would reload the list, and until then it would only grow.
func (l *list) admitWrite(write *Write) bool {
	opposite := &l.adds
	if !write.removed {
		opposite, l.validity.End = &l.removes, min(l.validity.End, write.expiry)
	}
	if write.stamp.Timestamp <= opposite.getLimit(write.key) || write.stamp.Timestamp.UnixMilli() >= l.validity.End {
		l.validity.End = math.MinInt64
	}
	return !l.isInvalidated()
}

// absorbStamp raises the list's bounds for a change whose own stamp is being dropped.
func (l *list) absorbStamp(dropped *change) {
	if dropped.removed {
		l.removes.addWrite(dropped.key, dropped.stamp.Timestamp)
	} else {
		l.adds.addWrite(dropped.key, dropped.stamp.Timestamp)
	}
}

// timestampBound bounds the timestamps of the writes of each key. Only the keys written last have the
// highest limit, so the older writes that a split has held back are decided too.
type timestampBound struct {
	older, recent hlc.Timestamp // The limits of the keys that are not in recentKeys, and of those that are.
	recentKeys    uint64        // A Bloom filter with two bits a key, at most half full.
}

func computeFilterBits(key uint64) uint64 { return 1<<(key>>58) | 1<<(key>>52%64) }

func (b *timestampBound) getLimit(key uint64) hlc.Timestamp {
	if computeFilterBits(key)&^b.recentKeys == 0 {
		return b.recent
	}
	return b.older
}

func (b *timestampBound) addWrite(key uint64, timestamp hlc.Timestamp) {
	if timestamp <= b.older {
		return
	}
	b.recent, b.recentKeys = max(b.recent, timestamp), b.recentKeys|computeFilterBits(key)
	if bits.OnesCount64(b.recentKeys) > 32 {
		b.older, b.recentKeys = b.recent, 0
	}
}
