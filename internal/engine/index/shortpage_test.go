package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
)

// capLanguages lets a page of 20 have only two hits of each of the three languages.
func (f *recallFixture) capLanguages(plan *query.Plan) {
	plan.Filters, plan.Caps = nil, query.Caps{GroupHits: []int{20}, ValueField: f.findField("language"), ValueHits: 2}
}

func (f *recallFixture) searchPage(plan *query.Plan, scope *query.Scope) ([]query.Hit, query.Hits) {
	f.Helper()
	var encoded query.Hits
	assertion.RequireNoError(f, f.index.Search(plan, scope, &encoded))
	hits, err := encoded.Decode(nil)
	assertion.RequireNoError(f, err)
	return hits, encoded
}

// newLateScope returns a scope whose search loses two fifths of its time at its first yield.
func (f *recallFixture) newLateScope(limit int) *query.Scope {
	const timeout = 4 * time.Second
	scope, yieldCount := f.newScope(limit), 0
	scope.Deadline = time.Now().Add(timeout)
	scope.Yield = func() {
		if yieldCount++; yieldCount == 1 {
			time.Sleep(timeout * 2 / 5)
		}
	}
	return scope
}

func TestPageWithTooFewValuesReadsFewVectors(t *testing.T) {
	t.Parallel()
	const itemCount = 60_000
	f := newRecallFixture(t, drawVectorSet(itemCount, 30, true), Options{MaxSegmentEntities: 40_000})
	for _, c := range []recallCase{{"flat", 1, 20, 0}, {"top", 100, 20, 0}} {
		f.adjustPlan = nil
		f.prepareCase(c)
		f.adjustPlan = f.capLanguages
		commonCount := 0
		for target := range f.targets {
			plan := f.newPlan(c, target)
			actual, approximate := f.searchPage(plan, f.newScope(c.limit))
			plan.Similarity.PrefersProof = true
			expected, proven := f.searchPage(plan, f.newScope(c.limit))
			if len(actual) != 6 || len(expected) != 6 || proven.IsApproximate {
				t.Fatalf("%v: %d hits, and %d with a proof that has IsApproximate %t; expected 6, 6 and false", c, len(actual), len(expected), proven.IsApproximate)
			}
			if count := max(approximate.Candidates, proven.Candidates); count > itemCount/4 {
				t.Fatalf("%v: a search has evaluated %d candidates, expected at most %d", c, count, itemCount/4)
			}
			commonCount += countCommonHits(actual, expected)
		}
		if recall := float64(commonCount) / float64(6*len(f.targets)); recall < 0.95 {
			t.Errorf("%v has the recall %.3f, expected 0.95", c, recall)
		}
	}
}

func TestShortPageHasEveryRareValue(t *testing.T) {
	t.Parallel()
	const itemCount = 30_000
	set := drawVectorSet(itemCount, 5, true)
	f, c := newRecallFixture(t, set, Options{}), recallCase{"top", 100, 20, 0}
	f.prepareCase(c)
	f.adjustPlan = f.capLanguages
	for rareCount := 1; rareCount <= 2; rareCount++ { // The first comes to be in a segment, and the second stays in a memtable.
		f.putItemWithLanguage(itemCount-rareCount, set.items[0], fmt.Sprint("rare", rareCount))
		for number := 0; number < 5000 && rareCount == 1; number++ {
			f.putItem(number, set.items[number+1])
		}
		f.prepareCase(c)
		for target := range f.targets {
			if hits, _ := f.searchPage(f.newPlan(c, target), f.newScope(c.limit)); len(hits) != 6+rareCount {
				t.Errorf("target %d has %d hits, expected %d", target, len(hits), 6+rareCount)
			}
		}
	}
}

func TestLateSearchReturnsItsBestHits(t *testing.T) {
	t.Parallel()
	const itemCount = 100_000
	set := drawVectorSet(itemCount, 1, true)
	for _, testCase := range []struct {
		name                             string
		hasFiles, isCapped, prefersProof bool
		expectedCount                    int
	}{
		{"without inverted files", false, false, false, 20}, {"short without inverted files", false, true, false, 6},
		{"proof", true, false, true, 20}, {"short proof", true, true, true, 6},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			f, c := newRecallFixture(t, set, Options{}), recallCase{"flat", 1, 20, 0}
			if testCase.hasFiles {
				f.prepareCase(c)
			}
			plan := f.newPlan(c, 0)
			if plan.Similarity.PrefersProof = testCase.prefersProof; testCase.isCapped {
				f.capLanguages(plan)
			}
			hits, encoded := f.searchPage(plan, f.newLateScope(c.limit))
			if len(hits) != testCase.expectedCount || !encoded.IsApproximate {
				t.Errorf("%d hits and IsApproximate %t, expected %d and true", len(hits), encoded.IsApproximate, testCase.expectedCount)
			}
		})
	}
}

// A search that lacks the inverted files must leave the cores to their build.
func TestSearchWithoutFilesOrCreditEndsEarly(t *testing.T) {
	t.Parallel()
	const itemCount = 60_000
	f, c := newRecallFixture(t, drawVectorSet(itemCount, 1, true), Options{}), recallCase{"flat", 1, 20, 0}
	scope := f.newScope(c.limit)
	scope.Deadline = time.Now().Add(time.Minute)
	f.index.findProfile(f.collection.FindProfile(c.profile)).SpendScanCredit(time.Minute)
	if hits, encoded := f.searchPage(f.newPlan(c, 0), scope); len(hits) != c.limit || !encoded.IsApproximate || encoded.Candidates > itemCount/10 {
		t.Errorf("%d hits from %d candidates with IsApproximate %t, expected %d from at most %d with true", len(hits), encoded.Candidates, encoded.IsApproximate, c.limit, itemCount/10)
	}
}

// The reference is a search of all ids, which uses no index.
func TestScanOfAllVectorsIsExact(t *testing.T) {
	t.Parallel()
	const itemCount = 30_000
	f := newRecallFixture(t, drawVectorSet(itemCount, 4, true), Options{MaxSegmentEntities: 20_000})
	var ids [][]byte
	for number := range itemCount {
		if ids = append(ids, fmt.Append(nil, "v", number)); number%20 == 0 {
			f.putItem(number, f.items[itemCount-1-number])
		}
	}
	for _, c := range []recallCase{{"flat", 1, 20, 0}, {"top", 100, 20, 0}, {"top", 100, 20, 30}} {
		for target := range f.targets {
			plan := f.newPlan(c, target)
			if plan.Similarity.IsExact = true; target%2 == 1 {
				f.capLanguages(plan)
			}
			actual, encoded := f.searchPage(plan, f.newScope(c.limit))
			plan.IDs, plan.HasIDs = ids, true
			expected, _ := f.searchPage(plan, f.newScope(c.limit))
			if count := countCommonHits(actual, expected); count != len(expected) || count != len(actual) || encoded.IsApproximate {
				t.Errorf("%v: target %d has %d hits, of which %d are among the expected %d; IsApproximate is %t", c, target, len(actual), count, len(expected), encoded.IsApproximate)
			}
		}
	}
}

// BenchmarkShortPage measures a page whose caps leave it short, and its proof.
func BenchmarkShortPage(b *testing.B) {
	f, c := newRecallFixture(b, drawVectorSet(350_000, 100, true), Options{}), recallCase{"top", 100, 20, 0}
	f.prepareCase(c)
	for _, isCapped := range []bool{false, true} {
		for _, isExact := range []bool{false, true} {
			b.Run(fmt.Sprintf("capped=%t/exact=%t", isCapped, isExact), func(b *testing.B) {
				for round := 0; b.Loop(); round++ {
					plan := f.newPlan(c, round%len(f.targets))
					if plan.Filters, plan.Similarity.IsExact = nil, isExact; isCapped {
						f.capLanguages(plan)
					}
					f.searchPage(plan, f.newScope(c.limit))
				}
			})
		}
	}
}
