// Package storage performs the disk work of a replication.Machine on a log and a store.
// It starts no goroutine and reads no clock, so the server and the simulation both run it.
package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/storagenode/packcache"
)

// scanFactor bounds the bytes that one read scans after its first entry, as a multiple of the bytes that it may return.
const scanFactor = 8

// scannedBytesPerYield is about 200 µs of reading the log.
const scannedBytesPerYield = 64 << 10

// Store is the merged state of a node's shards. InstallSnapshot and DropShard are atomic and durable.
type Store interface {
	Apply(entries []stream.Entry) error
	ApplyPacks(sources []pack.Pack, yield func()) error
	Applied(shard.ID) stream.Vector
	InstallSnapshot(shard.ID, io.Reader) (stream.Vector, error)
	DropShard(shard.ID) error
	Reclaim(id shard.ID, horizon time.Time) error
	Horizon(shard.ID) time.Time
	Close() error
}

// ApplyFunc applies runs to a store, keeping the order within each stream.
type ApplyFunc func(Store, []replication.Run) error

// Storage is a node's log and store. It is safe for concurrent use.
type Storage struct {
	options Options
	log     *wal.Log
	store   Store
	packs   *packcache.Cache

	unmergedMutex sync.Mutex // Held while a file of unmerged ops is read or written.
}

// Log makes a batch's record durable. After an error the node must stop.
func (s *Storage) Log(batch *replication.Batch) (err error) {
	if batch.StartsSegment {
		err = s.log.Rotate()
	}
	if err == nil && len(batch.Record) > 0 {
		batch.Location, err = s.log.Append(batch.Record)
	}
	return err
}

// Execute performs a committed batch on the store. After an error the node must stop.
func (s *Storage) Execute(batch *replication.Batch, apply ApplyFunc) error {
	if err := apply(s.store, batch.Runs); err != nil {
		return fmt.Errorf("apply entries: %w", err)
	}
	for _, reclaim := range batch.Reclaims {
		if err := s.store.Reclaim(reclaim.Shard, reclaim.Horizon); err != nil {
			return fmt.Errorf("reclaim shard %d: %w", reclaim.Shard, err)
		}
	}
	for _, snapshot := range batch.Installs {
		if err := s.installSnapshot(snapshot, apply); err != nil {
			return fmt.Errorf("install snapshot of shard %d from %s: %w", snapshot.Shard, snapshot.From, err)
		}
	}
	for _, id := range batch.Drops {
		if err := s.store.DropShard(id); err != nil {
			return fmt.Errorf("drop shard %d: %w", id, err)
		}
	}
	return nil
}

// Truncate deletes the log segments before the TruncateBefore of an executed batch.
func (s *Storage) Truncate(keep wal.Location) error { return s.log.Truncate(keep) }

func (s *Storage) installSnapshot(snapshot *replication.Snapshot, apply ApplyFunc) error {
	_, err := s.store.InstallSnapshot(snapshot.Shard, snapshot.Data)
	if err := errors.Join(err, snapshot.Data.Close()); err != nil {
		return err
	}
	return s.replay(&snapshot.Replay, apply)
}

// replay applies the entries that a plan selects.
func (s *Storage) replay(plan *replication.ReadPlan, apply ApplyFunc) error {
	for !plan.IsComplete() {
		runs, err := s.Read(plan)
		if err != nil {
			return err
		}
		if len(runs) == 0 {
			return &wal.CorruptionError{Location: plan.From, Reason: "the log ends before its committed entries"}
		}
		if err := apply(s.store, runs); err != nil {
			return fmt.Errorf("replay the log: %w", err)
		}
	}
	return nil
}

// Read returns the next entries of a plan, about FetchSize bytes of them.
func (s *Storage) Read(plan *replication.ReadPlan) ([]replication.Run, error) {
	if plan.IsComplete() {
		return nil, nil
	}
	var decodeErr error
	collectedSize, scannedSize, sliceSize, limit := 0, 0, 0, plan.Size
	err := s.log.Scan(plan.From, func(location wal.Location, record []byte) bool {
		sliceSize += len(record)
		if sliceSize >= scannedBytesPerYield {
			sliceSize = 0
			s.options.Yield()
		}
		var size int
		size, decodeErr = plan.Collect(record)
		plan.From, collectedSize = location, collectedSize+size
		if collectedSize > 0 {
			scannedSize += len(record)
		}
		isWithinLimits := collectedSize < limit && scannedSize < scanFactor*limit
		return decodeErr == nil && !plan.IsComplete() && isWithinLimits
	})
	return plan.TakeCollected(), errors.Join(err, decodeErr)
}

// LogSize returns the size of the log in bytes.
func (s *Storage) LogSize() int64 { return s.log.Size() }

// Close closes the log and the store.
func (s *Storage) Close() (err error) {
	if s.log != nil {
		err = s.log.Close()
	}
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	return err
}
