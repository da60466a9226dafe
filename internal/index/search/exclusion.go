package search

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

func (s *searcher) prepareExclusions() {
	s.exclusions.reset()
	s.addExclusion(s.plan.ExcludedIDs)
	for _, list := range s.plan.ExcludedLists {
		s.addExclusion(s.scope.ViewerList(list))
	}
}

func (s *searcher) addExclusion(keys query.KeyList) {
	if keys.Len() > 0 {
		list := s.exclusions.allocate()
		*list = exclusionList{keys: keys, starts: list.starts[:0]}
	}
}

func (s *searcher) isInScope(idKey uint64) bool {
	return s.scope.Shards.Contains(shard.ForFingerprint(idKey, s.store.ShardCount))
}

func (s *searcher) isExcluded(idKey uint64) bool {
	return !s.isInScope(idKey) || slices.ContainsFunc(s.exclusions.allocated(), func(list *exclusionList) bool { return list.keys.Contains(idKey) })
}

// appendIncluded appends those of at most 64 candidates that are in the scope's shards and not excluded.
func (s *searcher) appendIncluded(included, candidates []candidate) []candidate {
	var buffer [64]uint64
	idKeys := buffer[:len(candidates)]
	s.loadIDKeys(idKeys, candidates)
	count := 0
	for index, idKey := range idKeys {
		if candidates[count], idKeys[count] = candidates[index], idKey; s.isInScope(idKey) {
			count++
		}
	}
	mask := uint64(1)<<count - 1
	for _, list := range s.exclusions.allocated() {
		mask &^= list.findKeys(idKeys[:count])
	}
	for ; mask != 0; mask &= mask - 1 {
		included = append(included, candidates[bits.TrailingZeros64(mask)])
	}
	return included
}

// loadIDKeys reads the segment's column if it has one, and otherwise the row. If the slot has
// another entity by now, the candidate's entry is outdated and evaluateCandidates checks it again.
func (s *searcher) loadIDKeys(idKeys []uint64, candidates []candidate) {
	inRows := uint64(0)
	for index, candidate := range candidates {
		if segment := s.getCursor(candidate).segment; segment.IDKeys.Items != nil {
			idKeys[index] = segment.IDKeys.Items[candidate.rank]
		} else {
			idKeys[index], inRows = uint64(segment.Slot(candidate.rank)), inRows|1<<index
		}
	}
	for ; inRows != 0; inRows &= inRows - 1 {
		index := bits.TrailingZeros64(inRows)
		idKeys[index] = s.layout.LoadIDKey(uint32(idKeys[index]))
	}
}

// exclusionList is a non-empty list of id keys.
type exclusionList struct {
	keys query.KeyList
	// starts maps the top bits of a key to the index of the first key with those bits, if there is one.
	// It is built once the lookups have cost about as much as building it does.
	starts      []uint32
	lookupCount int
}

func (e *exclusionList) buildStarts() {
	sizeBits := bits.Len(uint(2 * e.keys.Len()))
	starts, keys, shift := slices.Grow(e.starts, 1<<sizeBits)[:1<<sizeBits], e.keys, uint(64-sizeBits)%64
	clear(starts)
	// A lookup reads two keys, so no entry is the last index.
	starts[keys.At(keys.Len()-1)>>shift] = uint32(keys.Len() - 2)
	for index := keys.Len() - 2; index >= 0; index-- {
		starts[keys.At(index)>>shift] = uint32(index)
	}
	e.starts = starts
}

// findKeys returns a mask of those of at most 64 id keys that the list contains.
func (e *exclusionList) findKeys(idKeys []uint64) (mask uint64) {
	keys := e.keys
	if e.lookupCount += len(idKeys); 32*e.lookupCount < keys.Len() || keys.Len() == 1 {
		for index, idKey := range idKeys {
			mask |= uint64(toInt(keys.Contains(idKey))) << (index & 63)
		}
		return mask
	}
	if len(e.starts) == 0 {
		e.buildStarts()
	}
	starts, shift := e.starts, uint(bits.LeadingZeros64(uint64(len(e.starts)))+1)%64
	for index, idKey := range idKeys {
		start := int(starts[idKey>>shift])
		first, second := keys.At(start), keys.At(start+1)
		isListed := min(first^idKey, second^idKey) == 0
		if idKey-second-1 < idKey&(1<<shift-1) { // second is lower and has the same top bits.
			isListed = keys.Contains(idKey)
		}
		mask |= uint64(toInt(isListed)) << (index & 63)
	}
	return mask
}
