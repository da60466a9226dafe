package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	checkpointInterval = 30 * time.Second
	// sourceTimeout is how long a reader serves without a proof. It is below the 5 s after which a
	// shard is stale, so the loss of a source makes routers fail over and makes no answer stale.
	sourceTimeout = storageapi.ServingLease
)

// Options configures a Follower. Every field is required.
type Options struct {
	Self      shardmap.NodeID
	Transport *transport.Transport
	Meta      *meta.Cache // Must hold a State.
	// StoreOptions needs only Directory and the tuning.
	StoreOptions store.Options
	Logger       *slog.Logger
}

// Follower runs on a reader node and keeps its store equal to its source's. It is safe for concurrent use.
type Follower struct {
	options      Options
	uptime       *uptime.Clock
	store        *store.Store
	freshness    atomic.Pointer[replication.Freshness]
	link         atomic.Pointer[storageapi.PeerStatus]
	sourceTime   atomic.Pointer[sourceTime]
	appliedCount atomic.Uint64
	lastProofAt  atomic.Int64 // A time.Duration of uptime.

	// mutex guards shards, and orders the changes to the store other than the installation of a snapshot.
	mutex  sync.Mutex
	shards [shard.MaxCount]*shardCopy // nil for a shard that the source does not hold.

	snapshotSignal chan struct{}
	failed         chan error
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
}

// sourceTime is the cluster's time as the source has reported it.
type sourceTime struct {
	start time.Time // As of the start of uptime.
	// isConfirmed is set if the source had a current shard. It has none while it is cut off or does not know the time.
	isConfirmed bool
}

// Open loads the reader's store and starts following. A shard enters Coverage with its first proof.
func Open(options Options) (*Follower, error) {
	f := &Follower{options: options, uptime: uptime.Start(), snapshotSignal: make(chan struct{}, 1), failed: make(chan error, 1)}
	f.sourceTime.Store(&sourceTime{start: time.Now().Round(0)})
	f.link.Store(&storageapi.PeerStatus{})
	state, storeOptions := options.Meta.Current(), options.StoreOptions
	storeOptions.ShardCount, storeOptions.Catalog, storeOptions.Now, storeOptions.Logger = len(state.Map.Shards), state.Catalog, f.Now, options.Logger
	storeOptions.GetSafeTime = f.getSafeTime
	var err error
	f.store, err = store.Open(storeOptions)
	if errors.Is(err, store.ErrCorrupt) {
		options.Logger.Error("the reader's store is corrupt; copying it again from its source", "error", err)
		err = os.RemoveAll(storeOptions.Directory)
		if err == nil {
			f.store, err = store.Open(storeOptions)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := f.followMap(); err != nil {
		return nil, errors.Join(err, f.store.Close())
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	options.Meta.Subscribe(func(state *meta.State) { f.store.SetCatalog(state.Catalog) })
	for _, loop := range []func(){f.runPulls, f.runSnapshots, f.runCheckpoints} {
		f.goroutines.Go(loop)
	}
	return f, nil
}

// followMap adds the shards that the source holds, and drops the others, except one being installed.
func (f *Follower) followMap() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	layout := f.options.Meta.Current().Map
	assigned := layout.ListReadableShards(f.options.Self)
	var dropped []shard.ID
	for id := range shard.FullSet(len(layout.Shards)).All() {
		switch state := f.shards[id]; {
		case state != nil && state.phase == phaseInstalling:
		case !assigned.Contains(id):
			f.shards[id], dropped = nil, append(dropped, id)
		case state == nil:
			f.shards[id] = &shardCopy{applied: f.store.Applied(id)}
		}
	}
	f.publishFreshness()
	for _, id := range dropped {
		if len(f.store.Applied(id)) > 0 {
			if err := f.store.DropShard(id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Follower) publishFreshness() {
	freshness := replication.NewFreshness(0)
	for id, state := range f.shards {
		if state == nil {
			continue
		}
		freshness.Active.Add(shard.ID(id))
		if state.phase == phaseServing {
			freshness.AddProof(shard.ID(id), state.currentAsOf)
		}
	}
	f.freshness.Store(freshness)
}

func (f *Follower) runCheckpoints() {
	for concurrency.Sleep(f.ctx, checkpointInterval) {
		if _, err := f.store.CheckpointThrottled(f.ctx); err != nil {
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

// Coverage returns the shards that the node can serve now. It takes no lock.
func (f *Follower) Coverage() stream.Coverage {
	if now := f.uptime.Elapsed(); f.hasSource(now) {
		return f.freshness.Load().MarkStaleIf(f.store.HasEarlyEvictions(f.Now())).Evaluate(now)
	}
	return stream.Coverage{}
}

func (f *Follower) hasSource(now time.Duration) bool {
	return now-time.Duration(f.lastProofAt.Load()) <= sourceTimeout
}

// Ready returns nil if the node serves every shard of its source.
func (f *Follower) Ready() error {
	freshness := f.freshness.Load()
	if !freshness.Active.IsEmpty() && !f.hasSource(f.uptime.Elapsed()) {
		return fmt.Errorf("the source %s has sent no freshness proof for %v", f.getSource(), sourceTimeout)
	}
	return freshness.CheckServing()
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
	f.cancel()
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
