package reranking

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/model/expression"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// newRequest returns a rerank whose expression reads only the counter "likes".
func newRequest(t testing.TB, source string, limit int) (*rerank.Request, *query.Plan) {
	program, err := expression.Compile([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	collection := &schema.Collection{Fields: []schema.Field{{Name: "likes", Type: schema.TypeCounter}}}
	return &rerank.Request{
		Program: program, Inputs: []rerank.Input{{Kind: rerank.InputField}}, Collection: collection,
		Limit: limit, GroupHits: []int{limit}, Rules: []rerank.Rule{{MaxHits: 2, MinGap: 3}},
	}, &query.Plan{Fields: []schema.FieldID{0}}
}

func newCandidates(count int) (candidates []query.Hit) {
	for number := range uint64(count) {
		id := fmt.Sprint("v", number)
		candidate := query.AppendCandidate(nil, 0, []uint64{number * 37 % 1009}, []uint64{(1 + number%701) * 0x9e3779b97f4a7c15}, &query.Source{Name: []byte("all")})
		candidates = append(candidates, query.Hit{ID: []byte(id), JSON: fmt.Appendf(candidate, "%c%s\x00\x017\x00\x00", len(id), id)})
	}
	return candidates
}

func TestPageIsRenderedWithItsValues(t *testing.T) {
	request, plan := newRequest(t, "likes == 74 ? 1 / 0 : -likes", 1)
	var reranker Reranker
	page, err := reranker.Rerank(request, plan, newCandidates(3), nil)
	const expected = `{"id":"v0","shard":7,"score":0,"fields":{"likes":0},"source":"all"}`
	if discarded := reranker.Discarded(); err != nil || len(page) != 1 || string(page[0].JSON) != expected || len(discarded) != 1 || string(discarded[0].ID) != "v2" {
		t.Errorf("page %v, discarded %v and error %v; expected %s and v2", page, discarded, err, expected)
	}
}

func TestLargeRerankYieldsAndStopsAtAnyYield(t *testing.T) {
	request, plan := newRequest(t, strings.Repeat("log2(1 + likes) + ", 20)+"0", 1000)
	candidates, yieldCount := newCandidates(2000), 0
	page, err := new(Reranker).Rerank(request, plan, candidates, func() bool { yieldCount++; return true })
	if err != nil || len(page) != 1000 || yieldCount < 8 {
		t.Fatalf("%d hits, %d yields and error %v; expected 1000 hits and at least 8 yields", len(page), yieldCount, err)
	}
	for allowedCount := range yieldCount {
		remainingCount := allowedCount
		_, err := new(Reranker).Rerank(request, plan, candidates, func() bool { remainingCount--; return remainingCount >= 0 })
		if !errors.Is(err, query.ErrDeadlineExceeded) || remainingCount != -1 {
			t.Errorf("after %d yields: error %v and %d further yields, expected a stop", allowedCount, err, -1-remainingCount)
		}
	}
}

// FuzzCandidate shows that a malformed reply cannot make the renderer, which writes through pointers, exceed its buffers.
func FuzzCandidate(f *testing.F) {
	valid := newCandidates(1)[0].JSON
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	request, plan := newRequest(f, "likes", 1)
	var reranker Reranker
	f.Fuzz(func(t *testing.T, candidate []byte) {
		page, err := reranker.Rerank(request, plan, []query.Hit{{JSON: candidate}}, nil)
		if err == nil && (len(page) != 1 || len(page[0].JSON) > 6*len(candidate)+200) {
			t.Errorf("candidate %q gives the page %v", candidate, page)
		}
	})
}

func BenchmarkRerank(b *testing.B) {
	for _, testCase := range []struct {
		name, source          string
		limit, candidateCount int
	}{
		{"usual", "likes + 2 * log2(1 + 100 * likes / (likes + 100))", 50, 200},
		{"largest", "max(" + strings.Repeat("likes ** 1.5, ", 165) + "0)", 1000, 2000},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			request, plan := newRequest(b, testCase.source, testCase.limit)
			candidates, reranker := newCandidates(testCase.candidateCount), new(Reranker)
			for b.Loop() {
				if _, err := reranker.Rerank(request, plan, candidates, nil); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(request.EstimateNanoseconds(len(candidates))+EstimateRenderNanoseconds(request, candidates)), "estimated-ns")
		})
	}
}
