package search

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/text"
)

// credit orders matches as their quality does: it is wordCredit for each matched word, less the penalties.
type credit int32

const (
	wordCredit credit = 64
	// maxPenaltySum is above the penalties of all words that can have any: ten with typos, and a prefix.
	maxPenaltySum = int(wordCredit) - 1
)

// newCredit returns the credit of one word.
func newCredit(penalty text.Penalty) credit { return wordCredit - credit(penalty) }

func (c credit) split() (matchedCount, penaltySum int) {
	count := (c + wordCredit - 1) / wordCredit
	return int(count), int(count*wordCredit - c)
}

type wordCandidate struct {
	rank   uint32
	credit credit
}

// candidateTable holds the distinct candidates of one window of a wordScan, and sums their credits.
type candidateTable struct {
	ranks  []uint32
	states []candidateState // Parallel to ranks.
	// slots is a linear-probing table of the indexes in ranks, plus one. rankFilter has the bit of each rank, modulo its size.
	// Each is empty until it is needed, and again once ranks has changed otherwise.
	slots      []uint32
	rankFilter []uint64
}

type candidateState struct {
	credit credit
	// lastWord is the index of the last word that has added to credit. A word's lists come by ascending penalty, so only the first counts.
	lastWord int32
}

func (t *candidateTable) reset() {
	t.ranks, t.states, t.slots, t.rankFilter = t.ranks[:0], t.states[:0], t.slots[:0], t.rankFilter[:0]
}

// findSlot returns the slot of rank, or the empty one in which it belongs.
func (t *candidateTable) findSlot(rank uint32) *uint32 {
	slots, ranks := t.slots, t.ranks
	for position := uint64(rank) * 0x9e3779b97f4a7c15 >> 32; ; position++ {
		if slot := &slots[position&uint64(len(slots)-1)]; *slot == 0 || ranks[*slot-1] == rank {
			return slot
		}
	}
}

// reserveSlots makes slots complete, and at most half full with count ranks.
func (t *candidateTable) reserveSlots(count int) {
	if len(t.slots) >= 2*count {
		return
	}
	t.slots = append(t.slots[:0], make([]uint32, 4<<bits.Len(uint(count)))...)
	for index, rank := range t.ranks {
		*t.findSlot(rank) = uint32(index + 1)
	}
}

// addRanks is creditRanks, but it makes candidates of the other ranks.
func (t *candidateTable) addRanks(ranks []uint32, added credit, wordIndex int) {
	t.reserveSlots(len(t.ranks) + len(ranks))
	for _, rank := range ranks {
		if slot := t.findSlot(rank); *slot != 0 {
			t.states[*slot-1].addCredit(added, wordIndex)
		} else {
			t.ranks, t.states = append(t.ranks, rank), append(t.states, candidateState{added, int32(wordIndex)})
			*slot = uint32(len(t.ranks))
		}
	}
}

// creditRanks adds the credit of the word at wordIndex to the candidates among ranks that have none of it yet.
func (t *candidateTable) creditRanks(ranks []uint32, added credit, wordIndex int) {
	if len(ranks) == 0 {
		return
	}
	t.reserveSlots(len(t.ranks))
	for _, rank := range ranks {
		if slot := t.findSlot(rank); *slot != 0 {
			t.states[*slot-1].addCredit(added, wordIndex)
		}
	}
}

func (c *candidateState) addCredit(added credit, wordIndex int) {
	if c.lastWord != int32(wordIndex) {
		c.credit, c.lastWord = c.credit+added, int32(wordIndex)
	}
}

// getRankFilter returns rankFilter. Its length is a power of two, and it admits at most one in 64 of the other ranks.
func (t *candidateTable) getRankFilter() []uint64 {
	if len(t.rankFilter) == 0 {
		t.rankFilter = append(t.rankFilter, make([]uint64, 1<<bits.Len(uint(max(len(t.ranks), 64))))...)
		for _, rank := range t.ranks {
			t.rankFilter[int(rank/64)&(len(t.rankFilter)-1)] |= 1 << (rank % 64)
		}
	}
	return t.rankFilter
}

// keepAtLeast removes the candidates with less than minCredit, and returns the number of the others.
func (t *candidateTable) keepAtLeast(minCredit credit) (count int) {
	ranks, states := t.ranks, t.states[:len(t.ranks)]
	for index, state := range states {
		ranks[count], states[count] = ranks[index], state
		count += toInt(state.credit >= minCredit)
	}
	if count < len(ranks) {
		t.ranks, t.states, t.slots, t.rankFilter = ranks[:count], states[:count], t.slots[:0], t.rankFilter[:0]
	}
	return count
}

// appendSorted appends the candidates by ascending rank, each with its credit plus added.
func (t *candidateTable) appendSorted(candidates []wordCandidate, added credit) []wordCandidate {
	start := len(candidates)
	for index, rank := range t.ranks {
		candidates = append(candidates, wordCandidate{rank, t.states[index].credit + added})
	}
	slices.SortFunc(candidates[start:], func(a, b wordCandidate) int { return cmp.Compare(a.rank, b.rank) })
	return candidates
}
