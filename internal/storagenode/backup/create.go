package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const maxCopyRounds = 4

// Create copies every shard of a running cluster to options.Location. Each shard is copied as of
// one instant from one full replica, and read back to check it.
func Create(ctx context.Context, options Options) (manifest *Manifest, err error) {
	target, err := openLocation(ctx, &options)
	if err != nil {
		return nil, err
	}
	source, err := connectCluster(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer source.closeClients()
	unlock, err := lockIncomplete(ctx, target)
	if err != nil {
		return nil, err
	}
	defer func() { unlock(err == nil) }()
	manifest = &Manifest{FormatVersion: formatVersion, StartedAt: time.Now().UTC(), Shards: make([]ShardFile, len(source.replicas))}
	// A restore has one catalog, so a shard that still has a collection which another has deleted is copied again.
	lastDeletions, requiredDeletion := make([]uint64, len(manifest.Shards)), uint64(math.MaxUint64)
	for roundCount := 0; slices.Min(lastDeletions) < requiredDeletion; roundCount++ {
		if roundCount == maxCopyRounds {
			return nil, fmt.Errorf("after %d copies, the shards still differ in which collections are deleted; run the backup again", maxCopyRounds)
		}
		err = options.runForEachShard(ctx, "Copying", len(manifest.Shards), func(ctx context.Context, id shard.ID) (err error) {
			if lastDeletions[id] < requiredDeletion {
				lastDeletions[id], err = source.copyShard(ctx, &options, target, manifest, id)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		requiredDeletion = slices.Max(lastDeletions)
	}
	if err := options.retryStep(ctx, func() error { return writeManifest(ctx, target, manifest) }); err != nil {
		return nil, err
	}
	return manifest, nil
}

// copyShard adds a shard to manifest, and returns the schema.Catalog.FindLastDeletion of its file.
func (c *cluster) copyShard(ctx context.Context, options *Options, target location, manifest *Manifest, id shard.ID) (lastDeletion uint64, _ error) {
	err := options.retryStep(ctx, func() error {
		var failures []error
		for _, node := range c.listSources(id) {
			err := target.writeFile(ctx, getShardName(id), func(output io.Writer) error { return downloadShard(ctx, options, node, id, output) })
			if !isRetryable(err) || isConflict(err) {
				return err
			}
			failures = append(failures, err)
		}
		return joinReplicaFailures(failures)
	})
	if err != nil {
		return 0, err
	}
	file, summary, err := inspectFile(ctx, target, id, manifest.StartedAt)
	if err != nil {
		return 0, err
	}
	manifest.Shards[id] = file
	return summary.Catalog.FindLastDeletion(), nil
}

// joinReplicaFailures prefers the refusals of replicas that answered, since those name a remedy, such as --allow-stale.
func joinReplicaFailures(failures []error) error {
	refusals := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return client.GetCode(err) == "" })
	if len(refusals) == 0 || len(refusals) == len(failures) {
		return errors.Join(failures...)
	}
	return fmt.Errorf("%d of its %d replicas did not answer, and the others refused:\n%w", len(failures)-len(refusals), len(failures), errors.Join(refusals...))
}

// listSources returns the full replicas of a shard. Those whose last call had no response come last, since each attempt may wait for a timeout.
func (c *cluster) listSources(id shard.ID) []storageNode {
	var responsive, silent []storageNode
	for _, node := range c.replicas[id] {
		if node.isSilent.Load() {
			silent = append(silent, node)
		} else {
			responsive = append(responsive, node)
		}
	}
	return append(responsive, silent...)
}

func downloadShard(ctx context.Context, options *Options, node storageNode, id shard.ID, output io.Writer) error {
	if err := node.probeIfSilent(ctx); err != nil {
		return err
	}
	for call := (request{Shard: id, TransferID: rand.Text(), AllowStale: options.AllowStale}); ; {
		var next chunk
		if err := node.callEndpoint(ctx, downloadPath, &call, &next); err != nil {
			return err
		}
		if _, err := output.Write(next.Data); err != nil {
			return err
		}
		call.Offset += int64(len(next.Data))
		if next.IsLast {
			return nil
		}
	}
}
