package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
)

// tierVectorCount is the number of items with embeddings in a router's top tier of the default size.
const tierVectorCount = 140_000

// BenchmarkPersonalisedTier measures the search of a top tier for a personalised page, and what it expects to lose without the other items.
func BenchmarkPersonalisedTier(b *testing.B) {
	tier := newBenchmarkTierOf(b, (&workload.Workload{Config: workload.Config{ExtraFields: workload.EmbeddingField}}).BuildItemSchema(), tierVectorCount)
	for _, weight := range []float64{0, workload.SimilarityWeight} {
		pages := tier.drawQueries(func(random *workload.Random) *nodeQuery {
			viewerRandom := *random
			page, taste := tier.drawPersonalised(random), tier.ViewerTaste(tier.DrawViewer(&viewerRandom, workload.Partition{}))
			if weight > 0 {
				page.plan.Similarity = query.Similarity{Field: tier.findField("embedding"), Dimensions: len(taste), Weight: weight, Target: newVectorValue(taste[:]).Bytes()}
			}
			page.scope.TailBound, page.scope.HasTailBound = tier.bound, true
			return page
		}, 1000)
		for _, opCount := range []int{0, 30} { // Each of six routers sees all writes.
			b.Run(fmt.Sprintf("weight=%g/ops=%d", weight, opCount), func(b *testing.B) { tier.benchmarkPages(b, pages, opCount) })
		}
	}
}

// benchmarkPages applies opCount ops of the whole cluster before each page.
func (t *benchmarkTier) benchmarkPages(b *testing.B, pages []*nodeQuery, opCount int) {
	var meter queryMeter
	random, provenCount, estimatedCount, lossSum := t.NewRandom(2), 0, 0, 0.0
	runPage := func() {
		t.applyWrites(t.drawChanges(&random, opCount, t.Epoch.Add(time.Duration(meter.count)*300*time.Microsecond)))
		meter.runQuery(t.benchmarkNode, pages[meter.count%len(pages)])
		hits, _ := meter.hits.Decode(nil)
		margin := hits[len(hits)-1].Score - t.bound - workload.FollowBoost - workload.InterestBoost - meter.plan.Similarity.Weight
		if margin > 0 && !meter.hits.IsApproximate {
			provenCount++
		}
		if loss := meter.hits.Tail.Loss; loss <= 1 {
			estimatedCount, lossSum = estimatedCount+1, lossSum+loss
		}
	}
	for start := time.Now(); time.Since(start) < 3*time.Second; { // Heads and inverted files are built meanwhile.
		runPage()
	}
	meter, provenCount, estimatedCount, lossSum = queryMeter{}, 0, 0, 0
	for b.Loop() {
		runPage()
	}
	meter.report(b, "")
	b.ReportMetric(float64(provenCount)/float64(meter.count), "proven")
	b.ReportMetric(float64(estimatedCount)/float64(meter.count), "estimated")
	b.ReportMetric(lossSum/float64(max(estimatedCount, 1)), "tail-loss")
	b.ReportMetric(t.measurePageRecall(pages[:100]), "recall")
}

// measurePageRecall returns the mean share of the tier's exact candidates that a search finds.
func (t *benchmarkTier) measurePageRecall(pages []*nodeQuery) (recall float64) {
	for _, page := range pages {
		exact := page.plan
		exact.Similarity.IsExact = true
		actual, _ := searchIndex(t.index, &page.plan, page.scope)
		expected, _ := searchIndex(t.index, &exact, page.scope)
		recall += float64(countCommonHits(actual, expected)) / float64(len(expected)*len(pages))
	}
	return recall
}
