package simulation

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// promisedLag is the lag beyond which a shard must be named stale.
	promisedLag = 5 * time.Second
	// maxTimestampLead allows for the workload's tokens and the clocks' normal skew.
	maxTimestampLead = 2 * time.Second
)

// checkInvariants follows every input of the Machine.
func (p *process) checkInvariants() {
	if err := p.machine.CheckInvariants(); err != nil {
		p.world.failf("invariant", "%s: %v", p.ID, err)
	}
}

// checkEntry runs before a store applies an entry, and records the entry if it is new.
func (p *process) checkEntry(entry *stream.Entry) {
	w := p.world
	if w.recordExpiringEntry(entry) {
		return
	}
	op, _ := w.history.findOp(entry.Payload)
	if version := operation.CatalogVersion(entry.Payload); version > p.disk.metadata.catalogVersion {
		w.failf("schema order", "%s applies op %d of catalog %d with catalog %d", p.ID, op.index, version, p.disk.metadata.catalogVersion)
	}
	if slices.ContainsFunc(op.copies, func(known loggedCopy) bool { return known.Origin == entry.Origin && known.Sequence == entry.Sequence }) {
		return
	}
	w.record("entry", p.ID, "op", op.index, "shard", entry.Shard, entry.Origin, entry.Sequence)
	var header operation.Op
	header.DecodeHeader(entry.Payload)
	added := loggedCopy{
		Entry: stream.Entry{Origin: entry.Origin, Sequence: entry.Sequence, Timestamp: entry.Timestamp}, floor: entry.Timestamp.SubtractMillis(header.WindowMillis),
	}
	if op.kind == opCounterSet {
		added.initialValue = w.decodeInitialValue(entry.Payload)
	}
	op.copies = append(op.copies, added)
	if entry.Timestamp <= op.after {
		w.failf("token order", "op %d has timestamp %x, not above its token %x", op.index, entry.Timestamp, op.after)
	}
	if op.expiresAt != 0 && entry.Timestamp.UnixMilli() >= op.expiresAt && w.routers != nil {
		w.failf("expiry", "op %d has timestamp %x, which is not before its expiry %d", op.index, entry.Timestamp, op.expiresAt)
	}
	if lead := entry.Timestamp.Time().Sub(wallClockStart) - w.now; lead > maxTimestampLead {
		w.failf("clock", "op %d has a timestamp %v in the future", op.index, lead)
	}
}

func (p *process) checkAcknowledgement(op *op, token hlc.Timestamp) {
	w, id := p.world, op.entity.shard
	w.record("acknowledged", p.ID, "op", op.index)
	if diskCount := bits.OnesCount64(op.durableNodes); diskCount < 2 {
		w.failf("durability", "%s acknowledges op %d, which is on %d disks", p.ID, op.index, diskCount)
	}
	if coverage := p.getCoverage(); coverage.Serving.Contains(id) && !op.isIn(p.store.Applied(id)) {
		w.failf("visibility", "%s acknowledges op %d before applying it", p.ID, op.index)
	}
	if !op.hasCopyUpTo(token) {
		w.failf("token order", "%s returns token %x, below every copy of op %d", p.ID, token, op.index)
	}
	w.history.token = max(w.history.token, token)
	if op.acknowledgedAt != 0 {
		return
	}
	op.acknowledgedAt = w.now
	if p.isInReactivatedPair(id) {
		w.record("acknowledged by a removed pair", p.ID, "op", op.index)
		w.history.unprovable = append(w.history.unprovable, op)
	} else {
		w.history.acknowledged[id] = append(w.history.acknowledged[id], op)
	}
}

// isInReactivatedPair reports whether, after a rollback of a shard map, the process acknowledges through a pair that is no longer active.
func (p *process) isInReactivatedPair(id shard.ID) bool {
	return p.world.hasReactivatedPair && slices.ContainsFunc(p.disk.metadata.shardMap.Shards[id].ActivePairs(), func(pair shardmap.Pair) bool {
		return pair.Contains(shardmap.Member{Node: p.ID}) && !slices.Contains(p.world.controller.shardMap.Shards[id].ActivePairs(), pair)
	})
}

// findUnapplied returns an op of a shard that was acknowledged before a time and that the process lacks, or nil.
func (p *process) findUnapplied(id shard.ID, before time.Duration) *op {
	stored, acknowledged := &p.store.shards[id], p.world.history.acknowledged[id]
	for ; stored.verifiedCount < len(acknowledged) && acknowledged[stored.verifiedCount].acknowledgedAt < before; stored.verifiedCount++ {
		if op := acknowledged[stored.verifiedCount]; !op.isIn(stored.Applied()) && !p.world.forfeited[op] {
			return op
		}
	}
	return nil
}

// getRequiredAsOf returns the time up to which a process that starts now must hold every
// acknowledged op before it serves. Under a single fault it can reach all that was written before a split.
func (n *node) getRequiredAsOf() time.Duration {
	switch w := n.world; {
	case !w.scenario.isSingleFault:
		return n.erasedAt
	case w.now <= w.history.splitEnd:
		return w.history.splitStart - time.Second
	default:
		return w.now
	}
}

// mustBeAvailable is true for a process that the single fault has not touched lately.
func (p *process) mustBeAvailable() bool {
	w := p.world
	// A peer that joined during a split has no log from before it, so the process may have to install a snapshot.
	mayNeedSnapshot := w.scenario.hasMembership && w.now >= w.history.splitEnd && w.now < w.history.splitEnd+settlingTime
	return w.scenario.isSingleFault && !mayNeedSnapshot && w.now > max(p.startedAt, p.pausedUntil)+settlingTime
}

// mustAcknowledge is false in a split if a rebuild has left the process's region with no log replica.
func (p *process) mustAcknowledge(id shard.ID) bool {
	hasPair := p.disk.metadata.shardMap.Shards[id].Log[p.region] != "" || p.world.now > p.world.history.splitEnd+settlingTime
	return p.mustBeAvailable() && p.freshness.Active.Contains(id) && hasPair
}

// checkFreshness holds each proof to its exact age, which is stricter than the promised 5 s.
func (p *process) checkFreshness() {
	w := p.world
	for id, lag := range p.freshness.Lags(p.getUptime()) {
		if op := p.findUnapplied(id, w.now-lag); op != nil {
			w.failf("freshness", "%s claims a lag of %v for shard %d but lacks op %d, acknowledged at %v", p.ID, lag, id, op.index, op.acknowledgedAt)
		}
		if op := p.findUnapplied(id, p.requiredAsOf); op != nil {
			w.failf("catch-up", "%s serves shard %d without op %d, acknowledged at %v", p.ID, id, op.index, op.acknowledgedAt)
		}
	}
	if !p.mustBeAvailable() {
		return
	}
	if coverage := p.getCoverage(); !p.freshness.Active.Subtract(coverage.Serving).IsEmpty() || !coverage.Stale.Intersect(p.freshness.Active).IsEmpty() && w.now > w.history.splitEnd+settlingTime {
		w.failf("availability", "%s serves %d shards, %d of them stale, under a single fault", p.ID, coverage.Serving.Len(), coverage.Stale.Len())
	}
}

// checkState compares a shard's entities with a direct computation from the entries in its version vector.
func (p *process) checkState(id shard.ID) {
	w, state := p.world, p.store.shards[id]
	vector := state.Applied()
	for _, entity := range append(w.history.listAddedEntities(id), w.history.listEntities(id)...) {
		expectedTotal, winner := entity.computeInitialValue(vector)+entity.sumIncrements(vector), findWinner(entity.ops, vector)
		actual := state.Entity(0, entity.id)
		if total := actual.Total(counterField); total != expectedTotal {
			w.failf("counter", "%s has total %d for entity %s of shard %d, expected %d", p.ID, total, entity.id, id, expectedTotal)
		}
		p.checkDecayedCounter(entity, actual.Field(decayedField), vector)
		p.checkWeights(entity, state.Set(0, entity.id, weightsField), vector)
		if winner == nil {
			continue
		}
		p.checkWriteOrder(entity, actual.Field(registerField).Value, vector)
		if value := actual.Field(registerField).Value; !bytes.Equal(value, winner.registerValue) {
			w.failf("register", "%s has value %q for entity %s, expected that of op %d", p.ID, value, entity.id, winner.index)
		}
		cursor := state.Set(0, entity.id, setField).NewCursor()
		if isPresent := cursor.Next() && !cursor.Removed; isPresent == winner.isRemove {
			w.failf("set", "%s has present=%t for entity %s, against its last op %d", p.ID, isPresent, entity.id, winner.index)
		}
	}
}

// findWinner returns the one of ops whose registers a replica at vector must have, or nil.
func findWinner(ops []*op, vector stream.Vector) (winner *op) {
	var latest hlc.Timestamp
	for _, op := range ops {
		stamp := op.computeStamp(vector)
		winsTie := stamp != 0 && stamp == latest && encodeMarker(op.index) > encodeMarker(winner.index)
		if stamp > latest || winsTie {
			latest, winner = stamp, op
		}
	}
	return winner
}

func (w *world) awaitConvergence() {
	deadline := w.now + convergenceTimeout
	for err := w.findDisagreement(); err != nil; err = w.findDisagreement() {
		if w.now > deadline {
			w.failf("convergence", "%v", err)
		}
		w.runUntil(w.now + 500*time.Millisecond)
	}
	for index, layout := range w.controller.shardMap.Shards {
		id, first := shard.ID(index), w.findNode(layout.Full[0]).process
		for _, holder := range layout.Full {
			p := w.findNode(holder).process
			if op := p.findUnapplied(id, w.now+1); op != nil {
				w.failf("durability", "%s has lost op %d", p.ID, op.index)
			}
			p.checkState(id)
			p.checkExpiringEntities(id)
			if p.store.shards[id].Digest(catalog, wallClockStart) != first.store.shards[id].Digest(catalog, wallClockStart) {
				w.failf("convergence", "%s and %s have different digests for shard %d", p.ID, first.ID, id)
			}
		}
	}
	for _, op := range w.history.unprovable {
		id := op.entity.shard
		// Nothing waits for a drained node, so after the retry window its ops can only go to a file.
		isUndecidable := op.durableNodes&w.controller.drainedNodes != 0 && w.now-op.createdAt-min(op.clockOffset, 0) > w.scenario.retryWindow
		if p := w.findNode(w.controller.shardMap.Shards[id].Full[0]).process; !op.isIn(p.store.Applied(id)) && !(isUndecidable && op.isUnmerged) {
			w.failf("durability", "%s lacks op %d, which a removed pair acknowledged", p.ID, op.index)
		}
	}
	for _, op := range w.history.ops {
		if w.history.countLoggedAttempts(op) > op.admittedCount {
			w.failf("refusal", "op %d has %d copies from %d admitted attempts", op.index, len(op.copies), op.admittedCount)
		}
	}
}

func (w *world) findDisagreement() error {
	if !planner.IsSettled(w.controller.shardMap) || !planner.ListUnreclaimedShards(w.controller.shardMap).IsEmpty() {
		return fmt.Errorf("the shard map of epoch %d is not settled: reports %+v", w.controller.shardMap.Epoch, w.controller.reports)
	}
	for _, node := range w.nodes {
		if node.isDestroyed {
			continue
		}
		if node.disk.metadata.shardMap != w.controller.shardMap || len(node.process.machine.Progress().Handoffs) > 0 {
			return fmt.Errorf("%s may hold a replica that the shard map of epoch %d lacks", node.ID, w.controller.shardMap.Epoch)
		}
	}
	for index, layout := range w.controller.shardMap.Shards {
		id, first := shard.ID(index), w.findNode(layout.Full[0]).process
		for _, holder := range layout.Full {
			p := w.findNode(holder).process
			if !slices.Equal(p.store.Applied(id), first.store.Applied(id)) {
				return fmt.Errorf("shard %d is at %v on %s and at %v on %s", id, p.store.Applied(id), p.ID, first.store.Applied(id), first.ID)
			}
			if coverage := p.getCoverage(); !coverage.Serving.Contains(id) || coverage.Stale.Contains(id) || p.machine.Status().BacklogEntries > 0 {
				return fmt.Errorf("%s is not current for shard %d: %+v", p.ID, id, p.machine.Status())
			}
		}
	}
	return nil
}
