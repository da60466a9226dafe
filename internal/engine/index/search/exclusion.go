package search

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// exclusionSet decides by their keys which ids a search leaves out: those of other shards, and those in lists.
type exclusionSet struct {
	shards                *shard.Set
	shardCount            int
	lists                 []query.KeyList
	keyCount, lookupCount int
	hasMetOtherShard      bool // A row of the search was outside the scope.
	// table is a linear-probing hash set of the lists' keys in shards, indexed by a key's top bits. It is
	// built once binary searches have cost about as much as building it does.
	table  []uint64
	shift  uint
	buffer []uint64
}

func (s *searcher) prepareExclusions() {
	e := &s.exclusions
	*e = exclusionSet{shards: &s.scope.Shards, shardCount: s.store.ShardCount, lists: e.lists[:0], table: e.table[:0], buffer: e.buffer}
	e.addList(s.plan.ExcludedIDs)
	for _, list := range s.plan.ExcludedLists {
		e.addList(s.scope.ViewerList(list))
	}
}

func (e *exclusionSet) addList(keys query.KeyList) {
	if keys.Len() > 0 {
		e.lists, e.keyCount = append(e.lists, keys), e.keyCount+keys.Len()
	}
}

func (e *exclusionSet) isInScope(idKey uint64) bool {
	return e.shards.Contains(shard.ForFingerprint(idKey, e.shardCount) % shard.MaxCount)
}

func (e *exclusionSet) isExcluded(idKey uint64) bool {
	return !e.isInScope(idKey) || slices.ContainsFunc(e.lists, func(list query.KeyList) bool { return list.Contains(idKey) })
}

// expectLookups builds the table if it is worth that with count further lookups.
func (e *exclusionSet) expectLookups(count int) {
	e.lookupCount += count
	if len(e.table) == 0 && e.keyCount > 0 && 32*e.lookupCount >= e.keyCount {
		e.buildTable()
	}
}

func (e *exclusionSet) buildTable() {
	e.buffer = slices.Grow(e.buffer[:0], e.keyCount)
	keys, count := e.buffer[:e.keyCount], 0
	shards, mask := e.shards, uint64(e.shardCount-1)
	if e.shardCount&(e.shardCount-1) != 0 { // A division for each key would cost more than a larger table.
		shards, mask = &firstShard, 0
	}
	for _, list := range e.lists {
		count += copyKeysOfShards(keys[count:], list.Elements(), shards, mask)
	}
	sizeBits := bits.Len(uint(max(min(4*count, 2048), 2*count, 1)))
	e.table, e.shift = slices.Grow(e.table, 1<<sizeBits)[:1<<sizeBits], uint(64-sizeBits)
	clear(e.table)
	insertKeys(e.table, e.shift, keys[:count])
}

var firstShard = shard.SetOf(0)

// copyKeysOfShards copies the keys whose bits in mask are in shards, and returns their number.
// Like the other short loops of this package, it is a function of its own so that its variables fit in registers.
//
//go:noinline
func copyKeysOfShards(destination []uint64, keys []query.EncodedKey, shards *shard.Set, mask uint64) (count int) {
	mask %= shard.MaxCount
	for index := range keys {
		key := keys[index].Decode()
		destination[count] = key
		count += int(shards[key&mask/64] >> (key & mask % 64) & 1)
	}
	return count
}

//go:noinline
func insertKeys(table []uint64, shift uint, keys []uint64) {
	for _, key := range keys {
		position := key >> (shift % 64)
		for table[position] != 0 && table[position] != key {
			position = (position + 1) & uint64(len(table)-1)
		}
		table[position] = key
	}
}

// removeExcluded returns, in the memory of items, those whose elements of idKeys are not excluded.
// It overwrites idKeys, and assumes that they are in the scope's shards unless checksShards is set.
func removeExcluded[T any](e *exclusionSet, items []T, idKeys []uint64, checksShards bool) []T {
	e.expectLookups(len(idKeys))
	usesTable := len(e.table) > 0
	if checksShards || (!usesTable && e.keyCount > 0) {
		count := 0
		for index, idKey := range idKeys {
			items[count], idKeys[count] = items[index], idKey
			count += toInt(e.isInScope(idKey)) & toInt(usesTable || !e.isExcluded(idKey))
		}
		e.lookupCount += 8 * (len(items) - count) // A search that meets excluded ids usually meets many more.
		items, idKeys = items[:count], idKeys[:count]
	}
	if !usesTable {
		return items
	}
	return items[:removeListed(e.table, e.shift, items, idKeys)]
}

//go:noinline
func removeListed[T any](table []uint64, shift uint, items []T, idKeys []uint64) (count int) {
	items = items[:len(idKeys)]
	for index, idKey := range idKeys {
		position := idKey >> (shift % 64)
		stored := table[position]
		for ; min(stored, stored^idKey) != 0; stored = table[position] { // One branch, which is rarely taken.
			position = (position + 1) & uint64(len(table)-1)
		}
		items[count] = items[index]
		count += toInt(stored == 0)
	}
	return count
}

// appendIncluded appends those of at most maxBatchLength candidates that are not excluded.
func (s *searcher) appendIncluded(included, candidates []candidate) []candidate {
	idKeys := s.scratch.words[:len(candidates)]
	s.loadIDKeys(idKeys, candidates)
	return append(included, removeExcluded(&s.exclusions, candidates, idKeys, true)...)
}

// loadIDKeys reads the head or the segment's column if there is one, and otherwise the row. If the slot has
// another entity by now, the candidate's entry is outdated and evaluateCandidates checks it again.
func (s *searcher) loadIDKeys(idKeys []uint64, candidates []candidate) {
	inRows := uint64(0)
	for index, candidate := range candidates {
		switch cursor := s.getCursor(candidate); {
		case cursor.run != nil:
			idKeys[index] = cursor.run.IDKeys[headMatch(candidate.rank).index()]
		case cursor.segment.IDKeys.Items != nil:
			idKeys[index] = cursor.segment.IDKeys.Items[candidate.rank]
		default:
			idKeys[index], inRows = uint64(cursor.segment.Slot(candidate.rank)), inRows|1<<index
		}
	}
	for ; inRows != 0; inRows &= inRows - 1 {
		index := bits.TrailingZeros64(inRows)
		idKeys[index] = s.layout.LoadIDKey(uint32(idKeys[index]))
	}
}
