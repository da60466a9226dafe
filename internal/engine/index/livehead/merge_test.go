package livehead

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawScore(random *rand.Rand) float64 {
	magnitudes := []float64{0, 1e-300, 1e-9, 1, 20_000, 1e15}
	return float64(random.IntN(41)-20) / 8 * magnitudes[random.IntN(len(magnitudes))]
}

func TestBoundExceedsItsScoreAndKeepsItsBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		score, block := drawScore(random), []blockIndex{1, 77, blockIndexMask}[random.IntN(3)]
		if actual := newBound(score, block); float64(actual) <= score || float64(actual) > score+math.Abs(score)/(1<<30)+1e-200 || actual.block() != block {
			t.Fatalf("newBound(%g, %d) = %g with block %d, expected a slightly higher value with the same block", score, block, actual, actual.block())
		}
	}
}

func TestMergeYieldsThePostingsInTheOrderOfTheirKeys(t *testing.T) {
	type keyedMatch struct {
		match
		key   mergeKey
		idKey uint64
	}
	for name, take := range map[string]func([]mergeKey, []listCursor, []match, []uint64, mergeKey) int{"native": takePostings, "portable": takePostingsPortably} {
		random := rand.New(rand.NewPCG(2, 2))
		for range 300 {
			var m merge
			var expected, actual []keyedMatch
			lowestKey := findLowestKey([]float64{math.Inf(-1), drawScore(random)}[random.IntN(2)])
			for listIndex := range 1 + random.IntN(70) {
				list, boost := postingList{endPosting}, drawScore(random)
				for range random.IntN(12) {
					list = append(list, posting{newBound(drawScore(random), blockIndex(random.IntN(blockIndexMask))), random.Uint64()})
				}
				slices.SortFunc(list, func(a, b posting) int { return cmp.Compare(b.bound, a.bound) })
				for _, next := range list {
					if key := newMergeKey(float64(next.bound)+boost, listIndex); key >= lowestKey {
						expected = append(expected, keyedMatch{match{next.bound.block(), uint32(listIndex)}, key, next.idKey})
					}
				}
				m.cursors = append(m.cursors, listCursor{&list[0], boost})
			}
			slices.SortStableFunc(expected, func(a, b keyedMatch) int { return cmp.Compare(b.key, a.key) })
			m.buildTree()
			for m.getHighestKey() >= lowestKey {
				matches, idKeys := make([]match, 1+random.IntN(9)), make([]uint64, 9)
				for index := range take(m.tree, m.cursors, matches, idKeys, lowestKey) {
					actual = append(actual, keyedMatch{match: matches[index], idKey: idKeys[index]})
				}
			}
			if !slices.EqualFunc(actual, expected, func(a, b keyedMatch) bool { return a.match == b.match && a.idKey == b.idKey }) {
				t.Fatalf("the %s merge yields %v, expected %v", name, actual, expected)
			}
		}
	}
}
