package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	testMaxAge                   = 20 * time.Second
	clearingOrigin stream.Origin = 200
)

var postedField = schema.FieldID(len(crdttest.Catalog.Collections[0].Fields))

// newRetentionCatalog adds a timestamp and a retention to the first collection of crdttest.Catalog.
func newRetentionCatalog() *schema.Catalog {
	catalog, first := *crdttest.Catalog, *crdttest.Catalog.Collections[0]
	first.Version, first.Fields = 2, append(slices.Clip(first.Fields), schema.Field{Name: "posted", Type: schema.TypeTimestamp})
	first.Retention = &schema.Retention{Field: postedField, MaxAge: testMaxAge, MinCutoff: math.MinInt64}
	catalog.Version, catalog.Collections = catalog.Version+1, []*schema.Collection{&first, catalog.Collections[1]}
	return &catalog
}

// retentionCluster is three replicas that apply one log in different orders. The first has the log, and is the Clearer.
type retentionCluster struct {
	*harness
	replicas []*harness
	horizon  time.Time // Every replica has all entries before it.
	isReady  atomic.Bool

	acknowledgedEntries []stream.Entry // They reach the first replica only when it waits for them.
	clearingCounts      [testShardCount]uint64
	clearedVectors      map[string]stream.Vector // By id: the entries that the entity's last clearing has covered.
}

func newRetentionCluster(t *testing.T, seed uint64) *retentionCluster {
	c := &retentionCluster{clearedVectors: map[string]stream.Vector{}}
	for number := range uint64(3) {
		replica := newHarness(t, 3*seed+number, Options{})
		replica.options.Catalog = newRetentionCatalog()
		replica.store.SetCatalog(replica.options.Catalog)
		c.replicas = append(c.replicas, replica)
	}
	c.harness = c.replicas[0]
	c.CaptionSuffix = strings.Repeat(" long", int(seed%2)*maxSmallEntityBytes/4)
	return c
}

func (c *retentionCluster) GetClearingRole(shard.ID) (isAssigned, isReady bool) {
	return true, c.isReady.Load()
}

func (c *retentionCluster) WaitUntilCurrent(shard.ID, time.Time) bool {
	entries := c.acknowledgedEntries
	c.acknowledgedEntries = nil
	return len(entries) == 0 || c.store.Apply(entries) == nil
}

func (c *retentionCluster) LogClearingOps(id shard.ID, payloads [][]byte) bool {
	start := len(c.log)
	for _, payload := range payloads {
		var op operation.Op
		op.DecodeHeader(payload)
		c.clearedVectors[string(op.ID)] = c.store.Applied(id)
		c.clearingCounts[id]++
		c.log = append(c.log, stream.Entry{Shard: id, Origin: clearingOrigin, Sequence: c.clearingCounts[id], Timestamp: hlc.FromTime(c.Now), Payload: payload})
	}
	return c.store.Apply(c.log[start:]) == nil
}

func (c *retentionCluster) advanceTime(duration time.Duration) {
	c.Now = c.Now.Add(duration)
	for _, replica := range c.replicas {
		replica.clock.Store(c.Now.UnixMilli())
	}
}

func (c *retentionCluster) logRandomOps() {
	c.log = append(c.log, c.DrawEntries(c.Random.IntN(25))...)
	for range c.Random.IntN(4) {
		number, posted := c.Random.IntN(c.EntityCount), schema.TimestampValue(c.Now.Add(-time.Duration(c.Random.IntN(25))*time.Second))
		upload := newOp(number, operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: posted})
		c.log = append(c.log, c.LogOp(0, newOp(number, newAdd(crdttest.FieldFollows, "upload"))), c.LogOp(0, upload))
	}
}

// catchUp applies the log in a random order of its streams, or as packs.
func (c *retentionCluster) catchUp(replica *harness) {
	unapplied := c.Interleave(slices.DeleteFunc(slices.Clone(c.log), func(entry stream.Entry) bool {
		return entry.Sequence <= replica.store.Applied(entry.Shard).Get(entry.Origin)
	}))
	if c.Random.IntN(2) == 0 {
		assertion.RequireNoError(c.t, replica.store.Apply(unapplied))
		return
	}
	for _, entries := range packtest.SplitStreams(unapplied) {
		assertion.RequireNoError(c.t, replica.store.ApplyPacks(packtest.BuildPacks(c.t, entries, len(entries)), func() {}))
	}
}

func (c *retentionCluster) synchronizeReplicas() {
	for _, replica := range c.replicas {
		c.catchUp(replica)
		replica.runCheckpoint()
	}
	c.horizon = c.Now.Add(-crdttest.MaxAge - time.Second)
}

func (c *retentionCluster) freeExpired(replica *harness) {
	for id := range shard.ID(testShardCount) {
		assertion.RequireNoError(c.t, replica.store.Reclaim(id, c.horizon))
	}
	c.isReady.Store(replica == c.harness)
	defer c.isReady.Store(false)
	assertion.RequireNoError(c.t, replica.store.freeExpiredEntities())
}

// computeExpected executes the ops of an entity that no clearing has covered.
func (c *retentionCluster) computeExpected(id []byte) (visible, withDeleted crdttest.Fields) {
	var model crdttest.Model
	var posted schema.Value
	isCleared := map[operation.Identity]bool{}
	for _, entry := range c.log {
		var op operation.Op
		assertion.RequireNoError(c.t, op.Decode(entry.Payload))
		switch {
		case op.Collection != 0 || !bytes.Equal(op.ID, id) || entry.Origin == clearingOrigin || isCleared[op.Identity]:
		case entry.Sequence <= c.clearedVectors[string(id)].Get(entry.Origin):
			isCleared[op.Identity] = !op.Identity.IsZero()
		case len(op.Changes) == 1 && op.Changes[0].Field == postedField:
			posted = op.Changes[0].Bytes
		default:
			model.AddEntries(entry)
		}
	}
	if posted.IsAbsent() || c.Now.Sub(time.UnixMicro(posted.Int64())) > testMaxAge {
		return nil, nil
	}
	return model.Evaluate(0, id, c.Now), model.EvaluateViewer(0, id, c.Now)
}

// compareReplicas leaves the decayed counter to the digests: a cleared increment may have truncated a later one, on every replica alike.
func (c *retentionCluster) compareReplicas() (err error) {
	read := query.EntityRead{HasFields: true, Fields: slices.DeleteFunc(slices.Concat(setFields, scalarFields), func(id schema.FieldID) bool { return id == crdttest.FieldHeat })}
	for number := range c.EntityCount {
		read.ID = crdttest.FormatID(number)
		visible, withDeleted := c.computeExpected(read.ID)
		delete(visible, "heat")
		delete(withDeleted, "heat")
		for position, replica := range c.replicas {
			for includesDeleted, expected := range map[bool]crdttest.Fields{false: visible, true: withDeleted} {
				read.IncludesDeleted = includesDeleted
				fieldsJSON, _, readErr := replica.store.AppendEntity(nil, &read, nil)
				err = errors.Join(err, readErr, compareFields(fmt.Sprintf("%s on replica %d", read.ID, position), bytes.TrimSuffix(fieldsJSON, []byte(query.DeletedMember)), expected))
			}
			if _, listErr := replica.store.ReadLists(0, read.ID, setFields, nil, func() {}); (listErr == nil) != (withDeleted != nil) {
				err = errors.Join(err, fmt.Errorf("the lists of %s on replica %d give the error %v, but its fields are %v", read.ID, position, listErr, withDeleted))
			}
		}
	}
	for id := range shard.ID(testShardCount) {
		expected, _ := c.store.Digest(id, c.Now)
		for position, replica := range c.replicas {
			if digest, digestErr := replica.store.Digest(id, c.Now); digest != expected || digestErr != nil {
				err = errors.Join(err, fmt.Errorf("shard %d has digest %x on replica %d (error %v), expected %x", id, digest, position, digestErr, expected))
			}
		}
	}
	return err
}

// countUnfreedRecords returns the records of the first collection, except those of purged entities.
func (h *harness) countUnfreedRecords() (count int) {
	purged := (&crdt.Entity{Purged: true}).AppendTo(nil)
	for id := range shard.ID(testShardCount) {
		for _, space := range listContentKeyspaces() {
			assertion.RequireNoError(h.t, h.store.scanRecords(h.store.database, space.computeCollectionBounds(id, 0), func(_, value []byte) error {
				if !bytes.Equal(value, purged) {
					count++
				}
				return nil
			}))
		}
	}
	return count
}

func TestReplicasAgreeWhileExpiredEntitiesAreFreed(t *testing.T) {
	for seed := range uint64(2) {
		c := newRetentionCluster(t, seed)
		c.store.SetClearer(c)
		for step := range 120 {
			c.logRandomOps()
			c.advanceTime(time.Duration(c.Random.IntN(12)) * time.Second)
			switch replica := c.replicas[c.Random.IntN(len(c.replicas))]; c.Random.IntN(8) {
			case 0, 1, 2:
				c.synchronizeReplicas()
				if err := c.compareReplicas(); err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
			case 3:
				replica.store.evictExpiredEntities(c.Now)
			case 4:
				if replica != c.harness {
					assertion.RequireNoError(t, replica.reopenStore(replica.cloneDisk()))
				}
				c.catchUp(replica)
			default:
				c.freeExpired(replica)
			}
		}
		if freedCount := c.store.metrics.freedEntityCount.Load(); freedCount == 0 {
			t.Errorf("seed %d: no entity was freed during the writes", seed)
		}
		for range 6 {
			c.advanceTime(2 * testMaxAge)
			c.synchronizeReplicas()
			for _, replica := range c.replicas {
				c.freeExpired(replica)
				assertion.RequireNoError(t, replica.store.sweepShards())
			}
		}
		for position, replica := range c.replicas {
			if recordCount, entityCount := replica.countUnfreedRecords(), replica.store.FindIndex(0).Len(); recordCount+entityCount > 0 {
				t.Errorf("seed %d: replica %d still has %d records and %d indexed entities, expected none", seed, position, recordCount, entityCount)
			}
			replica.closeStore()
		}
	}
}

func TestClearingWaitsForAcknowledgedRenewals(t *testing.T) {
	c := newRetentionCluster(t, 0)
	c.store.SetClearer(c)
	logUpload := func() stream.Entry {
		return c.LogOp(0, newOp(0, operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(c.Now)}))
	}
	c.log = append(c.log, logUpload())
	c.advanceTime(time.Hour)
	c.synchronizeReplicas()
	c.acknowledgedEntries = []stream.Entry{logUpload()}
	c.freeExpired(c.harness)
	if len(c.clearedVectors) > 0 || c.acknowledgedEntries != nil {
		t.Errorf("%d entities were cleared with %d acknowledged renewals unapplied, expected 0 and 0", len(c.clearedVectors), len(c.acknowledgedEntries))
	}
}

func TestEvictedEntitiesStayOutOfMemoryAfterARestart(t *testing.T) {
	c := newRetentionCluster(t, 0)
	for number, age := range []time.Duration{0, 2 * testMaxAge} {
		posted := operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(c.Now.Add(-age))}
		c.log = append(c.log, c.LogOp(0, newOp(number, posted)))
	}
	c.synchronizeReplicas()
	c.store.evictExpiredEntities(c.Now)
	c.runCheckpoint()
	c.advanceTime(time.Hour) // A clock that no peer has confirmed evicts nothing.
	assertion.RequireNoError(t, errors.Join(c.reopenStore(c.cloneDisk()), c.store.evictIfDue()))
	if count := c.store.CountEntities(); count != 1 {
		t.Errorf("the index has %d entities, expected 1", count)
	}
}

func TestCorrectedClockUndoesEvictions(t *testing.T) {
	c := newRetentionCluster(t, 0)
	uploadEntity := func(number int) {
		posted := operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(c.Now)}
		c.log = append(c.log, c.LogOp(0, newOp(number, posted)))
		c.catchUp(c.harness)
	}
	uploadEntity(0)
	c.store.evictExpiredEntities(c.Now.Add(48 * time.Hour))
	uploadEntity(1)
	c.runCheckpoint()
	disk, correctedTime := c.cloneDisk(), c.Now
	if !c.store.HasEarlyEvictions(correctedTime) {
		t.Error("HasEarlyEvictions = false while the index lacks both entities")
	}
	assertion.RequireNoError(t, c.store.lowerEvictionTimes(correctedTime))
	uploadEntity(2)
	if count := c.store.CountEntities(); count != 3 || c.store.HasEarlyEvictions(correctedTime) {
		t.Errorf("the index has %d entities, expected 3 and no early evictions", count)
	}
	c.options.GetSafeTime = func() (time.Time, bool) { return correctedTime, true }
	assertion.RequireNoError(t, c.reopenStore(disk)) // A snapshot is loaded likewise.
	if count := c.store.CountEntities(); count != 2 {
		t.Errorf("the loaded index has %d entities, expected 2", count)
	}
}

// A node that is cut off evicts by the previous max_age.
func TestLateRiseOfMaxAgeUndoesEvictions(t *testing.T) {
	c := newRetentionCluster(t, 0)
	for number, age := range []time.Duration{0, 0, 0, 2 * testMaxAge} {
		posted := operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(c.Now.Add(-age))}
		c.log = append(c.log, c.LogOp(0, newOp(number, newCaptionChange(strings.Repeat("x", number*maxSmallEntityBytes)), posted)))
	}
	c.log = append(c.log, c.LogOp(0, &operation.Op{ID: crdttest.FormatID(2), Lifecycle: operation.LifecycleDelete}))
	c.catchUp(c.harness)
	definition := c.options.Catalog.Collections[0].Definition()
	definition.Retention.MaxAge = "10h"
	raised, err := c.options.Catalog.Evolve("first", definition, nil)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, raised.Collections[0].DateRetention(c.options.Catalog.Collections[0], c.Now))
	c.advanceTime(time.Hour)
	c.store.evictExpiredEntities(c.Now)
	c.store.SetCatalog(raised)
	for number, isExpected := range []bool{true, true, true, false} {
		if _, found, err := c.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(number), IncludesDeleted: true}, nil); found != isExpected || err != nil {
			t.Errorf("entity %d: found = %t, error = %v, expected %t", number, found, err, isExpected)
		}
	}
}

// compareDeletedReads checks the reads that include deleted entities.
func (h *harness) compareDeletedReads(collection schema.CollectionID, id []byte, isVisible bool) error {
	expected := h.model.EvaluateViewer(collection, id, h.Now)
	answer, _, err := h.store.AppendEntity(nil, &query.EntityRead{Collection: collection, ID: id, IncludesDeleted: true}, nil)
	var hits query.Hits
	plan := &query.Plan{Collection: collection, IDs: [][]byte{id}, HasIDs: true, IncludesDeleted: true}
	if err := errors.Join(err, h.store.Search(plan, &query.Scope{Limit: 2, Shards: shard.FullSet(testShardCount)}, &hits)); err != nil {
		return err
	}
	fieldsJSON, isMarked := bytes.CutSuffix(answer, []byte(query.DeletedMember))
	isDeleted := expected != nil && !isVisible
	if isMarked != isDeleted || bytes.Contains(hits.Data, []byte(query.DeletedMember)) != isDeleted || hits.Count != min(len(expected), 1) {
		return fmt.Errorf("with deleted entities, the read gives %s and the search %q, expected %v with deleted = %t", answer, hits.Data, expected, isDeleted)
	}
	return compareFields("fields with deleted entities", fieldsJSON, expected)
}
