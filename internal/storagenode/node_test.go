package storagenode

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	dto "github.com/prometheus/client_model/go"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const entityCount = 40

// newViews returns one increment for each entity.
func (c *testCluster) newViews() (ops [][]byte) {
	for entity := range entityCount {
		ops = append(ops, c.newIncrement(entity, operation.Change{Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, "x")}))
	}
	return ops
}

func (c *testCluster) checkViews(expectedViews int) {
	c.Helper()
	c.waitUntilConverged()
	expected := fmt.Sprintf(`{"views":%d,"title":"x"}`, expectedViews)
	for index, node := range c.nodes {
		for entity := range entityCount {
			if fields, _, err := node.Store().AppendEntity(nil, &query.EntityRead{ID: fmt.Append(nil, "v", entity)}, nil); string(fields) != expected {
				c.Fatalf("node %d, entity %d: fields = %s, %v, expected %s", index, entity, fields, err, expected)
			}
		}
	}
}

func (c *testCluster) getFirstSegment(index int) string {
	return filepath.Join(c.getDirectory(index), "log", "0000000001.log")
}

func TestNodeCatchesUpAfterRestartCorruptionAndDiskLoss(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	resent := c.newViews()
	for index := range c.nodes {
		c.write(index, resent)
	}
	c.checkViews(1)

	c.stopNode(2)
	c.write(0, c.newViews())
	c.startNode(2, Options{})
	c.checkViews(2)

	c.stopNode(1)
	segment, err := os.ReadFile(c.getFirstSegment(1))
	assertion.RequireNoError(c, err)
	for _, block := range []int{1, 2, 3} { // The first record is in the tail blocks, or in the block after them.
		segment[block*4096+17] ^= 1
	}
	assertion.RequireNoError(c, os.WriteFile(c.getFirstSegment(1), segment, 0o600))
	c.startNode(1, Options{})
	c.checkViews(2)
	if kept, _ := filepath.Glob(filepath.Join(c.getDirectory(1), "corrupt-*", "log")); len(kept) != 1 {
		t.Errorf("directories of corrupt logs = %v, expected one", kept)
	}

	// A restart checkpoints and starts a segment, so the entries leave both logs and only a snapshot has them.
	for index := range 2 {
		c.stopNode(index)
		c.startNode(index, Options{})
		c.write(index, c.newViews())
		c.waitUntil("the first segment is truncated", func() bool {
			_, err := os.Stat(c.getFirstSegment(index))
			return errors.Is(err, os.ErrNotExist)
		})
	}
	c.stopNode(2)
	assertion.RequireNoError(c, os.RemoveAll(c.getDirectory(2)))
	c.startNode(2, Options{})
	c.write(2, resent)
	c.checkViews(4)
}

func TestRejoiningNodeHandsOffItsEarlierReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.write(0, c.newViews())
	c.checkViews(1)
	c.stopNode(2)
	c.write(0, c.newViews())
	c.stopNode(0)
	c.stopNode(1)
	// Only the replica that node 0 must drop holds the second write.
	assertion.RequireNoError(c, os.RemoveAll(c.getDirectory(1)))
	rejoined, layout := *c.state.Map, c.state.Map.Shards[0]
	layout.Epoch, layout.Joins = 3, []shardmap.Join{{Member: shardmap.Member{Node: "a"}, Epoch: 3}}
	rejoined.Epoch, rejoined.Shards = 3, []shardmap.Replicas{layout}
	c.state = &meta.State{Version: 3, Catalog: testCatalog, Map: &rejoined}
	for index := range c.nodes {
		c.startNode(index, Options{})
	}
	c.waitUntil("node 0 serves the shard again", func() bool { return !c.nodes[0].Coverage().Serving.IsEmpty() })
	c.checkViews(2)
}

func TestFailedFsyncStopsTheNodeWithoutAcknowledging(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	var failsSync atomic.Bool
	c.stopNode(0)
	c.startNode(0, Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failsSync.Load() && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	c.write(0, c.newViews())
	failsSync.Store(true)
	defer failsSync.Store(false)
	c.waitUntil("the node stops", func() bool {
		if reply, err := c.tryWrite(0, c.newViews()); err != nil || len(reply.Failures) != entityCount {
			t.Fatalf("write = %+v, %v, expected %d failures", reply, err, entityCount)
		}
		return c.nodes[0].Ready() != nil
	})
	if err := <-c.nodes[0].Failed(); !errors.Is(err, errorfs.ErrInjected) || !c.nodes[0].Coverage().Serving.IsEmpty() {
		t.Errorf("failure = %v with coverage %+v, expected the injected error and no shard", err, c.nodes[0].Coverage())
	}
}

func TestResendAfterReclamationIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	resent, sentAt := c.newViews(), time.Now()
	c.write(0, resent)
	for index := range c.nodes {
		c.stopNode(index)
		c.startNode(index, Options{RetryWindow: time.Millisecond})
	}
	c.waitUntil("the identities are reclaimed", func() bool { return c.nodes[1].Store().Horizon(0).After(sentAt) })
	// The promise outlives the short window that caused it.
	c.stopNode(1)
	c.startNode(1, Options{})
	c.waitUntilConverged()
	if reply, err := c.tryWrite(1, resent); err != nil || len(reply.Failures) != entityCount || reply.Failures[0].Code != api.CodeOpIDExpired {
		t.Errorf("resend = %+v, %v, expected every op to be expired", reply, err)
	}
	c.checkViews(1)
}

func TestInvalidOpsAreNeverLogged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	unknownField := c.newIncrement(0, operation.Change{Kind: operation.KindIncrement, Field: 9})
	for _, payload := range [][]byte{{1}, unknownField, (&operation.Op{CatalogVersion: 1, Collection: 3}).AppendTo(nil)} {
		if reply, err := c.tryWrite(0, [][]byte{payload}); err == nil {
			t.Errorf("write of %x = %+v, expected an error", payload, reply)
		}
	}
	reply, err := c.tryWrite(0, [][]byte{(&operation.Op{CatalogVersion: 2}).AppendTo(nil)})
	if err != nil || len(reply.Failures) != 1 || reply.Failures[0].Code != api.CodeNotReady || reply.Failures[0].Unknown {
		t.Errorf("write with an unknown catalog = %+v, %v, expected a refusal", reply, err)
	}
	c.write(0, c.newViews())
	c.checkViews(1)
}

func TestReturningNodeMergesPacksThatOutliveARestart(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.stopNode(2)
	for index := range 10 {
		c.write(index%2, c.newViews())
	}
	for index := range 2 {
		c.waitUntil("the entries are packed", func() bool { return c.nodes[index].storage.Packs().Size() > 0 })
	}
	for index := range 2 {
		c.stopNode(index)
	}
	for index := range c.nodes {
		c.startNode(index, Options{})
	}
	c.checkViews(10)
	var packed dto.Metric
	if err := c.nodes[2].metrics.packedEntries.Write(&packed); packed.GetCounter().GetValue() == 0 {
		t.Errorf("no entry was fetched in a pack (error %v), expected some", err)
	}
	c.waitUntil("the packs are deleted", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.directory, "*", "packs", "*"))
		return len(paths) == 0
	})
}

func FuzzFetchCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("entry"), compressionBlockSize/2))
	f.Fuzz(func(t *testing.T, data []byte) {
		source, receiver := fetchBuffers{plain: data}, fetchBuffers{}
		if _, err := receiver.decodeReply(data); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("error = %v, expected codec.ErrMalformed", err)
		}
		if err := receiver.decompress(source.compress()[1:]); err != nil || !bytes.Equal(receiver.plain, data) {
			t.Errorf("%d bytes became %d, with error %v", len(data), len(receiver.plain), err)
		}
	})
}
