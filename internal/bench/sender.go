package bench

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/bench/taskloop"
	"github.com/feeddb/feeddb/internal/workload"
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
	// maxConnections is for one endpoint. Past it requests wait, and the wait counts as latency.
	maxConnections int
	sendRequest    func(*worker)
	recordUnsent   func(*measurements, request)
}

// sender offers a share of one kind of traffic to all endpoints, as a Poisson process.
type sender struct {
	traffic
	trial         *trial
	recorderIndex int
	share         float64
	loop          *taskloop.Loop
	pools         []*workerPool // Indexed by endpoint.
	random        workload.Random
	// next is the next point of the schedule. It is a request only if nextArrives is true.
	next        request
	nextArrives bool
	rate        float64 // Requests per second at the last point.
}

// findPeakRate returns this load generator's highest rate over the phases.
func (t *trial) findPeakRate(kind traffic, phases []phase) (peakRate float64) {
	for index := range phases {
		peakRate = max(peakRate, kind.getRate(&phases[index]))
	}
	return peakRate / float64(t.Partition.Count)
}

// addSenders divides a kind of traffic equally among threads.
func (t *trial) addSenders(threads []*sendThread, kind traffic, phases []phase) {
	// A pool starts large enough for every request at the peak rate to take the promised time.
	poolRate := t.findPeakRate(kind, phases) / float64(len(threads)*len(t.topology.Endpoints))
	maxSize := max(1, kind.maxConnections/len(threads))
	initialSize := min(maxSize, 2+int(poolRate*(workload.Deadline+deadlineSlack).Seconds()))
	for _, thread := range threads {
		added := &sender{
			traffic: kind, trial: t, recorderIndex: thread.recorderIndex, loop: thread.loop,
			share: 1 / float64(len(threads)) / float64(t.Partition.Count), random: t.newRandom(),
		}
		for endpoint := range t.topology.Endpoints {
			added.pools = append(added.pools, &workerPool{sender: added, endpoint: endpoint, initialSize: initialSize, maxSize: maxSize})
		}
		thread.senders, thread.pools = append(thread.senders, added), append(thread.pools, added.pools...)
	}
}

// dispatchDueRequests sends the requests that are scheduled up to now. It limits their number, so
// that a sender that is behind its schedule does not leave answers unread.
func (s *sender) dispatchDueRequests(now time.Time) {
	const maxCount = 32
	for count := 0; count < maxCount && !s.next.scheduled.After(now); count++ {
		s.dispatchNext(now)
	}
}

// dispatchNext submits s.next to a random endpoint, and advances the schedule.
func (s *sender) dispatchNext(now time.Time) {
	s.next.phase, s.next.random = s.trial.current.Load().findPhaseAt(s.next.scheduled), s.random.Fork()
	s.rate = s.share * s.getRate(&s.next.phase.phase)
	switch {
	case !s.nextArrives || s.rate == 0:
	case now.Sub(s.next.scheduled) > maxSendDelay:
		s.dropRequest(&s.next)
	default:
		s.pools[s.random.Uint32N(uint32(len(s.pools)))].submitRequest(&s.next)
	}
	gapSeconds := -math.Log(s.random.Float64()) / s.rate
	if s.nextArrives = gapSeconds < maxGap.Seconds(); !s.nextArrives {
		gapSeconds = maxGap.Seconds()
	}
	s.next.scheduled = s.next.scheduled.Add(time.Duration(gapSeconds * 1e9))
}

func (s *sender) dropRequest(dropped *request) {
	dropped.phase.updateMeasurements(s.recorderIndex, func(m *measurements) { s.recordUnsent(m, *dropped) })
}
