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
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/gofrs/flock"
)

const (
	manifestName  = "manifest.json"
	lockName      = "lock"
	formatVersion = 1
)

// Manifest describes a backup. It is written last, so a directory without one is incomplete.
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

func getShardPath(directory string, id shard.ID) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%04d.snapshot", id))
}

// lockDirectory excludes other backups from a directory that holds no complete one. Closing the result ends that.
func lockDirectory(directory string) (io.Closer, error) {
	checkIncomplete := func() error {
		if _, err := os.Stat(filepath.Join(directory, manifestName)); err == nil {
			return fmt.Errorf("%s already holds a backup", directory)
		}
		return nil
	}
	if err := errors.Join(checkIncomplete(), durable.CreateDirectory(vfs.Default, directory)); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	if !isLocked {
		return nil, fmt.Errorf("another backup is writing to %s", directory)
	}
	if err := checkIncomplete(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func writeManifest(directory string, manifest *Manifest) error {
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.SyncDirectory(vfs.Default, directory); err != nil { // The snapshots are durable before the manifest.
		return err
	}
	return durable.WriteFile(filepath.Join(directory, manifestName), append(encoded, '\n'), 0o600)
}

func readManifest(directory string) (*Manifest, error) {
	path, manifest := filepath.Join(directory, manifestName), &Manifest{}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, manifest)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s, so it is not a complete backup", directory, manifestName)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case manifest.FormatVersion != formatVersion:
		return nil, fmt.Errorf("%s has format_version %d; this binary reads version %d", path, manifest.FormatVersion, formatVersion)
	case len(manifest.Shards) < 1 || len(manifest.Shards) > shard.MaxCount:
		return nil, fmt.Errorf("%s lists %d shards; expected 1 to %d", path, len(manifest.Shards), shard.MaxCount)
	}
	return manifest, nil
}

// inspectFile reads and checks the whole snapshot of one shard.
func inspectFile(directory string, id shard.ID, asOf time.Time) (ShardFile, store.SnapshotSummary, error) {
	file, err := os.Open(getShardPath(directory, id))
	if err != nil {
		return ShardFile{}, store.SnapshotSummary{}, err
	}
	defer file.Close()
	hash := sha256.New()
	summary, err := store.InspectSnapshot(id, io.TeeReader(file, hash), asOf)
	if err == nil {
		_, err = io.Copy(hash, file)
	}
	if err != nil {
		return ShardFile{}, summary, fmt.Errorf("%s is damaged: %w", file.Name(), err)
	}
	size, err := file.Seek(0, io.SeekCurrent)
	return ShardFile{SizeBytes: size, SHA256: hex.EncodeToString(hash.Sum(nil)), EntityCount: summary.EntityCount}, summary, err
}

// verifiedBackup is a backup whose files match its manifest.
type verifiedBackup struct {
	*Manifest
	summaries []store.SnapshotSummary // Indexed by shard.
}

func verifyDirectory(ctx context.Context, options *Options, asOf time.Time) (verified verifiedBackup, err error) {
	verified.Manifest, err = readManifest(options.Directory)
	if err != nil {
		return verified, err
	}
	verified.summaries = make([]store.SnapshotSummary, len(verified.Shards))
	return verified, options.runForEachShard(ctx, "Verifying", len(verified.Shards), func(_ context.Context, id shard.ID) error {
		actual, summary, err := inspectFile(options.Directory, id, asOf)
		switch expected, path := verified.Shards[id], getShardPath(options.Directory, id); {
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

// Verify checks every record of the backup in options.Directory. It needs no cluster.
func Verify(ctx context.Context, options Options) (*Manifest, error) {
	verified, err := verifyDirectory(ctx, &options, time.Now())
	return verified.Manifest, err
}
