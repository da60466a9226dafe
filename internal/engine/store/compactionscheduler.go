package store

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// compactionScheduler runs as many compactions as Pebble's own scheduler, but none before start. pebble.Open would
// wait for the end of one that it has begun, which can take 20 s, and loading the indexes needs every processor.
// It also starts none during a delay (see compactionDelay).
type compactionScheduler struct {
	database pebble.DBForCompaction
	signal   chan struct{} // Another compaction may be allowed.
	stop     context.CancelFunc
	granter  sync.WaitGroup

	mutex           sync.Mutex // Guards the fields below. It follows Pebble's mutexes.
	isStarted       bool
	runningCount    int
	delayEnd        time.Time
	delayTimer      *time.Timer // Signals at delayEnd.
	suspensionCount int         // Of the callers of suspendDelay that have not resumed it.
}

func newCompactionScheduler() *compactionScheduler {
	c := &compactionScheduler{signal: make(chan struct{}, 1), stop: func() {}}
	c.delayTimer = time.AfterFunc(0, c.UpdateGetAllowedWithoutPermission)
	return c
}

// setDelay replaces the delay. 0 ends it.
func (c *compactionScheduler) setDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); delay > 0 || now.Before(c.delayEnd) {
		c.delayEnd = now.Add(delay)
		c.delayTimer.Reset(delay)
	}
}

// suspendDelay ignores any delay until resume is called, for a caller that waits for a compaction.
func (c *compactionScheduler) suspendDelay() (resume func()) {
	c.addSuspensions(1)
	return func() { c.addSuspensions(-1) }
}

func (c *compactionScheduler) addSuspensions(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspensionCount += count
	concurrency.TrySend(c.signal)
}

func (c *compactionScheduler) isDelayed() bool {
	return c.suspensionCount == 0 && time.Now().Before(c.delayEnd)
}

func (c *compactionScheduler) start() {
	c.mutex.Lock()
	c.isStarted = true
	c.mutex.Unlock()
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.granter.Go(func() {
		for ctx.Err() == nil {
			c.grantWaitingCompactions()
			select {
			case <-c.signal:
			case <-ctx.Done():
			}
		}
	})
}

func (c *compactionScheduler) grantWaitingCompactions() {
	for {
		if isWaiting, _ := c.database.GetWaitingCompaction(); !isWaiting || !c.tryReserve() {
			return
		}
		if !c.database.Schedule(c) {
			c.release()
			return
		}
	}
}

func (c *compactionScheduler) tryReserve() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isStarted || c.isDelayed() || c.runningCount >= c.database.GetAllowedWithoutPermission() {
		return false
	}
	c.runningCount++
	return true
}

func (c *compactionScheduler) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
}

// The methods below implement pebble.CompactionScheduler and pebble.CompactionGrantHandle.

func (c *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { c.database = database }

func (c *compactionScheduler) Unregister() {
	c.stop()
	c.delayTimer.Stop()
	c.granter.Wait()
}

// TrySchedule signals after a refusal, which may be due to a reservation that grantWaitingCompactions does not use.
func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if c.tryReserve() {
		return true, c
	}
	concurrency.TrySend(c.signal)
	return false, nil
}

func (c *compactionScheduler) UpdateGetAllowedWithoutPermission() { concurrency.TrySend(c.signal) }

func (c *compactionScheduler) Done() {
	c.release()
	concurrency.TrySend(c.signal)
}

func (c *compactionScheduler) Started()                                          {}
func (c *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (c *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
