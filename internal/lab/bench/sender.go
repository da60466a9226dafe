package bench

import (
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// maxGap bounds the wait for the next arrival. Gaps are memoryless, so a long one can be cut off
// and drawn again at the next phase's rate.
const maxGap = 10 * time.Millisecond

// traffic is one kind of request: queries, or batches of ops.
type traffic struct {
	// getRate returns the requests per second over all load generators.
	getRate func(*phase) float64
	// requestCost is the approximate CPU time of one request in the load generator.
	requestCost time.Duration
	// maxLatency is the time that a request is promised to take at most.
	maxLatency time.Duration
	// maxConnections is the mean over the endpoints. Past it requests wait, and the wait counts as latency.
	maxConnections int
	sendRequest    func(*worker)
	recordUnsent   func(*measurements, request)
}

// schedule is the Poisson process of one kind of traffic. All its senders take their requests from
// it, so that a delayed thread delays no request that it has not taken yet.
type schedule struct {
	start time.Time
	seed  uint64
	// next is the next point, in nanoseconds since start. The point is a request if the value is odd.
	next atomic.Int64
	// spareConnections is how many the senders may still open, to any endpoint. It may be negative.
	spareConnections atomic.Int64
	// growth paces the opening of those connections.
	growth *rate.Limiter
}

// maxHandshakeRate is how many TLS connections each kind of traffic may add in a second, and at once. A handshake
// costs each side as much as ten queries. Without a limit, one pause makes the pools grow, their handshakes delay
// more answers, and neither the routers nor the generator recover. journal/load-generator.md has the measurements.
const maxHandshakeRate = 100

// reserveConnection reports whether a pool may grow now.
func (s *schedule) reserveConnection() bool {
	return s.spareConnections.Load() > 0 && s.growth.Allow() && s.spareConnections.Add(-1) >= 0
}

// sender is one thread's connections for one kind of traffic.
type sender struct {
	traffic
	trial         *trial
	schedule      *schedule
	recorderIndex int
	loop          *eventloop.ManualLoop
	pools         []*workerPool // Indexed by endpoint.
	// share is the expected part of the traffic that this sender takes.
	share float64
}

// findPeakRate returns this load generator's highest rate over the phases.
func (t *trial) findPeakRate(kind traffic, phases []phase) (peakRate float64) {
	for index := range phases {
		peakRate = max(peakRate, kind.getRate(&phases[index]))
	}
	return peakRate / float64(t.Partition.Count)
}

// addSenders lets threads share a kind of traffic.
func (t *trial) addSenders(threads []*sendThread, kind traffic, phases []phase) {
	random := t.newRandom()
	shared := &schedule{seed: random.Uint64(), growth: rate.NewLimiter(rate.Inf, 0)}
	if t.topology.TLS {
		shared.growth = rate.NewLimiter(maxHandshakeRate, maxHandshakeRate)
	}
	t.schedules = append(t.schedules, shared)
	regularCount := len(slices.DeleteFunc(slices.Clone(threads), (*sendThread).isSpare))
	// Together the pools start large enough for every request at the peak rate to take twice the promised time.
	poolRate := t.findPeakRate(kind, phases) / float64(regularCount*len(t.topology.Endpoints))
	budget := min(kind.maxConnections*len(t.topology.Endpoints), readSocketBudget())
	shared.spareConnections.Store(int64(budget))
	for _, thread := range threads {
		added := &sender{traffic: kind, trial: t, schedule: shared, recorderIndex: thread.recorderIndex, loop: thread.loop}
		initialSize := min(max(2, budget/len(threads)/len(t.topology.Endpoints)), 2+int(2*poolRate*kind.maxLatency.Seconds()))
		if thread.isSpare() {
			initialSize /= 2
		} else {
			added.share = 1 / float64(regularCount) / float64(t.Partition.Count)
		}
		for endpoint := range t.topology.Endpoints {
			added.pools = append(added.pools, &workerPool{sender: added, endpoint: endpoint, initialSize: initialSize})
			shared.spareConnections.Add(-int64(initialSize))
		}
		thread.senders, thread.pools = append(thread.senders, added), append(thread.pools, added.pools...)
	}
}

// readSocketBudget returns how many sockets each of the two kinds of traffic may open. It leaves a
// tenth of the descriptor limit to metrics, probes and fault injection.
func readSocketBudget() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // A failure leaves the usual default.
	return int(min(limit.Cur, 1<<20)) * 45 / 100
}

// dispatchRequests sends the requests that are scheduled up to dueTime, and returns the time of the
// next point. It limits their number, so that a thread that is behind does not leave answers unread.
func (s *sender) dispatchRequests(dueTime time.Time) time.Time {
	const maxCount = 8
	for count := 0; ; count++ {
		point := s.schedule.next.Load()
		next := request{scheduled: s.schedule.start.Add(time.Duration(point))}
		if count == maxCount || next.scheduled.After(dueTime) {
			return next.scheduled
		}
		next.phase, next.random = s.trial.current.Load().findPhaseAt(next.scheduled), s.trial.workload.NewRandom(s.schedule.seed+uint64(point))
		requestRate := s.getRate(&next.phase.phase) / float64(s.trial.Partition.Count)
		switch {
		case !s.schedule.next.CompareAndSwap(point, drawNextPoint(&next.random, point, requestRate)), point%2 == 0, requestRate == 0:
		case dueTime.Sub(next.scheduled) > maxSendDelay:
			s.dropRequest(&next)
		default:
			s.pools[s.trial.selectEndpoint(&next.random, dueTime)].submitRequest(&next)
		}
	}
}

// drawNextPoint returns the value of schedule.next that follows point.
func drawNextPoint(random *workload.Random, point int64, requestRate float64) int64 {
	if gapSeconds := -math.Log(random.Float64()) / requestRate; gapSeconds < maxGap.Seconds() {
		return (point + 1 + int64(gapSeconds*1e9)) | 1
	}
	return (point + int64(maxGap)) &^ 1
}

func (s *sender) dropRequest(dropped *request) {
	dropped.phase.updateMeasurements(s.recorderIndex, func(m *measurements) { s.recordUnsent(m, *dropped) })
}
