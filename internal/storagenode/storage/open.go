package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/storagenode/packcache"
)

// The entries of Options.Directory.
const (
	logDirectory   = "log"
	storeDirectory = "store"
	packDirectory  = "packs"
	// While quarantineDirectory exists, the log and the store are corrupt and must move into it.
	// It is then renamed, and kept for the operator.
	quarantineDirectory = "corrupt"
)

// Options configures Open.
type Options struct {
	FS             vfs.FS
	Directory      string
	SegmentSize    int64
	Machine        replication.Options
	Map            *shardmap.Map
	CatalogVersion uint64
	OpenStore      func(directory string) (Store, error)
	// CheckLog, if not nil, can refuse the log after OpenStore, before the Machine has any input but the log.
	CheckLog func(directory string, machine *replication.Machine) error
	// ErrStoreCorrupt is the error by which the store reports damaged data.
	ErrStoreCorrupt error
	// Apply replays the log.
	Apply ApplyFunc
	// Yield is called between slices of reading and packing a backlog.
	Yield  func()
	Logger *slog.Logger
}

// Open recovers a node's storage and the Machine that describes it. If the data is corrupt,
// Open moves it aside and starts empty, so that the replicas rebuild from their peers.
func Open(options Options) (*Storage, *replication.Machine, error) {
	for isRetry := false; ; isRetry = true {
		storage := &Storage{options: options}
		machine, err := storage.recover()
		if err == nil {
			return storage, machine, nil
		}
		err = errors.Join(err, storage.Close())
		if isRetry || !storage.isCorruption(err) {
			return nil, nil, err
		}
		if quarantineErr := storage.QuarantineIfCorrupt(err); quarantineErr != nil {
			return nil, nil, errors.Join(err, quarantineErr)
		}
	}
}

func (s *Storage) recover() (machine *replication.Machine, err error) {
	options := s.options
	if err := s.finishQuarantine(); err != nil {
		return nil, fmt.Errorf("move corrupt data aside: %w", err)
	}
	machine = replication.New(options.Machine)
	s.log, err = wal.Open(wal.Options{FS: options.FS, Directory: s.getPath(logDirectory), SegmentSize: options.SegmentSize}, machine.Recover)
	if err != nil {
		return nil, err
	}
	if err := machine.CheckLogOwner(options.Map); err != nil {
		return nil, err
	}
	store, err := options.OpenStore(s.getPath(storeDirectory))
	if err != nil {
		return nil, err
	}
	s.store = store
	if options.CheckLog != nil {
		if err := options.CheckLog(s.getPath(logDirectory), machine); err != nil {
			return nil, err
		}
	}
	s.packs, err = packcache.Open(options.FS, s.getPath(packDirectory))
	if err != nil {
		return nil, err
	}
	for id := range shard.ID(len(options.Map.Shards)) {
		machine.RecoverApplied(id, store.Applied(id))
	}
	machine.Configure(options.Map, options.CatalogVersion)
	for id := range shard.ID(len(options.Map.Shards)) {
		machine.RecordHorizon(id, store.Horizon(id))
	}
	plan, err := machine.PlanRecovery()
	if err != nil {
		return nil, err
	}
	return machine, s.replay(plan, options.Apply)
}

func (s *Storage) isCorruption(err error) bool {
	_, isLogCorrupt := errors.AsType[*wal.CorruptionError](err)
	return isLogCorrupt || errors.Is(err, replication.ErrStoreBehindLog) || errors.Is(err, s.options.ErrStoreCorrupt)
}

// QuarantineIfCorrupt makes the next Open start empty if err reports corruption.
func (s *Storage) QuarantineIfCorrupt(err error) error {
	if !s.isCorruption(err) {
		return nil
	}
	s.options.Logger.Error("data is corrupt; the node will move it aside and rebuild from its peers", "error", err, "directory", s.options.Directory)
	return durable.CreateDirectory(s.options.FS, s.getPath(quarantineDirectory))
}

func (s *Storage) finishQuarantine() error {
	fileSystem, quarantine := s.options.FS, s.getPath(quarantineDirectory)
	if _, err := fileSystem.Stat(quarantine); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range []string{logDirectory, storeDirectory} {
		if err := fileSystem.Rename(s.getPath(name), fileSystem.PathJoin(quarantine, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// A power loss must not undo only one of these renames once quarantineDirectory is gone.
	if err := errors.Join(durable.SyncDirectory(fileSystem, quarantine), durable.SyncDirectory(fileSystem, s.options.Directory)); err != nil {
		return err
	}
	// Opening the log fsyncs this directory, and so the last rename, before any new data is written.
	return fileSystem.Rename(quarantine, fmt.Sprintf("%s-%016x", quarantine, s.options.Machine.Random()))
}

func (s *Storage) getPath(name string) string {
	return s.options.FS.PathJoin(s.options.Directory, name)
}
