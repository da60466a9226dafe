package listcache

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/radixsort"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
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

	sorter radixsort.Sorter
	order  []radixsort.Pair // Of the changes being merged.
}

// mergeEntry starts from the valid lists of source, which may be nil, with changes applied.
func (b *builder) mergeEntry(source *entry, changes []change) {
	b.lists, b.keys, b.retained = b.lists[:0], b.keys[:0], b.retained[:0]
	b.order = b.order[:0]
	if source == nil {
		return
	}
	for index := range changes {
		b.order = append(b.order, radixsort.Pair{Key: changes[index].key, Index: uint32(index)})
	}
	b.sorter.Sort(b.order)
	keys := source.getKeys()
	for _, cached := range source.getLists() {
		if !cached.isInvalidated() {
			b.addList(cached, keys[:cached.keyBytes], changes)
		}
		keys = keys[cached.keyBytes:]
	}
}

// addList applies those of changes that belong to the list. They are nil or the argument of mergeEntry.
func (b *builder) addList(added list, keys query.KeyList, changes []change) {
	b.lists = append(b.lists, added)
	start := len(b.keys)
	var group []radixsort.Pair
	for rest := b.order[:len(changes)]; len(rest) > 0; {
		group, rest = radixsort.CutGroup(rest)
		winner := findWinner(changes, group, added.field)
		if winner == nil {
			continue
		}
		if len(keys) > 0 {
			position, found := keys.Search(winner.key)
			b.keys, keys = append(b.keys, keys[:8*position]...), keys[8*position:]
			if found {
				keys = keys[8:]
			}
		}
		if !winner.removed {
			b.keys = codec.AppendUint64(b.keys, winner.key)
		}
		b.retainChange(winner)
		b.absorbOverwrittenRemoves(changes, group, winner)
	}
	b.keys = append(b.keys, keys...)
	b.lists[len(b.lists)-1].keyBytes = uint32(len(b.keys) - start)
}

// absorbOverwrittenRemoves keeps the removes that would win again if a duplicate lowered the stamp of winner.
func (b *builder) absorbOverwrittenRemoves(changes []change, group []radixsort.Pair, winner *change) {
	for _, pair := range group {
		if loser := &changes[pair.Index]; loser != winner && loser.field == winner.field && loser.removed {
			b.lists[len(b.lists)-1].absorbStamp(loser)
		}
	}
}

// findWinner returns the latest change of field among those that group selects, or nil.
func findWinner(changes []change, group []radixsort.Pair, field schema.FieldID) (winner *change) {
	for _, pair := range group {
		if candidate := &changes[pair.Index]; candidate.field == field && (winner == nil || candidate.stamp.After(winner.stamp)) {
			winner = candidate
		}
	}
	return winner
}

// retainChange takes a change of the last list.
func (b *builder) retainChange(merged *change) {
	position := len(b.retained)
	for position > 0 && merged.stamp.Timestamp > b.retained[position-1].stamp.Timestamp {
		position--
	}
	if position == retainedChangeCount {
		b.lists[len(b.lists)-1].absorbStamp(merged)
		return
	}
	b.retained = slices.Insert(b.retained, position, *merged)
	if len(b.retained) > retainedChangeCount {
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
