package head

import (
	"slices"
	"testing"
)

// listPreparedLengths returns the length of each head that count consecutive calls of PrepareHeads build.
func listPreparedLengths(cache *Cache, count int) (lengths []int) {
	for range count {
		cache.PrepareHeads(func(_ *Definition, length int) *Head {
			lengths = append(lengths, length)
			return &Head{Base: Run{Entries: make([]Entry, length)}}
		})
	}
	return lengths
}

// newBusyEntry returns an entry whose head has grown once, and has had many searches that read its second half.
func newBusyEntry(cache *Cache) *CacheEntry {
	entry := cache.FindEntry(creatorDefinition)
	entry.FinishBuild(&Head{Base: Run{Entries: make([]Entry, entry.AddOverflowCost(new(Head), 1e9))}})
	entry.AddSavedCost(1e9)
	for range 100 {
		entry.MarkPopular()
	}
	return entry
}

func TestBusyHeadKeepsItsLengthThroughAFewBuildsWithoutSearches(t *testing.T) {
	var cache Cache
	newBusyEntry(&cache)
	if lengths, expected := listPreparedLengths(&cache, 10), slices.Repeat([]int{2 * minLength}, 4); !slices.Equal(lengths, expected) {
		t.Errorf("lengths = %v, expected %v", lengths, expected)
	}
}

func TestHeadIsPreparedWhileThePreviousOneIsBeingReplaced(t *testing.T) {
	var cache Cache
	entry := newBusyEntry(&cache)
	length := entry.AddOverflowCost(entry.head.Load(), 1e9)
	if lengths := listPreparedLengths(&cache, 1); !slices.Equal(lengths, []int{length}) {
		t.Errorf("lengths = %v, expected [%d]", lengths, length)
	}
}

func TestHeadShrinksOnceItsSecondHalfSavesNothing(t *testing.T) {
	var cache Cache
	entry := newBusyEntry(&cache)
	var lengths []int
	for range 10 {
		entry.MarkPopular()
		lengths = append(lengths, listPreparedLengths(&cache, 1)...)
	}
	if lengths[len(lengths)-1] != minLength {
		t.Errorf("lengths = %v, expected them to end with %d", lengths, minLength)
	}
}
