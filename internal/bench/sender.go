package bench

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/taskloop"
	"github.com/feeddb/feeddb/internal/workload"
)

const (
	// maxGap bounds the wait for the next arrival. Gaps are memoryless, so a long one can be cut off
	// and drawn again at the next phase's rate.
	maxGap = 10 * time.Millisecond
	// maxSendsPerPoll keeps a sender that is behind its schedule from leaving answers unread.
	maxSendsPerPoll = 32
)

// pollInterval is the period of a busy sender's loop. A request waits up to this long to be sent
// and its answer as long to be read, and both waits count as the system's latency.
var pollInterval = 250 * time.Microsecond

// traffic is one kind of request: queries, or batches of ops.
type traffic struct {
	// getRate returns the requests per second over all load generators.
	getRate func(*phase) float64
	// senderCapacity is the rate that keeps one sender busy for about half of the time.
	senderCapacity float64
	// maxConnections is for one endpoint. Past it requests wait, and the wait counts as latency.
	maxConnections int
	sendRequest    func(*worker)
	recordUnsent   func(*measurements, request)
}

// sender offers a share of one kind of traffic to all endpoints, as a Poisson process on one event loop.
type sender struct {
	traffic
	trial *trial
	// recorderIndex selects the sender's own element of phaseRun.recorders.
	recorderIndex int
	share         float64
	loop          *taskloop.Loop
	pools         []*workerPool // Indexed by endpoint.
	// initialPoolSize lets every request at the trial's peak rate take the promised time.
	initialPoolSize int
	random          workload.Random
	// next is the next point of the schedule. It is a request only if nextArrives is true.
	next        request
	nextArrives bool
}

// addSenders adds as many senders as the highest rate of the phases needs.
func (t *trial) addSenders(kind traffic, phases []phase) {
	peakRate, generatorCount := 0.0, float64(t.Partition.Count)
	for index := range phases {
		peakRate = max(peakRate, kind.getRate(&phases[index])/generatorCount)
	}
	senderCount := min(math.Ceil(peakRate/kind.senderCapacity), float64(runtime.GOMAXPROCS(0)))
	poolRate := peakRate / senderCount / float64(len(t.topology.Endpoints))
	for range int(senderCount) {
		added := &sender{
			traffic: kind, trial: t, recorderIndex: sharedRecorder + 1 + len(t.senders), share: 1 / senderCount / generatorCount,
			loop: taskloop.New(), random: t.newRandom(), initialPoolSize: 2 + int(poolRate*(workload.Deadline+deadlineSlack).Seconds()),
		}
		for endpoint := range t.topology.Endpoints {
			added.pools = append(added.pools, &workerPool{sender: added, endpoint: endpoint, maxSize: max(1, kind.maxConnections/int(senderCount))})
		}
		t.senders = append(t.senders, added)
	}
}

// openConnections opens one connection to each endpoint at a time, for at most 10 s.
func (s *sender) openConnections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for size := 0; size < min(s.initialPoolSize, s.pools[0].maxSize) && ctx.Err() == nil; size++ {
		for _, pool := range s.pools {
			pool.startWorker(nil)
		}
		s.waitUntilIdle()
	}
}

func (s *sender) waitUntilIdle() {
	for slices.ContainsFunc(s.pools, (*workerPool).isBusy) {
		s.loop.Poll(maxGap)
	}
}

// runSchedule sends requests at their scheduled times, whether or not earlier ones have been
// answered, until ctx is done. It then waits for the requests in flight.
func (s *sender) runSchedule(ctx context.Context, start time.Time) {
	s.next.scheduled = start
	for isStopped := false; !isStopped; {
		isStopping, now := ctx.Err() != nil, time.Now()
		for range maxSendsPerPoll {
			if s.next.scheduled.After(now) {
				isStopped = isStopping
				break
			}
			s.dispatchNext(now)
		}
		switch gap := s.next.scheduled.Sub(now); {
		case gap <= 0:
			s.loop.Poll(0)
		case gap <= pollInterval:
			s.loop.PollAfter(pollInterval - time.Since(now))
		default:
			s.loop.Poll(time.Until(s.next.scheduled))
		}
	}
	s.waitUntilIdle()
}

// Close closes the connections of an idle sender.
func (s *sender) Close() {
	for _, pool := range s.pools {
		pool.Close()
	}
}

// dispatchNext submits s.next to a random endpoint, and advances the schedule.
func (s *sender) dispatchNext(now time.Time) {
	s.next.phase, s.next.random = s.trial.current.Load().findPhaseAt(s.next.scheduled), s.random.Fork()
	rate := s.share * s.getRate(&s.next.phase.phase)
	switch {
	case !s.nextArrives || rate == 0:
	case now.Sub(s.next.scheduled) > maxSendDelay:
		s.dropRequest(&s.next)
	default:
		s.pools[s.random.Uint32N(uint32(len(s.pools)))].submitRequest(&s.next)
	}
	gapSeconds := -math.Log(s.random.Float64()) / rate
	if s.nextArrives = gapSeconds < maxGap.Seconds(); !s.nextArrives {
		gapSeconds = maxGap.Seconds()
	}
	s.next.scheduled = s.next.scheduled.Add(time.Duration(gapSeconds * 1e9))
}

func (s *sender) dropRequest(dropped *request) {
	dropped.phase.updateMeasurements(s.recorderIndex, func(m *measurements) { s.recordUnsent(m, *dropped) })
}
