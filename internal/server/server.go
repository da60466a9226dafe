// Package server assembles the parts of one node according to its roles, and runs them.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/httpapi"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/feeddb/feeddb/internal/storagenode"
	"github.com/feeddb/feeddb/internal/storagenode/follower"
	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// node holds the parts of a running node.
type node struct {
	memorySample atomic.Pointer[memorySample]
	config       config.Node
	logger       *slog.Logger
	registry     *prometheus.Registry
	// fail stops the node with an error.
	fail context.CancelCauseFunc
	// closers run in reverse order when the node stops.
	closers []func() error
	// extraRoutes come from the program that runs the node.
	extraRoutes []endpoint.Route
	// hasAllRoutes is set by the last step of the start.
	hasAllRoutes atomic.Bool

	credentials atomic.Pointer[security.Credentials]
	httpServer  *httpapi.Server
	faults      *fault.Injector
	loop        *eventloop.Loop // Nil without the router role.
	storageLoop *eventloop.Loop // Nil without the storage role.
	transport   *transport.Transport
	meta        *meta.Service
	router      *router.Router              // Nil without the router role.
	replica     atomic.Pointer[shardHolder] // Nil until a storage or reader node has opened its data.
	viewerCopy  *follower.ViewerCopy        // Nil without the storage role.
}

// Run runs a node until ctx is done or the node fails. It serves extraRoutes besides its own.
func Run(ctx context.Context, settings config.Node, extraRoutes ...endpoint.Route) error {
	nodeContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	drainContext, endDrain := newDrainContext()
	defer endDrain()
	n := &node{config: settings, logger: newLogger(settings), registry: prometheus.NewRegistry(), fail: fail, extraRoutes: extraRoutes}
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), resourceusage.NewActivityCollector())

	for _, start := range []func(context.Context) error{n.startCredentials, n.prepareHeap, n.startGarbageLimit, n.lockDataDirectory, n.startLoop, n.startStorageLoop, n.startMeta, n.startRouter, n.startHTTP, n.startStorage, n.startMembership, n.startOwnerRecording} {
		if err := start(nodeContext); err != nil {
			if errors.Is(err, replication.ErrLogOfAnotherNode) {
				err = newWrongDirectoryError(settings.DataDirectory, err)
			}
			fail(err)
			break
		}
	}
	<-nodeContext.Done()
	n.logger.Info("shutting down", "cause", context.Cause(nodeContext))
	var err error
	if ctx.Err() == nil {
		err = context.Cause(nodeContext)
	} else if n.router != nil && n.httpServer != nil {
		n.httpServer.WaitForLoadBalancers(drainContext, n.config.DrainTime)
	}
	for _, closePart := range slices.Backward(n.closers) {
		err = errors.Join(err, closePart())
	}
	return err
}

// newDrainContext returns a context that ends when the process receives its second SIGINT or SIGTERM.
func newDrainContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer cancel()
		defer signal.Stop(signals)
		for range cap(signals) {
			select {
			case <-signals:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

func newLogger(settings config.Node) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if settings.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	return slog.New(handler).With("node", settings.Self.ID)
}

func (n *node) addCloser(closePart func() error) { n.closers = append(n.closers, closePart) }

func (n *node) lockDataDirectory(context.Context) error {
	directory := n.config.DataDirectory
	if err := durable.CreateDirectory(vfs.Default, directory); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if !locked {
		return fmt.Errorf("data directory %s is in use by another feeddb process", directory)
	}
	n.addCloser(lock.Unlock)
	return nil
}

func (n *node) startLoop(context.Context) (err error) {
	if n.config.Self.HasRole(shardmap.RoleRouter) {
		n.loop, err = eventloop.New(n.config.BatchInterval)
		n.addCloser(n.loop.Close)
	}
	return err
}

func (n *node) startStorageLoop(context.Context) (err error) {
	if n.config.Self.HasRole(shardmap.RoleStorage) {
		n.storageLoop, err = eventloop.NewWithWatchdog()
		n.addCloser(n.storageLoop.Close)
	}
	return err
}

// startMeta connects the node to its peers and follows the cluster's metadata.
func (n *node) startMeta(ctx context.Context) (err error) {
	n.faults, err = fault.Open(n.config.FaultDirectory, n.config.Self)
	if err != nil {
		return err
	}
	clusterID, err := readClusterID(n.config.DataDirectory, n.config.Self.ID)
	if err != nil {
		return err
	}
	if err := checkLogMatchesStore(n.config.DataDirectory); err != nil {
		return err
	}
	cache, err := meta.OpenCache(meta.CacheOptions{
		Directory: filepath.Join(n.config.DataDirectory, metaDirectoryName), InitialNodes: n.config.Topology.Nodes, Logger: n.logger,
		Seeds: n.config.Seeds, ClusterID: clusterID, DeploymentID: n.config.DeploymentID, IsSavingOptional: !n.config.Self.HasRole(shardmap.RoleStorage),
	})
	if err != nil {
		return err
	}
	resolveNode := func(id shardmap.NodeID) (shardmap.Node, bool) {
		// A local cluster may be reopened on other ports than those in its shard map.
		if peer, found := n.config.Topology.FindNode(id); found && n.faults != nil {
			return peer, true
		}
		return cache.ResolveNode(id)
	}
	n.transport, err = cache.NewTransport(transport.Options{
		Self: n.config.Self, Cluster: n.config.Topology.Cluster, ListenAddress: n.config.PeerListen,
		GetTLS: n.getPeerTLS, Loop: n.loop, StorageLoop: n.storageLoop, UnrestrictedMethods: []transport.Method{storagenode.MethodHandoff},
		Resolve: resolveNode, Faults: n.faults, Logger: n.logger, Registry: n.registry,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.transport.Close)
	n.meta, err = meta.Start(meta.Options{
		Self: n.config.Self, Cache: cache, Transport: n.transport, ShardCount: n.config.Topology.ShardCount,
		OnOtherCluster:       func(err error) { n.fail(newWrongDirectoryError(n.config.DataDirectory, err)) },
		OnUnsupportedVersion: n.fail, Logger: n.logger, Registry: n.registry,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.meta.Close)
	n.transport.Handle(storageapi.MethodPing, func(request *transport.Request) { request.Reply(nil) })
	n.transport.Start()
	return n.meta.WaitForSurvey(ctx)
}
