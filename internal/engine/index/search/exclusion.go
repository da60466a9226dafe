package search

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/simd"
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
	// sets is empty, or has an element for each list. It is built once binary searches have cost about as much as building it does.
	sets     []simd.KeySet
	isListed []bool
}

func (s *filterChecker) prepareExclusions() {
	e := &s.exclusions
	*e = exclusionSet{shards: &s.scope.Shards, shardCount: s.store.ShardCount, lists: e.lists[:0], sets: e.sets[:0], isListed: e.isListed}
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

// mayExclude reports whether the ids of candidates are worth testing before their rows are read. Most scopes have all shards of the index.
func (e *exclusionSet) mayExclude() bool { return e.keyCount > 0 || e.hasMetOtherShard }

func (e *exclusionSet) isInScope(idKey uint64) bool {
	return e.shards.Contains(shard.ForFingerprint(idKey, e.shardCount) % shard.MaxCount)
}

func (e *exclusionSet) isExcluded(idKey uint64) bool {
	return !e.isInScope(idKey) || slices.ContainsFunc(e.lists, func(list query.KeyList) bool { return list.Contains(idKey) })
}

// expectLookups builds the sets if they are worth that with count further lookups.
func (e *exclusionSet) expectLookups(count int) {
	e.lookupCount += count
	if len(e.sets) == 0 && 32*e.lookupCount >= e.keyCount {
		e.sets = slices.Grow(e.sets, len(e.lists))[:len(e.lists)]
		for index, list := range e.lists {
			e.sets[index].Reset(list)
		}
	}
}

// removeExcluded returns, in the memory of items, those whose elements of idKeys are not excluded.
// It overwrites idKeys, and assumes that they are in the scope's shards unless checksShards is set.
func removeExcluded[T any](e *exclusionSet, items []T, idKeys []uint64, checksShards bool) []T {
	e.expectLookups(len(idKeys))
	usesSets := len(e.sets) > 0
	if checksShards || (!usesSets && e.keyCount > 0) {
		count := 0
		for index, idKey := range idKeys {
			items[count], idKeys[count] = items[index], idKey
			count += toInt(e.isInScope(idKey)) & toInt(usesSets || !e.isExcluded(idKey))
		}
		e.lookupCount += 8 * (len(items) - count) // A search that meets excluded ids usually meets many more.
		items, idKeys = items[:count], idKeys[:count]
	}
	if !usesSets {
		return items
	}
	e.isListed = append(e.isListed[:0], make([]bool, len(idKeys))...)
	for index := range e.sets {
		e.sets[index].MarkMembers(e.isListed, idKeys)
	}
	return items[:removeListed(items, e.isListed)]
}

// Like the other short loops of this package, removeListed is a function of its own so that its variables fit in registers.
//
//go:noinline
func removeListed[T any](items []T, isListed []bool) (count int) {
	for index, item := range items[:len(isListed)] {
		items[count] = item
		count += toInt(!isListed[index])
	}
	return count
}

// appendIncluded appends those of at most maxBatchLength candidates that are not excluded.
func (s *traverser) appendIncluded(included, candidates []candidate) []candidate {
	idKeys := s.scratch.words[:len(candidates)]
	s.loadIDKeys(idKeys, candidates)
	return append(included, removeExcluded(&s.exclusions, candidates, idKeys, true)...)
}

// loadIDKeys reads the head or the segment's column if there is one, and otherwise the row. If the slot has
// another entity by now, the candidate's entry is outdated and evaluateCandidates checks it again.
func (s *traverser) loadIDKeys(idKeys []uint64, candidates []candidate) {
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
