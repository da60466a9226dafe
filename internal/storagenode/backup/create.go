package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Create copies every shard of a running cluster to options.Directory. Each shard is copied as of
// one instant from one full replica, and read back to check it.
func Create(ctx context.Context, options Options) (*Manifest, error) {
	if _, err := os.Stat(filepath.Join(options.Directory, manifestName)); err == nil {
		return nil, fmt.Errorf("%s already holds a backup", options.Directory)
	}
	source, err := connectCluster(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer source.closeClients()
	if err := durable.CreateDirectory(vfs.Default, options.Directory); err != nil {
		return nil, err
	}
	manifest := &Manifest{FormatVersion: formatVersion, StartedAt: time.Now().UTC(), Shards: make([]ShardFile, len(source.replicas))}
	err = options.runForEachShard(ctx, "Copying", len(manifest.Shards), func(ctx context.Context, id shard.ID) error {
		err := options.retryStep(ctx, func() (err error) {
			for _, node := range source.replicas[id] {
				err = downloadShard(ctx, &options, node, id)
				if !isRetryable(err) {
					break
				}
			}
			return err
		})
		if err == nil {
			manifest.Shards[id], _, err = inspectFile(options.Directory, id, manifest.StartedAt)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return manifest, writeManifest(options.Directory, manifest)
}

func downloadShard(ctx context.Context, options *Options, node storageNode, id shard.ID) (err error) {
	file, err := os.OpenFile(getShardPath(options.Directory, id), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for call := (request{Shard: id, TransferID: rand.Text(), AllowStale: options.AllowStale}); ; {
		var next chunk
		if err := node.callEndpoint(ctx, downloadPath, &call, &next); err != nil {
			return err
		}
		if _, err := file.Write(next.Data); err != nil {
			return err
		}
		call.Offset += int64(len(next.Data))
		if next.IsLast {
			return file.Sync()
		}
	}
}
