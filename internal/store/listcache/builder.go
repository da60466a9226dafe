package listcache

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/query"
)

const (
	// retainedChangeCount is the number of newest changes that keep their own stamp after they are
	// merged into the keys, so that writes that regions deliver slightly out of order need no reload.
	retainedChangeCount = 4
	// An entry has room for one more change for each keyBytesPerChange, which keeps the cost of a write constant.
	minChangeCapacity = 2 * retainedChangeCount
	keyBytesPerChange = 1024
	// A new block has room for its keys to grow by one part in growthDivisor.
	growthDivisor = 16
)

// builder holds the next content of an entry.
type builder struct {
	lists    []list
	keys     []byte
	retained []change // Newest first.
}

// mergeEntry starts from the valid lists of source, which may be nil, with changes applied. It reorders changes.
func (b *builder) mergeEntry(source *entry, changes []change) {
	b.lists, b.keys, b.retained = b.lists[:0], b.keys[:0], b.retained[:0]
	if source == nil {
		return
	}
	slices.SortFunc(changes, func(x, y change) int {
		if x.key != y.key {
			return cmp.Compare(x.key, y.key)
		}
		return y.stamp.Compare(x.stamp)
	})
	keys := source.getKeys()
	for _, cached := range source.getLists() {
		if !cached.isInvalidated() {
			b.addList(cached, keys[:cached.keyBytes], changes)
		}
		keys = keys[cached.keyBytes:]
	}
}

// addList applies those of changes that belong to the list. They are sorted by key, and then newest first.
func (b *builder) addList(added list, keys query.KeyList, changes []change) {
	b.lists = append(b.lists, added)
	start := len(b.keys)
	var winner *change
	for index := range changes {
		if changes[index].field != added.field || winner != nil && winner.key == changes[index].key {
			continue
		}
		winner = &changes[index]
		position, found := keys.Search(winner.key)
		b.keys, keys = append(b.keys, keys[:8*position]...), keys[8*position:]
		if found {
			keys = keys[8:]
		}
		if !winner.removed {
			b.keys = codec.AppendUint64(b.keys, winner.key)
		}
		b.retainChange(winner)
	}
	b.keys = append(b.keys, keys...)
	b.lists[len(b.lists)-1].keyBytes = uint32(len(b.keys) - start)
}

func (b *builder) retainChange(merged *change) {
	position := len(b.retained)
	for position > 0 && merged.stamp.Timestamp > b.retained[position-1].stamp.Timestamp {
		position--
	}
	if b.retained = slices.Insert(b.retained, position, *merged); len(b.retained) > retainedChangeCount {
		oldest := &b.retained[retainedChangeCount]
		b.lists[slices.IndexFunc(b.lists, func(cached list) bool { return cached.field == oldest.field })].absorbStamp(oldest)
		b.retained = b.retained[:retainedChangeCount]
	}
}

func (b *builder) computeChangeCapacity() int {
	return minChangeCapacity + len(b.keys)/keyBytesPerChange
}

// computeSize returns the size in bytes of the smallest block that holds the content.
func (b *builder) computeSize() int {
	return computeHeaderSize(len(b.lists), b.computeChangeCapacity()) + len(b.keys)
}

func (b *builder) copyTo(target *entry) {
	target.listCount, target.changeCapacity = uint16(len(b.lists)), uint32(b.computeChangeCapacity())
	target.changeCount, target.mergedCount = uint32(len(b.retained)), uint32(len(b.retained))
	copy(target.getLists(), b.lists)
	copy(target.getChanges(), b.retained)
	copy(target.getKeys(), b.keys)
}
