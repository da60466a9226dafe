package meta

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// Options configures a Service.
type Options struct {
	Self      shardmap.Node
	Cache     *Cache
	Transport *transport.Transport
	// ShardCount is used only when the voters create the cluster.
	ShardCount int
	// OnOtherCluster, if set, is called when other nodes show that this node's data is of another cluster. It should stop the node.
	OnOtherCluster func(error)
	// OnUnsupportedVersion, if set, is called if the node must not start, because a member runs a version below the minimum.
	OnUnsupportedVersion func(error)
	Logger               *slog.Logger          // Optional.
	Registry             prometheus.Registerer // Optional.
}

// Service runs on every node. It keeps the node's Cache current, serves it to other nodes, and
// runs a voter while the node has the meta role.
type Service struct {
	options  Options
	client   *Client
	driver   *driver
	contacts contactTable
	// polledNodes is the set of nodes that have answered a poll, and whose State was not newer or has been installed.
	polledNodes sync.Map
	// hasOriginalRecord is set if the voter file existed at the start, and was not restored from a copy.
	hasOriginalRecord bool
	incarnation       uint64
	openedAt          atomic.Pointer[time.Time]
	// installations holds the States that wait for the disk and the subscribers.
	installations chan installation
	surveyed      chan struct{} // Closed after the first survey of cluster ids.
	// dissenters holds the nodes without this node's cluster id if they were the majority of the last survey, and is nil otherwise.
	dissenters   atomic.Pointer[[]shardmap.NodeID]
	hasLoggedTie atomic.Bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start registers the service's methods on the transport and starts following the voters.
func Start(options Options) (*Service, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.OnOtherCluster == nil {
		options.OnOtherCluster = func(error) {}
	}
	if options.OnUnsupportedVersion == nil {
		options.OnUnsupportedVersion = func(error) {}
	}
	initialMap, err := placement.NewMap(options.Cache.options.InitialNodes, options.ShardCount)
	if err != nil {
		return nil, fmt.Errorf("initial topology: %w", err)
	}
	if len(selectVoters(initialMap.Nodes)) == 0 {
		return nil, errors.New("initial topology: no node has the meta role")
	}
	s := &Service{options: options, installations: make(chan installation, maxQueuedInstallations), surveyed: make(chan struct{})}
	s.incarnation, s.hasOriginalRecord = rand.Uint64()|1, isOriginalFile(options.Cache.getPath(voterFileName)) && !options.Cache.IsUnconfirmedCopy()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.client = &Client{cache: options.Cache, transport: options.Transport}
	s.driver = newDriver(s, newInitialState(initialMap))
	if err := s.driver.openVoterIfListed(); err != nil {
		s.cancel()
		return nil, err
	}
	s.registerMetrics()
	options.Transport.Handle(methodVoter, s.driver.handleVoterMessage)
	options.Transport.Handle(methodConfirm, s.driver.handleConfirm)
	options.Transport.Handle(methodPropose, s.driver.handlePropose)
	options.Transport.Handle(methodPoll, s.handlePoll)
	options.Transport.Handle(methodInstall, s.handleInstall)
	s.goroutines.Go(s.runSurveys)
	for _, task := range []func(){s.driver.run, s.runPolls, s.runRefreshes, s.runInstallations} {
		s.goroutines.Go(func() {
			if s.WaitForSurvey(s.ctx) == nil {
				task()
			}
		})
	}
	return s, nil
}

// Client returns the client through which this node changes the metadata.
func (s *Service) Client() *Client { return s.client }

// Cache returns the node's Cache.
func (s *Service) Cache() *Cache { return s.options.Cache }

// StartUptime records that the node has opened its data. Its polls report the time since then.
func (s *Service) StartUptime() { s.openedAt.Store(new(time.Now())) }

func (s *Service) describeProcess() shardmap.Process {
	process := shardmap.Process{Incarnation: s.incarnation}
	if openedAt := s.openedAt.Load(); openedAt != nil {
		process.Uptime = time.Since(*openedAt)
	}
	return process
}

// Close stops the service. No subscriber is called after it returns.
func (s *Service) Close() error {
	s.cancel()
	s.goroutines.Wait()
	return nil
}

func (s *Service) registerMetrics() {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.options.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addGauge("feeddb_meta_version", "Version of the metadata that this node holds.", func() float64 { return float64(s.Cache().Current().getVersion()) })
	addFlag("feeddb_meta_is_leader", "1 on the schema leader.", s.IsLeader)
	addFlag("feeddb_meta_voter_fenced", "1 on a voter that has not heard from enough other voters since it started.", func() bool { return s.VoterStatus().IsFenced })
}
