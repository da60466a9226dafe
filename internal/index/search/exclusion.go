package search

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

// exclusionSet decides by their keys which ids a search leaves out: those of other shards, and those in lists.
type exclusionSet struct {
	shards                *shard.Set
	shardCount            int
	lists                 []query.KeyList
	keyCount, lookupCount int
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

func (e *exclusionSet) buildTable() {
	e.buffer = slices.Grow(e.buffer[:0], e.keyCount)
	keys, count := e.buffer[:e.keyCount], 0
	for _, list := range e.lists {
		for ; len(list) >= 8; list = list[8:] {
			keys[count] = list.At(0)
			count += toInt(e.isInScope(keys[count]))
		}
	}
	sizeBits := bits.Len(uint(max(min(4*count, 2048), 2*count, 1)))
	table, shift := slices.Grow(e.table, 1<<sizeBits)[:1<<sizeBits], uint(64-sizeBits)
	clear(table)
	for _, key := range keys[:count] {
		table[findPosition(table, shift, key)] = key
	}
	e.table, e.shift = table, shift
}

// findPosition returns the position in table that holds key, or else the empty one that ends its probe.
func findPosition(table []uint64, shift uint, key uint64) uint64 {
	position := key >> (shift % 64)
	for min(table[position], table[position]^key) != 0 { // One branch, which is rarely taken.
		position = (position + 1) & uint64(len(table)-1)
	}
	return position
}

// removeExcluded returns, in the memory of candidates, those whose elements of idKeys are not excluded.
func (e *exclusionSet) removeExcluded(candidates []candidate, idKeys []uint64) []candidate {
	count := 0
	if e.lookupCount += len(idKeys); 16*e.lookupCount < e.keyCount {
		for index, idKey := range idKeys {
			candidates[count] = candidates[index]
			count += toInt(!e.isExcluded(idKey))
		}
		return candidates[:count]
	}
	if len(e.table) == 0 {
		e.buildTable()
	}
	table, shift := e.table, e.shift
	for index, idKey := range idKeys {
		candidates[count] = candidates[index]
		count += toInt(e.isInScope(idKey)) & toInt(table[findPosition(table, shift, idKey)] == 0)
	}
	return candidates[:count]
}

// appendIncluded appends those of at most maxBatchLength candidates that are not excluded.
func (s *searcher) appendIncluded(included, candidates []candidate) []candidate {
	idKeys := s.scratch.words[:len(candidates)]
	s.loadIDKeys(idKeys, candidates)
	return append(included, s.exclusions.removeExcluded(candidates, idKeys)...)
}

// loadIDKeys reads the head or the segment's column if there is one, and otherwise the row. If the slot has
// another entity by now, the candidate's entry is outdated and evaluateCandidates checks it again.
func (s *searcher) loadIDKeys(idKeys []uint64, candidates []candidate) {
	inRows := uint64(0)
	for index, candidate := range candidates {
		switch cursor := s.getCursor(candidate); {
		case cursor.run != nil:
			idKeys[index] = cursor.run.IDKey(candidate.rank)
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
