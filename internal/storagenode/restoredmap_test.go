package storagenode

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestNodeWithAnUnconfirmedCopyOfTheMapRefusesWrites(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.stopNode(0)
	assertion.RequireNoError(t, os.Chtimes(filepath.Join(c.getDirectory(0), "meta", "state"), time.Time{}, time.Now().Add(-time.Hour)))
	c.startNode(0, Options{})
	if !c.nodes[0].options.Meta.IsUnconfirmedCopy() {
		t.Skip("the file system records no creation times")
	}
	c.waitUntilConverged()
	c.waitUntil("node a is current", func() bool { coverage := c.nodes[0].Coverage(); return coverage.Stale.IsEmpty() })
	var codes []api.Code
	c.waitUntil("node a replies", func() bool {
		reply, err := c.tryWrite(0, [][]byte{c.newIncrement(0)})
		for _, failure := range reply.Failures {
			codes = append(codes, failure.Code)
		}
		return err == nil
	})
	if len(codes) != 1 || codes[0] != api.CodeNotReady {
		t.Errorf("failure codes = %v, expected %s", codes, api.CodeNotReady)
	}
}
