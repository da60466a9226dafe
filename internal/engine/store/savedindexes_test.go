package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/blockfile/blockfiletest"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

// newSavingHarness returns a harness whose store keeps an image, however small it is. Only the test saves one.
func newSavingHarness(t testing.TB, seed uint64, options Options) *harness {
	options.isSavedByTest = true
	h := newHarness(t, seed, options)
	h.CaptionSuffix = strings.Repeat(" long", int(seed%2)*maxSmallEntityBytes/4)
	return h
}

// saveIndexes calls betweenSteps, if it is not nil, whenever the save could be preempted.
func (h *harness) saveIndexes(betweenSteps func()) {
	h.t.Helper()
	saved := &h.store.savedIndexes
	saved.saveMutex.Lock()
	defer saved.saveMutex.Unlock()
	saved.whileSaving = betweenSteps
	defer func() { saved.whileSaving = nil }()
	assertion.RequireNoError(h.t, saved.saveImage())
}

// describeMemory lists what a start derives from the stored entities.
func (h *harness) describeMemory() (lines []string) {
	known := h.store.collections.Load()
	for _, definition := range known.catalog.ListCollections() {
		visible := known.indexes[definition.ID]
		lines = append(lines, fmt.Sprint("visible ", visible.Len()))
		for number := range h.EntityCount {
			id := crdttest.FormatID(number)
			var values, deletedValues index.Values
			visible.ReadValues(id, &values)
			if deleted := visible.FindDeletedIndex(); deleted != nil {
				deleted.ReadValues(id, &deletedValues)
			}
			state, key := h.store.shards[shard.ForEntity(id, testShardCount)], crdt.AppendKey(nil, definition.ID, id)
			_, isUnindexed := state.unindexed[h.store.entityHasher.hashKey(key)]
			lines = append(lines, fmt.Sprintf("%s: %x %x %t %d %t", key, values.ByField, deletedValues.ByField, isUnindexed, h.store.GetLifecycle(state.id, key), state.findOutline(key) != nil))
		}
	}
	for _, state := range h.store.shards {
		lines = append(lines, fmt.Sprint(len(state.unindexed), state.writtenDigests.SubtractFrom(crdt.Int128{}, known.catalog)))
	}
	return lines
}

// reopenAndCompare opens disk, and requires the memory that a rebuild of its indexes gives.
func (h *harness) reopenAndCompare(disk *vfs.MemFS) (hasLoadedImage bool) {
	h.t.Helper()
	h.closeStore()
	withoutImage := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: h.Random})
	assertion.RequireNoError(h.t, errors.Join(withoutImage.RemoveAll("store/"+savedIndexDirectory), h.reopenStore(withoutImage)))
	evictAgain := func() { // The saved indexes may hold entities that were evicted later, until the next scan.
		for _, state := range h.store.shards {
			h.store.evictExpiredEntities(time.UnixMilli(state.evictedAsOf))
		}
	}
	evictAgain()
	expected, latestWrite := h.describeMemory(), h.store.FindLatestLoadedWrite()
	assertion.RequireNoError(h.t, h.reopenStore(disk))
	evictAgain()
	for position, line := range h.describeMemory() {
		if line != expected[position] {
			h.t.Fatalf("the loaded store has\n%.500s\nexpected, as after a rebuild:\n%.500s", line, expected[position])
		}
	}
	if loaded := h.store.FindLatestLoadedWrite(); loaded < latestWrite {
		h.t.Fatalf("FindLatestLoadedWrite = %d, expected at least %d", loaded, latestWrite)
	}
	return h.store.savedIndexes.series.Load() != nil
}

func TestRestartFromSavedIndexesEqualsRebuild(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h := newSavingHarness(t, seed, Options{})
		h.EntityCount = 20 << (seed / 2 * 2)
		writeAndCheckpoint := func() {
			if h.applyRandomEntries(h.Random.IntN(20)); h.Random.IntN(8) == 0 {
				h.runCheckpoint()
			}
		}
		for round := range 8 {
			h.applyRandomEntries(200)
			if round%3 == 0 {
				h.saveIndexes(writeAndCheckpoint)
			}
			for range h.Random.IntN(20) {
				writeAndCheckpoint()
			}
			if !h.reopenAndCompare(h.cloneDisk()) {
				t.Fatalf("seed %d, round %d: the store has rebuilt its indexes", seed, round)
			}
			assertion.RequireNoError(t, h.replayAndCompare())
		}
	}
}

func TestSavedIndexesUnderConcurrentWrites(t *testing.T) {
	h := newSavingHarness(t, 2, Options{})
	h.EntityCount = 300
	for range 4 {
		entries := h.appendToLog(h.DrawEntries(3000)...)
		var writer errgroup.Group
		writer.Go(func() (err error) {
			for batch := range slices.Chunk(entries, 3) {
				err = errors.Join(err, h.store.Apply(batch))
				runtime.Gosched()
			}
			return err
		})
		h.saveIndexes(nil)
		h.runCheckpoint()
		assertion.RequireNoError(t, writer.Wait())
		if !h.reopenAndCompare(h.cloneDisk()) {
			t.Fatal("the store has rebuilt its indexes")
		}
		assertion.RequireNoError(t, h.replayAndCompare())
	}
}

func TestPowerLossAtEveryWriteOfSavedIndexes(t *testing.T) {
	t.Parallel()
	var (
		mutex   sync.Mutex
		crashes []*vfs.MemFS
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	h := newSavingHarness(t, 1, Options{FS: errorfs.Wrap(linkLockingFS{disk, &mutex}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (strings.Contains(op.Path, savedIndexDirectory) || strings.Contains(op.Path, imageName) || isManifestName(filepath.Base(op.Path))) {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}))})
	for round := range 4 {
		h.applyRandomEntries(100)
		if h.runCheckpoint(); round < 2 {
			h.saveIndexes(func() { h.applyRandomEntries(1) })
		}
	}
	_, err := h.store.InstallSnapshot(0, bytes.NewReader(h.writeSnapshot(0)))
	assertion.RequireNoError(t, err)
	h.closeStore()
	var outcomes []bool
	for _, crash := range crashes {
		outcomes = append(outcomes, h.reopenAndCompare(crash))
		assertion.RequireNoError(t, h.replayAndCompare())
		h.runCheckpoint() // Its delta may follow one whose checkpoint has failed.
		if hasLoadedImage := h.reopenAndCompare(h.cloneDisk()); hasLoadedImage != outcomes[len(outcomes)-1] {
			t.Fatalf("power loss %d: the second start has loaded an image: %t, expected the same as the first", len(outcomes), hasLoadedImage)
		}
	}
	if loadedCount := len(slices.DeleteFunc(outcomes, func(hasLoaded bool) bool { return !hasLoaded })); loadedCount < len(crashes)/3 {
		t.Errorf("%d of %d starts have loaded an image, expected at least a third", loadedCount, len(crashes))
	}
}

func readSavedFiles(t testing.TB, disk vfs.FS) map[string][]byte {
	const directory = "store/" + savedIndexDirectory + "/"
	names, err := disk.List(directory)
	assertion.RequireNoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		file, err := disk.Open(directory + name)
		assertion.RequireNoError(t, err)
		contents[name], err = io.ReadAll(file)
		assertion.RequireNoError(t, errors.Join(err, file.Close()))
	}
	return contents
}

// cloneWithSavedFiles returns a copy of disk that has exactly the given saved files.
func cloneWithSavedFiles(t testing.TB, disk *vfs.MemFS, contents map[string][]byte) *vfs.MemFS {
	const directory = "store/" + savedIndexDirectory
	clone := disk.CrashClone(vfs.CrashCloneCfg{})
	assertion.RequireNoError(t, errors.Join(clone.RemoveAll(directory), clone.MkdirAll(directory, 0o700)))
	for name, content := range contents {
		file, err := clone.Create(directory+"/"+name, vfs.WriteCategoryUnspecified)
		assertion.RequireNoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		assertion.RequireNoError(t, errors.Join(err, file.Close()))
	}
	return clone
}

// saveWithDeltas leaves an image and two more deltas than it needs.
func (h *harness) saveWithDeltas() {
	h.applyRandomEntries(200)
	h.saveIndexes(nil)
	for range 2 {
		h.applyRandomEntries(50)
		h.runCheckpoint()
	}
}

func TestUnusableSavedIndexesOnlyCostTime(t *testing.T) {
	t.Parallel()
	other, h := newSavingHarness(t, 2, Options{}), newSavingHarness(t, 1, Options{})
	other.saveWithDeltas()
	h.saveWithDeltas()
	foreign, old, oldDisk := readSavedFiles(t, other.options.FS), readSavedFiles(t, h.options.FS), h.cloneDisk()
	h.saveWithDeltas()
	disk, valid := h.cloneDisk(), readSavedFiles(t, h.options.FS)
	cases := map[string]*vfs.MemFS{
		"foreign files": cloneWithSavedFiles(t, disk, foreign), "old files": cloneWithSavedFiles(t, disk, old), "an old store": cloneWithSavedFiles(t, oldDisk, valid),
	}
	for name, content := range valid {
		flipByte := func(position int) []byte {
			flipped := bytes.Clone(content)
			flipped[position]++
			return flipped
		}
		patchManifest := func(after string) []byte {
			return blockfiletest.PatchFile(content, uint32(bytes.LastIndex(content, []byte(after))+len(after)), []byte("9x"[:1+strings.Count(after, `:"`)]))
		}
		for damage, damaged := range map[string][]byte{
			"missing": nil, "torn": content[:len(content)/2], "with a bad block": flipByte(0), "with a bad manifest": flipByte(len(content) - 30),
			"foreign": foreign["delta-0"], "of another version": patchManifest(`"format_version":`), "of another build": patchManifest(`"build":"`),
		} {
			changed := maps.Clone(valid)
			if changed[name] = damaged; damaged == nil {
				delete(changed, name)
			}
			cases[name+" "+damage] = cloneWithSavedFiles(t, disk, changed)
		}
	}
	for name, damaged := range cases {
		if h.reopenAndCompare(damaged) {
			t.Errorf("%s: the store has loaded the image", name)
		}
		if left := readSavedFiles(t, damaged); len(left) > 0 {
			t.Errorf("%s: %d files are left", name, len(left))
		}
		assertion.RequireNoError(t, h.replayAndCompare())
	}
	if !h.reopenAndCompare(cloneWithSavedFiles(t, disk, valid)) {
		t.Error("the store has not loaded the valid image")
	}
}

func TestSavedIndexesFollowEvictionsAndFreedEntities(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newRetentionCluster(t, seed)
		c.options.isSavedByTest = true
		c.reopenAndCompare(c.cloneDisk())
		step := func() {
			c.logRandomOps()
			c.advanceTime(time.Duration(c.Random.IntN(6)) * time.Second)
			c.catchUp(c.harness)
			if c.Random.IntN(2) == 0 {
				c.store.evictExpiredEntities(c.Now)
			}
		}
		for round := range 12 {
			c.store.SetClearer(c)
			if round%2 == 0 {
				c.saveIndexes(step)
			}
			step()
			c.synchronizeReplicas()
			c.freeExpired(c.harness)
			c.runCheckpoint()
			if !c.reopenAndCompare(c.cloneDisk()) {
				t.Fatalf("seed %d, round %d: the store has rebuilt its indexes", seed, round)
			}
			c.synchronizeReplicas()
			assertion.RequireNoError(t, c.compareReplicas())
		}
	}
}

// An entity that is both indexed and unindexed would stay in the index after a purge.
func TestEntityEvictedDuringASaveIsLoadedInOneState(t *testing.T) {
	for evictionStep, stepCount := 1, 1; evictionStep <= stepCount; evictionStep++ {
		h := newSavingHarness(t, 2, Options{})
		h.options.Catalog = newRetentionCatalog()
		h.store.SetCatalog(h.options.Catalog)
		upload := newOp(0, operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(h.Now)})
		assertion.RequireNoError(t, h.store.Apply([]stream.Entry{h.LogOp(0, upload)}))
		h.runCheckpoint()
		stepCount = 0
		h.saveIndexes(func() {
			if stepCount++; stepCount == evictionStep {
				h.store.evictExpiredEntities(h.Now.Add(2 * testMaxAge))
			}
		})
		h.runCheckpoint()
		assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
		indexedCount, unindexedCount := h.store.CountEntities(), len(h.store.shards[shard.ForEntity(upload.ID, testShardCount)].unindexed)
		if hasImage := h.store.savedIndexes.series.Load() != nil; !hasImage || indexedCount+unindexedCount != 1 {
			t.Errorf("step %d: image loaded: %t, %d indexed and %d unindexed entities; expected an image and one entity", evictionStep, hasImage, indexedCount, unindexedCount)
		}
	}
}

func TestSavedIndexesSurviveAddedFieldsAndCollections(t *testing.T) {
	h := newSavingHarness(t, 1, Options{})
	h.saveWithDeltas()
	catalog, first, third := *crdttest.Catalog, *crdttest.Catalog.Collections[0], *crdttest.Catalog.Collections[1]
	first.Version, first.Fields = 2, append(slices.Clip(first.Fields), schema.Field{Name: "album", Type: schema.TypeKeyword})
	third.ID, third.Name = 2, "third"
	catalog.Version, catalog.Collections = catalog.Version+1, []*schema.Collection{&first, catalog.Collections[1], &third}
	h.options.Catalog = &catalog
	h.store.SetCatalog(&catalog)
	album := operation.Change{Field: schema.FieldID(len(first.Fields) - 1), Bytes: schema.StringValue(schema.TypeKeyword, "a")}
	for number := range 5 {
		upload := newOp(number, operation.Change{Field: crdttest.FieldCreator, Bytes: album.Bytes})
		upload.Collection = third.ID
		assertion.RequireNoError(t, h.store.Apply([]stream.Entry{h.LogOp(0, upload), h.LogOp(0, newOp(number, album))}))
	}
	h.runCheckpoint()
	for range 2 { // The second image has records whose values are not in the order of a new layout.
		if !h.reopenAndCompare(h.cloneDisk()) || h.store.FindIndex(third.ID).Len() != 5 {
			t.Fatal("the store has rebuilt its indexes, or lacks the entities of the added collection")
		}
		h.saveIndexes(nil)
	}
}

func TestSavedIndexesAreErasedWithTheirContent(t *testing.T) {
	const entityNumber = 100
	deleted, _ := newDeletionCatalogs(t)
	purgeEntity := func(h *harness) {
		h.applyOp(operation.Op{ID: crdttest.FormatID(entityNumber), Lifecycle: operation.LifecyclePurge})
		h.runCheckpoint()
	}
	for name, testCase := range map[string]struct {
		erase      func(*harness)
		keepsImage bool
	}{
		"purge":             {purgeEntity, true},
		"purge and restart": {func(h *harness) { purgeEntity(h); h.reopenAndCompare(h.cloneDisk()) }, true},
		"purge during a save": {func(h *harness) {
			purgeOnce := sync.OnceFunc(func() { purgeEntity(h) })
			h.saveIndexes(func() {
				if h.store.savedIndexes.stagedBytes.Load() > int64(len(readSavedFiles(t, h.options.FS)[imageName])*2/3) {
					purgeOnce()
				}
			})
		}, true},
		"dropped shard": {func(h *harness) {
			_ = h.store.DropShard(shard.ForEntity(crdttest.FormatID(entityNumber), testShardCount))
		}, false},
		"deleted collection": {func(h *harness) { h.store.SetCatalog(deleted); _ = h.store.dropDeletedCollections() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSavingHarness(t, 2, Options{})
			countCopies := func() (count int) {
				for _, content := range readSavedFiles(t, h.options.FS) {
					count += bytes.Count(content, []byte("secret"))
				}
				return count
			}
			h.applyChanges(entityNumber, operation.Change{Field: crdttest.FieldCaption, Bytes: schema.StringValue(schema.TypeText, "secret caption")})
			h.saveWithDeltas()
			if count := countCopies(); count != 2 {
				t.Fatalf("the files hold the caption %d times at first, expected once in the image and once in a delta", count)
			}
			testCase.erase(h)
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			if count, hasImage := countCopies(), readSavedFiles(t, h.options.FS)[imageName] != nil; count != 0 || hasImage != testCase.keepsImage {
				t.Errorf("the files hold the caption %d times, and include an image: %t; expected 0 and %t", count, hasImage, testCase.keepsImage)
			}
		})
	}
}

func TestSavedIndexesCountAsDiskSpaceAndGiveWay(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { logFile.Close() })
	logger := slog.New(slog.NewTextHandler(logFile, nil))
	var headroom atomic.Int64
	h := newHarness(t, 1, Options{minSavedEntities: 1, GetDiskHeadroom: headroom.Load, Logger: logger})
	h.applyRandomEntries(300)
	h.runCheckpoint()
	maintainAndMeasure := func(headroomBytes int64) (sizeBytes int64) {
		headroom.Store(headroomBytes)
		assertion.WaitUntil(t, time.Minute, "a pass of maintain has run", func() bool {
			h.store.savedIndexes.nextSaveAt.Store(0)
			assertion.RequireNoError(t, h.store.savedIndexes.maintain())
			return h.store.savedIndexes.nextSaveAt.Load() != 0 && !h.store.savedIndexes.isSaving.Load()
		})
		_, diskBytes, savedIndexBytes := h.store.MeasureSpace()
		if sizeBytes = h.store.savedIndexes.measureDiskBytes(); diskBytes < sizeBytes || savedIndexBytes != sizeBytes {
			t.Errorf("the store measures %d bytes with %d of saved indexes, expected %d of those", diskBytes, savedIndexBytes, sizeBytes)
		}
		return sizeBytes
	}
	if sizeBytes := maintainAndMeasure(1000); sizeBytes != 0 {
		t.Errorf("the store has saved %d bytes with a headroom of 1000", sizeBytes)
	}
	sizeBytes := maintainAndMeasure(1 << 30)
	if files := readSavedFiles(t, h.options.FS); sizeBytes == 0 || sizeBytes != int64(len(files[imageName])) {
		t.Errorf("the saved indexes count as %d bytes, expected the %d of the image", sizeBytes, len(files[imageName]))
	}
	if maintainAndMeasure(sizeBytes/100) != 0 || len(readSavedFiles(t, h.options.FS)) > 0 {
		t.Error("the saved indexes stay on a disk that is nearly at its limit")
	}
	h.reopenAndCompare(h.options.FS.(*vfs.MemFS))
	logged, err := os.ReadFile(logFile.Name())
	for _, expected := range []string{"the data needs their disk space", "rebuilt the indexes"} {
		if err != nil || !bytes.Contains(logged, []byte(expected)) {
			t.Errorf("the log is %q with error %v, expected %q in it", logged, err, expected)
		}
	}
}

func TestNoImageIsStartedThatWouldBeWasted(t *testing.T) {
	const sampleAge = 2 * importSampleInterval
	const importedCount = minImportRate * int(sampleAge/time.Second)
	for name, testCase := range map[string]struct {
		addedCount    int
		headroomBytes int64
		expectsImage  bool
	}{
		"slow growth":           {importedCount / 2, 1 << 30, true},
		"an import":             {100 * importedCount, 1 << 30, false},
		"an unmeasured disk":    {0, UnmeasuredDiskHeadroom, false},
		"too little disk space": {0, 1000, false},
	} {
		h := newSavingHarness(t, 2, Options{minSavedEntities: 1, GetDiskHeadroom: func() int64 { return testCase.headroomBytes }})
		h.applyRandomEntries(300)
		saved, isStarted := &h.store.savedIndexes, false
		saved.saveMutex.Lock()
		saved.whileSaving = func() { isStarted = true }
		saved.lastSample = sizeSample{h.store.CountEntities() - testCase.addedCount, time.Now().Add(-sampleAge)}
		saved.nextSaveAt.Store(0)
		saved.saveMutex.Unlock()
		assertion.RequireNoError(t, saved.maintain())
		if isStarted != testCase.expectsImage {
			t.Errorf("%s: an image was started: %t, expected %t", name, isStarted, testCase.expectsImage)
		}
	}
}

func TestSmallStoreSavesNoIndex(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(300)
	h.store.savedIndexes.nextSaveAt.Store(0)
	assertion.RequireNoError(t, h.store.savedIndexes.maintain())
	h.runCheckpoint()
	if _, err := h.options.FS.Stat("store/" + savedIndexDirectory); err == nil {
		t.Error("the store has a directory of saved indexes")
	}
}

func TestFailedDeltaDoesNotFailTheCheckpoint(t *testing.T) {
	var isFailing atomic.Bool
	h := newSavingHarness(t, 1, Options{FS: errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "delta-") {
			return syscall.ENOSPC
		}
		return nil
	}))})
	h.saveWithDeltas()
	isFailing.Store(true)
	h.applyRandomEntries(50)
	h.runCheckpoint()
	if h.reopenAndCompare(h.cloneDisk()) {
		t.Error("the store has loaded an image that lacks a delta")
	}
	assertion.RequireNoError(t, h.compareStore())
}

func TestDamagedEntitiesAreFoundAfterLoadingAnImage(t *testing.T) {
	h := newSavingHarness(t, 1, Options{})
	h.saveWithDeltas()
	id := crdttest.FormatID(100)
	tables := &tableWriter{store: &h.store.tableStore}
	tables.writeRecord(keyspaceEntity.appendKey(nil, shard.ForEntity(id, testShardCount), crdt.AppendKey(nil, 0, id)), (&crdt.Entity{Written: true}).AppendTo(nil), true)
	assertion.RequireNoError(t, errors.Join(h.store.ingestTables(tables), h.reopenStore(h.cloneDisk())))
	assertion.WaitUntil(t, time.Minute, "the store stops with ErrCorrupt", func() bool { return errors.Is(h.store.Err(), ErrCorrupt) })
}

func FuzzSavedIndexes(f *testing.F) {
	h := newSavingHarness(f, 2, Options{})
	h.EntityCount = 5
	h.saveWithDeltas()
	disk, valid := h.cloneDisk(), readSavedFiles(f, h.options.FS)
	h.closeStore()
	names := slices.Sorted(maps.Keys(valid))
	for number, name := range names {
		for position := 0; position < len(valid[name]); position += len(valid[name]) / 10 {
			f.Add(uint8(number), uint32(position), []byte{0xff})
		}
	}
	f.Fuzz(func(t *testing.T, number uint8, position uint32, patch []byte) {
		changed, name, options := maps.Clone(valid), names[int(number)%len(names)], h.options
		changed[name] = blockfiletest.PatchFile(valid[name], position, patch)
		options.FS = cloneWithSavedFiles(t, disk, changed)
		opened, err := Open(options)
		assertion.RequireNoError(t, err)
		assertion.RequireNoError(t, opened.Close())
	})
}

func TestPauseBetweenSavesEndsOnlyAfterAFlood(t *testing.T) {
	const dueCost = 1000
	now := time.Now()
	for name, testCase := range map[string]struct {
		earlierCost, recentCost int
		expected                bool
	}{"steady writes": {dueCost * 3 / 2, 100, false}, "an import is running": {10 * dueCost, 3 * dueCost, false}, "it has ended": {10 * dueCost, 100, true}} {
		current := series{deltas: []deltaUsage{{cost: testCase.earlierCost, writtenAt: now.Add(-time.Minute)}, {cost: testCase.recentCost, writtenAt: now}}}
		if actual := current.followsFlood(dueCost, now); actual != testCase.expected {
			t.Errorf("%s: followsFlood = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestSlowSaveDoesNotLengthenThePause(t *testing.T) {
	const sizeBytes = 600 * meanSaveBytesPerSecond
	for duration, expected := range map[time.Duration]time.Duration{time.Minute: 4 * time.Minute, 2 * time.Minute: 8 * time.Minute, 8 * time.Minute: 2 * time.Minute} {
		if actual := computeSavePause(duration, sizeBytes); actual != expected {
			t.Errorf("the pause after a save of %v is %v, expected %v", duration, actual, expected)
		}
	}
}
