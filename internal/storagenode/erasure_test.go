package storagenode

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestUnmergedOpsOfPurgedEntitiesAreErased(t *testing.T) {
	c := startTestCluster(t, 1)
	purge, deletion := operation.Op{CatalogVersion: 1, ID: []byte("purged"), Lifecycle: operation.LifecyclePurge}, operation.Op{CatalogVersion: 1, ID: []byte("deleted"), Lifecycle: operation.LifecycleDelete}
	c.write(0, [][]byte{purge.AppendTo(nil), deletion.AppendTo(nil)})
	c.waitUntilConverged()
	c.stopNode(0)
	const purgedLine = `{"op":{"collection":"videos","id":"purged","set":{"title":"secret"}}}` + "\n"
	const keptLines = `{"op":{"collection":"videos","id":"deleted"},"collection_id":0,"catalog_version":1}` + "\n" + `{"op":{"collection":"other","id":"purged"}}` + "\n" + `{"payload":"AA=="}` + "\nnot JSON"
	directory := filepath.Join(c.getDirectory(2), "unmerged")
	mixedPath, purgedPath := filepath.Join(directory, "shard-0-01-1-5.jsonl"), filepath.Join(directory, "shard-0-02-1-1.jsonl")
	assertion.RequireNoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(mixedPath, []byte(purgedLine+keptLines), 0o600), os.WriteFile(purgedPath, []byte(purgedLine), 0o600)))
	assertion.RequireNoError(t, c.nodes[2].eraseOperatorCopies(0))
	if content, err := os.ReadFile(mixedPath); string(content) != keptLines {
		t.Errorf("%s holds %q, %v, expected %q", mixedPath, content, err, keptLines)
	}
	if _, err := os.Stat(purgedPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat %s: error = %v, expected that it does not exist", purgedPath, err)
	}
}

func TestCorruptDataIsDeletedOnlyBySynchronizedNode(t *testing.T) {
	c := startTestCluster(t, 1)
	checkDeletion := func(uptime time.Duration, expected bool) {
		t.Helper()
		path := filepath.Join(c.getDirectory(0), "corrupt-01", "log")
		assertion.RequireNoError(t, errors.Join(os.MkdirAll(path, 0o700), c.nodes[0].eraseOperatorCopies(uptime)))
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != expected {
			t.Errorf("uptime %v: stat error = %v, expected deletion to be %t", uptime, err, expected)
		}
	}
	c.waitUntil("the node is synchronized", c.nodes[0].isSynchronized)
	checkDeletion(quarantineRetention-time.Second, false)
	checkDeletion(quarantineRetention, true)
	c.stopNode(1)
	c.waitUntil("the peer is unreachable", func() bool { return !c.nodes[0].isSynchronized() })
	checkDeletion(quarantineRetention, false)
}

func FuzzAnswerPurgeLookup(f *testing.F) {
	f.Add([]byte{0, 2, 1, 'a', 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		lifecycles := []operation.Lifecycle{operation.LifecyclePurge}
		reply, _ := answerPurgeLookup(body, len(lifecycles), func(id shard.ID, _ []byte) operation.Lifecycle { return lifecycles[id] })
		if len(reply) > len(body) {
			t.Errorf("the reply has %d bytes, expected at most the request's %d", len(reply), len(body))
		}
	})
}
