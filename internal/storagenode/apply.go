package storagenode

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/storagenode/storage"
)

const (
	maxApplyWorkers = 8
	// bytesPerWorker is the size of the entries that justifies waking one more goroutine.
	bytesPerWorker = 96 << 10
	// sliceLength is the number of entries in one call of Apply. Throttled work yields between slices.
	sliceLength = 256
	// A yield of over minSaturatedYield shows that queries occupy every processor. A worker with credit then runs for as long without
	// yielding, up to maxUnyieldedTime, because one slice for each turn would fall behind the live writes.
	minSaturatedYield = 3 * time.Millisecond
	maxUnyieldedTime  = 20 * time.Millisecond
)

// applier spreads runs over goroutines by shard. It is not safe for concurrent use.
type applier struct {
	throttle *mergeThrottle // nil means no pauses.
	workers  []applyWorker
}

type applyWorker struct {
	runs      []replication.Run
	entries   []stream.Entry
	throttle  *mergeThrottle
	slice     concurrency.Slice
	nextYield time.Time
	err       error
}

func newApplier(throttle *mergeThrottle) *applier {
	// More workers for live writes contend for the index's memtable. journal/import.md has the measurements.
	workerCount := max(runtime.GOMAXPROCS(0)/2, 1)
	if throttle != nil {
		// Only an idle processor polls the network promptly, and a yielding worker is never idle.
		workerCount = max(runtime.GOMAXPROCS(0)-1, 1)
	}
	return &applier{throttle: throttle, workers: make([]applyWorker, min(workerCount, maxApplyWorkers))}
}

func (a *applier) apply(store storage.Store, runs []replication.Run) (err error) {
	size := 0
	for index := range runs {
		size += runs[index].Size()
	}
	workers := a.workers[:min(len(a.workers), 1+size/bytesPerWorker)]
	if a.throttle != nil {
		workers = workers[:min(len(workers), a.throttle.getWorkerCount())]
	}
	if len(workers) == 1 {
		return workers[0].applyRuns(store, runs, a.throttle)
	}
	distributeRuns(runs, workers)
	var running sync.WaitGroup
	for index := range workers {
		worker := &workers[index]
		running.Go(func() { worker.err = worker.applyRuns(store, worker.runs, a.throttle) })
	}
	running.Wait()
	for index := range workers {
		err = errors.Join(err, workers[index].err)
	}
	return err
}

// distributeRuns assigns the shards to the workers in turn.
func distributeRuns(runs []replication.Run, workers []applyWorker) {
	var assignments [shard.MaxCount]uint8 // 1 + the index of the shard's worker.
	for index := range workers {
		workers[index].runs = workers[index].runs[:0]
	}
	shardCount := 0
	for _, run := range runs {
		if assignments[run.Shard()] == 0 {
			assignments[run.Shard()] = uint8(1 + shardCount%len(workers))
			shardCount++
		}
		worker := &workers[assignments[run.Shard()]-1]
		worker.runs = append(worker.runs, run)
	}
}

func (w *applyWorker) applyRuns(store storage.Store, runs []replication.Run, throttle *mergeThrottle) (err error) {
	w.throttle = throttle
	w.slice.Restart()
	for len(runs) > 0 && err == nil {
		runs = w.fillSlice(runs)
		if len(w.entries) > 0 {
			err = store.Apply(w.entries)
			w.endSlice()
		} else {
			packs, rest := replication.CutPacks(runs)
			err, runs = store.ApplyPacks(packs, w.endSlice), rest
		}
	}
	return err
}

func (w *applyWorker) endSlice() {
	if w.throttle == nil {
		return
	}
	if !w.throttle.recordMerge(len(w.entries)) {
		w.throttle.EndSlice(&w.slice)
		return
	}
	if !time.Now().Before(w.nextYield) {
		if delay := concurrency.MeasureYield(); delay > minSaturatedYield {
			w.nextYield = time.Now().Add(min(delay, maxUnyieldedTime))
		}
	}
	w.slice.Restart()
}

// fillSlice moves up to sliceLength entries from runs to w.entries, and returns the rest. It stops at a pack.
func (w *applyWorker) fillSlice(runs []replication.Run) []replication.Run {
	w.entries = w.entries[:0]
	for len(runs) > 0 && !runs[0].IsPacked() && len(w.entries) < sliceLength {
		w.entries = append(w.entries, runs[0].Pop())
		if runs[0].Len() == 0 {
			runs = runs[1:]
		}
	}
	return runs
}
