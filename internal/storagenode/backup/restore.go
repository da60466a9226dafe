package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Restore loads the backup in options.Location into a running cluster that has the same shard
// count and no data. It returns once every full replica has the digest of its shard's file.
// An interrupted restore can be run again. A cluster with other schemas or data is refused before any change.
func Restore(ctx context.Context, options Options) (*Manifest, error) {
	files, err := openLocation(ctx, &options)
	if err != nil {
		return nil, err
	}
	for {
		if manifest, err := restoreToPlacement(ctx, options, files); !errors.Is(err, errPlacementChanged) {
			return manifest, err
		}
	}
}

// restoreToPlacement returns errPlacementChanged if a step fails after shards have moved.
func restoreToPlacement(ctx context.Context, options Options, files location) (*Manifest, error) {
	target, err := connectCluster(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer target.closeClients()
	options.beforeRetry = target.checkPlacement
	newestState, err := target.fetchNewestState(ctx, &options)
	if err != nil {
		return nil, err
	}
	source, err := verifyBackup(ctx, &options, files, newestState.Time)
	if err != nil {
		return nil, err
	}
	shardCount := len(source.Shards)
	if shardCount != len(target.replicas) {
		return nil, fmt.Errorf("the backup has %d shards, but the cluster has %d", shardCount, len(target.replicas))
	}
	plans, err := planSchemas(source.findNewestCatalog(), newestState.Catalog)
	if err != nil {
		return nil, err
	}
	var isDataMissing atomic.Bool
	err = options.runForEachShard(ctx, "Checking the cluster", shardCount, func(ctx context.Context, id shard.ID) error {
		return source.checkReplicas(ctx, &options, target.replicas[id], id, &isDataMissing)
	})
	if err == nil && isDataMissing.Load() {
		err = target.advanceRestore(ctx, &options, meta.RestoreStarted)
	}
	if err != nil {
		return nil, err
	}
	for _, plan := range plans {
		if err := plan.applyChanges(ctx, target.router); err != nil {
			return nil, err
		}
	}
	err = options.runForEachShard(ctx, "Uploading", shardCount, func(ctx context.Context, id shard.ID) error {
		return options.retryStep(ctx, func() error { return uploadShard(ctx, source.location, target.replicas[id][0], id) })
	})
	if err != nil {
		return nil, err
	}
	err = options.runForEachShard(ctx, "Comparing digests", shardCount, func(ctx context.Context, id shard.ID) error {
		return options.retryStep(ctx, func() error { return source.compareDigests(ctx, target.replicas[id], id) })
	})
	if err != nil {
		return nil, err
	}
	return source.Manifest, target.advanceRestore(ctx, &options, meta.RestoreFinished)
}

func (c *cluster) advanceRestore(ctx context.Context, options *Options, stage meta.RestoreStage) error {
	return options.retryStep(ctx, func() error {
		return c.replicas[0][0].callEndpoint(ctx, uploadPath, &request{RestoreStage: stage}, nil)
	})
}

func (b *verifiedBackup) findNewestCatalog() *schema.Catalog {
	return slices.MaxFunc(b.summaries, func(a, b store.SnapshotSummary) int { return cmp.Compare(a.Catalog.Version, b.Catalog.Version) }).Catalog
}

func (n storageNode) fetchState(ctx context.Context, options *Options, call request) (state stateReply, _ error) {
	err := options.retryStep(ctx, func() error { return n.callEndpoint(ctx, statePath, &call, &state) })
	return state, err
}

// fetchNewestState returns the state, with its catalog, of that replica of shard 0 which has the newest catalog.
func (c *cluster) fetchNewestState(ctx context.Context, options *Options) (newest stateReply, _ error) {
	for _, node := range c.replicas[0] {
		state, err := node.fetchState(ctx, options, request{WithCatalog: true})
		if err != nil {
			return newest, err
		}
		if newest.Catalog == nil || state.Catalog.Version > newest.Catalog.Version {
			newest = state
		}
	}
	return newest, nil
}

// checkReplicas fails unless each replica is empty or holds exactly the shard's file. It sets isDataMissing if one lacks the file's data.
func (b *verifiedBackup) checkReplicas(ctx context.Context, options *Options, replicas []storageNode, id shard.ID, isDataMissing *atomic.Bool) error {
	for _, node := range replicas {
		state, err := node.fetchState(ctx, options, request{Shard: id})
		if err != nil {
			return err
		}
		actual, expected := stream.ReadVector(codec.NewReader(state.Applied)), b.summaries[id].Applied
		if isEmpty := (stream.Vector{}).Covers(actual); !isEmpty && !(actual.Covers(expected) && expected.Covers(actual)) {
			return fmt.Errorf("node %s already holds other data; %w", node.id, errNeedsNewCluster)
		}
		if !actual.Covers(expected) {
			isDataMissing.Store(true)
		}
	}
	return nil
}

func uploadShard(ctx context.Context, source location, node storageNode, id shard.ID) error {
	file, err := source.openFile(ctx, getShardName(id))
	if err != nil {
		return err
	}
	defer file.Close()
	for call := (request{Shard: id, TransferID: rand.Text()}); err == nil && !call.Chunk.IsLast; call.Offset += int64(len(call.Chunk.Data)) {
		call.Chunk, err = readChunk(file)
		if err == nil {
			err = node.callEndpoint(ctx, uploadPath, &call, nil)
		}
	}
	return err
}

func (b *verifiedBackup) compareDigests(ctx context.Context, replicas []storageNode, id shard.ID) error {
	digest := b.summaries[id].ComputeDigest(b.findNewestCatalog())
	expected := hex.EncodeToString(digest[:])
	for _, node := range replicas {
		var reply digestReply
		if err := node.callEndpoint(ctx, digestPath, &request{Shard: id, AsOf: b.summaries[id].AsOf}, &reply); err != nil {
			return err
		}
		if reply.Digest != expected {
			return node.wrapError(fmt.Errorf("digest is %s, but the backup's is %s: the replica is behind, or the cluster has taken writes", reply.Digest, expected))
		}
	}
	return nil
}
