package bench

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// pollInterval is the period of a busy thread's loop. A request waits up to this long to be sent
// and its answer as long to be read, and both waits count as the system's latency.
const pollInterval = 500 * time.Microsecond

// sendThread is one event loop and the senders that run on it.
type sendThread struct {
	loop *eventloop.ManualLoop
	// recorderIndex selects the thread's own element of phaseRun.recorders.
	recorderIndex int
	senders       []*sender
	pools         []*workerPool // Of all senders.
	pin           *corePin      // Nil without reserved cores.
	// takeoverDelay is how overdue a request must be before this thread takes it.
	takeoverDelay time.Duration
}

// isSpare reports whether the thread works only while the others are behind.
func (s *sendThread) isSpare() bool { return s.takeoverDelay > 0 }

// ChooseReservedCores returns the cores that the nodes of a local cluster should leave to the load generator.
func ChooseReservedCores() []int {
	cores := localcluster.ListCores()
	return cores[len(cores)-len(cores)/6:]
}

// addThreads adds as many threads as the highest rates of the phases need.
func (t *trial) addThreads(queries, writes traffic, phases []phase) {
	queryCores := t.findPeakRate(queries, phases) * queries.requestCost.Seconds()
	writeCores := t.findPeakRate(writes, phases) * writes.requestCost.Seconds()
	if writeCores > 1 {
		// A burst of writes must not delay the queries.
		t.addSenders(t.createThreads(queryCores), queries, phases)
		t.addSenders(t.createThreads(writeCores), writes, phases)
		return
	}
	threads := t.createThreads(queryCores + writeCores)
	t.addSenders(threads, queries, phases)
	t.addSenders(threads, writes, phases)
}

// createThreads aims at threads that are 40% busy, or 75% where they would outnumber the reserved
// cores. It adds half as many spare ones.
func (t *trial) createThreads(coreCount float64) []*sendThread {
	count := max(1, int(math.Ceil(coreCount/0.75)), min(int(math.Ceil(coreCount/0.4)), len(t.ReservedCores)))
	if t.cluster != nil && t.cluster.local == nil { // The machine is the generator's own, and may be a shared one that is several times slower.
		count = max(count, min(int(math.Ceil(coreCount/0.15)), runtime.GOMAXPROCS(0)/2))
	}
	first, totalCount := len(t.threads), min(count+count/2, runtime.GOMAXPROCS(0))
	if freeCount := len(t.ReservedCores) - first; 3*freeCount > count { // The reserved cores are filled before the servers' are used.
		count, totalCount = min(count, freeCount), min(totalCount, max(count, freeCount+freeCount/2))
	}
	for index := range totalCount {
		thread := &sendThread{loop: eventloop.NewManual(), recorderIndex: sharedRecorder + 1 + len(t.threads)}
		if index >= count {
			thread.takeoverDelay = 2 * pollInterval
		}
		if index < count && len(t.threads) < len(t.ReservedCores) {
			thread.pin = &corePin{cores: t.ReservedCores[len(t.threads):][:1]}
		} else {
			thread.pin = t.newSparePin()
		}
		t.threads = append(t.threads, thread)
	}
	return t.threads[first:]
}

// newSparePin keeps a goroutine off the routers' cores, which are in the first half. It returns nil without reserved cores.
func (t *trial) newSparePin() *corePin {
	if len(t.ReservedCores) == 0 {
		return nil
	}
	cores := localcluster.ListCores()
	return &corePin{cores: cores[len(cores)/2:]}
}

// openConnections grows each pool to its initial size, by one connection at a time and for at most 10 s.
func (s *sendThread) openConnections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for hasGrown := true; hasGrown && ctx.Err() == nil; s.waitUntilIdle() {
		hasGrown = false
		for _, pool := range s.pools {
			if pool.size < pool.initialSize {
				pool.startWorker(nil)
				hasGrown = true
			}
		}
	}
}

func (s *sendThread) waitUntilIdle() {
	for slices.ContainsFunc(s.pools, (*workerPool).isBusy) {
		s.loop.Poll(maxGap)
	}
}

// runSchedules sends requests at their scheduled times, whether or not earlier ones have been
// answered, until ctx is done. It then waits for the requests in flight.
func (s *sendThread) runSchedules(ctx context.Context) {
	defer s.waitUntilIdle()
	defer s.pin.releaseThread()
	for {
		s.pin.moveToCores()
		isStopping, now := ctx.Err() != nil, time.Now()
		dueTime, gap, rate := now.Add(-s.takeoverDelay), maxGap, 0.0
		for _, sender := range s.senders {
			gap = min(gap, sender.dispatchRequests(dueTime).Sub(dueTime))
			rate += sender.share * sender.getRate(&sender.trial.current.Load().phase)
		}
		switch {
		case isStopping && gap > 0:
			return
		case s.loop.RunTasks() || gap <= 0:
			s.loop.Poll(0)
		case 2*rate*pollInterval.Seconds() > 1: // Waking for each request and each response would cost more.
			s.loop.PollAfter(pollInterval - time.Since(now))
		default:
			s.loop.Poll(gap - time.Since(now))
		}
	}
}

// Close closes the connections of an idle thread.
func (s *sendThread) Close() {
	for _, pool := range s.pools {
		pool.Close()
	}
	_ = s.loop.Close()
}
