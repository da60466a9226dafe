package simulation

import (
	"flag"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/mutation"
)

var plantsAllBugs = flag.Bool("all-bugs", false, "also plant the bugs that break one rule of the protocol")

type plantedBug struct {
	mutation.Bug
	// guarantees is a regular expression for the guarantees whose violation reveals the bug.
	guarantees string
}

// promiseBugs each break one promise directly.
var promiseBugs = []plantedBug{
	{mutation.AcknowledgeAfterOneLog, "durability"},
	{mutation.NewBug("skip fsync", "engine/wal/wal.go", "l.file.SyncData()", "error(nil)"), "durability"},
	{mutation.NoDeduplication, "counter"},
	{mutation.OmitMissingShard, "missing list"},
	{mutation.NeverReportStale, "stale list"},
	{mutation.BreakTiesByArrival, "register|set"},
	{mutation.ServeFromOldDisk, "catch-up"},
	{mutation.StampEachCopy, "write order"},
	{mutation.IgnoreExpiry, "write order"},
	{mutation.GiveUpDeadNode, "freshness|catch-up"},
}

// ruleBugs each remove one rule of the protocol, to show that the rule is needed and that the simulation reaches it.
var ruleBugs = []plantedBug{
	{mutation.NewBug("date a status by its receipt", "replication/proof.go", "asOf: echo", "asOf: v.now"), "freshness"},
	{mutation.NewBug("mark a pair synchronized without catching up", "replication/proof.go", "replica.isMapConfirmed && pair", "pair"), "freshness|catch-up"},
	{mutation.NewBug("trust a status after a lost message", "replication/receive.go", "link != nil && peer.isInOrder", "link != nil"), "freshness"},
	{mutation.NewBug("acknowledge a duplicate at once", "replication/write.go", "range replica.streams {", "range replica.streams[:0] {"), "durability|freshness"},
	{mutation.NewBug("acknowledge before the local commit", "replication/write.go", "c.stream.applied < c.sequence", "false"), "durability|visibility|freshness"},
	{mutation.NewBug("count committed entries as applied", "replication/proof.go", "return s.committed", "return s.applied"), "freshness"},
	{mutation.NewBug("raise the watermark on one replica", "replication/replica.go", "min(s.getReplicated(), s.committed)", "s.committed"), "durability"},
	{mutation.NewBug("serve from an empty disk", "replication/proof.go", "replica.isInitialized && !isBehind", "!isBehind"), "catch-up"},
	{mutation.NewBug("ignore a newer catalog", "replication/receive.go", " || received.catalogVersion > r.catalogVersion", ""), "schema order"},
	{mutation.NewBug("ignore a newer map", "replication/receive.go", "received.epoch > r.shardMap.Epoch || ", ""), "freshness|durability"},
	{mutation.NewBug("forget a pair without a seal", "cluster/shardmap/transition.go", "return isSealed(id, retired, reports, draft)", "return true"), "freshness|durability"},
	{mutation.NewBug("keep coverage across a seal", "replication/proof.go", "state.isSynchronized = previous[index].isSynchronized", "state = previous[index]"), "freshness"},
	{mutation.NewBug("count pairs before their replicas are ready", "cluster/shardmap/replicas.go", " && r.Next.IsAnnounced", ""), "availability"},
	{mutation.NewBug("skip the replay after a snapshot", "storagenode/storage/storage.go", "return s.replay(&snapshot.Replay, apply)", "return nil"), "storage|freshness|convergence"},
	{mutation.NewBug("truncate before a checkpoint", "replication/retention.go", "disposable := s.checkpointed", "disposable := s.committed"), "freshness|durability|convergence|catch-up"},
	{mutation.NewBug("keep the watermarks of lost entries", "cluster/membership/planner/loss.go", "*replicas = replicas.RecreateLogReplicas(draft.Epoch)", ""), "convergence"},
	{mutation.NewBug("wait for unreachable members after a loss", "replication/nodestate.go", " || n.isGivenUp(link)", ""), "convergence"},
	{mutation.NewBug("require a proof for every salvage", "replication/handoffreceiver.go", "|| isRecreated &&", "&& isRecreated &&"), "convergence"},
	{mutation.NewBug("rewrite one tail block", "engine/wal/block.go", "(w.tailIndex + 1) % tailBlockCount", "0"), "durability"},
	{mutation.NewBug("raise a floor without a proof", "replication/floor.go", "completeAsOf - k.now - maxClockDifference", "0"), "write order"},
	{mutation.NewBug("let every replica clear entities", "replication/clearing.go", "layout.Full[0] != w.options.Self || ", ""), "retention"},
	{mutation.NewBug("clear at the time of the entry", "engine/crdt/stamp.go", "cmp.Or(op.ClearedThrough, timestamp)", "timestamp"), "retention"},
	{mutation.NewBug("free entities without clearing them", "engine/crdt/expiry.go", "return !c.hasOp() && ", "return "), "retention"},
	{mutation.NoDeduplicationInPacks, "counter"},
	{mutation.RoundEachDecayedSum, "decayed counter"},
	{mutation.NewBug("count each copy of a decayed increment", "engine/crdt/entity.go", "return change.Kind.IsIncrement()", "return change.Kind == operation.KindIncrement"), "decayed counter"},
}

// routingBugs each break the way in which a router combines, holds or repeats writes.
var routingBugs = []plantedBug{
	{mutation.NewBug("merged requests share an expiry", "rpc/storageapi/writeframe.go", "f.Requests[len(f.Requests)-1].read(reader)",
		"f.Requests[len(f.Requests)-1].read(reader); f.Requests[len(f.Requests)-1].ExpiresAt = f.Requests[0].ExpiresAt"), "expiry"},
	{mutation.NewBug("a failure index shifts", "router/routing/writeframe.go", "for index, request := range f.requests {",
		"for index, request := range f.requests { for at := range f.reply.Replies[index].Failures { f.reply.Replies[index].Failures[at].Index += index }"), "durability|refusal"},
	{mutation.Bug{Name: "the wait moves to after stamping", Edits: []mutation.Edit{
		{File: "internal/router/routing/writeround.go", Old: "true, w.receivedAt.Add(delay),", New: "true, w.receivedAt,"},
		{File: "internal/replication/write.go", Old: "w.scheduleWrite(write.PushDelay)", New: "w.scheduleWrite(min(write.PushDelay, 1) * storageapi.MaxEventualRoundInterval)"},
	}}, "push delay"},
	{mutation.NewBug("check the connection only before the wait", "router/routing/writeframe.go", "!request.owner.IsAbandoned(now)", "true"), "abandonment"},
	{mutation.NewBug("send no fence", "router/routing/writefence.go", "w.addFencesAt(ops, false, now)", ""), "read your writes"},
}

// routingRuleBugs each remove one rule of the failover.
var routingRuleBugs = []plantedBug{
	{mutation.NewBug("end a fence before the early apply", "replication/earlyapply.go", "t.stream.early.applied) >=", "t.stream.early.requested) >="), "read your writes"},
	{mutation.NewBug("admit the ops that follow a refused one", "storagenode/admission/admission.go", "order.recordOp(payload, ownCode)", "ownCode; _ = order"), "write order"},
	{mutation.NewBug("keep the indexes of the selected ops", "storagenode/admission/admission.go", "= w.requestIndexes[reply.Failures[position].Index]", "+= 0"), "durability|refusal"},
	{mutation.NewBug("report a refusal after an unknown outcome", "router/routing/write.go", "Unknown: w.mayBeLogged[opIndex]", "Unknown: false"), "refusal"},
	{mutation.NewBug("fail over every op", "router/routing/write.go", "pinned := w.findPinnedEntities(opIndexes, outcomes, isBounded)", "pinned := map[uint64]bool{}"), "write order"},
	{mutation.NewBug("ignore the first origin's timestamp", "router/routing/write.go", "IsInRound: call.IsInRound, After: w.After()", "IsInRound: call.IsInRound, After: w.token"), "write order"},
	{mutation.NewBug("stay current after a fence's timeout", "replication/fence.go", "required.asOf = max(required.asOf, fence.startedAt)", "if f.now > fence.startedAt+fenceTimeout { return true }"), "read your writes"},
	{mutation.NewBug("stay current in a pause", "replication/proof.go", "freshness.expiry = v.leaseStart + storageapi.ServingLease", "_ = storageapi.ServingLease"), "read your writes"},
	{mutation.NewBug("stay current in isolation", "replication/proof.go", "v.leaseStart = v.contactedAt", "_ = v.contactedAt"), "read your writes"},
	{mutation.NewBug("need no proof after a pause", "replication/proof.go", "replica.required.asOf = v.now", "_ = replica"), "read your writes"},
	{mutation.NewBug("take a hello for positions", "replication/barrier.go", "link.peer.positionsEcho", "link.peer.echo"), "read your writes"},
	{mutation.NewBug("hedge an op without an op_id", "router/routing/writehedge.go", "return !w.ops[opIndex].HasIdentity", "return false"), "write order"},
	{mutation.NewBug("let one side of a hedge refuse an op", "router/routing/writehedge.go", "failure.Unknown || !slices.ContainsFunc(other.failures, isRefusal)", "_ = isRefusal; failure.Unknown"), "refusal"},
}

// counterSetBugs each give a counter a wrong total after a set.
var counterSetBugs = []plantedBug{
	{mutation.NewBug("subtract no increment", "engine/crdt/counterset.go", "change.Integer = counter.ComputeInitial(total)", ""), "counter"},
}

// counterSetRuleBugs each remove one rule for a resent set.
var counterSetRuleBugs = []plantedBug{
	{mutation.NewBug("keep the copy that arrives first", "engine/crdt/register.go", "isCopyOfWinner && !winner.isAfter(&write)", "isCopyOfWinner"), "counter|register|write order"},
}

// viewerCopyBugs each let a viewer copy, or an answer that uses its lists, break a promise.
var viewerCopyBugs = []plantedBug{
	{mutation.SendNoCopyFence, "read your writes"},
	{mutation.NewBug("keep copied lists without their shard", "router/routing/viewercopy.go", "if !g.hasCopiedLists {", "if true {"), "viewer"},
	{mutation.NewBug("fence no moving replica", "router/routing/writefence.go", "range moving {", "range moving[:0] {"), "read your writes"},
}

// viewerCopyRuleBugs are further ones, which only -all-bugs plants.
var viewerCopyRuleBugs = []plantedBug{
	{mutation.NewBug("trust another region's confirmation", "router/routing/writefence.go", " && ops.origin == home", ""), "read your writes"},
	{mutation.NewBug("join with an inherited proof", "replication/configure.go", "replica.required.asOf = c.now", ""), "read your writes"},
	{mutation.NewBug("fence by the router's own map", "router/routing/writefence.go", "ops.layoutEpoch <= w.tracker.moves.mapEpoch", "true"), "read your writes"},
	{mutation.NewBug("confirm a write that was only sent", "storagenode/follower/outbox.go", ", mirror.processedCount < mirror.servedCount:", ":"), "read your writes"},
	{mutation.NewBug("end a fence with an earlier pull", "storagenode/follower/viewerlease.go", " && fence.startedAt <= requestedAt", ""), "read your writes"},
	{mutation.NewBug("abandon a fence without a lapse", "storagenode/follower/viewerlease.go", "state.lease.recordLapse(now)", "_ = state"), "read your writes"},
	{mutation.NewBug("renew an expired lease without a lapse", "storagenode/follower/viewerlease.go", "if now > l.expiry {", "if false {"), "read your writes"},
	{mutation.NewBug("serve without a lease", "storagenode/follower/viewerlease.go", "hasRecovered && now <= l.expiry", "hasRecovered"), "read your writes"},
	{mutation.NewBug("inherit a proof without its entries", "storagenode/follower/viewerlease.go", "if c.applied.Covers(proof.vector) {", "if true {"), "freshness|read your writes|convergence"},
	{mutation.NewBug("apply an entry after a gap", "storagenode/follower/protocol.go", "return e.follows(applied) && ", "return "), "set|read your writes"},
	{mutation.NewBug("keep an entry that its origin lost", "storagenode/follower/viewerlease.go", "c.measureLead(proof, provenAt) > maxViewerLeadTime", "false"), "convergence"},
	{mutation.NewBug("copy the counters' traffic", "storagenode/follower/selection.go", "!f.op.Commutes()", "true"), "copy traffic"},
}

// routerCutBugs each end a fence at a node that only the write's router cannot reach.
var routerCutBugs = []plantedBug{
	{mutation.NewBug("take the router's silence for a pause", "router/routing/writefence.go", "call.Peer.hasExpiredLease(now)", "call.Peer.hasBeenSilentFor(minFenceSilence, now)"), "read your writes"},
}

// routerCutRuleBugs are further ones, which only -all-bugs plants.
var routerCutRuleBugs = []plantedBug{
	{mutation.NewBug("take the router's refused connection for a stop", "router/routing/writefence.go", "failure == storageapi.FailureTargetDown", "true"), "read your writes"},
}

// weightsBugs each give a weights field a wrong map.
var weightsBugs = []plantedBug{
	{mutation.KeepWeightsAfterSet, "weights"},
}

// weightsRuleBugs are further ones, which only -all-bugs plants.
var weightsRuleBugs = []plantedBug{
	{mutation.NewBug("keep a summary that is folded again", "engine/crdt/weightsfold.go", "case write.Kind() == weights.KindSummary:",
		"case write.Kind() == weights.KindSummary: writer.appendElement(&cursor.Element)"), "weights"},
}

// invariantBugs each corrupt the Machine's state.
var invariantBugs = []plantedBug{
	{mutation.NewBug("apply one stream in two pipelines", "replication/commit.go", " && s.getPreceding(pipelineID) == s.appended", ""), "invariant"},
	{mutation.NewBug("keep the links of a removed replica", "replication/configure.go", "c.setLinks(replica, nil)", ""), "invariant"},
	{mutation.NewBug("miss a confirmation", "replication/receive.go", "r.writer.writes.recordConfirmation()", ""), "invariant"},
}

// invariantRuleBugs are further ones, which only -all-bugs plants.
var invariantRuleBugs = []plantedBug{
	{mutation.NewBug("date a status by its receipt", "replication/proof.go", "asOf: echo", "asOf: v.now"), "invariant"},
	{mutation.NewBug("serve from an empty disk", "replication/proof.go", "replica.isInitialized && !isBehind", "!isBehind"), "invariant"},
	{mutation.NewBug("truncate before a checkpoint", "replication/retention.go", "disposable := s.checkpointed", "disposable := s.committed"), "invariant"},
	{mutation.Bug{Name: "drop a replica before its handoff", Edits: []mutation.Edit{
		{File: "internal/replication/replicastate.go", Old: "hasTask := r.state == stateDropping", New: "hasTask := r.isRemoved()"},
		{File: "internal/replication/commit.go", Old: "case replica.state == stateDropping:", New: "case replica.isRemoved():"},
	}}, "invariant"},
	{mutation.NewBug("never end a fetch", "replication/fetch.go", "stream.isFetching = false", "_ = stream"), "invariant"},
	{mutation.NewBug("reclaim on an unlogged promise", "replication/reclaim.go", "promised := c.promise.durableRejectBefore", "promised := c.promise.rejectBefore"), "invariant"},
}

// skipInvariants lets a run continue until a bug breaks a guarantee, which shows that the guarantee's checker works.
var skipInvariants = mutation.Edit{File: "internal/lab/simulation/checks.go", Old: "p.machine.CheckInvariants()", New: "error(nil)"}

func TestPlantedBugsViolateInvariants(t *testing.T) {
	checkPlantedBugs(t, "TestSeeds", invariantBugs, invariantRuleBugs)
}

func TestPlantedCounterSetBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "TestCounterSetSeeds", counterSetBugs, counterSetRuleBugs)
}

func TestPlantedViewerCopyBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "TestViewerCopySeeds", viewerCopyBugs, viewerCopyRuleBugs)
}

func TestPlantedRouterCutBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "TestRouterCutSeeds", routerCutBugs, routerCutRuleBugs)
}

func TestPlantedWeightsBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "TestWeightsSeeds", weightsBugs, weightsRuleBugs)
}

// TestPlantedBugsApply also covers the bugs that only -all-bugs compiles.
func TestPlantedBugsApply(t *testing.T) {
	for _, bug := range slices.Concat(promiseBugs, ruleBugs, routingBugs, routingRuleBugs, counterSetBugs, counterSetRuleBugs, weightsBugs, weightsRuleBugs, invariantBugs, invariantRuleBugs, viewerCopyBugs, viewerCopyRuleBugs, routerCutBugs, routerCutRuleBugs) {
		bug.WriteOverlay(t)
	}
}

func TestPlantedRoutingBugsAreCaught(t *testing.T) {
	checkPlantedBugs(t, "TestRoutedSeeds", routingBugs, routingRuleBugs)
}

func TestPlantedBugsAreCaught(t *testing.T) { checkPlantedBugs(t, "TestSeeds", promiseBugs, ruleBugs) }

func checkPlantedBugs(t *testing.T, testName string, bugs, optionalBugs []plantedBug) {
	if testing.Short() {
		t.Skip("compiles the simulation once for each bug")
	}
	if *plantsAllBugs {
		bugs = append(bugs, optionalBugs...)
	}
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			if bug.guarantees != "invariant" {
				bug.Edits = append(slices.Clone(bug.Edits), skipInvariants)
			}
			bug.ExpectSimulationFailure(t, "./internal/lab/simulation", testName, 5000, `seed \d+ at \S+ (`+bug.guarantees+`) violated`)
		})
	}
}
