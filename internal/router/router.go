// Package router runs the reads and writes of a router node. It owns the goroutines, timers
// and transport calls; package routing makes the decisions.
package router

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/prometheus/client_golang/prometheus"
)

const probeTimeout = time.Second

// Options are the dependencies and settings of a Router.
type Options struct {
	Self               shardmap.Node
	Transport          *transport.Transport
	Loop               *eventloop.Loop // The Loop of Transport.
	Meta               meta.Source
	MetaClient         *meta.Client
	RetryWindow        time.Duration
	SlowQueryThreshold time.Duration    // 0 disables the slow-query log.
	TopTierBytes       int              // tier.CopyOptions.SizeBytes. 0 disables the top tier.
	ScratchDirectory   string           // tier.CopyOptions.ScratchDirectory.
	MemoryLimitBytes   int64            // Of the node. 0 means none.
	NoBatching         bool             // Selects routing.Policy.NoBatching.
	Now                func() time.Time // The node's wall clock.
	// HasPolicy reports whether fault injection selects the named naive policy. It may be nil.
	HasPolicy func(name string) bool
	Logger    *slog.Logger
	Registry  prometheus.Registerer
}

// Router sends requests to storage nodes and combines their replies. It is safe for concurrent use.
type Router struct {
	Options
	tracker           *routing.Tracker
	metrics           *metrics
	bulk              *bulkLimiter
	reranks           *rerankLimiter
	answerBudget      *memorybudget.Budget
	replacedDefaults  replacedDefaults
	slowQueries       slowQueryLog
	clock             *clusterClock
	topTier           atomic.Pointer[topTier] // Nil until the shard map is known, and if TopTierBytes is 0.
	skipsTopTier      atomic.Bool             // The naive policy no_top_tier is selected.
	isReady           atomic.Bool
	pauses            pauseDetector
	pacerTurn         chan struct{} // Holds an element while a batch is first in line for the write pacer.
	waitingWriteCount atomic.Int64
	writeBytes        atomic.Int64 // The admitted size of the batches in progress.
	writeRounds       *writeRounds
	openBatch         atomic.Pointer[readBatch] // The latest batch of reads.
	// The calls of Write in progress.
	immediateWriteCount, eventualWriteCount atomic.Int64

	stop       context.CancelFunc
	background sync.WaitGroup
}

// New starts a Router. Its cache need not have a state yet.
func New(options Options) *Router {
	r := &Router{Options: options, bulk: newBulkLimiter(), reranks: newRerankLimiter(), pacerTurn: make(chan struct{}, 1), tracker: routing.NewTracker(options.Self.Region, rand.Uint64())}
	r.tracker.Admission.GetBusyTime = options.Loop.GetBusyTime
	r.metrics = newMetrics(options.Registry, r.tracker)
	r.writeRounds = newWriteRounds(options.Registry)
	registerControlGauges(r)
	r.answerBudget = memorybudget.New(options.MemoryLimitBytes)
	r.pauses.origin = time.Now()
	r.clock = newClusterClock(options.Now)
	r.Meta.Subscribe(func(state *meta.State) {
		r.clock.setMap(state.Map)
		r.tracker.SetMap(state.Map)
		r.replacedDefaults.recordCatalog(state.Catalog, time.Now())
	})
	r.Transport.Handle(storageapi.MethodTraffic, r.handleTraffic)
	r.Transport.Handle(storageapi.MethodRelay, r.handleRelay)
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.background.Go(func() { r.runTicker(ctx) })
	return r
}

// Close stops the probes. Requests in progress finish by their deadlines.
func (r *Router) Close() {
	r.stop()
	r.background.Wait()
}

// GetState returns the schemas and the shard map. Every other request method requires that it has succeeded once.
func (r *Router) GetState() (*meta.State, *api.Error) {
	if state := r.Meta.Current(); state != nil {
		return state, nil
	}
	return nil, api.Errorf(api.CodeNotReady, "router %s has not received the shard map yet", r.Self.ID)
}

func (r *Router) runTicker(ctx context.Context) {
	state, err := r.Meta.Wait(ctx)
	if err != nil {
		return
	}
	top := newTopTier(r, len(state.Map.Shards))
	defer top.close()
	if r.TopTierBytes > 0 {
		r.Meta.Subscribe(func(state *meta.State) {
			top.SetCatalog(state.Catalog)
			top.updateSubscriptions(ctx, state.Map, time.Now())
		})
		registerTierGauges(r.Registry, top)
		r.topTier.Store(top)
	}
	for start := time.Now(); ctx.Err() == nil; concurrency.WaitForTick(ctx, r.tracker.GetTickInterval()) {
		now := time.Now()
		r.pauses.recordTick(now)
		for _, probe := range r.tracker.Tick(now, r.readPolicy()) {
			r.sendProbe(probe, now)
		}
		if r.acceptsWriteFrames() {
			for _, probe := range r.tracker.SelectIndirectProbes(now) {
				r.sendIndirectProbe(probe)
			}
		}
		r.skipsTopTier.Store(r.HasPolicy != nil && r.HasPolicy("no_top_tier"))
		top.updateSubscriptions(ctx, r.Meta.Current().Map, now)
		r.updateReadiness(now.Sub(start))
	}
}

func (r *Router) readPolicy() routing.Policy {
	if r.HasPolicy == nil {
		return routing.Policy{NoBatching: r.NoBatching}
	}
	return routing.Policy{
		NoHedging:        r.HasPolicy("no_hedging"),
		UnlimitedHedging: r.HasPolicy("unlimited_hedging"),
		ExcludingBreaker: r.HasPolicy("excluding_breaker"),
		NoAdmission:      r.HasPolicy("no_admission"),
		NoBatching:       r.HasPolicy("no_batching") || r.NoBatching,
		FullLimit:        r.HasPolicy("full_limit"),
	}
}

// sendProbe uses the query connection, which keeps it open and measures the path that queries take.
func (r *Router) sendProbe(probe routing.Probe, sentAt time.Time) {
	peer, method, request := probe.Peer, transport.Method(storageapi.MethodHealth), storageapi.HealthRequest
	if peer.IsRelay {
		method, request = storageapi.MethodPing, nil
	}
	r.Transport.Go(peer.ID, transport.SelectQueryLane(probe.Lane), method, request, probeTimeout, func(body []byte, err error) {
		defer transport.Release(body)
		var reply storageapi.HealthReply
		switch {
		case isDisconnect(err):
			r.tracker.ObserveDisconnect(peer, time.Now())
		case err != nil:
		case peer.IsRelay:
			r.tracker.ObserveRelayProbe(peer, sentAt, time.Now())
		case reply.Decode(body) == nil:
			r.clock.recordSample(peer.ID, hlc.Sample{Wall: reply.Now, Reading: reply.Reading}, sentAt)
			r.tracker.ObserveProbe(peer, &reply, sentAt, time.Now())
		}
	})
}

// sendIndirectProbe uses the connection that forwarded fences take.
func (r *Router) sendIndirectProbe(probe routing.IndirectProbe) {
	request := storageapi.ForwardRequest{Target: probe.Target.ID, Method: storageapi.MethodFenceProbe}
	r.Transport.Go(probe.Witness.ID, transport.ClassWrite, storageapi.MethodForward, request.AppendTo(nil), probeTimeout, func(body []byte, err error) {
		defer transport.Release(body)
		var reply storageapi.WriteReply
		if err == nil && reply.Decode(body) == nil && len(reply.Failures) == 0 {
			r.tracker.ObserveIndirectReply(probe, time.Now())
		}
	})
}

// isDisconnect reports whether a call failed because its peer cannot be reached.
func isDisconnect(err error) bool {
	_, isRemote := errors.AsType[*transport.RemoteError](err)
	isOtherFailure := !errors.Is(err, transport.ErrTimeout) && !errors.Is(err, transport.ErrQueueFull)
	return err != nil && !isRemote && isOtherFailure
}
