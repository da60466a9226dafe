package storagenode

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/replication"
)

// A backlog can be larger than the disk, because peers keep their logs for as long as a replica is away. A fetched entry needs its
// log space only until the next checkpoint, and a failed write of the log stops the node. So the node takes a backlog in
// installments: it drops the entries that do not fit, takes a checkpoint, and fetches them again once the log is truncated.

// catchUpRetryDelay separates a fetch whose entries did not fit from the next one to the same peer.
const catchUpRetryDelay = 500 * time.Millisecond

// catchUpSpace accounts for the fetched entries that no checkpoint covers.
type catchUpSpace struct {
	appliedBytes     atomic.Int64 // Of the bulk batches that have been applied and that no finished checkpoint covers.
	checkpointSignal chan struct{}
}

// measureCatchUpSpace returns the free bytes of the file system, less half of its reserve.
// A node within its reserve must still receive the deletes that free it.
func (n *Node) measureCatchUpSpace() int64 {
	space, err := n.options.FS.GetDiskUsage(n.options.Directory)
	if err != nil || space.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(space.AvailBytes) - computeDiskReserve(int64(space.TotalBytes))/2
}

// selectFittingRuns returns the first runs that fit in freeBytes. Each entry counts twice: for the log, and for the checkpoint
// that will cover it. The caller holds the mutex.
func (n *Node) selectFittingRuns(runs []replication.Run, freeBytes int64) []replication.Run {
	freeBytes -= n.catchUp.appliedBytes.Load() + 2*int64(n.machine.MeasureUnappliedSize(replication.PipelineBulk))
	for index := range runs {
		if freeBytes -= 2 * int64(runs[index].Size()); freeBytes < 0 {
			return runs[:index]
		}
	}
	return runs
}

// finishFetch gives the Machine as many of the fetched runs as the disk can take.
func (n *Node) finishFetch(fetch *replication.Fetch, runs []replication.Run) {
	freeBytes, isDeferred := int64(math.MaxInt64), false
	if fetch.Pipeline == replication.PipelineBulk && len(runs) > 0 {
		freeBytes = n.measureCatchUpSpace()
	}
	n.update(func(now time.Duration) {
		fitting := n.selectFittingRuns(runs, freeBytes)
		if isDeferred = len(fitting) == 0 && len(runs) > 0; !isDeferred {
			n.machine.FinishFetch(now, fetch, fitting)
		}
	})
	if !isDeferred {
		return
	}
	if n.catchUp.appliedBytes.Load() > 0 {
		concurrency.TrySend(n.catchUp.checkpointSignal)
	}
	concurrency.Sleep(n.ctx, catchUpRetryDelay)
	n.update(func(now time.Duration) { n.machine.FinishFetch(now, fetch, nil) })
}
