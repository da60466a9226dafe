package head

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/schema"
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

func newVectorDefinition(number int) *Definition {
	return &Definition{SourceFields: []schema.FieldID{schema.FieldID(number)}, HasVectorField: true}
}

// searchUntilBuilt has entry's first head built, and returns its length.
func searchUntilBuilt(entry *CacheEntry) (length int) {
	for length == 0 {
		length = entry.RecordMiss(new(ranking.View))
	}
	entry.FinishBuild(&Head{Base: Run{Entries: make([]Entry, length)}})
	return length
}

func TestHeadsWithVectorsStartLongOnlyWithinTheLimit(t *testing.T) {
	const limit = 3 * firstVectorLength
	cache := Cache{TotalLengthLimit: limit}
	var entries []*CacheEntry
	for number := range maxProbes {
		for _, earlier := range entries {
			cache.FindEntry(&earlier.Definition)
		}
		entries = append(entries, cache.FindEntry(newVectorDefinition(number)))
		cache.Maintain()
	}
	var lengths []int
	for _, entry := range entries {
		lengths = append(lengths, searchUntilBuilt(entry))
	}
	if longCount := slices.Index(lengths, minLength); longCount < 3 || longCount > 4 {
		t.Errorf("lengths = %v, expected %d until their sum reaches %d, and then %d", lengths, firstVectorLength, limit, minLength)
	}
}

func TestIdleHeadsWithVectorsAreKeptOnlyWhileOthersCanGrow(t *testing.T) {
	for _, testCase := range []struct {
		limit  int
		isKept bool
	}{{2 * firstVectorLength, true}, {firstVectorLength, false}} {
		cache := Cache{TotalLengthLimit: testCase.limit}
		entry := cache.FindEntry(newVectorDefinition(1))
		searchUntilBuilt(entry)
		for range 2 * maxIdleCount {
			cache.Maintain()
		}
		if isKept := cache.FindEntry(&entry.Definition) == entry; isKept != testCase.isKept {
			t.Errorf("limit %d: the idle head is kept: %t, expected %t", testCase.limit, isKept, testCase.isKept)
		}
		if length := cache.FindEntry(creatorDefinition).AddOverflowCost(new(Head), 1e9); length != 2*minLength {
			t.Errorf("limit %d: another head grows to %d entries, expected %d", testCase.limit, length, 2*minLength)
		}
	}
}
