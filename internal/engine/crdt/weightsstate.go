package crdt

import (
	"bytes"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// A WeightsState starts with initialCandidateCount candidates, and ends at maxCandidateCount.
	initialCandidateCount = 2 * api.MaxSourceWeights
	maxCandidateCount     = 10 * api.MaxSourceWeights
	// maxFollowedWriteBytes bounds the time of ApplyElement.
	maxFollowedWriteBytes = 4 << 10
)

// WeightsState follows the increments of one weights field in memory.
//
// A viewer swipes between any two feeds, and reading the record takes time in proportion to its keys and to a day's increments.
// With the sum of each key, an increment needs neither. With the keys that may be among the largest, nor does the weights.List.
// The state follows only the usual case. For anything else its methods return false, and the caller discards it.
type WeightsState struct {
	hasher     *shard.Hasher
	halfLife   time.Duration
	resetStamp Stamp
	anchor     decay.Sum
	sums       sumTable // Each has merged anchor. Like a query, it takes keys with equal hashes for one.
	// Invariant: candidates holds exactly the keys that precede cutoff in the order of weights.Compare. A zero cutoff admits all but zeros.
	candidates []WeightsEntry
	cutoff     WeightsEntry
	keyBytes   int // Of all keys that have been candidates.
	// A duplicate writes its element with a final stamp, and then a hidden version. unconfirmedCount counts such elements
	// whose hidden version has yet to follow. They are not in sums, so the state is current only at 0.
	unconfirmedCount int
	// finalOps is that of the reader. While a pack is applied, the first copy of such an op may still follow.
	finalOps []stream.Origin
}

// newWeightsState follows ReadMap, and takes its sums. It returns nil if no increment counts, because the first one changes the anchor.
func (r *WeightsReader) newWeightsState(hasher *shard.Hasher, entries []WeightsEntry) *WeightsState {
	if r.latestTime < 0 {
		return nil
	}
	s := &WeightsState{hasher: hasher, halfLife: r.halfLife, resetStamp: r.resetStamp, anchor: r.computeAnchor(), sums: r.sums, finalOps: r.finalOps}
	r.sums = sumTable{}
	s.candidates = slices.Clone(weights.SelectLargest(entries, initialCandidateCount+1))
	for _, entry := range s.candidates {
		s.keyBytes += len(entry.Key)
	}
	keys := make([]byte, 0, s.keyBytes)
	for index := range s.candidates {
		start := len(keys)
		keys = append(keys, s.candidates[index].Key...)
		s.candidates[index].Key = keys[start:]
	}
	if len(s.candidates) > initialCandidateCount {
		slices.SortFunc(s.candidates, weights.Compare)
		s.candidates, s.cutoff = s.candidates[:initialCandidateCount], s.candidates[initialCandidateCount]
	}
	return s
}

// SizeBytes estimates the state's memory.
func (s *WeightsState) SizeBytes() int {
	const fixedBytes, candidateBytes = 400, 32
	return fixedBytes + s.sums.measureBytes() + candidateBytes*cap(s.candidates) + s.keyBytes + 8*cap(s.finalOps)
}

// ApplyElement takes the next element that is merged into the field's record.
func (s *WeightsState) ApplyElement(element *Element) (isCurrent bool) {
	next := decodeVersion(element)
	write := weights.Write(next.content)
	switch isIncrement := write.HasHeader() && write.Kind() == weights.KindIncrement; {
	case !isIncrement || len(write) > maxFollowedWriteBytes:
		return false
	case next.flags == versionDuplicate:
		s.unconfirmedCount--
		return s.unconfirmedCount >= 0 && s.precedesEveryCopy(write)
	case next.flags != 0:
		return false
	case !element.Stamp.isProvisional():
		s.unconfirmedCount++
		return true
	case slices.Contains(s.finalOps, element.Stamp.Origin):
		return false
	}
	return s.resetStamp.isLaterOp(element.Stamp) || s.addIncrement(write)
}

// precedesEveryCopy reports whether the latest set is so old that an increment counts wherever a duplicate moves its stamp.
func (s *WeightsState) precedesEveryCopy(write weights.Write) bool {
	return s.resetStamp.Timestamp.UnixMilli() < write.GetOpIDTime()-2*api.MaxOpIDAhead.Milliseconds()
}

func (s *WeightsState) addIncrement(write weights.Write) (isCurrent bool) {
	factor, anchor := decay.NewFactor(write.GetOpIDTime(), s.halfLife), s.anchor
	if anchor.Merge(factor.ComputeAnchor()); anchor != s.anchor {
		return false
	}
	err := write.VisitNumbers(func(key []byte, number float64) {
		sum, _ := s.sums.fetchSum(key, func(int) bool { return true })
		sum.Merge(anchor)
		sum.Add(factor.ToAmount(number))
		s.updateCandidate(WeightsEntry{Key: key, Value: sum.Round()})
	})
	return err == nil && len(s.candidates) <= maxCandidateCount
}

func (s *WeightsState) updateCandidate(entry WeightsEntry) {
	index := slices.IndexFunc(s.candidates, func(candidate WeightsEntry) bool { return bytes.Equal(candidate.Key, entry.Key) })
	switch isCandidate := weights.Compare(entry, s.cutoff) < 0; {
	case isCandidate && index >= 0:
		s.candidates[index].Value = entry.Value
	case isCandidate:
		entry.Key = bytes.Clone(entry.Key)
		s.candidates, s.keyBytes = append(s.candidates, entry), s.keyBytes+len(entry.Key)
	case index >= 0:
		s.candidates = slices.Delete(s.candidates, index, index+1)
	}
}

// AppendList appends the field's weights.List. isCurrent is false if a key that is no candidate may belong to it.
func (s *WeightsState) AppendList(buffer []byte) (_ []byte, isCurrent bool) {
	lacksCandidates := s.cutoff.Value != 0 && len(s.candidates) < api.MaxSourceWeights
	if lacksCandidates || s.unconfirmedCount > 0 {
		return buffer, false
	}
	return weights.AppendAmountList(buffer, s.hasher, s.candidates), true
}
