package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	var isBlocking atomic.Bool
	var blockedCount atomic.Int32
	unblocked := make(chan struct{})
	blockCompactions := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, pebbleDirectory) && strings.HasSuffix(op.Path, ".sst") && isBlocking.Load() {
			blockedCount.Add(1)
			<-unblocked
		}
		return nil
	})
	isBlocking.Store(true)
	h := newHarness(t, 1, Options{FS: errorfs.Wrap(vfs.NewCrashableMem(), blockCompactions)})
	unblock := sync.OnceFunc(func() { close(unblocked) })
	defer unblock()
	for range 12 {
		h.applyRandomEntries(100)
		h.runCheckpoint()
	}
	assertion.WaitUntil(t, time.Minute, "a compaction starts", func() bool { return blockedCount.Load() > 0 })

	options, previousCount := h.options, blockedCount.Load()
	options.FS = errorfs.Wrap(h.cloneDisk(), blockCompactions)
	var opened atomic.Pointer[Store]
	go func() {
		reopened, err := Open(options)
		if err != nil {
			t.Error(err)
		}
		opened.Store(reopened)
	}()
	assertion.WaitUntil(t, time.Minute, "Open returns, and the compaction starts again", func() bool { return opened.Load() != nil && blockedCount.Load() > previousCount })
	unblock()
	assertion.RequireNoError(t, opened.Load().Close())
}
