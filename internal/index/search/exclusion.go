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

func (s *searcher) isInScope(fingerprint uint64) bool {
	return s.scope.Shards.Contains(shard.ForFingerprint(fingerprint, s.store.ShardCount))
}

func (s *searcher) isExcluded(fingerprint uint64) bool {
	return !s.isInScope(fingerprint) || slices.ContainsFunc(s.exclusions.allocated(), func(list *exclusionList) bool { return list.keys.Contains(fingerprint) })
}

// appendIncluded appends those of at most 64 candidates that are in the scope's shards and not excluded.
func (s *searcher) appendIncluded(included, candidates []candidate) []candidate {
	var buffer [64]uint64
	fingerprints := buffer[:len(candidates)]
	s.loadFingerprints(fingerprints, candidates)
	count := 0
	for index, fingerprint := range fingerprints {
		if candidates[count], fingerprints[count] = candidates[index], fingerprint; s.isInScope(fingerprint) {
			count++
		}
	}
	mask := uint64(1)<<count - 1
	for _, list := range s.exclusions.allocated() {
		mask &^= list.findKeys(fingerprints[:count])
	}
	for ; mask != 0; mask &= mask - 1 {
		included = append(included, candidates[bits.TrailingZeros64(mask)])
	}
	return included
}

// loadFingerprints reads the segment's column if it has one, and otherwise the row. If the slot has
// another entity by now, the candidate's entry is outdated and evaluateCandidates checks it again.
func (s *searcher) loadFingerprints(fingerprints []uint64, candidates []candidate) {
	inRows := uint64(0)
	for index, candidate := range candidates {
		if segment := s.getCursor(candidate).segment; segment.Fingerprints.Items != nil {
			fingerprints[index] = segment.Fingerprints.Items[candidate.rank]
		} else {
			fingerprints[index], inRows = uint64(segment.Slot(candidate.rank)), inRows|1<<index
		}
	}
	for ; inRows != 0; inRows &= inRows - 1 {
		index := bits.TrailingZeros64(inRows)
		fingerprints[index] = s.layout.LoadFingerprint(uint32(fingerprints[index]))
	}
}

// exclusionList is a non-empty list of fingerprints.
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

// findKeys returns a mask of those of at most 64 fingerprints that the list contains.
func (e *exclusionList) findKeys(fingerprints []uint64) (mask uint64) {
	keys := e.keys
	if e.lookupCount += len(fingerprints); 32*e.lookupCount < keys.Len() || keys.Len() == 1 {
		for index, fingerprint := range fingerprints {
			mask |= uint64(toInt(keys.Contains(fingerprint))) << (index & 63)
		}
		return mask
	}
	if len(e.starts) == 0 {
		e.buildStarts()
	}
	starts, shift := e.starts, uint(bits.LeadingZeros64(uint64(len(e.starts)))+1)%64
	for index, fingerprint := range fingerprints {
		start := int(starts[fingerprint>>shift])
		first, second := keys.At(start), keys.At(start+1)
		isListed := min(first^fingerprint, second^fingerprint) == 0
		if fingerprint-second-1 < fingerprint&(1<<shift-1) { // second is lower and has the same top bits.
			isListed = keys.Contains(fingerprint)
		}
		mask |= uint64(toInt(isListed)) << (index & 63)
	}
	return mask
}
