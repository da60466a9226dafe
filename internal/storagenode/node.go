// Package storagenode drives a storage node's replication.Machine with goroutines, sockets and files,
// and handles the node's writes.
//
// Every input runs on the goroutine that produced it, under one mutex, and never blocks there.
// Live writes and replication messages are tasks of one event loop, so that a wakeup of one thread handles all
// that have arrived and then writes once to each peer. journal/write-rounds.md has the measurements.
package storagenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/base/uptime"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
	"github.com/feeddb/feeddb/internal/storagenode/storage"
)

// The transport methods between storage nodes. docs/formats/replication.md gives their bodies.
const (
	methodMessage     = 32
	methodFetch       = 33
	methodSnapshot    = 34
	methodHandoff     = 35
	methodPurgeLookup = 36
	methodShortage    = 39
)

// DefaultRetryWindow is the default of Options.RetryWindow.
const DefaultRetryWindow = 24 * time.Hour

var errClosed = errors.New("replica is closed")

// Options configures a Node. Self, Directory, Transport and Meta are required.
type Options struct {
	Self      shardmap.Node
	Directory string
	Transport *transport.Transport
	Loop      *eventloop.Loop // The StorageLoop of Transport.
	// Meta must already hold a state.
	Meta *meta.Cache
	// StoreOptions supplies the store's tuning. Open sets the fields that this struct and Meta determine.
	StoreOptions store.Options
	RetryWindow  time.Duration
	// ReadMemory measures the process. If it is nil, memory has no limit.
	ReadMemory func() resourceusage.Usage
	// DiskLimitBytes, if not 0, limits the node's files to less than the file system has.
	DiskLimitBytes int64
	// BeforeWriteReply, if set, may delay the reply to a finished immediate write on collections. It must not block. It is also
	// called with an empty reply as soon as such writes are applied, so that its delay overlaps their wait for a second log.
	BeforeWriteReply func(collections schema.CollectionSet, appliedAt time.Time, reply func())
	// CheckViewerCopy, if set, reports whether the region's viewer copy has what was applied to collections by appliedAt.
	// A zero appliedAt stands for a write that may have entered the store in a snapshot. It is called by the reply of BeforeWriteReply, and must not block.
	CheckViewerCopy func(collections schema.CollectionSet, appliedAt time.Time) storageapi.ViewerCopyState
	// UseIdleTime, if set, is store.Store.UseIdleTime for the other stores of the process.
	UseIdleTime func(time.Duration)
	FS          vfs.FS
	Now         func() time.Time // The wall clock.
	Logger      *slog.Logger
	Registry    prometheus.Registerer
}

// Node is the set of replicas of one storage node. It is safe for concurrent use.
type Node struct {
	options   Options
	uptime    *uptime.Clock
	store     *store.Store
	storage   *storage.Storage
	metrics   *metrics
	throttle  *mergeThrottle
	uploads   uploads
	capacity  capacity
	idleness  idleDetector
	catchUp   catchUpSpace
	freshness atomic.Pointer[replication.Freshness]
	// clockAtStart is the cluster's time at the start of uptime. It is nil before the first tick.
	clockAtStart   atomic.Pointer[hlc.Reading]
	truncateBefore atomic.Uint64 // A wal.Location.
	stoppedAt      atomic.Int64  // The uptime at which stop took the shards out of service, or 0 before that.

	pipelines        [3]*pipeline    // Indexed by replication.Pipeline.
	drainTask        *eventloop.Task // Drains the Machine after queueInput, and at its deadlines.
	truncationSignal chan struct{}
	activitySignal   chan struct{} // Ends the wait of an idle node for its next tick.
	readSlots        chan struct{} // Bounds the fetches being served.
	restoreTurn      chan struct{} // Holds an element while a shard of a backup is being installed.
	waitingWrites    chan struct{} // Bounds the writes that are late or wait for a catalog.
	origin           admission.Origin
	failed           chan error

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once

	mutex                         sync.Mutex // Guards the fields below, and orders goroutines.Go before goroutines.Wait.
	machine                       *replication.Machine
	stopCause                     error
	isSkippingTicks               bool
	immediateRound, eventualRound writeRound
	drainAt                       time.Duration // drainTask runs by this time. 0 means that it waits without a deadline.
}

// Open recovers the node's log and store, and starts replicating. Its shards enter Coverage as they catch up.
func Open(options Options) (*Node, error) {
	state := options.Meta.Current()
	if state == nil {
		return nil, errors.New("open replica: the cluster's metadata is not known yet")
	}
	options.applyDefaults()
	n := &Node{
		options: options, uptime: uptime.Start(), failed: make(chan error, 1), uploads: uploads{byID: map[uint64]*upload{}},
		truncationSignal: make(chan struct{}, 1), activitySignal: make(chan struct{}, 1), restoreTurn: make(chan struct{}, 1),
		readSlots: make(chan struct{}, maxConcurrentReads), waitingWrites: make(chan struct{}, maxWaitingWrites),
		immediateRound: writeRound{maxInterval: storageapi.MaxImmediateRoundInterval, maxSkew: maxImmediateRoundSkew},
		eventualRound:  writeRound{maxInterval: storageapi.MaxEventualRoundInterval, maxSkew: maxEventualRoundSkew},
	}
	n.catchUp.checkpointSignal = make(chan struct{}, 1)
	n.drainTask = options.Loop.NewTask()
	n.throttle = newMergeThrottle()
	n.pipelines = [...]*pipeline{newPipeline(n, replication.PipelineLive, nil), newPipeline(n, replication.PipelineBulk, n.throttle), newPipeline(n, replication.PipelineMaintenance, n.throttle)}
	if err := n.openStorage(state); err != nil {
		return nil, fmt.Errorf("open replica in %s: %w", options.Directory, err)
	}
	n.loadSavedTime()
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.freshness.Store(&replication.Freshness{})
	n.startCapacityChecks()
	n.metrics = newMetrics(n)
	options.Meta.Subscribe(n.followState)
	options.Transport.Handle(methodMessage, n.handleMessage)
	options.Transport.Handle(storageapi.MethodIncrements, n.newIncrementsHandler())
	options.Transport.Handle(storageapi.MethodExport, n.newExportHandler())
	options.Transport.Handle(methodFetch, n.handleFetch)
	options.Transport.Handle(methodSnapshot, n.handleSnapshot)
	options.Transport.Handle(methodHandoff, n.handleHandoff)
	options.Transport.Handle(methodPurgeLookup, n.handlePurgeLookup)
	options.Transport.Handle(methodShortage, n.handleShortage)
	options.Transport.Handle(storageapi.MethodCheckSchema, func(request *transport.Request) { n.serveInBackground(request, n.checkSchema) })
	options.Transport.Handle(storageapi.MethodWrite, n.newWriteHandler((*storageapi.WriteFrame).DecodeSingleRequest))
	options.Transport.Handle(storageapi.MethodWriteFrame, n.newWriteHandler((*storageapi.WriteFrame).Decode))
	options.Transport.Handle(storageapi.MethodFence, n.handleFence)
	options.Transport.Handle(storageapi.MethodFenceProbe, func(request *transport.Request) { request.Reply(nil) })
	options.Transport.Handle(storageapi.MethodForward, n.handleForward)
	n.store.SetClearer(n)
	n.startTask(n.drainTask, n.runDrains)
	for _, pipeline := range n.pipelines {
		n.goroutines.Go(pipeline.runLogStage)
		n.goroutines.Go(pipeline.runApplyStage)
	}
	for _, loop := range []func(){n.runTicks, n.runCheckpoints, n.runTruncations, n.runPacking, n.runErasures, n.runTimeSaves} {
		n.goroutines.Go(loop)
	}
	return n, nil
}

func (o *Options) applyDefaults() {
	o.RetryWindow = cmp.Or(o.RetryWindow, DefaultRetryWindow)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Now == nil {
		o.Now = time.Now
	}
}

func (n *Node) buildMachineOptions() replication.Options {
	return replication.Options{Self: n.options.Self.ID, RetryWindow: n.options.RetryWindow, Random: rand.Uint64, WallClock: n.options.Now, HasRetention: n.hasRetention}
}

func (n *Node) openStorage(state *meta.State) (err error) {
	options := n.options
	n.storage, n.machine, err = storage.Open(storage.Options{
		FS: options.FS, Directory: options.Directory, Logger: options.Logger,
		Machine: n.buildMachineOptions(),
		Map:     state.Map, CatalogVersion: state.Catalog.Version,
		Apply: newApplier(nil).apply, Yield: concurrency.Yield, ErrStoreCorrupt: store.ErrCorrupt, CheckLog: n.checkUnmarkedLog,
		OpenStore: func(directory string) (opened storage.Store, err error) {
			storeOptions := options.StoreOptions
			storeOptions.Directory, storeOptions.FS, storeOptions.Now = directory, options.FS, n.Now
			storeOptions.GetSafeTime = func() (time.Time, bool) { return n.ReadClock().GetSafeTime() }
			storeOptions.GetDiskHeadroom = n.capacity.getDiskHeadroom
			storeOptions.ShardCount, storeOptions.Catalog = len(state.Map.Shards), state.Catalog
			storeOptions.Logger, storeOptions.Registry = options.Logger, options.Registry
			n.store, err = store.Open(storeOptions)
			return n.store, err
		},
	})
	n.origin = admission.Origin{
		Store: n.store, ShardCount: len(state.Map.Shards), GetFreshness: n.freshness.Load, Now: time.Now,
		GetCatalog: func() *schema.Catalog { return options.Meta.Current().Catalog },
	}
	return err
}

func (n *Node) followState(state *meta.State) {
	if n.ctx.Err() == nil {
		n.store.SetCatalog(state.Catalog)
		n.update(func(time.Duration) { n.machine.Configure(state.Map, state.Catalog.Version) })
	}
}

func (n *Node) performActions(actions *replication.Actions) {
	if actions.Freshness != nil {
		n.publishClock() // A node that started with a wrong clock can enter service before its next tick.
		n.freshness.Store(actions.Freshness)
	}
	if n.stopCause != nil {
		n.stoppedAt.Store(int64(n.uptime.Elapsed()))
	}
	for _, message := range actions.Messages {
		// The protocol recovers from a lost message, and the transport logs and counts the failure.
		_ = n.options.Transport.Send(message.To, transport.ClassReplication, methodMessage, message.Body)
	}
	for _, write := range actions.Writes {
		n.finishWrite(write.Caller.(*pendingWrite))
	}
	for _, fence := range actions.Fences {
		n.finishFence(fence)
	}
	for _, fetch := range actions.Fetches {
		n.goroutines.Go(func() { n.runFetch(fetch) })
	}
	for _, handoff := range actions.Handoffs {
		n.goroutines.Go(func() { n.runHandoff(handoff) })
	}
	for _, salvage := range actions.Salvages {
		n.goroutines.Go(func() { n.runSalvage(salvage) })
	}
	for _, snapshot := range actions.Downloads {
		n.goroutines.Go(func() { n.runDownload(snapshot) })
	}
	for _, snapshot := range actions.Discards {
		n.goroutines.Go(func() { snapshot.Data.Close() })
	}
	if actions.Refresh != "" {
		n.options.Meta.Refresh(actions.Refresh)
	}
}

func (n *Node) handleMessage(request *transport.Request) {
	var err error
	n.queueInput(func(now time.Duration) { err = n.machine.Receive(now, request.From, request.Body) })
	request.Recycle()
	if err != nil {
		n.options.Logger.Warn("ignored a replication message", "error", err)
	}
}

// serveInBackground runs serve on a new goroutine, for which Close waits. serve replies unless it fails.
func (n *Node) serveInBackground(request *transport.Request, serve func(*transport.Request) error) {
	if !concurrency.TrySend(n.readSlots) {
		request.ReplyError(fmt.Errorf("%s is already serving %d reads of its log or store", n.options.Self.ID, maxConcurrentReads))
		return
	}
	reply := func() {
		defer func() { <-n.readSlots }()
		if err := serve(request); err != nil {
			request.ReplyError(err)
		}
	}
	if !n.update(func(time.Duration) { n.goroutines.Go(reply) }) {
		request.ReplyError(errClosed)
	}
}

// stop makes the node silent and takes its shards out of service. It returns false if it had already stopped.
func (n *Node) stop(cause error) bool {
	defer n.cancel()
	return n.update(func(time.Duration) {
		n.stopCause = cause
		n.machine.Stop()
	})
}

// fail stops the node after a disk failure. Nothing is retried: only recovery can tell what the disk holds.
func (n *Node) fail(err error) {
	if n.stop(err) {
		n.options.Logger.Error("replica stopped after a storage failure", "error", err)
		n.storage.QuarantineIfCorrupt(err)
		n.failed <- err
	}
}

// Failed delivers the storage failure that stopped the node. The process should then exit.
func (n *Node) Failed() <-chan error { return n.failed }

// Store returns the merged state. Read only the shards in Coverage.
func (n *Node) Store() *store.Store { return n.store }

// ReadClock returns the node's estimate of the cluster's time. It takes no lock.
func (n *Node) ReadClock() hlc.Reading {
	if start := n.clockAtStart.Load(); start != nil {
		return start.Add(n.uptime.Elapsed())
	}
	return hlc.Reading{Time: n.options.Now()}
}

// Now returns the Time of ReadClock.
func (n *Node) Now() time.Time { return n.ReadClock().Time }

// publishClock updates ReadClock. The caller holds the mutex of the machine.
func (n *Node) publishClock() {
	now := n.uptime.Elapsed()
	n.clockAtStart.Store(new(n.machine.ReadClock(now).Add(-now)))
}

// Coverage returns the shards that the node can serve now. It takes no lock.
func (n *Node) Coverage() stream.Coverage {
	return n.getFreshness().Evaluate(n.uptime.Elapsed())
}

func (n *Node) getFreshness() *replication.Freshness {
	freshness := n.freshness.Load()
	return freshness.MarkStaleIf(n.store.HasEarlyEvictions(n.Now()))
}

// Ready returns nil if the node serves every shard of which it is an active full replica.
func (n *Node) Ready() error {
	if n.ctx.Err() != nil {
		return errClosed
	}
	err := n.freshness.Load().CheckServing()
	if err != nil && areCopiesBlocked(*n.capacity.resources.Load()) {
		return fmt.Errorf("%w; the node copies no new shard, because its memory or disk is %d%% full", err, signalLimitPercent)
	}
	return err
}

// Lags yields each shard in Coverage with the age of its freshness proof.
func (n *Node) Lags() iter.Seq2[shard.ID, time.Duration] {
	return n.getFreshness().Lags(n.uptime.Elapsed())
}

// Status describes the node's replication progress.
func (n *Node) Status() (status storageapi.ReplicationStatus) {
	n.update(func(time.Duration) { status = n.machine.Status() })
	status.LogBytes = n.storage.LogSize()
	return status
}

// Progress returns the node's report for the membership controller.
func (n *Node) Progress() (progress shardmap.Progress) {
	n.update(func(time.Duration) { progress = n.machine.Progress() })
	progress.LacksCapacity = areCopiesBlocked(*n.capacity.resources.Load())
	return progress
}

// ReportQueryDelay records how long a query waited for a processor, which throttles the merge of a backlog.
func (n *Node) ReportQueryDelay(delay time.Duration) { n.throttle.recordDelay(delay) }

// Close stops the node and, unless it has failed, checkpoints the store so that the next start replays nothing.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		wasRunning := n.stop(errClosed)
		err = n.store.RunShutdown(func() error { return n.closeStorage(wasRunning) })
	})
	return err
}

func (n *Node) closeStorage(wasRunning bool) (err error) {
	n.goroutines.Wait()
	if wasRunning {
		n.saveTime(n.getTimeToSave(n.uptime.Elapsed()))
		_, err = n.store.Checkpoint()
	}
	n.metrics.unregister()
	return errors.Join(err, n.storage.Close())
}

func (n *Node) hasRetention(id schema.CollectionID) bool {
	collection := n.options.Meta.Current().Catalog.Collection(id)
	return collection != nil && collection.Retention != nil
}
