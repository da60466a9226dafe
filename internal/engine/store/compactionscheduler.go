package store

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// compactionScheduler runs as many compactions as Pebble's own scheduler, but none before start. pebble.Open would
// wait for the end of one that it has begun, which can take 20 s, and loading the indexes needs every processor.
type compactionScheduler struct {
	database pebble.DBForCompaction
	signal   chan struct{} // Another compaction may be allowed.
	stop     context.CancelFunc
	granter  sync.WaitGroup

	mutex        sync.Mutex // Guards the fields below. It follows Pebble's mutexes.
	isStarted    bool
	runningCount int
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{signal: make(chan struct{}, 1), stop: func() {}}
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
	if !c.isStarted || c.runningCount >= c.database.GetAllowedWithoutPermission() {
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
