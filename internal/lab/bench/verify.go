package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// convergenceLimit is how long after the last write the replicas are promised to agree.
const convergenceLimit = 30 * time.Second

// Verification holds the results of the checks that follow the load.
type Verification struct {
	DivergentShards int `json:"divergent_shards"`
	// CheckedItems counts each item once for every region that it was read from.
	CheckedItems int `json:"checked_items"`
	// WrongItemRanges counts the reads of up to 1,000 items in which one was wrong or absent.
	WrongItemRanges int `json:"wrong_item_ranges"`
	CheckedQueries  int `json:"checked_queries"`
	WrongQueries    int `json:"wrong_queries"`
	// Recalls holds that of each page with a similarity that was built by brute force.
	Recalls []float64 `json:"recalls,omitempty"`
	Errors  []string  `json:"errors,omitempty"`
	Gates   []Gate    `json:"gates"`

	mutex sync.Mutex
}

func (v *Verification) recordError(counter *int, err error) {
	if err != nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		*counter++
		v.Errors = appendExamples(v.Errors, err.Error())
	}
}

// waitForConvergence compares the replicas until they agree, or until a comparison that began
// after timeout finds a difference. It returns when the last comparison began.
func (s *session) waitForConvergence(ctx context.Context, timeout time.Duration) (elapsed time.Duration, divergentCount int, err error) {
	for start := time.Now(); ; {
		elapsed = time.Since(start)
		divergentCount, err = s.system.CountDivergentShards(ctx)
		hasConverged := err == nil && divergentCount == 0
		if hasConverged || elapsed >= timeout || !concurrency.Sleep(ctx, 250*time.Millisecond) {
			return elapsed, divergentCount, err
		}
	}
}

// verifyFinalState checks the digests, the items in every region, and a sample of queries.
func (s *session) verifyFinalState(ctx context.Context) (*Verification, error) {
	s.logProgress("comparing digests")
	start := time.Now()
	s.waitUntilSettled(ctx)
	_, divergentCount, err := s.waitForConvergence(ctx, convergenceLimit-time.Since(start))
	if err != nil {
		return nil, fmt.Errorf("compare digests: %w", err)
	}
	result := &Verification{DivergentShards: divergentCount}
	s.logProgress("reading the counters in every region")
	regions, regionCtx := errgroup.WithContext(ctx)
	for _, endpoint := range s.topology.listRegionEndpoints() {
		regions.Go(func() error { return s.verifyItems(regionCtx, s.topology.Endpoints[endpoint].Region, result) })
	}
	if err := regions.Wait(); err != nil {
		return nil, fmt.Errorf("read counters: %w", err)
	}
	s.logProgress("comparing queries with brute force")
	if err := s.verifyQueries(ctx, result); err != nil {
		return nil, fmt.Errorf("compare queries with brute force: %w", err)
	}
	all, err := exchangeValues(ctx, s, result)
	if err != nil {
		return nil, err
	}
	return combineVerifications(all), nil
}

func combineVerifications(all []*Verification) *Verification {
	total := &Verification{}
	for _, other := range all {
		total.DivergentShards = max(total.DivergentShards, other.DivergentShards)
		total.CheckedItems += other.CheckedItems
		total.WrongItemRanges += other.WrongItemRanges
		total.CheckedQueries += other.CheckedQueries
		total.WrongQueries += other.WrongQueries
		total.Recalls = append(total.Recalls, other.Recalls...)
		total.Errors = appendExamples(total.Errors, other.Errors...)
	}
	total.Gates = []Gate{
		newCorrectnessGate("digests", total.DivergentShards == 0, "%d shards differ", total.DivergentShards),
		newCorrectnessGate("counters", total.WrongItemRanges == 0, "%d items read, %d wrong ranges", total.CheckedItems, total.WrongItemRanges),
		newCorrectnessGate("brute_force", total.WrongQueries == 0, "%d of %d answers differ", total.WrongQueries, total.CheckedQueries),
	}
	if len(total.Recalls) > 0 {
		total.Gates = append(total.Gates, checkRecall(total.Recalls))
	}
	return total
}

// chooseSampleInterval returns 1 for a data set whose items can all be read in about a minute. Of a larger one,
// every item that the trials wrote is read, and five million of the others.
func chooseSampleInterval(itemCount int) uint32 {
	const maxFullCount, sampleCount = 50_000_000, 5_000_000
	if itemCount <= maxFullCount {
		return 1
	}
	return uint32(itemCount / sampleCount)
}

func (s *session) verifyItems(ctx context.Context, region string, result *Verification) error {
	const itemsPerQuery = 1000
	interval := chooseSampleInterval(s.ItemCount)
	endpoints := slices.DeleteFunc(s.listEndpoints(), func(endpoint int) bool { return s.topology.Endpoints[endpoint].Region != region })
	return s.forEachRange(ctx, endpoints, 0, s.history.ItemCount(), itemsPerQuery*s.Partition.Count*interval, func(ctx context.Context, connection Connection, from, to uint32) error {
		for items := range slices.Chunk(s.history.ListItemsToVerify(from, to, interval), itemsPerQuery) {
			attempt, err := s.fetchCompleteAnswer(ctx, connection, workload.NewLookupQuery(items))
			if err != nil {
				return err
			}
			err = attempt.answerErr
			if err == nil {
				sample := s.history.NewSample(&attempt.query, &attempt.answer)
				s.history.CheckOmissionsAmong([]*checker.Sample{sample}, items)
				err = sample.Err()
			}
			if err != nil {
				result.recordError(&result.WrongItemRanges, fmt.Errorf("region %s: %.200v", region, err))
			}
			result.mutex.Lock()
			result.CheckedItems += len(attempt.answer.Hits)
			result.mutex.Unlock()
		}
		return nil
	})
}

// verifyQueries ranks all items for each of the session's finalQueries, in one pass over the items.
func (s *session) verifyQueries(ctx context.Context, result *Verification) error {
	var samples []*checker.Sample
	result.CheckedQueries = len(s.finalQueries)
	err := s.forEachRange(ctx, s.listEndpoints(), 0, uint32(len(s.finalQueries)), 1, func(ctx context.Context, connection Connection, index, _ uint32) error {
		attempt, err := s.fetchCompleteAnswer(ctx, connection, s.finalQueries[index])
		if err != nil {
			return err
		}
		if attempt.answerErr == nil {
			attempt.answerErr = errors.Join(s.checkSettledPage(&attempt.query, &attempt.answer, result), s.history.CheckCount(&attempt.query, &attempt.answer))
		}
		result.recordError(&result.WrongQueries, attempt.answerErr)
		if attempt.answerErr == nil {
			result.mutex.Lock()
			defer result.mutex.Unlock()
			samples = append(samples, s.history.NewSample(&attempt.query, &attempt.answer))
		}
		return nil
	})
	if err != nil {
		return err
	}
	chunkSize := s.Partition.Count << 14
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for from, end := uint32(0), s.history.ItemCount(); from < end && ctx.Err() == nil; from += chunkSize {
		scans.Go(func() error {
			s.history.CheckOmissions(samples, from, min(from+chunkSize, end))
			return ctx.Err()
		})
	}
	err = scans.Wait()
	for _, sample := range samples {
		result.recordError(&result.WrongQueries, s.annotateError(sample.Err(), &sample.Query))
	}
	return err
}
