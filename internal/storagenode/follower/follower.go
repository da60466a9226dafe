package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/uptime"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const checkpointInterval = 30 * time.Second

// Options configures a Follower. Every field is required.
type Options struct {
	Self      shardmap.NodeID
	Transport *transport.Transport
	Meta      *meta.Cache // Must hold a State.
	// StoreOptions needs only Directory and the tuning.
	StoreOptions store.Options
	Logger       *slog.Logger
}

// Follower drives a Mirror with a store and the network. Its exported methods are those of a reader. It is safe for concurrent use.
type Follower struct {
	options       Options
	selection     Selection
	uptime        *uptime.Clock
	store         *store.Store
	view          atomic.Pointer[View]
	link          atomic.Pointer[storageapi.PeerStatus] // To a reader's source.
	sourceTime    atomic.Pointer[sourceTime]
	latestState   atomic.Pointer[meta.State]
	appliedCount  atomic.Uint64
	snapshotCount atomic.Uint64

	// storeMutex orders the changes to the store other than the installation of a snapshot. It precedes mutex,
	// which is never held during I/O, so that a slow disk delays no fence.
	storeMutex sync.Mutex
	mutex      sync.Mutex // Guards mirror and timer, and orders goroutines.Go before goroutines.Wait.
	mirror     *Mirror
	timer      *time.Timer

	snapshotSignal, stateSignal chan struct{}
	failed                      chan error
	ctx                         context.Context
	cancel                      context.CancelFunc
	goroutines                  sync.WaitGroup
}

// sourceTime is the cluster's time as the source has reported it.
type sourceTime struct {
	start time.Time // As of the start of uptime.
	// isConfirmed is set if the source had a current shard. It has none while it is cut off or does not know the time.
	isConfirmed bool
}

// Open loads a reader's store and starts following. A shard enters Coverage with its first proof.
func Open(options Options) (*Follower, error) {
	f, err := openFollower(options, Selection{}, options.Meta.Current())
	if err != nil {
		return nil, err
	}
	f.start()
	options.Meta.Subscribe(func(state *meta.State) {
		f.store.SetCatalog(state.Catalog)
		f.announceState(state)
	})
	return f, nil
}

func openFollower(options Options, selection Selection, state *meta.State) (_ *Follower, err error) {
	f := &Follower{
		options: options, selection: selection, uptime: uptime.Start(), mirror: NewMirror(options.Self, selection),
		snapshotSignal: make(chan struct{}, 1), stateSignal: make(chan struct{}, 1), failed: make(chan error, 1),
	}
	f.sourceTime.Store(&sourceTime{start: time.Now().Round(0)})
	f.link.Store(&storageapi.PeerStatus{})
	f.latestState.Store(state)
	storeOptions := options.StoreOptions
	storeOptions.ShardCount, storeOptions.Catalog, storeOptions.Now, storeOptions.Logger = len(state.Map.Shards), state.Catalog, f.Now, options.Logger
	storeOptions.GetSafeTime, storeOptions.IsPartial = f.getSafeTime, !selection.IsEmpty()
	f.store, err = store.Open(storeOptions)
	if errors.Is(err, store.ErrCorrupt) {
		options.Logger.Error("the mirror's store is corrupt; copying it again from its source", "error", err)
		err = os.RemoveAll(storeOptions.Directory)
		if err == nil {
			f.store, err = store.Open(storeOptions)
		}
	}
	return f, err
}

func (f *Follower) start() {
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.timer = time.AfterFunc(time.Hour, func() { f.update(func(time.Duration) {}) })
	f.followState()
	f.goroutines.Go(f.runSnapshots)
	f.goroutines.Go(f.runCheckpoints)
	f.goroutines.Go(f.runStateChanges)
}

// update passes one input to the mirror, and performs its actions.
func (f *Follower) update(input func(now time.Duration)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.uptime.Elapsed()
	input(now)
	actions := f.mirror.Advance(now)
	if actions.View != nil {
		f.view.Store(actions.View)
	}
	for _, fence := range actions.Fences {
		replyToFence(fence)
	}
	if f.ctx.Err() != nil {
		return
	}
	for _, pull := range actions.Pulls {
		f.goroutines.Go(func() { f.runPull(pull) })
	}
	if actions.NeedsSnapshot {
		concurrency.TrySend(f.snapshotSignal)
	}
	f.timer.Reset(min(actions.WakeAt-now, time.Hour))
}

// announceState does not block.
func (f *Follower) announceState(state *meta.State) {
	f.latestState.Store(state)
	concurrency.TrySend(f.stateSignal)
}

func (f *Follower) runStateChanges() {
	for waitForSignal(f.ctx, f.stateSignal) {
		f.followState()
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// followState adds the shards that the map assigns to the mirror, and drops the others.
func (f *Follower) followState() {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	state := f.latestState.Load()
	f.store.SetCatalog(state.Catalog)
	var unassigned shard.Set
	f.update(func(now time.Duration) { unassigned = f.mirror.SetMap(state.Map, f.store.Applied, now) })
	for id := range unassigned.All() {
		if len(f.store.Applied(id)) == 0 {
			continue
		}
		if err := f.store.DropShard(id); err != nil {
			f.options.Logger.Warn("cannot drop a shard that has left the mirror; trying again", "shard", id, "error", err)
			time.AfterFunc(snapshotRetryInterval, func() { concurrency.TrySend(f.stateSignal) })
			return
		}
	}
}

func (f *Follower) runCheckpoints() {
	// The first pause is random, because the mirrors of a cluster start together.
	for pause := rand.N(checkpointInterval); concurrency.Sleep(f.ctx, pause); pause = checkpointInterval {
		if _, err := f.store.CheckpointThrottled(f.ctx); err != nil && f.ctx.Err() == nil {
			f.options.Logger.Error("checkpoint failed", "error", err)
		}
	}
}

// Store returns the mirrored state. Read only the shards in Coverage.
func (f *Follower) Store() *store.Store { return f.store }

// Now returns the source's estimate of the cluster's time, so that set elements expire together on both.
func (f *Follower) Now() time.Time {
	return f.sourceTime.Load().start.Add(f.uptime.Elapsed())
}

func (f *Follower) getSafeTime() (safeTime time.Time, isConfirmed bool) {
	adopted := f.sourceTime.Load()
	return adopted.start.Add(f.uptime.Elapsed()), adopted.isConfirmed
}

// Coverage returns the shards that the node can serve now. It takes no lock. The lease is below the 5 s after
// which a shard is stale, so the loss of a source makes routers fail over and makes no answer stale.
func (f *Follower) Coverage() stream.Coverage {
	if view, now := f.view.Load(), f.uptime.Elapsed(); now <= view.readerExpiry {
		return view.Freshness.MarkStaleIf(f.store.HasEarlyEvictions(f.Now())).Evaluate(now)
	}
	return stream.Coverage{}
}

// Ready returns nil if the node serves every shard of its source.
func (f *Follower) Ready() error {
	view := f.view.Load()
	if !view.Freshness.Active.IsEmpty() && f.uptime.Elapsed() > view.readerExpiry {
		self, _ := f.options.Meta.Current().Map.FindNode(f.options.Self)
		return fmt.Errorf("the source %s has sent no freshness proof for %v", self.Source, storageapi.ServingLease)
	}
	return view.Freshness.CheckServing()
}

// Status describes the link to the source.
func (f *Follower) Status() storageapi.ReplicationStatus {
	return storageapi.ReplicationStatus{AppliedEntries: f.appliedCount.Load(), Peers: []storageapi.PeerStatus{*f.link.Load()}}
}

// Progress is empty: a reader takes no part in changes of replicas.
func (f *Follower) Progress() shardmap.Progress { return shardmap.Progress{} }

// ReportQueryDelay does nothing: the source throttles the merge, and a reader applies at that rate.
func (f *Follower) ReportQueryDelay(time.Duration) {}

// Failed delivers the storage failure that stopped the node. The process should then exit.
func (f *Follower) Failed() <-chan error { return f.failed }

// Close stops following, and saves the store or, if it is corrupt, deletes it.
func (f *Follower) Close() error {
	f.update(func(now time.Duration) {
		f.cancel()
		f.timer.Stop()
		f.mirror.AbandonFences(now)
	})
	err := f.store.RunShutdown(func() error {
		f.goroutines.Wait()
		_, err := f.store.Checkpoint()
		return errors.Join(err, f.store.Close())
	})
	if errors.Is(err, store.ErrCorrupt) {
		return os.RemoveAll(f.options.StoreOptions.Directory)
	}
	return err
}
