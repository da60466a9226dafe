package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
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
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const pebbleDirectory = "store/pebble/"

// readFiles returns the content of each of Pebble's files by name.
func readFiles(t *testing.T, disk vfs.FS) map[string][]byte {
	names, err := disk.List(pebbleDirectory)
	assertion.RequireNoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		if file, err := disk.Open(pebbleDirectory + name); err == nil { // Pebble deletes files in the background.
			contents[name], err = io.ReadAll(file)
			assertion.RequireNoError(t, errors.Join(err, file.Close()))
		}
	}
	return contents
}

// linkLockingFS keeps Link from overlapping CrashClone. MemFS.Link takes the clone's read lock
// twice, so the two can deadlock.
type linkLockingFS struct {
	vfs.FS
	cloneMutex *sync.Mutex
}

func (f linkLockingFS) Link(oldName, newName string) error {
	f.cloneMutex.Lock()
	defer f.cloneMutex.Unlock()
	return f.FS.Link(oldName, newName)
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	type crash struct {
		disk    *vfs.MemFS
		durable map[shard.ID]stream.Vector
	}
	var (
		mutex   sync.Mutex
		crashes []crash
		durable map[shard.ID]stream.Vector
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	h := newHarness(t, 1, Options{FS: errorfs.Wrap(linkLockingFS{disk, &mutex}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), durable})
		}
		return nil
	}))})
	for round := range 6 {
		h.applyRandomEntries(150)
		vectors := h.runCheckpoint()
		mutex.Lock()
		durable = vectors
		mutex.Unlock()
		if round%3 == 2 {
			h.reclaimGarbage()
			_, err := h.store.InstallSnapshot(0, bytes.NewReader(h.writeSnapshot(0)))
			assertion.RequireNoError(t, err)
		}
	}
	h.closeStore()
	for number, crash := range crashes {
		err := h.reopenStore(crash.disk)
		for id, vector := range crash.durable {
			if err == nil && !h.store.Applied(id).Covers(vector) {
				err = fmt.Errorf("shard %d has vector %v, expected at least %v", id, h.store.Applied(id), vector)
			}
		}
		if err == nil {
			err = h.replayAndCompare()
		}
		if err == nil {
			h.store.lists.Close() // Open has preloaded the lists, and only a miss reads hashed sets.
			err = h.compareStore()
		}
		if err != nil {
			t.Fatalf("power loss %d of %d: %v", number, len(crashes), err)
		}
	}
}

func TestFullDiskLosesNothingAndBoundsMemory(t *testing.T) {
	var isFull atomic.Bool
	disk := vfs.NewCrashableMem()
	h := newHarness(t, 1, Options{WriteBufferBytes: 64 << 10, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))})
	h.applyRandomEntries(200)
	h.runCheckpoint()
	isFull.Store(true)
	for range 3 {
		h.applyRandomEntries(200)
		if _, err := h.store.Checkpoint(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("checkpoint error = %v, expected ENOSPC", err)
		}
		assertion.RequireNoError(t, h.compareStore())
	}
	var err error
	for batch := 0; batch < 1000 && err == nil; batch++ {
		err = h.store.Apply(h.appendToLog(h.DrawEntries(100)...))
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("apply error = %v, expected ENOSPC once the write buffer is full", err)
	}
	isFull.Store(false)
	assertion.RequireNoError(t, h.replayAndCompare())
	h.runCheckpoint()
	assertion.RequireNoError(t, h.reopenStore(disk.CrashClone(vfs.CrashCloneCfg{})))
	assertion.RequireNoError(t, h.compareStore())
}

func TestManifestWriteWaitsForSpace(t *testing.T) {
	var failuresLeft atomic.Int64
	h := newHarness(t, 1, Options{FS: errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && failuresLeft.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}))})
	h.applyRandomEntries(200)
	failuresLeft.Store(3)
	h.runCheckpoint()
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.compareStore())
}

func TestCloseWhileTheManifestWaitsForSpace(t *testing.T) {
	var isFull, hasFailed atomic.Bool
	h := newHarness(t, 1, Options{FS: errorfs.Wrap(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
			hasFailed.Store(true)
			return syscall.ENOSPC
		}
		return nil
	}))})
	h.applyRandomEntries(200)
	h.runCheckpoint()
	h.applyRandomEntries(200)
	isFull.Store(true)
	blocked := h.store
	h.store = nil
	go blocked.Checkpoint()
	assertion.WaitUntil(t, time.Minute, "a write of the manifest has failed", hasFailed.Load)
	if err := blocked.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Close = %v, expected ENOSPC", err)
	}
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.replayAndCompare())
}

// damageFile flips a bit of a file, truncates it or removes it, and describes what it did.
func damageFile(t *testing.T, random *rand.Rand, disk vfs.FS, name string, content []byte) string {
	offset := random.IntN(max(len(content), 1))
	description := fmt.Sprintf("%s truncated to %d bytes", name, offset)
	switch damage := random.IntN(8); {
	case damage == 0 || len(content) == 0:
		assertion.RequireNoError(t, disk.Remove(pebbleDirectory+name))
		return name + " removed"
	case damage == 1:
		content = content[:offset]
	default:
		content = bytes.Clone(content)
		content[offset] ^= 1 << random.IntN(8)
		description = fmt.Sprintf("%s changed at byte %d of %d", name, offset, len(content))
	}
	file, err := disk.Create(pebbleDirectory+name, vfs.WriteCategoryUnspecified)
	assertion.RequireNoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	assertion.RequireNoError(t, errors.Join(err, file.Close()))
	return description
}

// Damage to the end of the manifest looks like a loss of power, and gives an older checkpoint.
// The log is therefore replayed before the answers are compared.
func TestDamageGivesErrCorruptOrCorrectAnswers(t *testing.T) {
	h := newHarness(t, 1, Options{})
	for range 3 {
		h.applyRandomEntries(300)
		h.runCheckpoint()
	}
	h.closeStore()
	original := h.cloneDisk()
	contents := readFiles(t, original)
	var tables, others []string
	for name := range contents {
		if strings.HasSuffix(name, ".sst") {
			tables = append(tables, name)
		} else {
			others = append(others, name)
		}
	}
	slices.Sort(tables)
	slices.Sort(others)
	const trialCount = 400
	detectedCount := 0
	for trial := range trialCount {
		disk, names := original.CrashClone(vfs.CrashCloneCfg{}), [][]string{tables, others}[trial%2]
		name := names[h.Random.IntN(len(names))]
		description := damageFile(t, h.Random, disk, name, contents[name])
		err := h.reopenStore(disk)
		if err == nil {
			err = h.replayAndCompare()
		}
		for id := shard.ID(0); id < testShardCount && err == nil; id++ {
			_, err = h.store.WriteSnapshot(id, io.Discard) // Reads the identities.
		}
		if errors.Is(err, ErrCorrupt) {
			detectedCount++
		} else if err != nil {
			t.Fatalf("%s: error = %v, expected ErrCorrupt", description, err)
		}
	}
	if detectedCount < trialCount/3 {
		t.Errorf("%d of %d trials gave ErrCorrupt, expected at least a third", detectedCount, trialCount)
	}
}

// The caller deletes a corrupt store, so trouble with the environment must not be reported as corruption.
func TestEnvironmentErrorsAreNotCorruption(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(300)
	h.runCheckpoint()
	if _, err := Open(h.options); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("second Open of a directory: error = %v, expected a lock error", err)
	}
	h.closeStore()
	original := h.cloneDisk()
	for _, pattern := range []string{"LOCK", "MANIFEST", "OPTIONS", ".sst"} {
		err := h.reopenStore(errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, pattern) {
				return syscall.EACCES
			}
			return nil
		})))
		if err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("no permission for %s: error = %v, expected one that is not ErrCorrupt", pattern, err)
		}
	}
	err := h.reopenStore(errorfs.Wrap(original, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	if err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("full disk: error = %v, expected one that is not ErrCorrupt", err)
	}
}
