package search

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

func (s *searcher) prepareExclusions() {
	s.exclusions = append(s.exclusions[:0], s.plan.ExcludedIDs)
	for _, list := range s.plan.ExcludedLists {
		s.exclusions = append(s.exclusions, s.scope.ViewerList(list))
	}
	s.exclusions = slices.DeleteFunc(s.exclusions, func(list query.KeyList) bool { return list.Len() == 0 })
}

func (s *searcher) isInScope(fingerprint uint64) bool {
	return s.scope.Shards.Contains(shard.ForFingerprint(fingerprint, s.store.ShardCount))
}

func (s *searcher) isExcluded(fingerprint uint64) bool {
	return !s.isInScope(fingerprint) || slices.ContainsFunc(s.exclusions, func(list query.KeyList) bool { return list.Contains(fingerprint) })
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
	for _, list := range s.exclusions {
		mask &^= findKeys(list, fingerprints[:count])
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

// findKeys returns a mask of those of at most 64 keys that a non-empty list contains.
// The binary searches run in lockstep and without branches, so that their loads overlap.
func findKeys(list query.KeyList, keys []uint64) (mask uint64) {
	var buffer [64]int
	positions := buffer[:len(keys)]
	for length := list.Len(); length > 1; length -= length / 2 {
		advancePositions(positions, keys, list, length/2)
	}
	for index, key := range keys {
		_, isEqual := bits.Sub64(list.At(positions[index])^key, 1, 0)
		mask |= isEqual << (index & 63)
	}
	return mask
}

//go:noinline
func advancePositions(positions []int, keys []uint64, list query.KeyList, step int) {
	positions = positions[:len(keys)]
	for index, key := range keys {
		position := positions[index]
		if next := position + step; list.At(next) <= key {
			position = next
		}
		positions[index] = position
	}
}
