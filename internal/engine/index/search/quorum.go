package search

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

// quorum makes a clause the set of the ranks that are in at least minMembers of other clauses. Such a clause has no lists.
type quorum struct {
	members    []*clause // Finished.
	minMembers int
	counts     *[]uint64 // Scratch space of fillQuorum, which all clauses of a search share.
}

// finishQuorum is clause.finish. A rank of the set is in one of any len(members)-minMembers+1 members.
func (c *clause) finishQuorum(rankCount int) (head uint32) {
	slices.SortFunc(c.members, func(a, b *clause) int { return cmp.Compare(a.count, b.count) })
	head, c.count = uint32(rankCount), 0
	for _, member := range c.members[:len(c.members)-c.minMembers+1] {
		c.count = min(c.count+member.count, rankCount)
		for index := range member.lists {
			head = min(head, member.lists[index].Head)
		}
	}
	return head
}

// fillQuorum is fillWords. It keeps one bitmap for each number of members up to minMembers: the ranks in at least that many so far.
func (c *clause) fillQuorum(words []uint64, start int) (nanoseconds int) {
	length := len(words)
	counts := append((*c.counts)[:0], make([]uint64, (c.minMembers+1)*length)...)
	*c.counts = counts
	clear(words)
	carried, listed := counts[:length], counts[c.minMembers*length:]
	getAtLeast := func(count int) []uint64 {
		if count == c.minMembers {
			return words
		}
		return counts[count*length:][:length]
	}
	for index, member := range c.members {
		bitmap := listed
		if member.postings != nil { // A query can have thousands of these, so they keep no bitmaps.
			nanoseconds += member.fillWords(listed, start)
		} else {
			bitmap = member.getBitmap(start+length, start+length)[start:]
		}
		// A count from which the remaining members cannot reach minMembers is of no use.
		for count := min(index+1, c.minMembers); count >= max(c.minMembers-(len(c.members)-1-index), 1); count-- {
			if count == 1 {
				simd.Unite(getAtLeast(count), bitmap)
			} else {
				simd.Intersect(carried, getAtLeast(count-1), bitmap)
				simd.Unite(getAtLeast(count), carried)
			}
			nanoseconds += length / elementsPerNanosecond
		}
		if c.timer.chargeTime(nanoseconds) {
			break
		}
		nanoseconds = 0
	}
	return length / elementsPerNanosecond
}
