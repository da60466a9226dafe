package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"time"

	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	manifestName     = "manifest.json"
	maxManifestBytes = 16 << 20
	formatVersion    = 1
)

// Manifest describes a backup. It is written last, so a location without one is incomplete.
type Manifest struct {
	FormatVersion int         `json:"format_version"`
	StartedAt     time.Time   `json:"started_at"`
	Shards        []ShardFile `json:"shards"` // Indexed by shard.
}

// ShardFile describes the snapshot of one shard.
type ShardFile struct {
	SizeBytes   int64  `json:"size_bytes"`
	SHA256      string `json:"sha256"`
	EntityCount int    `json:"entity_count"`
}

// SumShards returns the number of visible entities and the size of all files.
func (m *Manifest) SumShards() (entityCount int, sizeBytes int64) {
	for _, file := range m.Shards {
		entityCount, sizeBytes = entityCount+file.EntityCount, sizeBytes+file.SizeBytes
	}
	return entityCount, sizeBytes
}

var shardNamePattern = regexp.MustCompile(`^shard-\d+\.snapshot$`)

func getShardName(id shard.ID) string { return fmt.Sprintf("shard-%04d.snapshot", id) }

// lockIncomplete locks a location that holds no complete backup.
func lockIncomplete(ctx context.Context, target location) (unlock func(isComplete bool), err error) {
	checkIncomplete := func() error {
		file, err := target.openFile(ctx, manifestName)
		if err == nil {
			return errors.Join(fmt.Errorf("%s already holds a backup", target), file.Close())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if err := checkIncomplete(); err != nil {
		return nil, err
	}
	if unlock, err = target.lock(ctx); err != nil {
		return nil, err
	}
	if err := checkIncomplete(); err != nil {
		unlock(false)
		return nil, err
	}
	return unlock, nil
}

func writeManifest(ctx context.Context, target location, manifest *Manifest) error {
	return target.writeFile(ctx, manifestName, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(manifest)
	})
}

func readManifest(ctx context.Context, source location) (*Manifest, error) {
	path, manifest := source.formatPath(manifestName), &Manifest{}
	file, err := source.openFile(ctx, manifestName)
	if err == nil {
		defer file.Close()
		var encoded []byte
		if encoded, err = io.ReadAll(io.LimitReader(file, maxManifestBytes)); err == nil {
			err = json.Unmarshal(encoded, manifest)
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s, so it is not a complete backup", source, manifestName)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case manifest.FormatVersion != formatVersion:
		return nil, fmt.Errorf("%s has format_version %d; this binary reads version %d", path, manifest.FormatVersion, formatVersion)
	case len(manifest.Shards) < 1 || len(manifest.Shards) > shard.MaxCount:
		return nil, fmt.Errorf("%s lists %d shards; expected 1 to %d", path, len(manifest.Shards), shard.MaxCount)
	}
	return manifest, nil
}

// meteredReader counts bytes, and keeps its source's failure, which says nothing about the file's content.
type meteredReader struct {
	source    io.Reader
	sizeBytes int64
	failure   error
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.sizeBytes += int64(count); err != nil && err != io.EOF {
		r.failure = err
	}
	return count, err
}

// inspectFile reads and checks the whole snapshot of one shard.
func inspectFile(ctx context.Context, source location, id shard.ID, asOf time.Time) (ShardFile, store.SnapshotSummary, error) {
	file, err := source.openFile(ctx, getShardName(id))
	if err != nil {
		return ShardFile{}, store.SnapshotSummary{}, err
	}
	defer file.Close()
	hash := sha256.New()
	reader := &meteredReader{source: io.TeeReader(file, hash)}
	summary, err := store.InspectSnapshot(id, reader, asOf)
	if err == nil {
		_, err = io.Copy(io.Discard, reader)
	}
	switch path := source.formatPath(getShardName(id)); {
	case reader.failure != nil:
		return ShardFile{}, summary, fmt.Errorf("read %s: %w", path, reader.failure)
	case err != nil:
		return ShardFile{}, summary, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return ShardFile{SizeBytes: reader.sizeBytes, SHA256: hex.EncodeToString(hash.Sum(nil)), EntityCount: summary.EntityCount}, summary, nil
}

// verifiedBackup is a backup whose files match its manifest.
type verifiedBackup struct {
	*Manifest
	location  location
	summaries []store.SnapshotSummary // Indexed by shard.
}

func verifyBackup(ctx context.Context, options *Options, source location, asOf time.Time) (verified verifiedBackup, err error) {
	verified.location = source
	if verified.Manifest, err = readManifest(ctx, verified.location); err != nil {
		return verified, err
	}
	verified.summaries = make([]store.SnapshotSummary, len(verified.Shards))
	return verified, options.runForEachShard(ctx, "Verifying", len(verified.Shards), func(ctx context.Context, id shard.ID) error {
		actual, summary, err := inspectFile(ctx, verified.location, id, asOf)
		switch expected, path := verified.Shards[id], verified.location.formatPath(getShardName(id)); {
		case err != nil:
			return err
		case actual.SHA256 != expected.SHA256:
			return fmt.Errorf("%s has SHA-256 %s, but %s lists %s", path, actual.SHA256, manifestName, expected.SHA256)
		case summary.ShardCount != len(verified.Shards):
			return fmt.Errorf("%s is one of %d shards, but %s lists %d", path, summary.ShardCount, manifestName, len(verified.Shards))
		}
		verified.Shards[id], verified.summaries[id] = actual, summary
		return nil
	})
}

// Verify checks every record of the backup in options.Location. It needs no cluster.
func Verify(ctx context.Context, options Options) (*Manifest, error) {
	source, err := openLocation(ctx, &options)
	if err != nil {
		return nil, err
	}
	verified, err := verifyBackup(ctx, &options, source, time.Now())
	return verified.Manifest, err
}
