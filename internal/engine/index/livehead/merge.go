package livehead

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	listIndexBits = 12
	maxListCount  = 1 << listIndexBits
)

// mergeKey orders the lists of a merge by the boosted bounds of their next postings. Its lowest listIndexBits are the
// index of the list. Rounding is monotonic, so the posting of an entity with a higher boost never has a lower key if
// lists are added by ascending boost, and a posting whose key is below newMergeKey(score, 0) cannot reach score.
type mergeKey int64

func newMergeKey(score float64, listIndex int) mergeKey {
	ordered := int64(math.Float64bits(score))
	ordered ^= int64(uint64(ordered>>63) >> 1)
	return mergeKey(ordered&^(maxListCount-1) | int64(listIndex))
}

// findLowestKey returns the lowest key of a posting that may reach score. It is above that of an endPosting.
func findLowestKey(score float64) mergeKey {
	if score == 0 {
		score = -math.SmallestNonzeroFloat64 // The two zeros are equal, and their keys are not.
	}
	return newMergeKey(max(score, -math.MaxFloat64), 0)
}

// listCursor is the unread part of a postingList.
type listCursor struct {
	next  *posting
	boost float64
}

// match is a posting that a merge has taken, without its idKey.
type match struct {
	block     blockIndex
	listIndex uint32
}

// merge yields the postings of some lists in descending order of their keys.
type merge struct {
	cursors []listCursor
	// tree is a tournament. The keys of the cursors are its second half, and each element before is the higher of its two children.
	// A step then has no branch that depends on the keys, which a binary heap would mispredict at every other level.
	tree []mergeKey
}

// buildTree follows the last change of cursors.
func (m *merge) buildTree() {
	leafCount := 1 << bits.Len(uint(max(len(m.cursors), 1)-1))
	m.tree = slices.Grow(m.tree[:0], 2*leafCount)[:2*leafCount]
	tree, leaves := m.tree, m.tree[leafCount:]
	for index, cursor := range m.cursors {
		leaves[index] = newMergeKey(float64(cursor.next.bound)+cursor.boost, index)
	}
	for index := len(m.cursors); index < len(leaves); index++ {
		leaves[index] = math.MinInt64
	}
	for index := leafCount - 1; index > 0; index-- {
		tree[index] = max(tree[2*index], tree[2*index+1])
	}
}

func (m *merge) getHighestKey() mergeKey { return m.tree[1] }

// takePostings fills matches and idKeys, which is at least as long, with postings whose keys are at least lowestKey.
func (m *merge) takePostings(matches []match, idKeys []uint64, lowestKey mergeKey) (count int) {
	return takePostings(m.tree, m.cursors, matches, idKeys[:len(matches)], lowestKey)
}

// takePostingsPortably defines takePostings. The compiler makes a branch of its max, because an address depends on the result.
func takePostingsPortably(tree []mergeKey, cursors []listCursor, matches []match, idKeys []uint64, lowestKey mergeKey) (count int) {
	for ; count < len(matches) && tree[1] >= lowestKey; count++ {
		listIndex := int(tree[1] & (maxListCount - 1))
		cursor := &cursors[listIndex]
		matches[count], idKeys[count] = match{cursor.next.bound.block(), uint32(listIndex)}, cursor.next.idKey
		cursor.next = (*posting)(unsafe.Add(unsafe.Pointer(cursor.next), postingBytes)) // It was no endPosting.
		key := newMergeKey(float64(cursor.next.bound)+cursor.boost, listIndex)
		for position := len(tree)/2 + listIndex; position > 1; position /= 2 {
			tree[position] = key
			key = max(key, tree[position^1])
		}
		tree[1] = key
	}
	return count
}
