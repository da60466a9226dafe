package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Restore loads the backup in options.Directory into a running cluster that has the same shard
// count and no data. It returns once every full replica has the digest of its shard's file.
// An interrupted restore can be run again.
func Restore(ctx context.Context, options Options) (*Manifest, error) {
	target, err := connectCluster(ctx, &options)
	if err != nil {
		return nil, err
	}
	defer target.closeClients()
	source, err := verifyDirectory(ctx, &options)
	if err != nil {
		return nil, err
	}
	shardCount := len(source.Shards)
	if shardCount != len(target.replicas) {
		return nil, fmt.Errorf("the backup has %d shards, but the cluster has %d", shardCount, len(target.replicas))
	}
	newest := slices.MaxFunc(source.summaries, func(a, b store.SnapshotSummary) int { return cmp.Compare(a.Catalog.Version, b.Catalog.Version) })
	if err := target.createCollections(ctx, newest.Catalog); err != nil {
		return nil, err
	}
	if err := target.deletePlaceholders(ctx, newest.Catalog); err != nil {
		return nil, err
	}
	err = options.runForEachShard(ctx, "Uploading", shardCount, func(ctx context.Context, id shard.ID) error {
		return options.retryStep(ctx, func() error { return uploadShard(ctx, options.Directory, target.replicas[id][0], id) })
	})
	if err != nil {
		return nil, err
	}
	return source.Manifest, options.runForEachShard(ctx, "Comparing digests", shardCount, func(ctx context.Context, id shard.ID) error {
		return options.retryStep(ctx, func() error { return source.compareDigests(ctx, target.replicas[id], id) })
	})
}

func (c *cluster) createCollections(ctx context.Context, catalog *schema.Catalog) error {
	catalog = addPlaceholders(catalog)
	for _, name := range c.collectionNames {
		if catalog.FindCollection(name) == nil {
			return fmt.Errorf("the cluster has collection %q, which is not in the backup; a restore needs a new cluster", name)
		}
	}
	for _, collection := range catalog.Collections {
		definitions := listDefinitions(collection)
		for position, definition := range definitions {
			// After an interrupted restore, the collection may already be past an early definition.
			_, err := c.router.PutSchema(ctx, collection.Name, definition)
			if err != nil && (position == len(definitions)-1 || client.GetCode(err) != api.CodeSchemaConflict) {
				return fmt.Errorf("create collection %q: %w", collection.Name, err)
			}
		}
	}
	return nil
}

// addPlaceholders returns catalog with a collection in place of each deleted one, so that creating them in order gives each its id.
func addPlaceholders(catalog *schema.Catalog) *schema.Catalog {
	filled := &schema.Catalog{Collections: slices.Clone(catalog.Collections)}
	for id, collection := range filled.Collections {
		if collection.IsDeleted() {
			filled.Collections[id] = &schema.Collection{Name: formatPlaceholderName(collection), Fields: []schema.Field{{Name: "unused"}}}
		}
	}
	return filled
}

func formatPlaceholderName(deleted *schema.Collection) string {
	return fmt.Sprintf("_deleted-%d-%d", deleted.ID, deleted.ClearedVersion)
}

func (c *cluster) deletePlaceholders(ctx context.Context, catalog *schema.Catalog) error {
	for _, collection := range catalog.Collections {
		if !collection.IsDeleted() {
			continue
		}
		name := formatPlaceholderName(collection)
		if err := c.router.DeleteCollection(ctx, name); err != nil && client.GetCode(err) != api.CodeCollectionNotFound {
			return fmt.Errorf("delete the placeholder collection %q: %w", name, err)
		}
	}
	return nil
}

// listDefinitions returns a series of schemas that gives each field the id that it has in
// collection. One change numbers its new fields in the order of their names.
func listDefinitions(collection *schema.Collection) (definitions []api.Schema) {
	final := collection.Definition()
	final.Version = 0
	if retention := collection.Retention; retention != nil {
		final.Retention.MinCutoff = time.UnixMicro(retention.ComputeCutoff(time.UnixMicro(retention.ChangedAt).Add(schema.RetentionChangeDelay)))
	}
	fields := map[string]api.Field{}
	for id, field := range collection.Fields {
		if id > 0 && field.Name < collection.Fields[id-1].Name {
			definitions = append(definitions, api.Schema{Fields: maps.Clone(fields)})
		}
		fields[field.Name] = final.Fields[field.Name]
	}
	return append(definitions, final)
}

func uploadShard(ctx context.Context, directory string, node storageNode, id shard.ID) error {
	file, err := os.Open(getShardPath(directory, id))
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
	expected := hex.EncodeToString(b.summaries[id].Digest[:])
	for _, node := range replicas {
		var reply digestReply
		if err := node.callEndpoint(ctx, digestPath, &request{Shard: id, AsOf: b.asOf}, &reply); err != nil {
			return err
		}
		if reply.Digest != expected {
			return node.wrapError(fmt.Errorf("digest is %s, but the backup's is %s: the replica is behind, or the cluster has taken writes", reply.Digest, expected))
		}
	}
	return nil
}
