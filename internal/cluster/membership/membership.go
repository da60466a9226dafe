// Package membership changes the cluster's nodes while it serves. On the schema leader it runs the
// planner; on every node it answers reports and serves the /v1/nodes endpoints.
package membership

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// The transport methods.
const (
	methodReport    = 80 // Empty request, report
	methodChange    = 81 // changeRequest, api.MembershipChange; served by the leader.
	methodTrustDisk = 82 // The age of the request as a uvarint of nanoseconds, or nothing; empty reply.
)

const maxConcurrentRequests = 64

// Storage is the part of a storage node that membership observes.
type Storage interface {
	Progress() shardmap.Progress
	Coverage() stream.Coverage
}

// Options configures a Service.
type Options struct {
	Meta      *meta.Service
	Transport *transport.Transport
	Storage   Storage // nil without the storage role.
	// ListAvoidedNodes, nil without the router role, returns the storage nodes of its region that the router bypasses.
	ListAvoidedNodes func() []shardmap.NodeID
	// ListUnservedCopies, nil without the storage role, returns the shards whose viewer copy on this node is not current.
	ListUnservedCopies func() shard.Set
	// CheckReady returns nil once every role of the node has caught up.
	CheckReady func() error
	// IsStopping reports whether the node has begun to shut down.
	IsStopping func() bool
	Planner    planner.Options
	Logger     *slog.Logger          // Optional.
	Registry   prometheus.Registerer // Optional.
}

// Service runs on every node.
type Service struct {
	options      Options
	requestSlots chan struct{}
	startedAt    time.Time

	ctx        context.Context
	cancel     context.CancelFunc
	controller sync.WaitGroup
}

// Start registers the service's methods and starts its controller. The node's meta.Cache must hold a State.
func Start(options Options) *Service {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Service{options: options, requestSlots: make(chan struct{}, maxConcurrentRequests), startedAt: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.handleConcurrently(methodReport, func(request *transport.Request) { meta.ReplyJSON(request, s.buildReport()) })
	s.handleConcurrently(methodCheckLinks, s.handleCheckLinks)
	s.handleConcurrently(methodChange, s.handleChange)
	s.handleConcurrently(methodTrustDisk, s.handleTrustDisk)
	promauto.With(options.Registry).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "feeddb_membership_moving_shards", Help: "Shards whose change of replicas has not finished."},
		func() float64 { return float64(planner.ListMovingShards(s.getMap()).Len()) })
	promauto.With(options.Registry).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "feeddb_membership_unreclaimed_shards", Help: "Shards that keep identities and tombstones until a removed replica has handed off."},
		func() float64 { return float64(planner.ListUnreclaimedShards(s.getMap()).Len()) })
	s.controller.Go(s.runController)
	s.controller.Go(s.runOpFormatUpgrade)
	return s
}

// Close stops the controller.
func (s *Service) Close() error {
	s.cancel()
	s.controller.Wait()
	return nil
}

func (s *Service) getMap() *shardmap.Map { return s.options.Meta.Cache().Current().Map }

// handleConcurrently registers a handler that may block.
func (s *Service) handleConcurrently(method transport.Method, handler func(*transport.Request)) {
	s.options.Transport.Handle(method, func(request *transport.Request) {
		select {
		case s.requestSlots <- struct{}{}:
			go func() {
				handler(request)
				<-s.requestSlots
			}()
		default:
			request.ReplyError(api.Errorf(api.CodeOverloaded, "more than %d membership requests are in progress", maxConcurrentRequests))
		}
	})
}

func (s *Service) handleTrustDisk(request *transport.Request) {
	if age, _ := binary.Uvarint(request.Body); time.Duration(age) > time.Since(s.startedAt) {
		request.ReplyError(errors.New("the request was issued before the node started, so it may concern another disk"))
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, reportTimeout)
	defer cancel()
	if err := s.options.Meta.TrustDisk(ctx); err != nil {
		request.ReplyError(err)
		return
	}
	s.options.Logger.Warn("an operator declared that the voter's disk is not rolled back")
	request.Reply(nil)
}
