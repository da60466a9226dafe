package rerank

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
)

// selectByBruteForce reads the whole page for each candidate and position.
func selectByBruteForce(request *Request, candidates []query.Hit, values []float64) (page []int) {
	breaksRule := func(index int) bool {
		candidate, groupCount, valueCounts := query.Candidate(candidates[index].JSON), 0, make([]int, len(request.Rules))
		for position, earlierIndex := range page {
			earlier := query.Candidate(candidates[earlierIndex].JSON)
			if earlier.Group() == candidate.Group() {
				groupCount++
			}
			for ruleIndex, rule := range request.Rules {
				if key := candidate.ValueKey(ruleIndex); key == 0 || key != earlier.ValueKey(ruleIndex) {
					continue
				}
				if valueCounts[ruleIndex]++; valueCounts[ruleIndex] == rule.MaxHits || len(page)-position-1 < rule.MinGap {
					return true
				}
			}
		}
		return groupCount >= request.GroupHits[candidate.Group()]
	}
	for len(page) < request.Limit {
		var allowed []int
		for index, value := range values {
			if value-value == 0 && !slices.Contains(page, index) && !breaksRule(index) {
				allowed = append(allowed, index)
			}
		}
		if len(allowed) == 0 {
			break
		}
		page = append(page, slices.MinFunc(allowed, func(a, b int) int {
			return cmp.Or(cmp.Compare(values[b], values[a]), slices.Compare(candidates[a].ID, candidates[b].ID))
		}))
	}
	return page
}

func TestSelectedPageEqualsBruteForce(t *testing.T) {
	var selector Selector
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		request := Request{Limit: 1 + random.IntN(20)}
		request.GroupHits = []int{request.Limit, random.IntN(4), random.IntN(30)}
		for range random.IntN(4) {
			request.Rules = append(request.Rules, Rule{MaxHits: 1 + random.IntN(8), MinGap: random.IntN(4)})
		}
		candidates := make([]query.Hit, random.IntN(50))
		values := make([]float64, len(candidates))
		for index, number := range random.Perm(len(candidates)) {
			keys := make([]uint64, len(request.Rules))
			for rule := range keys {
				keys[rule] = random.Uint64N(7) << 30 // Several keys share a position in the hash table.
			}
			candidates[index] = query.Hit{ID: fmt.Append(nil, number), JSON: query.AppendCandidate(nil, 0, nil, keys, &query.Source{RerankGroup: random.IntN(3)})}
			values[index] = []float64{random.NormFloat64(), random.NormFloat64(), 1, 0, math.NaN(), math.Inf(1), math.Inf(-1)}[random.IntN(7)]
		}
		actual, _ := selector.SelectPage(&request, candidates, values, func(int) bool { return true })
		if expected := selectByBruteForce(&request, candidates, values); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: page %v, expected %v", seed, actual, expected)
		}
	}
}
