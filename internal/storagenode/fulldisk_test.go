package storagenode

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestNodeStopsWhileItsManifestWaitsForSpace(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c, disk := startTestCluster(t, 1), vfs.NewCrashableMem()
	c.stopNode(0)
	c.startNode(0, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))})
	c.waitUntilConverged()
	c.write(0, [][]byte{c.newIncrement(1)})
	isFull.Store(true)
	node, results := c.nodes[0], make(chan error, 1)
	c.nodes[0] = nil
	go func() { results <- node.Close() }()
	select {
	case err := <-results:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Close = %v, expected ENOSPC", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("Close has not returned")
	}
	assertion.RequireNoError(t, errors.Join(c.transports[0].Close(), c.loops[0].Close()))
	c.startNode(0, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	c.waitUntilConverged()
}
