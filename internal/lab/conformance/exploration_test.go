package conformance

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

var (
	replayNodeCount     = flag.Int("replay-nodes", 2, "storage nodes in each region of TestExplorationReplay")
	replayUploadCount   = flag.Int("replay-uploads", 40, "uploads of TestExplorationReplay")
	replayTarget        = flag.Int("replay-impressions", 100, "impressions until which an upload is explored")
	replayFeedbackDelay = flag.Int("replay-delay", 50, "pages after which the impressions of a page are written")
)

// replay shows pages to random viewers, and counts the explored hits in the database after a delay. The delay is in pages
// and not in time, so the outcome does not depend on the machine's speed.
type replay struct {
	cluster *client.Client

	mutex                   sync.Mutex
	random                  *rand.Rand
	unwritten               [][]api.Op // By page.
	impressions             map[string]int
	pageCount, oneCallCount int
	callCount               int
	// halfwayDeviation is the standard deviation of the impressions, divided by their mean, when that is half of the target.
	halfwayDeviation float64
}

// showPages runs until a page has no explored hit.
func (r *replay) showPages(t *testing.T, start time.Time) error {
	for {
		r.mutex.Lock()
		viewer := fmt.Sprint("u", r.random.IntN(1_000_000))
		r.mutex.Unlock()
		page, err := r.cluster.Query(t.Context(), api.QueryRequest{
			Collection: "videos", Viewer: &api.Viewer{Collection: "videos", ID: viewer}, DeadlineMS: deadlineMS, Fields: []string{}, Explain: true,
			Explore: &api.Explore{Positions: []int{4, 14}, Filters: []api.Filter{{Field: "posted", GTE: start}, {Field: "impressions", LT: *replayTarget}}},
		})
		if err != nil {
			return err
		}
		dueOps, hasExplored := r.recordPage(page)
		if !hasExplored {
			return nil
		}
		if len(dueOps) > 0 {
			if err := r.cluster.Write(t.Context(), dueOps...); err != nil {
				return err
			}
		}
	}
}

// recordPage returns the increments whose delay has passed. It releases them in batches of a tenth of the delay.
func (r *replay) recordPage(page *api.QueryResponse) (dueOps []api.Op, hasExplored bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var ops []api.Op
	for _, hit := range page.Hits {
		if hit.Explored {
			r.impressions[hit.ID]++
			ops = append(ops, api.Op{Collection: "videos", ID: hit.ID, Increment: map[string]int64{"impressions": 1}})
		}
	}
	calls := slices.DeleteFunc(page.Explain, func(call api.CallTrace) bool { return call.Purpose == api.PurposeTopTier })
	if r.pageCount, r.callCount = r.pageCount+1, r.callCount+len(calls); len(calls) == 1 {
		r.oneCallCount++
	}
	if mean := float64(*replayTarget) / 2; r.pageCount == *replayUploadCount**replayTarget/4 {
		for _, count := range r.impressions {
			r.halfwayDeviation += math.Pow(float64(count)-mean, 2) / float64(*replayUploadCount)
		}
		r.halfwayDeviation = math.Sqrt(r.halfwayDeviation) / mean
	}
	r.unwritten = append(r.unwritten, ops)
	if dueCount := len(r.unwritten) - *replayFeedbackDelay; dueCount > *replayFeedbackDelay/10 {
		dueOps, r.unwritten = slices.Concat(r.unwritten[:dueCount]...), r.unwritten[dueCount:]
	}
	return dueOps, len(ops) > 0
}

// loadReplayVideos writes the uploads, and ten popular older videos for each.
func loadReplayVideos(t *testing.T, cluster *client.Client, start time.Time) {
	_, err := cluster.PutSchema(t.Context(), "videos", api.Schema{
		Fields:       map[string]api.Field{"posted": {Type: "timestamp"}, "impressions": {Type: "counter"}, "likes": {Type: "number"}},
		RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"likes": 1}}},
	})
	assertion.RequireNoError(t, err)
	var ops []api.Op
	for number := range 10 * *replayUploadCount {
		ops = append(ops, api.Op{Collection: "videos", ID: fmt.Sprint("old", number), Set: map[string]any{"posted": start.Add(-time.Hour), "likes": 1 + number}})
	}
	for number := range *replayUploadCount {
		ops = append(ops, api.Op{Collection: "videos", ID: fmt.Sprint("new", number), Set: map[string]any{"posted": start}})
	}
	for batch := range slices.Chunk(ops, 1000) {
		err = cluster.Write(t.Context(), batch...)
		assertion.RequireNoError(t, err)
	}
}

// TestExplorationReplay runs at a small size by default. docs/internals/personalised-pages.md has the command for 1,000 uploads.
func TestExplorationReplay(t *testing.T) {
	const clientCount = 8
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: *replayNodeCount, RoutersPerRegion: 1, Network: "none"})
	r := replay{cluster: clustertest.NewClient(t, cluster, "a"), random: rand.New(rand.NewPCG(1, 0)), impressions: map[string]int{}}
	start := time.Now()
	loadReplayVideos(t, r.cluster, start)
	var clients errgroup.Group
	for range clientCount {
		clients.Go(func() error { return r.showPages(t, start) })
	}
	assertion.RequireNoError(t, clients.Wait())
	var counts []int
	reachedCount, total := 0, 0
	for number := range *replayUploadCount {
		count := r.impressions[fmt.Sprint("new", number)]
		if counts, total = append(counts, count), total+count; count >= *replayTarget {
			reachedCount++
		}
	}
	slices.Sort(counts)
	overshoot := float64(total)/float64(len(counts)**replayTarget) - 1
	t.Logf("%d of %d uploads reached %d impressions, with %.1f%% overshoot in all; median %d, p99 %d, maximum %d", reachedCount, len(counts), *replayTarget,
		100*overshoot, counts[len(counts)/2], counts[len(counts)*99/100], slices.Max(counts))
	t.Logf("%d pages in %v, %.1f%% with one call, %.2f calls a page; halfway the impressions deviated by %.1f%%, and sampling alone gives %.1f%%", r.pageCount,
		time.Since(start).Round(time.Second), 100*float64(r.oneCallCount)/float64(r.pageCount), float64(r.callCount)/float64(r.pageCount), 100*r.halfwayDeviation, 100/math.Sqrt(float64(*replayTarget)/2))
	if 100*reachedCount < 98*len(counts) || overshoot >= 0.2 || len(r.impressions) != len(counts) {
		t.Errorf("%d items were explored; expected only the uploads, at least 98%% of them at the target, and under 20%% overshoot", len(r.impressions))
	}
}
