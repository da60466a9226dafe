package server

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/cluster/membership"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/server/httpapi"
	"github.com/feeddb/feeddb/internal/server/scheduling"
	"github.com/feeddb/feeddb/internal/storagenode"
	"github.com/feeddb/feeddb/internal/storagenode/backup"
	"github.com/feeddb/feeddb/internal/storagenode/follower"
	"github.com/feeddb/feeddb/internal/storagenode/readservice"
)

var processStart = time.Now()

func (n *node) startRouter(context.Context) error {
	if !n.config.Self.HasRole(shardmap.RoleRouter) {
		return nil
	}
	n.router = router.New(router.Options{
		Self: n.config.Self, Transport: n.transport, Loop: n.loop, Meta: n.meta.Cache().GetReceivedSource(), MetaClient: n.meta.Client(),
		SlowQueryThreshold: n.config.SlowQueryThreshold, NoBatching: n.config.BatchInterval == 0,
		TopTierBytes: n.config.TopTierMiB << 20, ScratchDirectory: filepath.Join(n.config.DataDirectory, "top-tier"),
		MemoryLimitBytes: n.readMemory().Limit, RetryWindow: n.config.RetryWindow, Now: n.faults.Now, HasPolicy: n.faults.HasPolicy, Logger: n.logger, Registry: n.registry,
	})
	n.addCloser(func() error { n.router.Close(); return nil })
	return nil
}

// shardHolder is the data of a storage node or of a reader.
type shardHolder interface {
	readservice.Replica
	membership.Storage
	Store() *store.Store
	Ready() error
	Failed() <-chan error
	Close() error
}

// startStorage blocks until the node has learned the cluster's metadata and loaded its data.
func (n *node) startStorage(ctx context.Context) error {
	if !n.config.Self.ServesReads() {
		return nil
	}
	state, err := n.meta.Cache().Wait(ctx)
	if err != nil {
		return err
	}
	storage, err := n.openShards(ctx)
	if err != nil {
		return err
	}
	n.addCloser(storage.Close)
	options := readservice.Options{
		Transport: n.transport, Replica: storage, GetStore: func() readservice.Store { return storage.Store() },
		ShardCount: len(state.Map.Shards), MemoryLimitBytes: n.readMemory().Limit, Now: n.faults.Now, Logger: n.logger, Registry: n.registry,
	}
	if replicas, isStorageNode := storage.(*storagenode.Node); isStorageNode {
		options.ReadClock, options.ViewerCopy = replicas.ReadClock, n.viewerCopy
	}
	reads := readservice.Start(options)
	n.addCloser(func() error {
		reads.Close()
		time.Sleep(inFlightTime)
		return nil
	})
	n.replica.Store(&storage)
	go func() {
		select {
		case err := <-storage.Failed():
			n.fail(err)
		case <-ctx.Done():
		}
	}()
	return nil
}

func (n *node) openShards(ctx context.Context) (shardHolder, error) {
	self, cache := n.config.Self, n.meta.Cache()
	share, err := scheduling.FindCoreShare(self, n.config.Topology.Nodes)
	if err != nil {
		return nil, err
	}
	storeOptions := store.Options{
		BlockCacheBytes: n.config.BlockCacheMiB << 20, ListCacheBytes: n.config.ListCacheMiB << 20,
		MemoryLimitBytes: n.readMemory().Limit, MachineNodeCount: share.NodeCount,
	}
	if self.HasRole(shardmap.RoleReader) {
		storeOptions.Directory, storeOptions.Registry = filepath.Join(n.config.DataDirectory, readerDirectoryName), n.registry
		return follower.Open(follower.Options{Self: self.ID, Transport: n.transport, Meta: cache, StoreOptions: storeOptions, Logger: n.logger})
	}
	tiers := readservice.NewTierService(n.storageLoop, len(cache.Current().Map.Shards), processStart)
	outbox := follower.NewSource(self.ID, cache, tiers.NewReaderLease, storeOptions.MemoryLimitBytes)
	n.createViewerCopy()
	storeOptions.BeforeApply, storeOptions.BeforeApplyPack = outbox.Append, outbox.AppendPack
	holdReply := func(collections schema.CollectionSet, appliedAt time.Time, send func()) {
		outbox.HastenDelivery(collections, appliedAt)
		tiers.HoldReply(collections, appliedAt, send)
	}
	storage, err := storagenode.Open(storagenode.Options{
		Self: self, Directory: n.config.DataDirectory, FS: n.faults.WrapFS(wal.WithAsyncWrites(vfs.Default)),
		Transport: n.transport, Loop: n.storageLoop, Meta: cache, StoreOptions: storeOptions, BeforeWriteReply: holdReply, CheckViewerCopy: outbox.CheckViewerCopy,
		UseIdleTime: n.viewerCopy.UseIdleTime, ReadMemory: n.readMemory, DiskLimitBytes: n.config.DiskLimitMiB << 20,
		RetryWindow: n.config.RetryWindow, Now: n.faults.Now, Logger: n.logger, Registry: n.registry,
	})
	if err == nil {
		outbox.Serve(n.transport, storage)
		n.viewerCopy.Start(storage)
		tiers.Serve(n.transport, storage)
		n.addCloser(tiers.Close)
		n.httpServer.AddRoutes(backup.NewService(ctx, storage, n.meta).ListRoutes()...)
	}
	return storage, err
}

// createViewerCopy precedes the loading of the node's own shards, during which the copy answers fences.
func (n *node) createViewerCopy() {
	options := follower.Options{
		Self: n.config.Self.ID, Transport: n.transport, Meta: n.meta.Cache(), Logger: n.logger,
		StoreOptions: store.Options{Directory: filepath.Join(n.config.DataDirectory, viewerCopyDirectoryName), MemoryLimitBytes: n.readMemory().Limit},
	}
	n.viewerCopy = follower.NewViewerCopy(options, n.registry)
	n.addCloser(n.viewerCopy.Close)
}

func (n *node) startMembership(ctx context.Context) error {
	if _, err := n.meta.Cache().Wait(ctx); err != nil {
		return err
	}
	n.meta.StartUptime()
	options := membership.Options{
		CheckReady: n.checkReady, IsStopping: func() bool { return ctx.Err() != nil },
		Meta: n.meta, Transport: n.transport, Planner: planner.Options{RebuildTimeout: n.config.RebuildTimeout, MaxRebuildGrowth: n.config.RebuildMaxGrowth},
		Logger: n.logger, Registry: n.registry,
	}
	if storage := n.replica.Load(); storage != nil {
		options.Storage = *storage
	}
	if n.viewerCopy != nil {
		options.ListUnservedCopies = n.viewerCopy.ListAwaitedShards
	}
	if n.router != nil {
		options.ListAvoidedNodes = n.router.ListAvoidedNodes
	}
	service := membership.Start(options)
	n.httpServer.AddRoutes(service.ListRoutes()...)
	n.hasAllRoutes.Store(true)
	n.addCloser(func() error { service.Close(); return nil })
	return nil
}

// checkReady returns nil once every role of the node has caught up.
func (n *node) checkReady() error {
	if n.meta.Cache().Current() == nil {
		return fmt.Errorf("%w: waiting for the cluster's metadata", httpapi.ErrStarting)
	}
	if !n.hasAllRoutes.Load() {
		return fmt.Errorf("%w: loading the data directory", httpapi.ErrStarting)
	}
	if err := n.meta.CheckClusterID(); err != nil {
		return err
	}
	if err := checkRegion(n.config.Self, n.meta.Cache().Current().Map); err != nil {
		return err
	}
	if storage := n.replica.Load(); storage != nil {
		if err := (*storage).Ready(); err != nil {
			return err
		}
	}
	if n.router != nil {
		return n.router.Ready()
	}
	return nil
}

// checkRegion returns an error if self can never hold a shard of layout.
func checkRegion(self shardmap.Node, layout *shardmap.Map) error {
	if self.ServesReads() && !slices.Contains(layout.Regions, self.Region) {
		return fmt.Errorf("node %s is in region %q, but the cluster's regions are fixed as %q", self.ID, self.Region, layout.Regions)
	}
	return nil
}
