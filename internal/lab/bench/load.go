package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	itemsPerLoadBatch   = 1000
	viewersPerLoadBatch = 25
	// offlineTimeout limits each wait that is not part of a measurement.
	offlineTimeout = 5 * time.Minute
	// offlineDeadline is the deadline of queries that are not timed.
	offlineDeadline = 10 * time.Second
)

// LoadResult describes the bulk load of one kind of entity.
type LoadResult struct {
	Entities      string             `json:"entities"`
	Count         int                `json:"count"`
	Seconds       float64            `json:"seconds"`
	ServerCores   float64            `json:"server_cores"`
	CoresByRole   map[string]float64 `json:"cores_by_role"`
	PerCoreSecond float64            `json:"per_second_per_server_core"`
	ResidentBytes float64            `json:"resident_bytes"`
}

// forEachRange splits [from, to) into ranges, and processes them in a closed loop on connections
// to the given endpoints.
func (s *session) forEachRange(ctx context.Context, endpoints []int, from, to, rangeSize uint32, process func(ctx context.Context, connection Connection, from, to uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	next.Store(int64(from))
	// The workers' total over all regions does not depend on whether each region has its own call.
	for worker := range max(4, max(12, 6*runtime.GOMAXPROCS(0))*len(endpoints)/len(s.topology.Endpoints)) {
		group.Go(func() error {
			connection := s.system.Connect(s.workload, endpoints[worker%len(endpoints)])
			defer connection.Close()
			for ctx.Err() == nil {
				start := next.Add(int64(rangeSize)) - int64(rangeSize)
				if start >= int64(to) {
					return nil
				}
				if err := process(ctx, connection, uint32(start), min(uint32(start)+rangeSize, to)); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (s *session) listEndpoints() (indexes []int) {
	for index := range s.topology.Endpoints {
		indexes = append(indexes, index)
	}
	return indexes
}

// loadEntities creates this generator's share of the entities in [from, to). They are settled at
// once, so the caller must call waitUntilQuiet before it checks an answer.
func (s *session) loadEntities(ctx context.Context, name string, from, to, batchSize int, createOp func(uint32) workload.Op) error {
	s.logProgress("loading %d %s", to-from, name)
	before := s.readUsage(ctx)
	var lastReport atomic.Int64
	isReportDue := func() bool {
		interval := int64(time.Since(before.time) / (10 * time.Second))
		return lastReport.Swap(interval) < interval
	}
	err := s.forEachRange(ctx, s.listEndpoints(), uint32(from), uint32(to), uint32(batchSize)*s.Partition.Count, func(ctx context.Context, connection Connection, start, end uint32) error {
		ops := make([]workload.Op, 0, batchSize)
		for _, index := range s.Partition.ListIndexes(start, end) {
			ops = s.workload.AppendLoadOps(ops, createOp(index))
		}
		if len(ops) == 0 {
			return nil
		}
		if isReportDue() {
			s.logProgress("  %d%%", 100*(int(start)-from)/(to-from))
		}
		s.history.RecordSent(ops)
		s.history.RecordSettled(ops)
		ctx, cancel := context.WithTimeout(ctx, offlineTimeout)
		defer cancel()
		return writeUntilAcknowledged(newContextSleep(ctx), connection, ops, workload.Immediate, func(err error) {
			if isReportDue() {
				s.logProgress("  %d%%, resending after: %v", 100*(int(start)-from)/(to-from), err)
			}
		})
	})
	if err != nil {
		return fmt.Errorf("load %s: %w", name, err)
	}
	if _, err := exchangeValues(ctx, s, true); err != nil {
		return err
	}
	after := s.readUsage(ctx)
	nodes, _ := subtractUsage(&before, &after)
	total, seconds := sumNodes(nodes), after.time.Sub(before.time).Seconds()
	result := LoadResult{name, to - from, seconds, total.Cores, sumCoresByRole(nodes), divide(float64(to-from), seconds*total.Cores), total.ResidentBytes}
	s.report.Loads = append(s.report.Loads, result)
	writeLoad(s.Output, &result)
	return nil
}

func newUploadOp(item uint32) workload.Op { return workload.Op{Kind: workload.OpUpload, Entity: item} }

func (s *session) loadDataSet(ctx context.Context) error {
	if err := s.system.CreateCollections(ctx, s.workload); err != nil {
		return fmt.Errorf("create collections: %w", err)
	}
	if err := s.loadEntities(ctx, "items", 0, s.ItemCount, itemsPerLoadBatch, newUploadOp); err != nil {
		return err
	}
	if err := s.loadEntities(ctx, "viewers", 0, s.workload.ViewerCount, viewersPerLoadBatch, s.workload.NewCreateViewerOp); err != nil {
		return err
	}
	return s.waitUntilQuiet(ctx)
}

// waitUntilQuiet waits until earlier writes must be visible and every region answers completely, also under
// profiles. It then gives the servers up to 30 s to finish their background work.
func (s *session) waitUntilQuiet(ctx context.Context, profiles ...*workload.Profile) error {
	s.waitUntilSettled(ctx)
	if err := s.waitForProfiles(ctx, append([]*workload.Profile{nil}, profiles...)...); err != nil {
		return err
	}
	before := s.readUsage(ctx)
	for start := time.Now(); time.Since(start) < 30*time.Second && concurrency.Sleep(ctx, 500*time.Millisecond); {
		after := s.readUsage(ctx)
		if nodes, _ := subtractUsage(&before, &after); isQuiet(len(nodes), sumNodes(nodes).Cores, subtractMachineUsage(&before, &after).Generator.DiskWait) {
			break
		}
		before = after
	}
	return ctx.Err()
}

// isQuiet reports whether nodes that use serverCores have finished their background work. Local nodes that save an import
// mostly wait for their one disk, so the machine's diskWaitCores count too, unless the nodes are idle.
func isQuiet(nodeCount int, serverCores, diskWaitCores float64) bool {
	const idleCoresPerNode, quietCoresPerNode = 0.02, 0.05
	return serverCores <= idleCoresPerNode*float64(nodeCount) || serverCores+diskWaitCores <= quietCoresPerNode*float64(nodeCount)
}

// waitForProfiles waits until every region answers completely under each of profiles.
func (s *session) waitForProfiles(ctx context.Context, profiles ...*workload.Profile) error {
	for _, endpoint := range s.topology.listRegionEndpoints() {
		connection := s.system.Connect(s.workload, endpoint)
		defer connection.Close()
		query := s.drawStandardQuery(new(workload.Random))
		for _, query.Profile = range profiles {
			if _, err := s.fetchCompleteAnswer(ctx, connection, query); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchCompleteAnswer repeats a query until its answer is wrong or not degraded.
func (s *session) fetchCompleteAnswer(ctx context.Context, connection Connection, query workload.Query) (*queryAttempt, error) {
	query.Deadline = offlineDeadline
	attempt := &queryAttempt{drawnQuery: drawnQuery{query: query}}
	for start := time.Now(); time.Since(start) < offlineTimeout && !errors.Is(attempt.sendErr, ErrInvalidRequest); {
		if s.sendAndCheck(connection, attempt) && !attempt.answer.Degraded || attempt.answerErr != nil {
			return attempt, nil
		}
		if !concurrency.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	if attempt.sendErr != nil {
		return nil, s.annotateError(attempt.sendErr, &query)
	}
	return nil, fmt.Errorf("answers are still degraded after %v, with reasons %v", offlineTimeout, attempt.answer.Reasons)
}
