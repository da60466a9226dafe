package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestAdaptSnapshotReportsStampsAndLimitsTimes(t *testing.T) {
	c := newRetentionCluster(t, 0)
	for _, change := range []operation.Change{newCaptionChange("x"), {Kind: operation.KindRemove, Field: crdttest.FieldSeen, Bytes: []byte("v1")}} {
		c.advanceTime(time.Minute)
		entry := c.LogOp(0, newOp(0, change))
		c.log = append(c.log, entry)
		c.catchUp(c.harness)
		assertion.RequireNoError(t, c.store.Reclaim(entry.Shard, c.Now.Add(time.Hour)))
		var adapted bytes.Buffer
		progress, err := c.store.AdaptSnapshot(entry.Shard, bytes.NewReader(c.writeSnapshot(entry.Shard)), &adapted)
		assertion.RequireNoError(t, err)
		_, err = c.store.InstallSnapshot(entry.Shard, &adapted)
		if horizon := c.store.Horizon(entry.Shard); err != nil || progress.LatestWrite != entry.Timestamp || horizon.After(c.Now) {
			t.Errorf("LatestWrite = %x, horizon = %v, error = %v; expected %x and at most %v", progress.LatestWrite, horizon, err, entry.Timestamp, c.Now)
		}
	}
}
