package store

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/base/durable"
)

// maxOpenTables is Pebble's default.
const maxOpenTables = 1000

// The caller's log already makes writes durable, so Pebble's own log and memtable would write everything twice more.
// tableStore therefore opens Pebble without them, and changes it only by ingesting sorted tables from the staging directory.
type tableStore struct {
	*storeState
	collectionSet *collectionSet

	database       *pebble.DB
	databaseConfig *pebble.Options
	compactions    *compactionScheduler
	stagingCount   atomic.Uint64
	manifestCount  atomic.Uint64 // Of those that Pebble has created since Open.
}

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", codec.ErrMalformed, fmt.Sprintf(format, arguments...))
}

func (t *tableStore) newDatabaseConfig() *pebble.Options {
	logger := pebbleLogger{t.options.Logger}
	config := &pebble.Options{
		FS:                         fileSystem{t.options.FS, t},
		FormatMajorVersion:         pebble.FormatValueSeparation,
		DisableWAL:                 true,
		MemTableSize:               256 << 10, // Nothing is written to it.
		CacheSize:                  t.options.BlockCacheBytes,
		Merger:                     &pebble.Merger{Name: "feeddb", Merge: newValueMerger},
		Logger:                     logger,
		MaxManifestFileSize:        1,                  // See replaceManifest.
		L0CompactionThreshold:      2 * usualSublevels, // See compactionDelay.
		LBaseMaxBytes:              4 * t.options.WriteBufferBytes,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) },
		EventListener: &pebble.EventListener{
			// The default handler ends the process, which would then meet the same block after a restart.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = t.recordFailure(newMalformedError("%s: %v", info.Path, info.Details))
			},
			ManifestCreated: t.removeEarlierManifests,
			BackgroundError: func(err error) { logger.Errorf("background error: %v", err) },
		},
	}
	config.MaxOpenFiles = min(maxOpenTables, descriptors.CountAvailableForTables())
	config.Experimental.ReadSamplingMultiplier = -1 // Reads trigger no compactions.
	config.BlockPropertyCollectors = append(config.BlockPropertyCollectors, newFirstKeyCollector)
	config.TargetFileSizes[0] = t.options.WriteBufferBytes / 4
	config.Levels[0] = pebble.LevelOptions{
		BlockSize:      8 << 10,
		IndexBlockSize: 64 << 10,
		Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	// Row blocks are quicker to write than columnar ones, and the store mostly writes.
	config.Experimental.EnableColumnarBlocks = func() bool { return false }
	config.EnsureDefaults()
	return config
}

func (t *tableStore) openDatabase() (err error) {
	disk, directory := t.options.FS, t.joinPath("pebble")
	if err := durable.CreateDirectory(disk, directory); err != nil {
		return err
	}
	t.databaseConfig, t.compactions = t.newDatabaseConfig(), newCompactionScheduler()
	t.databaseConfig.Experimental.CompactionScheduler = t.compactions
	t.databaseConfig.Lock, err = pebble.LockDirectory(directory, disk)
	if err != nil {
		return fmt.Errorf("lock the directory: %w", err)
	}
	if err := t.openLockedDatabase(directory); err != nil {
		return errors.Join(err, t.databaseConfig.Lock.Close())
	}
	return nil
}

func (t *tableStore) openLockedDatabase(directory string) (err error) {
	disk, staging := t.options.FS, t.joinPath(stagingDirectory)
	if _, err := pebble.Peek(directory, disk); err != nil { // Refuses the format of a newer Pebble.
		return err
	}
	if err := errors.Join(disk.RemoveAll(staging), disk.MkdirAll(staging, 0o700), t.checkFreeSpace(), t.removeOptionsFiles(directory)); err != nil {
		return err
	}
	t.database, err = pebble.Open(directory, t.databaseConfig)
	if err != nil && t.isDamaged(directory, err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// appendStoredValue appends the value of key, or nothing if there is none.
func appendStoredValue(buffer []byte, reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, nil
	}
	if err != nil {
		return buffer, fmt.Errorf("read key %x: %w", key, err)
	}
	return append(buffer, value...), closer.Close()
}

// recordVisitor receives one record. Its arguments are valid during the call.
type recordVisitor func(key, value []byte) error

// errStopScan is returned by a recordVisitor to end a scan without an error.
var errStopScan = errors.New("stop the scan")

// scanRecords calls visit for each record within bounds.
func (s *storeState) scanRecords(reader pebble.Reader, bounds *pebble.IterOptions, visit recordVisitor) error {
	iterator, err := reader.NewIter(bounds)
	if err != nil {
		return s.recordFailure(err)
	}
	return s.drainIterator(iterator, visit)
}

// drainIterator is scanRecords for an open iterator, which it closes.
func (s *storeState) drainIterator(iterator *pebble.Iterator, visit recordVisitor) (err error) {
	var yielder recordYielder
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		value, valueErr := iterator.ValueAndErr()
		err = errors.Join(s.recordFailure(valueErr), s.Err())
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		yielder.countRecord(len(value))
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, s.recordFailure(iterator.Close()))
}

// recordYielder makes a long loop yield the processor about every 200 µs. The Go scheduler would
// preempt it only after 10 ms, and a query might wait for that long.
type recordYielder struct{ cost int }

func (p *recordYielder) countRecord(sizeBytes int) {
	const recordCost, costPerYield = 128, 96 << 10
	p.cost += recordCost + sizeBytes
	if p.cost >= costPerYield {
		p.cost = 0
		concurrency.Yield()
	}
}

// pebbleLogger adapts slog to Pebble.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a failed write or sync of Pebble's manifest, or a violated invariant.
// Pebble requires that it does not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}
