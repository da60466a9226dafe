package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// The targets of a personalised page.
const (
	minOneCallPercent = 95
	maxCPURatio       = 3
	minMeanRecall     = 0.95
)

// The figures of a phase in which one kind of query runs alone.
const (
	cpuFigure      = "cpu_us_per_query"
	callsFigure    = "calls_per_query"
	oneCallFigure  = "one_call_percent"
	cpuRatioFigure = "cpu_ratio_to_feed"
)

func newPersonalisedScenario() scenario {
	return scenario{
		name: "personalised", summary: "40 weights, similarity at weight 10, a rerank of 200 with spacing, and two explored hits, against the standard feed",
		buildPhases: buildPersonalisedPhases, extraFields: workload.EmbeddingField,
	}
}

func newReplaceVectorsScenario() scenario {
	return scenario{
		name: "replace-vectors", summary: "personalised pages and the standard writes, while every item gets a new embedding",
		buildPhases: buildReplacementPhases, extraFields: workload.EmbeddingField,
	}
}

// buildReplacementPhases replaces the embeddings in the order of the items, evenly over the duration of a phase.
func buildReplacementPhases(ctx context.Context, s *session, rate float64) ([]phase, error) {
	drawPage, err := s.preparePersonalisedPages(ctx)
	standard := phase{name: "reference", duration: s.getReferenceDuration(), queryRate: rate, opRate: rate * workload.OpsPerQuery, drawQuery: drawPage, measure: measureCalls}
	warmup, replacing := standard, standard
	warmup.name, warmup.duration, warmup.measure = warmupPhaseName, s.Warmup, nil
	const spareFactor = 1.05 // The last items are reached although the draws are random.
	replacementRate := spareFactor * float64(s.ItemCount) / s.Duration.Seconds()
	replacing.name, replacing.duration, replacing.opRate, replacing.gates = "replacing", s.Duration, standard.opRate+replacementRate, standardGates
	var replacedCount atomic.Uint32
	replacing.drawOp = func(random *workload.Random, now time.Time) workload.Op {
		if random.Float64()*replacing.opRate < replacementRate {
			if item := replacedCount.Add(1) - 1; int(item) < s.ItemCount {
				return workload.Op{Kind: workload.OpReplaceEmbedding, Entity: item}
			}
		}
		return s.workload.DrawOp(random, now)
	}
	return []phase{warmup, standard, replacing}, err
}

// preparePersonalisedPages loads the viewers' interests, and has some pages built by brute force at the end.
func (s *session) preparePersonalisedPages(ctx context.Context) (drawQueryFunc, error) {
	drawPage := func(random *workload.Random) workload.Query {
		return s.workload.NewPersonalisedQuery(s.workload.DrawViewer(random, s.Partition))
	}
	const bruteForceCount = 60
	s.addFinalQueries(bruteForceCount, drawPage)
	return drawPage, s.loadInterests(ctx)
}

// checkSettledPage adds the recall of a page with a similarity to result.
func (s *session) checkSettledPage(query *workload.Query, answer *checker.Answer, result *Verification) error {
	recall, err := s.history.CheckSettledPage(query, answer)
	if isMeasured := query.Taste != nil && s.Partition.Count == 1; isMeasured && err == nil {
		result.mutex.Lock()
		defer result.mutex.Unlock()
		result.Recalls = append(result.Recalls, recall)
	}
	return s.annotateError(err, query)
}

func checkRecall(recalls []float64) Gate {
	computeMean := func(values []float64) (mean float64) {
		for _, value := range values {
			mean += value / float64(len(values))
		}
		return mean
	}
	mean, worst := computeMean(recalls), slices.Sorted(slices.Values(recalls))[:(len(recalls)+19)/20]
	return newCorrectnessGate("recall", mean >= minMeanRecall, "%.3f over %d pages, limit %g; %.3f in the worst twentieth", mean, len(recalls), minMeanRecall, computeMean(worst))
}

// buildPersonalisedPhases runs each kind of query alone, so that the servers' CPU beyond that of the idle phase is its cost.
// The last phase checks personalised pages under the standard writes.
func buildPersonalisedPhases(ctx context.Context, s *session, rate float64) ([]phase, error) {
	drawPage, err := s.preparePersonalisedPages(ctx)
	if err != nil {
		return nil, err
	}
	drawFeed := func(random *workload.Random) workload.Query {
		return s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
	}
	var costs queryCosts
	return []phase{
		{name: "idle", duration: s.getReferenceDuration(), measure: costs.measureIdle},
		{name: warmupPhaseName, duration: s.Warmup, queryRate: rate, drawQuery: drawFeed},
		{name: "feed", duration: s.Duration, queryRate: rate, drawQuery: drawFeed, measure: costs.measureFeed},
		{name: warmupPhaseName, duration: s.Warmup, queryRate: rate, drawQuery: drawPage},
		{name: "personalised", duration: s.Duration, queryRate: rate, drawQuery: drawPage, measure: costs.measurePage, gates: append([]gateFunc{checkOneCall, checkCPURatio}, queryGates...)},
		{name: "with-writes", duration: s.Duration, queryRate: rate, opRate: rate * workload.OpsPerQuery, drawQuery: drawPage, measure: measureCalls, gates: append([]gateFunc{checkOneCall}, queryGates...)},
	}, nil
}

func (s *session) loadInterests(ctx context.Context) error {
	if s.cluster == nil {
		return errors.New("the system has no weights fields")
	}
	if err := s.cluster.putSchema(ctx, s.workload.ViewerCollection, s.workload.BuildPersonalisedViewerSchema()); err != nil {
		return err
	}
	const viewersPerBatch = 100
	return s.loadOnce(ctx, "viewers' interests", 0, s.workload.ViewerCount, viewersPerBatch, func(viewer uint32) workload.Op {
		return workload.Op{Kind: workload.OpSetInterests, Entity: viewer}
	})
}

// queryCosts carries the figures of earlier phases to later ones.
type queryCosts struct{ idleCores, feedMicroseconds float64 }

func (c *queryCosts) measureIdle(r *PhaseResult, _ *measurements) { c.idleCores = r.Servers.Cores }

func (c *queryCosts) measureCPU(r *PhaseResult, m *measurements) (microseconds float64) {
	measureCalls(r, m)
	r.Figures[cpuFigure] = 1e6 * divide((r.Servers.Cores-c.idleCores)*r.Seconds, float64(r.Queries.countAnswered()))
	return r.Figures[cpuFigure]
}

func (c *queryCosts) measureFeed(r *PhaseResult, m *measurements) {
	c.feedMicroseconds = c.measureCPU(r, m)
}

func (c *queryCosts) measurePage(r *PhaseResult, m *measurements) {
	r.Figures[cpuRatioFigure] = divide(c.measureCPU(r, m), c.feedMicroseconds)
}

func measureCalls(r *PhaseResult, m *measurements) {
	feeds := r.Servers.ReadsByKind["feed"]
	r.Figures[callsFigure] = divide(feeds.Calls, feeds.Reads)
	r.Figures[oneCallFigure] = computePercent(m.Traces.OneCallCount, m.Traces.QueryCount)
}

func checkOneCall(r *PhaseResult) Gate {
	percent := r.Figures[oneCallFigure]
	return newGate("one_call", percent >= minOneCallPercent, "%.1f%% of the traced pages, limit %d%%; %.2f calls a page", percent, minOneCallPercent, r.Figures[callsFigure])
}

func checkCPURatio(r *PhaseResult) Gate {
	ratio := r.Figures[cpuRatioFigure]
	return newGate("cpu_ratio", ratio > 0 && ratio <= maxCPURatio, "%.2f times a standard feed's CPU, limit %d", ratio, maxCPURatio)
}
