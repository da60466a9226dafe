package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

var clockTestStart = time.Unix(2e9, 0)

// clockedNodes is twoNodes with wall clocks that advance.
type clockedNodes struct {
	twoNodes
	clockErrors [2]time.Duration
}

func startClockedNodes(t *testing.T, clockErrors [2]time.Duration, records ...[]byte) *clockedNodes {
	nodes := newClockedNodes(t, clockErrors, records...)
	nodes.runTicks(30)
	return nodes
}

// newClockedNodes gives each node the log record at its index, if there is one.
func newClockedNodes(t *testing.T, clockErrors [2]time.Duration, records ...[]byte) *clockedNodes {
	nodes := &clockedNodes{twoNodes{machines: [2]*Machine{newTestMachine("a"), newTestMachine("b")}}, clockErrors}
	for index, machine := range nodes.machines {
		machine.options.WallClock = func() time.Time { return nodes.getTime(nodes.clockErrors[index]) }
		machine.time.readWallClock = machine.options.WallClock
		if index < len(records) {
			if err := machine.Recover(wal.Location(1<<32), records[index]); err != nil {
				t.Fatal(err)
			}
		}
		machine.Configure(twoNodeMap, 0)
	}
	return nodes
}

func (n *clockedNodes) getTime(lead time.Duration) time.Time { return clockTestStart.Add(n.now + lead) }

// checkWrite submits write to node a, with one op whose op_id has the true time.
func (n *clockedNodes) checkWrite(t *testing.T, write *Write, expected api.Code) {
	t.Helper()
	write.Ops, write.SentAt, write.TimeLeft = []Op{{Payload: []byte("op"), IdentityTime: n.getTime(0).UnixMilli()}}, n.now, time.Second
	n.machines[0].Submit(n.now, write)
	n.runTicks(3)
	var actual api.Code
	if len(write.Reply.Failures) > 0 {
		actual = write.Reply.Failures[0].Code
	}
	if actual != expected {
		t.Errorf("the write fails with %q, expected %q", actual, expected)
	}
}

func TestJumpOfAllClocksExpiresNoOpID(t *testing.T) {
	ahead := [2]time.Duration{48 * time.Hour, 48 * time.Hour}
	saved := appendNodeItem(nil, hlc.FromTime(clockTestStart), clockTestStart.Add(-time.Hour).UnixMilli())
	for _, nodes := range []*clockedNodes{startClockedNodes(t, [2]time.Duration{}), startClockedNodes(t, ahead, saved, saved)} {
		nodes.clockErrors = ahead
		nodes.runTicks(100)
		nodes.clockErrors = [2]time.Duration{}
		nodes.runTicks(20)
		nodes.checkWrite(t, &Write{ExpiresAt: nodes.getTime(time.Second).UnixMilli()}, "")
	}
}

func TestPromiseOfOnePeerIsCopiedOnlyUpToTheTime(t *testing.T) {
	nodes := newClockedNodes(t, [2]time.Duration{}, appendNodeItem(nil, 0, 0), appendNodeItem(nil, 0, clockTestStart.Add(time.Hour).UnixMilli()))
	for _, machine := range nodes.machines { // Node c has promised nothing.
		machine.Configure(&shardmap.Map{Epoch: 2, Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"a", "b", "c"}, Epoch: 2}}}, 0)
	}
	nodes.runTicks(10)
	if actual := time.UnixMilli(nodes.machines[0].promise.rejectBefore); actual.Before(clockTestStart) || actual.After(nodes.getTime(0)) {
		t.Errorf("rejectBefore = %v, expected from %v to %v", actual, clockTestStart, nodes.getTime(0))
	}
}

func TestFloorIgnoresAJumpOfAllClocks(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	machine, provenAt := nodes.machines[0], nodes.getTime(0).UnixMilli()
	machine.publishFreshness()
	freshness := machine.actions.Freshness
	nodes.clockErrors = [2]time.Duration{time.Minute, time.Minute}
	nodes.runTicks(10)
	if floor := machine.computeFloor(&Op{IdentityTime: provenAt}, machine.CorrectedTime(nodes.now), freshness); floor > provenAt {
		t.Errorf("the floor is %d ms after the last proof, expected one before it", floor-provenAt)
	}
}

func TestTwoClocksThatDifferDateNoOp(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{-2 * time.Hour, 0})
	nodes.checkWrite(t, &Write{}, api.CodeNotReady)
	nodes.machines[0].publishFreshness()
	if coverage := nodes.machines[0].actions.Freshness.Evaluate(nodes.now); !coverage.Stale.Contains(0) {
		t.Error("shard 0 is not stale while the time is unknown")
	}
	nodes.clockErrors[0] = 0
	nodes.runTicks(10)
	nodes.checkWrite(t, &Write{}, "")
}

func TestToleratedSkewRefusesNoExpiry(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{1500 * time.Millisecond, 0})
	nodes.checkWrite(t, &Write{ExpiresAt: nodes.getTime(time.Second).UnixMilli()}, "")
}

func TestTokenAheadDoesNotAffectOtherWrites(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	early := &Write{After: hlc.FromTime(nodes.getTime(9 * time.Second))}
	nodes.checkWrite(t, early, api.CodeNotReady)
	if !early.Reply.IsTokenPending(early.After) {
		t.Errorf("IsTokenPending is false for %+v", early.Reply)
	}
	nodes.checkWrite(t, &Write{After: early.After, ExpiresAt: 1}, api.CodeTimeout)
	nodes.checkWrite(t, &Write{ExpiresAt: nodes.getTime(time.Second).UnixMilli()}, "")
	nodes.runTicks(75)
	nodes.checkWrite(t, early, "")
	if early.Reply.Timestamp <= early.After {
		t.Errorf("Timestamp = %x, expected one above the token %x", early.Reply.Timestamp, early.After)
	}
}

func TestExpiryFromARefusalWorksWhileTimestampsAreAhead(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{}, appendNodeItem(nil, hlc.FromTime(clockTestStart.Add(time.Hour)), 0))
	refused := &Write{ExpiresAt: nodes.getTime(time.Second).UnixMilli()}
	nodes.checkWrite(t, refused, api.CodeTimeout)
	expiry := refused.Reply.Timestamp.Time().Add(time.Second)
	nodes.checkWrite(t, &Write{ExpiresAt: expiry.UnixMilli()}, "")
	nodes.runTicks(20)
	nodes.checkWrite(t, &Write{ExpiresAt: expiry.UnixMilli()}, api.CodeTimeout)
	nodes.checkWrite(t, &Write{After: hlc.FromTime(expiry)}, "")
}

func TestRestoreOrdersWritesAfterTheBackup(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	latestWrite := hlc.FromTime(nodes.getTime(time.Hour))
	if err := nodes.machines[0].Restore(nodes.now, &Snapshot{Vector: snapshotVector}, latestWrite); err != nil {
		t.Fatal(err)
	}
	batch, restarted := nodes.machines[0].TakeBatch(PipelineMaintenance), newTestMachine("a")
	if err := restarted.Recover(wal.Location(1<<32), batch.Record); err != nil || len(batch.Installs) != 1 || restarted.clock.Last() < latestWrite {
		t.Errorf("the batch with %d installations logs the clock %x, expected 1 and %x; error = %v", len(batch.Installs), restarted.clock.Last(), latestWrite, err)
	}
}

func TestOpIDBelowARestoredHorizonIsExpired(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{})
	nodes.machines[0].RecordHorizon(0, nodes.getTime(time.Millisecond))
	nodes.checkWrite(t, &Write{}, api.CodeOpIDExpired)
}

func TestRestartAfterAWriteUnderFastClocksExpiresNoOpID(t *testing.T) {
	const jump = 48 * time.Hour
	record := appendNodeItem(nil, hlc.FromTime(clockTestStart.Add(jump)), clockTestStart.Add(-time.Hour).UnixMilli())
	nodes := newClockedNodes(t, [2]time.Duration{jump, jump}, record, record)
	for _, machine := range nodes.machines {
		machine.RecoverSavedTime(clockTestStart)
	}
	nodes.runTicks(100)
	if saved := nodes.machines[0].GetTimeToSave(nodes.now); saved.Sub(clockTestStart).Abs() > time.Minute {
		t.Errorf("GetTimeToSave = %v, expected about %v", saved, clockTestStart)
	}
	nodes.clockErrors = [2]time.Duration{}
	nodes.runTicks(20)
	nodes.checkWrite(t, &Write{}, "")
}

func TestClusterCreatedWithFastClocksAcceptsOpIDs(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{48 * time.Hour, 48 * time.Hour})
	nodes.runTicks(100)
	nodes.clockErrors = [2]time.Duration{}
	nodes.runTicks(20)
	if lead := time.UnixMilli(nodes.machines[0].promise.rejectBefore).Sub(nodes.getTime(0)); lead > 0 {
		t.Errorf("rejectBefore is %v ahead of the corrected time", lead)
	}
	nodes.checkWrite(t, &Write{}, "")
}

func TestTimestampsThatAreAheadAdvanceDuringDowntime(t *testing.T) {
	const downtime = 10 * time.Minute
	running := startClockedNodes(t, [2]time.Duration{})
	running.machines[0].clock.Observe(hlc.FromTime(running.getTime(time.Hour)))
	elapsed := running.now + downtime
	restarted := newClockedNodes(t, [2]time.Duration{elapsed, elapsed})
	restarted.machines[0].RecoverLeadEnd(running.machines[0].GetLeadEnd(running.now))
	restarted.runTicks(30)
	if lag := running.getTime(time.Hour + (downtime+restarted.now)/2).Sub(restarted.machines[0].clock.Last().Time()); lag.Abs() > time.Second {
		t.Errorf("the timestamps lag those of a running node by %v", lag)
	}
}

func TestPromiseThatTrailsDoesNotDelayTheTimeOfAnEmptyNode(t *testing.T) {
	promised := clockTestStart.Add(-time.Hour - api.MaxOpIDAhead)
	nodes := startClockedNodes(t, [2]time.Duration{}, appendNodeItem(nil, 0, 0), appendNodeItem(nil, hlc.FromTime(clockTestStart), promised.UnixMilli()))
	machine := nodes.machines[0]
	machine.promise.rejectBefore, machine.time.savedTime = 0, time.Time{} // The peer's status precedes the node's own first promise.
	source := machine.replicas.all[0].links[0]
	source.peer.rejectBefore = promised.UnixMilli()
	machine.recoverPromise(source)
	if lag := nodes.getTime(0).Sub(machine.GetTimeToSave(nodes.now)); lag.Abs() > time.Second || machine.promise.rejectBefore != promised.UnixMilli() {
		t.Errorf("the time to save lags by %v with rejectBefore %d, expected no lag and %d", lag, machine.promise.rejectBefore, promised.UnixMilli())
	}
}
