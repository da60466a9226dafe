package vocabulary

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func drawWord(random *rand.Rand) string {
	letters := make([]rune, 2+random.IntN(10))
	for index := range letters {
		letters[index] = []rune("abж")[random.IntN(3)]
	}
	return string(letters)
}

func TestExpansionsEqualBruteForce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var known Vocabulary
	var words []string // By key.
	for _, count := range []int{7000, 1000, 100, 10} {
		var added []Entry
		for range count {
			word := drawWord(random)
			if !slices.Contains(words, word) {
				words = append(words, word)
			}
			added = append(added, Entry{[]byte(word), uint64(slices.Index(words, word))})
		}
		known = known.Extend(added, func(uint64) bool { return true })
	}
	if known.Len() != len(words) || len(known.levels) < 2 {
		t.Fatalf("the vocabulary has %d words in %d levels, expected %d in several", known.Len(), len(known.levels), len(words))
	}
	var analyzer text.Analyzer
	var query text.WordQuery
	var finder TypoFinder
	for range 100 {
		word := drawWord(random)
		reference := textmatch.NewQuery(word, api.TextMatch{Typos: true})
		var expectedTypos, expectedCompletions, typos []uint64
		for key, other := range words {
			if other != word && reference.FindPenalty(word, other) != textmatch.Unmatched {
				expectedTypos = append(expectedTypos, uint64(key))
			}
			if strings.HasPrefix(other, word) {
				expectedCompletions = append(expectedCompletions, uint64(key))
			}
		}
		if analyzer.ParseWords(shard.Secret{}, &query, []byte(word), text.Tolerance{Typos: true}); query.Words[0].MaxEdits > 0 {
			typos = finder.AppendTypos(nil, known, &query.Words[0], func(int) bool { return false })
		}
		completions, _ := known.AppendCompletions(nil, []byte(word), len(words))
		slices.Sort(typos)
		slices.Sort(completions)
		if !slices.Equal(typos, expectedTypos) || !slices.Equal(completions, expectedCompletions) {
			t.Fatalf("%q has the typos %d and the completions %d, expected %d and %d", word, typos, completions, expectedTypos, expectedCompletions)
		}
	}
}

func TestWordsThatAreNoLongerIndexedStayABoundedShare(t *testing.T) {
	const indexedCount, batchLength = 2000, 100
	random := rand.New(rand.NewPCG(1, 2))
	var known Vocabulary
	for end := uint64(batchLength); end <= 20*indexedCount; end += batchLength {
		var added []Entry
		for key := end - batchLength; key < end; key++ {
			added = append(added, Entry{[]byte(drawWord(random) + " " + drawWord(random) + drawWord(random)), key})
		}
		if known = known.Extend(added, func(key uint64) bool { return key+indexedCount >= end }); known.Len() > indexedCount*3/2 {
			t.Fatalf("after %d words the vocabulary has %d, expected at most %d", end, known.Len(), indexedCount*3/2)
		}
	}
}
