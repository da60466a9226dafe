package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	savedIndexDirectory = "index"
	imageName           = "image"

	// defaultMinSavedEntities take about 10 s of processor time to index. A smaller store saves no index.
	defaultMinSavedEntities = 2_000_000
	// A new image is due once the cost of the deltas is one part in imageCostDivisor of the number of entities,
	// and at least half of defaultMinSavedEntities, which a start replays in about 2 s of processor time.
	imageCostDivisor = 16
	// The pause after a save is savePauseFactor times its duration, and at least minSavePause. That also follows a discard.
	// A save that the throttle has slowed has spread its cost already, so the pause ends once images average meanSaveBytesPerSecond.
	meanSaveBytesPerSecond = 16 << 20
	savePauseFactor        = 4
	minSavePause           = 15 * time.Second
	// A flood of writes has ended once the deltas of the last floodWindow, which holds a checkpoint, have under a quarter of the due cost.
	floodWindow = 50 * time.Second
	// A store that gains minImportRate entities a second over an importSampleInterval is importing, and saves no image for importPause.
	// At about that rate, the next image is due as soon as one is complete. The memory limit ends every such growth.
	minImportRate        = 20_000
	importSampleInterval = 10 * time.Second
	importPause          = 3 * importSampleInterval
	// The files are discarded once the disk's headroom is below one part in headroomDivisor of their size.
	headroomDivisor = 8
)

var (
	errDiscarded      = errors.New("the saved indexes were discarded")
	errLacksDiskSpace = errors.New("the disk has too little space below its data limit")
)

// savedIndexes keeps the indexes on disk, because rebuilding those of 60 million entities takes minutes.
//
// An image is a copy of the indexes that is written while they change, so it may be wrong about any entity that was
// written after its start. From that start on, every checkpoint therefore writes a delta with the indexed values of the
// entities that it saves. An image becomes valid with the first checkpoint after its end:
//
//	checkpoints   --c----c----c----c----c----c----c----c-->
//	image              [==========]
//	deltas               1    2    3    4    5    6    7       A start loads the image and replays 1 to 7. It needs 1 to 3.
//
// Each delta names the stored state of its shards before and after it, and a start uses the files only if those lead to the
// states that Pebble holds. So nothing depends on a write or a removal of these files being durable, and a change that
// no delta describes, such as a new snapshot, only has to discard them. docs/formats/saved-index.md gives the format.
type savedIndexes struct {
	store       *Store
	saveMutex   sync.Mutex             // Held during a save. It precedes catalogMutex.
	series      atomic.Pointer[series] // Nil while there are no files. Stored under checkpointMutex.
	isSaving    atomic.Bool
	whileSaving func() // If a test sets it, it runs between the steps of writing an image. Guarded by saveMutex.
	// The size of the files of series, and that of the image that is being written.
	sizeBytes, stagedBytes atomic.Int64
	nextSaveAt             atomic.Int64 // Nanoseconds since processStart.
	lastSample             sizeSample   // Guarded by saveMutex.
}

type sizeSample struct {
	entityCount int
	takenAt     time.Time
}

// series is an unbroken sequence of deltas, and the image that the last ones follow. checkpointer.checkpointMutex guards it.
type series struct {
	id         uint64
	firstDelta int          // The number of deltas[0].
	deltas     []deltaUsage // Including those from before the start of an image that is being written.
	image      *imageUsage  // Nil during the first save.
}

type deltaUsage struct {
	sizeBytes int64
	cost      int       // The time of replaying it, in units of one entity's values.
	writtenAt time.Time // Zero for a delta from before the start.
}

type imageUsage struct {
	sizeBytes      int64
	catalogVersion uint64
	purgeCounts    []uint64 // By shard. The image has nothing of that many purges.
}

func (s *series) getNextDelta() int { return s.firstDelta + len(s.deltas) }

func (s *series) hasImageOf(catalog *schema.Catalog) bool {
	return s.image != nil && s.image.catalogVersion == catalog.Version
}

func (s *series) sumUsage() (sizeBytes int64, cost int) {
	for _, delta := range s.deltas {
		sizeBytes, cost = sizeBytes+delta.sizeBytes, cost+delta.cost
	}
	if s.image != nil {
		sizeBytes += s.image.sizeBytes
	}
	return sizeBytes, cost
}

// followsFlood reports whether an import, or the like, has left far more deltas than dueCost and has ended. The pause
// between saves limits their share of a flood. After one it would only keep a restart slow.
func (s *series) followsFlood(dueCost int, now time.Time) bool {
	totalCost, recentCost := 0, 0
	for _, delta := range s.deltas {
		if totalCost += delta.cost; now.Sub(delta.writtenAt) < floodWindow {
			recentCost += delta.cost
		}
	}
	return totalCost > 2*dueCost && recentCost < dueCost/4
}

func (x *savedIndexes) joinPath(name string) string {
	return x.store.joinPath(savedIndexDirectory, name)
}

func formatDeltaName(number int) string { return fmt.Sprintf("delta-%d", number) }

func (x *savedIndexes) measureDiskBytes() int64 { return x.sizeBytes.Load() + x.stagedBytes.Load() }

// isDiskMeasured is false while the caller of Open is still starting.
func (x *savedIndexes) isDiskMeasured() bool { return x.getDiskHeadroom() != UnmeasuredDiskHeadroom }

func (x *savedIndexes) getDiskHeadroom() int64 {
	options := &x.store.options
	if options.GetDiskHeadroom != nil {
		return options.GetDiskHeadroom()
	}
	if space, err := options.FS.GetDiskUsage(options.Directory); err == nil {
		return int64(space.AvailBytes / 2)
	}
	return math.MaxInt64 / 2 // The file system is in memory.
}

// crowdsOutData reports whether the files must go, so that the data can use their space.
func (x *savedIndexes) crowdsOutData() bool {
	return x.getDiskHeadroom() < x.measureDiskBytes()/headroomDivisor
}

func (x *savedIndexes) postponeSave(pause time.Duration) {
	x.nextSaveAt.Store(int64(time.Since(processStart) + max(pause, minSavePause)))
}

// postponeSaveDuringImport requires that the caller holds saveMutex.
func (x *savedIndexes) postponeSaveDuringImport(current sizeSample) {
	elapsed := current.takenAt.Sub(x.lastSample.takenAt)
	if elapsed < importSampleInterval {
		return
	}
	if float64(current.entityCount-x.lastSample.entityCount) >= minImportRate*elapsed.Seconds() {
		x.nextSaveAt.Store(max(x.nextSaveAt.Load(), int64(time.Since(processStart)+importPause)))
	}
	x.lastSample = current
}

// maintain writes a new image if one is due, or discards files that are no longer worth their cost.
func (x *savedIndexes) maintain() error {
	if !x.saveMutex.TryLock() { // An erasure is saving.
		return nil
	}
	defer x.saveMutex.Unlock()
	entityCount, minCount := x.store.CountEntities(), x.store.options.minSavedEntities
	x.postponeSaveDuringImport(sizeSample{entityCount, time.Now()})
	isTooSmall := x.series.Load() == nil && entityCount < minCount
	if x.store.Err() != nil || isTooSmall || !x.isDiskMeasured() {
		return nil
	}
	x.store.checkpointMutex.Lock()
	isDue, err := true, error(nil)
	if current := x.series.Load(); current != nil {
		_, cost := current.sumUsage()
		dueCost := max(entityCount/imageCostDivisor, minCount/2)
		isDue = cost > dueCost || !current.hasImageOf(x.store.Catalog())
		if current.followsFlood(dueCost, time.Now()) {
			x.nextSaveAt.Store(min(x.nextSaveAt.Load(), int64(time.Since(processStart)+minSavePause)))
		}
		switch {
		case cost > entityCount || entityCount < minCount/2:
			err = x.discard(slog.LevelInfo, "loading them would take about as long as a rebuild")
		case x.crowdsOutData():
			err = x.discard(slog.LevelWarn, "the data needs their disk space")
		}
	}
	x.store.checkpointMutex.Unlock()
	isPostponed := int64(time.Since(processStart)) < x.nextSaveAt.Load() || x.store.isPostponingMaintenance()
	if err != nil || !isDue || isPostponed {
		return err
	}
	return x.replaceImage()
}

// computeSavePause returns the pause after a successful save. It may be negative.
func computeSavePause(duration time.Duration, sizeBytes int64) time.Duration {
	return min(savePauseFactor*duration, time.Duration(sizeBytes/meanSaveBytesPerSecond)*time.Second-duration)
}

// replaceImage returns once no file is older than the call. It leaves none if it cannot save. The caller holds saveMutex.
func (x *savedIndexes) replaceImage() error {
	start := time.Now()
	err := x.saveImage()
	duration := time.Since(start)
	if err == nil {
		x.postponeSave(computeSavePause(duration, x.sizeBytes.Load()))
		x.store.metrics.indexSaveCount.Add(1)
		x.store.options.Logger.Info("saved the indexes", "size_bytes", x.sizeBytes.Load(), "duration", duration)
		return nil
	}
	defer x.postponeSave(savePauseFactor * duration) // After discard, which sets a shorter pause.
	if stopErr := x.store.Err(); stopErr != nil {    // The previous image is still valid.
		return stopErr
	}
	level := slog.LevelWarn
	if errors.Is(err, errDiscarded) || errors.Is(err, errLacksDiskSpace) && x.series.Load() == nil {
		level = slog.LevelDebug // It would be repeated after every pause.
	}
	x.store.options.Logger.Log(x.store.backgroundContext, level, "the indexes are not saved, so a restart would rebuild them", "reason", err)
	x.store.checkpointMutex.Lock()
	defer x.store.checkpointMutex.Unlock()
	return x.discard(level, "saving them has failed")
}

// erasePurges returns once the files have nothing of the purges that passes have saved.
func (x *savedIndexes) erasePurges(passes []erasurePass) error {
	x.saveMutex.Lock()
	defer x.saveMutex.Unlock()
	x.store.checkpointMutex.Lock()
	current := x.series.Load()
	isOutdated := current != nil && slices.ContainsFunc(passes, func(pass erasurePass) bool {
		return current.image == nil || current.image.purgeCounts[pass.shard.id] < pass.saved.purgeCount
	})
	var err error
	if current == nil {
		err = x.removeFiles(nil) // An earlier removal may have failed.
	}
	x.store.checkpointMutex.Unlock()
	if isOutdated {
		return x.replaceImage()
	}
	return err
}

// discard removes the files, and ends a running save. The caller holds checkpointMutex.
func (x *savedIndexes) discard(level slog.Level, reason string) error {
	x.postponeSave(0)
	if x.series.Swap(nil) == nil {
		return nil
	}
	if sizeBytes := x.sizeBytes.Swap(0); sizeBytes > 0 {
		x.store.options.Logger.Log(x.store.backgroundContext, level, "deleted the saved indexes; a restart before the next save would rebuild them", "reason", reason, "size_bytes", sizeBytes)
	}
	return x.removeFiles(nil)
}

// discardOrWarn is discard for a caller that must go on. No start uses what it leaves, and the next erasure removes that.
func (x *savedIndexes) discardOrWarn(reason string) {
	if err := x.discard(slog.LevelInfo, reason); err != nil {
		x.store.options.Logger.Warn("removing the saved indexes failed", "error", err)
	}
}

// removeFiles durably removes the files that are not part of kept, which may be nil.
func (x *savedIndexes) removeFiles(kept *series) error {
	disk := x.store.options.FS
	names, err := disk.List(x.joinPath(""))
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return nil
	}
	isKept := map[string]bool{imageName: kept != nil}
	for index := 0; kept != nil && index < len(kept.deltas); index++ {
		isKept[formatDeltaName(kept.firstDelta+index)] = true
	}
	for _, name := range names {
		if !isKept[name] {
			err = errors.Join(err, disk.RemoveAll(x.joinPath(name)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(disk, x.joinPath("")))
}

// estimateImageBytes is a little above the size of an image.
func (x *savedIndexes) estimateImageBytes() (sizeBytes int64) {
	for _, collectionIndex := range x.store.listIndexes() {
		valueBytes, mappedBytes, rankingBytes := collectionIndex.MeasureMemory()
		sizeBytes += int64(valueBytes + mappedBytes + rankingBytes)
	}
	return sizeBytes
}

// beginImage makes the following checkpoints write deltas, and returns the manifest of an image without content.
func (x *savedIndexes) beginImage() (*series, *imageManifest, error) {
	s, neededBytes := x.store, x.estimateImageBytes()
	neededBytes += 2 * neededBytes / headroomDivisor
	s.catalogMutex.Lock() // No eviction is being undone.
	defer s.catalogMutex.Unlock()
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	headroom, usedBytes := x.getDiskHeadroom(), x.sizeBytes.Load()
	switch {
	case s.hasPendingDrop():
		return nil, nil, errDiscarded
	case headroom+usedBytes < neededBytes:
		return nil, nil, fmt.Errorf("%w: %d bytes, expected %d", errLacksDiskSpace, headroom+usedBytes, neededBytes)
	case headroom < neededBytes+usedBytes/headroomDivisor: // The disk has room for only one image.
		if err := x.discard(slog.LevelWarn, "the disk has room for only one image"); err != nil {
			return nil, nil, err
		}
	}
	if x.series.Load() == nil {
		if err := errors.Join(x.removeFiles(nil), durable.CreateDirectory(s.options.FS, x.joinPath(""))); err != nil {
			return nil, nil, err
		}
		x.series.Store(&series{id: rand.Uint64()})
	}
	current := x.series.Load()
	return current, x.newImageManifest(current), nil
}

// publishImage makes a complete file the image of current, unless that has been discarded.
func (x *savedIndexes) publishImage(current *series, manifest *imageManifest, stagedPath string, sizeBytes int64) error {
	disk := x.store.options.FS
	// Freeing the blocks of a large file takes a second. While it is open, that is left to Close, which does not delay checkpoints.
	if previous, err := disk.Open(x.joinPath(imageName)); err == nil {
		defer previous.Close()
	}
	x.store.checkpointMutex.Lock()
	defer x.store.checkpointMutex.Unlock()
	if x.series.Load() != current {
		return errDiscarded
	}
	if err := disk.Rename(stagedPath, x.joinPath(imageName)); err != nil {
		return err
	}
	current.deltas, current.firstDelta = current.deltas[manifest.FirstDelta-current.firstDelta:], manifest.FirstDelta
	current.image = manifest.describeUsage(sizeBytes)
	x.stagedBytes.Store(0)
	x.adoptSeries(current)
	return x.removeFiles(current)
}

// adoptSeries follows a change of current. The caller holds checkpointMutex.
func (x *savedIndexes) adoptSeries(current *series) {
	sizeBytes, _ := current.sumUsage()
	x.series.Store(current)
	x.sizeBytes.Store(sizeBytes)
}

var processStart = time.Now()
