package simulation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// retentionSeedInterval selects the seeds that also write to expiringCollection: its multiples.
	retentionSeedInterval = 11
	maxAge                = time.Second
	expiryPassInterval    = 500 * time.Millisecond
)

const (
	viewsField schema.FieldID = iota
	postedField
	interestsField
)

var expiringCollection = &schema.Collection{
	ID: 1, Name: "expiring", Fields: []schema.Field{
		viewsField: {Name: "views", Type: schema.TypeCounter}, postedField: {Name: "posted", Type: schema.TypeTimestamp},
		interestsField: {Name: "interests", Type: schema.TypeWeights, HalfLife: weightsHalfLife},
	},
	Retention: &schema.Retention{Field: postedField, MaxAge: maxAge, MinCutoff: math.MinInt64},
}

// retentionHistory holds the entries of expiringCollection, whose entities are cleared, dropped and written again.
type retentionHistory struct {
	isEnabled bool
	opCount   uint64
	entries   []expiringEntry
	// clearedVectors holds, by the payload of a clearing op, the entries that its origin had applied.
	clearedVectors map[string]stream.Vector
}

type expiringEntry struct {
	loggedCopy
	op            operation.Op
	clearedVector stream.Vector // Only a clearing op has one.
}

func (w *world) startRetentionWorkload() {
	if !w.retention.isEnabled {
		return
	}
	w.retention.clearedVectors = map[string]stream.Vector{}
	w.repeat(7*time.Second/time.Duration(len(w.history.entities)), func() { w.sendExpiringOp(drawFrom(w, w.history.entities...)) })
	w.repeat(expiryPassInterval, func() {
		for _, node := range w.nodes {
			if node.isRunning() {
				node.process.run(node.process.freeExpiredEntities)
			}
		}
	})
}

// sendExpiringOp makes one attempt of an increment, which may also renew its entity.
func (w *world) sendExpiringOp(target *entity) {
	now := wallClockStart.Add(w.now)
	origin := w.findNode(drawFrom(w, w.controller.shardMap.Shards[target.shard].Full...))
	if !origin.isRunning() || w.isHealed {
		return
	}
	w.retention.opCount++
	sent := operation.Op{
		CatalogVersion: origin.disk.metadata.catalogVersion, Collection: expiringCollection.ID, ID: target.id,
		Identity: operation.Identity{High: uint64(now.UnixMilli()) << 16, Low: w.retention.opCount},
		Changes:  []operation.Change{{Kind: operation.KindIncrement, Field: viewsField, Integer: 1 + w.random.Int64N(1<<30)}},
	}
	if w.drawBool(0.6) {
		sent.Changes = append(sent.Changes, operation.Change{Kind: operation.KindSet, Field: postedField, Bytes: schema.TimestampValue(now)})
	}
	if w.hasWeights {
		sent.Changes = append(sent.Changes, expiringIncrement.encode(interestsField, now.UnixMilli(), w.retention.opCount))
	}
	p := origin.process
	p.run(func() {
		p.submitRequest(&storageapi.WriteRequest{TimeLeft: writeTimeout, Ops: [][]byte{sent.AppendTo(nil)}}, &attempt{}, w.now, 0)
	})
}

func (p *process) freeExpiredEntities() {
	w := p.world
	for index := range p.store.shards {
		id, stored := shard.ID(index), &p.store.shards[index]
		if stored.horizon.IsZero() {
			continue
		}
		payloads := stored.FreeExpired(catalog, stored.horizon, wallClockStart.Add(w.now), &stored.incrementAges)
		if len(payloads) == 0 || !p.machine.AppendClearingOps(p.getUptime(), id, payloads) {
			continue
		}
		for _, payload := range payloads {
			w.record("entity cleared", p.ID, id, stored.horizon.Sub(wallClockStart), stored.Applied())
			w.retention.clearedVectors[string(payload)] = stored.Applied()
		}
		for _, target := range w.history.listEntities(id) { // These race with the clearing ops.
			w.schedule(w.drawDuration(drawFrom(w, 20*time.Millisecond, 3*time.Second)), func() { w.sendExpiringOp(target) })
		}
	}
}

// recordExpiringEntry returns false if entry belongs to another collection.
func (w *world) recordExpiringEntry(entry *stream.Entry) bool {
	var header operation.Op
	header.DecodeHeader(entry.Payload)
	if header.Collection != expiringCollection.ID {
		return false
	}
	if slices.ContainsFunc(w.retention.entries, func(known expiringEntry) bool {
		return known.Shard == entry.Shard && known.Origin == entry.Origin && known.Sequence == entry.Sequence
	}) {
		return true
	}
	unstamped := bytes.Clone(entry.Payload)
	operation.SetClearingTimestamp(unstamped, 0)
	added := expiringEntry{loggedCopy: loggedCopy{Entry: *entry}, clearedVector: w.retention.clearedVectors[string(unstamped)]}
	if err := added.op.Decode(bytes.Clone(entry.Payload)); err != nil {
		w.failf("protocol", "%v", err)
	}
	w.record("expiring entry", string(added.op.ID), entry.Origin, entry.Sequence, entry.Timestamp.Time().Sub(wallClockStart), added.op.Changes)
	w.retention.entries = append(w.retention.entries, added)
	if added.op.ClearedThrough != 0 {
		w.checkClearingTime(&added)
	}
	return true
}

// checkClearingTime fails if an entity is cleared within the retry window of a time at which its origin could show it.
func (w *world) checkClearingTime(clearing *expiringEntry) {
	_, posted := w.computeExpiringEntity(clearing.op.ID, clearing.clearedVector)
	if !posted.IsAbsent() && clearing.Timestamp.Time().Sub(time.UnixMicro(posted.Int64())) < maxAge+w.scenario.retryWindow {
		w.failf("retention", "entity %s, posted at %v, is cleared already", clearing.op.ID, time.UnixMicro(posted.Int64()).Sub(wallClockStart))
	}
}

// computeExpiringEntity executes the ops of an entity in vector that the origin of no clearing op in vector had applied.
func (w *world) computeExpiringEntity(id []byte, vector stream.Vector) (views int64, posted schema.Value) {
	entries := slices.DeleteFunc(slices.Clone(w.retention.entries), func(entry expiringEntry) bool { return !bytes.Equal(entry.op.ID, id) || !entry.isIn(vector) })
	isDone := map[operation.Identity]bool{{}: true}
	for _, entry := range entries {
		if slices.ContainsFunc(entries, func(clearing expiringEntry) bool { return entry.isIn(clearing.clearedVector) }) {
			isDone[entry.op.Identity] = true
		}
	}
	var latest crdt.Stamp
	for _, entry := range entries {
		if isDone[entry.op.Identity] {
			continue
		}
		isDone[entry.op.Identity], views = true, views+entry.op.Changes[0].Integer
		if stamp := (crdt.Stamp{Timestamp: entry.Timestamp, Origin: entry.Origin}); entry.op.HasChange(operation.KindSet) && stamp.After(latest) {
			latest, posted = stamp, entry.op.Changes[1].Bytes
		}
	}
	return views, posted
}

// checkExpiringEntities requires that the process has every entry of the shard.
func (p *process) checkExpiringEntities(id shard.ID) {
	stored := p.store.shards[id]
	for _, target := range p.world.history.listEntities(id) {
		p.checkExpiringWeights(target.id, stored.State)
		expectedViews, expectedPosted := p.world.computeExpiringEntity(target.id, stored.Applied())
		actual := stored.Entity(expiringCollection.ID, target.id)
		if views, posted := actual.Total(viewsField), actual.Field(postedField).Value; views != expectedViews || !bytes.Equal(posted, expectedPosted) {
			p.world.failf("retention", "%s has %d views and the time %x for entity %s, expected %d and %x", p.ID, views, posted, target.id, expectedViews, expectedPosted)
		}
	}
}
