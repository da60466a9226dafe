package follower

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	// reopenDelay follows a failure of the copy's store.
	reopenDelay = 10 * time.Second
	// A copy that has given way is made again after roomRetryDelay, so that one which does not fit costs its source few snapshots.
	roomRetryDelay    = 10 * time.Minute
	hostCheckInterval = 2 * time.Second
)

var errNoRoom = errors.New("the node's memory or disk is nearly full")

// ViewerCopy runs a Follower on a storage node while that has log replicas and some collection has viewers.
// All of its data can be copied again, so no failure of it stops the node, and it is deleted before it makes the node refuse writes. It is safe for concurrent use.
type ViewerCopy struct {
	// options.StoreOptions.Directory holds one store, which is named after its Selection.
	options     Options
	host        Host
	hasGivenWay atomic.Bool
	current     atomic.Pointer[Follower]
	latestState atomic.Pointer[meta.State]
	stateSignal chan struct{}
	fences      prometheus.Counter
	// The counts of the followers that have been closed.
	pastAppliedCount, pastSnapshotCount atomic.Uint64

	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewViewerCopy answers fences at once, and serves nothing before Start. It uses only the Directory and the MemoryLimitBytes of options.StoreOptions.
func NewViewerCopy(options Options, registry prometheus.Registerer) *ViewerCopy {
	memoryBytes := options.StoreOptions.MemoryLimitBytes
	options.StoreOptions = store.Options{ // The copy answers few lookups while its source is well, so its sets stay on disk.
		Directory: options.StoreOptions.Directory, MemoryLimitBytes: memoryBytes / 8,
		WriteBufferBytes: limitToShare(32<<20, memoryBytes, 128), ListCacheBytes: limitToShare(32<<20, memoryBytes, 128),
		IdentityCacheBytes: limitToShare(8<<20, memoryBytes, 256), BlockCacheBytes: limitToShare(8<<20, memoryBytes, 256),
	}
	options.Logger = options.Logger.With("store", "viewer copy")
	c := &ViewerCopy{options: options, stateSignal: make(chan struct{}, 1), cancel: func() {}}
	c.registerMetrics(promauto.With(registry))
	options.Meta.Subscribe(func(state *meta.State) {
		c.latestState.Store(state)
		concurrency.TrySend(c.stateSignal)
	})
	options.Transport.Handle(storageapi.MethodCopyFence, c.handleFence)
	return c
}

// Host is the storage node that a ViewerCopy runs on. Its own shards come first.
type Host interface {
	HasRoomForViewerCopy(diskBytes int64) bool
	// IsInLargeMerge closes the copy. Its sources are then usually stale, and have no time for its searches and snapshots.
	IsInLargeMerge() bool
}

// Start opens the copy in the background. Only a host that has loaded its own shards knows
// whether it has room for that, and an earlier copy could take the memory that those need.
func (c *ViewerCopy) Start(host Host) {
	ctx, cancel := context.WithCancel(context.Background())
	c.host, c.cancel = host, cancel
	c.running.Go(func() { c.run(ctx) })
}

// UseIdleTime is that of the copy's store, if it has one.
func (c *ViewerCopy) UseIdleTime(duration time.Duration) {
	if follower := c.current.Load(); follower != nil {
		follower.store.UseIdleTime(duration)
	}
}

func (c *ViewerCopy) run(ctx context.Context) {
	for waitForSignal(ctx, c.stateSignal) && c.waitForMergeEnd(ctx) {
		err, delay := c.followSelection(ctx), reopenDelay
		if err == nil {
			continue
		}
		if errors.Is(err, errNoRoom) {
			c.hasGivenWay.Store(true)
			err, delay = errors.Join(err, os.RemoveAll(c.options.StoreOptions.Directory)), roomRetryDelay
		}
		c.options.Logger.Error("the viewer copy has stopped, and will be opened again", "error", err, "delay", delay)
		concurrency.Sleep(ctx, delay)
		concurrency.TrySend(c.stateSignal)
	}
}

// waitForMergeEnd returns false once ctx has ended.
func (c *ViewerCopy) waitForMergeEnd(ctx context.Context) bool {
	for c.host.IsInLargeMerge() && concurrency.Sleep(ctx, hostCheckInterval) {
	}
	return ctx.Err() == nil
}

// selectCollections returns the empty Selection if the node has no log replica.
func (c *ViewerCopy) selectCollections(state *meta.State) Selection {
	if state.Map.ListViewerCopyShards(c.options.Self).IsEmpty() {
		return Selection{}
	}
	return SelectViewers(state.Catalog)
}

// followSelection deletes the stores of other selections, and runs the copy of the current one until that changes or a large merge begins.
func (c *ViewerCopy) followSelection(ctx context.Context) (err error) {
	state, options := c.latestState.Load(), c.options
	selection := c.selectCollections(state)
	name := fmt.Sprintf("%016x", selection.Key)
	if err := removeOtherEntries(options.StoreOptions.Directory, name); err != nil || selection.IsEmpty() {
		return err
	}
	if !c.host.HasRoomForViewerCopy(0) {
		return errNoRoom
	}
	c.hasGivenWay.Store(false)
	options.StoreOptions.Directory = filepath.Join(options.StoreOptions.Directory, name)
	follower, err := openFollower(options, selection, state)
	if err != nil {
		return err
	}
	follower.start()
	c.current.Store(follower)
	isNeeded := func() bool { return c.selectCollections(state) == selection && !c.host.IsInLargeMerge() }
	for err == nil && ctx.Err() == nil && isNeeded() {
		select {
		case <-c.stateSignal:
			state = c.latestState.Load()
			follower.announceState(state)
		case <-time.After(concurrency.UntilNextTick(hostCheckInterval)):
			if _, diskBytes, _ := follower.store.MeasureSpace(); !c.host.HasRoomForViewerCopy(diskBytes) {
				err = errNoRoom
			}
		case err = <-follower.Failed():
		case <-ctx.Done():
		}
	}
	c.current.Store(nil)
	concurrency.TrySend(c.stateSignal)
	err = errors.Join(err, follower.Close())
	c.pastAppliedCount.Add(follower.appliedCount.Load())
	c.pastSnapshotCount.Add(follower.snapshotCount.Load())
	return err
}

func removeOtherEntries(directory, keptName string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != keptName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// handleFence replies at once without a follower, because the next one starts with a lapse.
func (c *ViewerCopy) handleFence(call *transport.Request) {
	c.fences.Inc()
	fence := &CopyFence{Caller: call}
	if err := fence.Decode(call.Body); err != nil {
		call.ReplyError(err)
	} else if follower := c.current.Load(); follower == nil {
		replyToFence(fence)
	} else {
		follower.update(func(now time.Duration) {
			if follower.mirror.BeginFence(fence, now); follower.ctx.Err() != nil {
				follower.mirror.AbandonFences(now)
			}
		})
	}
}

func replyToFence(fence *CopyFence) {
	fence.Caller.(*transport.Request).Reply(new(storageapi.WriteReply).AppendTo(nil))
}

// FindViewers returns the store that serves the viewers of a collection in a shard, and the age of its proof. It returns nil if the copy is not current.
func (c *ViewerCopy) FindViewers(collection schema.CollectionID, id shard.ID) (_ *store.Store, lag time.Duration) {
	follower := c.current.Load()
	if follower == nil || !follower.selection.Collections.Contains(collection) {
		return nil, 0
	}
	lag, isServing := follower.getViewerLag(id)
	if !isServing {
		return nil, 0
	}
	return follower.store, lag
}

func (f *Follower) getViewerLag(id shard.ID) (lag time.Duration, isServing bool) {
	lag, isServing = f.view.Load().GetViewerLag(id, f.uptime.Elapsed())
	return lag, isServing && f.store.Err() == nil && !f.store.HasEarlyEvictions(f.Now())
}

// ListAwaitedShards returns the unserved shards, unless the copy has given way. A full node could otherwise keep its neighbour from restarting.
func (c *ViewerCopy) ListAwaitedShards() shard.Set {
	if c.hasGivenWay.Load() {
		return shard.Set{}
	}
	return c.listUnservedShards()
}

// listUnservedShards returns those that the node should copy, but for which it answers no lookup.
func (c *ViewerCopy) listUnservedShards() (unserved shard.Set) {
	state, follower := c.latestState.Load(), c.current.Load()
	selection := c.selectCollections(state)
	if !selection.IsEmpty() {
		unserved = state.Map.ListViewerCopyShards(c.options.Self)
	}
	if follower == nil || follower.selection != selection {
		return unserved
	}
	for id := range unserved.All() {
		if _, isServing := follower.getViewerLag(id); isServing {
			unserved.Remove(id)
		}
	}
	return unserved
}

func (c *ViewerCopy) registerMetrics(metrics promauto.Factory) {
	addCounter := func(name, help string, past *atomic.Uint64, selectCount func(*Follower) *atomic.Uint64) {
		metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			count := past.Load()
			if follower := c.current.Load(); follower != nil {
				count += selectCount(follower).Load()
			}
			return float64(count)
		})
	}
	addCounter("feeddb_viewer_copy_applied_entries_total", "Entries that the viewer copy has applied.", &c.pastAppliedCount, func(f *Follower) *atomic.Uint64 { return &f.appliedCount })
	addCounter("feeddb_viewer_copy_snapshots_total", "Shards that the viewer copy has copied whole.", &c.pastSnapshotCount, func(f *Follower) *atomic.Uint64 { return &f.snapshotCount })
	c.fences = metrics.NewCounter(prometheus.CounterOpts{Name: "feeddb_viewer_copy_fences_total", Help: "Immediate writes for which a router had to call the viewer copy."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "feeddb_viewer_copy_unserved_shards", Help: "Shards of which the node should copy the viewers, but is not current."},
		func() float64 { return float64(c.listUnservedShards().Len()) })
}

// Close stops the copy, and saves its store.
func (c *ViewerCopy) Close() error {
	c.cancel()
	c.running.Wait()
	return nil
}
