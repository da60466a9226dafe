package bench

import (
	"io"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestSweepSendsOnlyItsQueriesAndSubtractsIdleCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := &modelSystem{changeAnswer: func(query *workload.Query, _ *checker.Answer) {
			if query.Deadline == workload.Deadline && query.Kind != workload.QueryHashtag {
				t.Errorf("a timed query has kind %d, expected only hashtag queries", query.Kind)
			}
		}}
		report, err := Run(t.Context(), system, Options{
			Seed: 1, ItemCount: 1000, Rates: []float64{testRate}, Scenarios: []string{"hashtag-page"}, Sweep: true,
			Warmup: time.Second, Duration: 4 * time.Second, Output: io.Discard, Progress: io.Discard,
		})
		assertion.RequireNoError(t, err)
		const expectedUs = 0.5e6 / testRate // The model uses half a core at any load.
		row := report.Sweep.Rows[0]
		if row.GoodPercent != 100 || row.OpRate != 0 || row.ProvenPercent != nil || math.Abs(row.CPUAboveIdleUs) > 1 || math.Abs(row.CPUTotalUs/expectedUs-1) > 0.15 {
			t.Errorf("row is %+v, expected only good answers, no ops, no proven share, 0 us above idle and about %v us in total", row, expectedUs)
		}
	})
}

func TestSweepOnCluster(t *testing.T) {
	cluster, err := NewLocalCluster(clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8}))
	assertion.RequireNoError(t, err)
	defer cluster.Close()
	var output strings.Builder
	scenarios := []string{"candidates", "rare-topics", "many-filters", "hashtag-page", "common-words", "counted-search", "few-views", "hidden-gems", "viral-upload", "trends", "following", "creator-page", "eight-profiles"}
	report, err := Run(t.Context(), cluster, Options{
		Seed: 1, ItemCount: 2000, Rates: []float64{60}, Scenarios: scenarios, Sweep: true, Duration: 500 * time.Millisecond, Output: &output, Progress: io.Discard,
	})
	if err != nil || !report.Correct || len(report.Sweep.Rows) != len(scenarios) {
		t.Fatalf("error is %v, and the output is:\n%s", err, &output)
	}
	var total RouterCounts
	for _, trial := range report.Trials {
		total.addCounters(&trial.Phases[len(trial.Phases)-1].Servers.RouterCounts, 1)
	}
	if feeds := total.ReadsByKind["feed"]; feeds.Reads == 0 || feeds.Calls == 0 || total.TierBytes == 0 || total.ReadsByKind["search"].Reads == 0 {
		t.Errorf("the routers' counts are %+v, expected feeds with calls, bytes of the top tier, and searches", total)
	}
}
