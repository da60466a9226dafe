package vocabulary

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
	"github.com/feeddb/feeddb/internal/lab/workload"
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
	for _, entityCount := range []int{1, 100_000} {
		t.Run(fmt.Sprint("entityCount=", entityCount), func(t *testing.T) { checkExpansions(t, entityCount) })
	}
}

func checkExpansions(t *testing.T, entityCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	var known Vocabulary
	var words []string
	for _, count := range []int{7000, 1000, 100, 10} {
		var added [][]byte
		for range count {
			word := drawWord(random)
			words, added = append(words, word), append(added, []byte(word))
		}
		known = known.Extend(added, entityCount, func([]byte) bool { return true })
	}
	words = slices.Compact(slices.Sorted(slices.Values(words)))
	if known.Len() != len(words) || len(known.levels) < 2 {
		t.Fatalf("the vocabulary has %d words in %d levels, expected %d in several", known.Len(), len(known.levels), len(words))
	}
	var analyzer text.Analyzer
	var query text.WordQuery
	var finder TypoFinder
	for trial := range 200 {
		word := drawWord(random)
		if trial%2 == 0 { // Two edits of an indexed word.
			letters := []rune(words[random.IntN(len(words))])
			swapped := random.IntN(len(letters) - 1)
			letters[swapped], letters[swapped+1], letters[random.IntN(len(letters))] = letters[swapped+1], letters[swapped], 'c'
			word = string(letters)
		}
		reference := textmatch.NewQuery(word, api.TextMatch{Typos: true})
		var expectedTypos, expectedCompletions, typos, completions []string
		for _, other := range words {
			if other != word && reference.FindPenalty(word, other) != textmatch.Unmatched {
				expectedTypos = append(expectedTypos, other)
			}
			if strings.HasPrefix(other, word) {
				expectedCompletions = append(expectedCompletions, other)
			}
		}
		if analyzer.ParseWords(shard.Secret{}, &query, []byte(word), text.Tolerance{Typos: true}); query.Words[0].MaxEdits > 0 {
			finder.VisitTypos(known, &query.Words[0], func(int) bool { return false }, func(found []byte) { typos = append(typos, string(found)) })
		}
		known.VisitCompletions([]byte(word), len(words), func(found []byte) { completions = append(completions, string(found)) })
		slices.Sort(typos)
		slices.Sort(completions)
		if !slices.Equal(typos, expectedTypos) || !slices.Equal(completions, expectedCompletions) {
			t.Fatalf("%q has the typos %q and the completions %q, expected %q and %q", word, typos, completions, expectedTypos, expectedCompletions)
		}
	}
}

func TestWordsThatAreNoLongerIndexedStayABoundedShare(t *testing.T) {
	const indexedCount, batchLength = 2000, 100
	var known Vocabulary
	for end := batchLength; end <= 20*indexedCount; end += batchLength {
		var added [][]byte
		for number := end - batchLength; number < end; number++ {
			added = append(added, fmt.Appendf(nil, "%06d", number))
		}
		firstIndexed := fmt.Sprintf("%06d", end-indexedCount)
		if known = known.Extend(added, indexedCount, func(spelling []byte) bool { return string(spelling) >= firstIndexed }); known.Len() > indexedCount*3/2 {
			t.Fatalf("after %d words the vocabulary has %d, expected at most %d", end, known.Len(), indexedCount*3/2)
		}
	}
}

// listOpenWords returns the distinct words in the captions of itemCount items with an open vocabulary.
func listOpenWords(t testing.TB, itemCount int) (words [][]byte) {
	generator, err := workload.New(workload.Config{Seed: 1, ItemCount: itemCount, HasRealText: true})
	if err != nil {
		t.Fatal(err)
	}
	for item := range uint32(itemCount) {
		caption := generator.Caption(item, workload.Original)
		words = append(words, bytes.Fields(workload.AppendCaption(nil, 0, caption.Values()))...)
	}
	return sortSpellings(words, new(concurrency.Yielder))
}

func TestSchemeFollowsTheEntitiesForEachWord(t *testing.T) {
	words, isIndexed := listOpenWords(t, 20_000), func([]byte) bool { return true }
	small := Vocabulary{}.Extend(slices.Clone(words), len(words), isIndexed)
	large := small.Extend(nil, minFastEntities*len(words), isIndexed)
	if large.Len() != len(words) || large.levels[0].scheme != fastScheme {
		t.Errorf("with more entities there are %d words with the scheme %v, expected %d and %v", large.Len(), large.levels[0].scheme, len(words), fastScheme)
	}
	if 2*small.SizeBytes() > large.SizeBytes() {
		t.Errorf("with as many words as entities the vocabulary takes %d bytes, expected at most half of %d", small.SizeBytes(), large.SizeBytes())
	}
}

func BenchmarkVisitTypos(b *testing.B) {
	const itemCount = 312_000
	words := listOpenWords(b, itemCount)
	for _, entityCount := range []int{itemCount, 100 * itemCount} {
		known := Vocabulary{}.Extend(slices.Clone(words), entityCount, nil)
		for maxEdits := 1; maxEdits <= 2; maxEdits++ {
			b.Run(fmt.Sprintf("stem=%d/edits=%d", known.levels[0].stemLength, maxEdits), func(b *testing.B) {
				var analyzer text.Analyzer
				var query text.WordQuery
				var finder TypoFinder
				foundCount := 0
				for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
					for query.Words = query.Words[:0]; len(query.Words) == 0 || query.Words[0].MaxEdits != maxEdits; {
						analyzer.ParseWords(shard.Secret{}, &query, words[random.IntN(len(words))], text.Tolerance{Typos: true})
					}
					finder.VisitTypos(known, &query.Words[0], func(int) bool { return false }, func([]byte) { foundCount++ })
				}
				b.ReportMetric(float64(foundCount)/float64(b.N), "typos")
				b.ReportMetric(float64(known.SizeBytes())/float64(known.Len()), "B/word")
			})
		}
	}
}
