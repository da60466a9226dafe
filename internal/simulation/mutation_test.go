package simulation

import (
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/feeddb/feeddb/internal/mutation"
)

var plantsAllBugs = flag.Bool("all-bugs", false, "also plant the bugs that break one rule of the protocol")

type plantedBug struct {
	name string
	// guarantees is a regular expression for the guarantees whose violation reveals the bug.
	guarantees string
	edit       mutation.Edit
}

func newEdit(file, old, replacement string) mutation.Edit {
	return mutation.Edit{File: "internal/" + file, Old: old, New: replacement}
}

// promiseBugs each break one promise directly.
var promiseBugs = []plantedBug{
	{"acknowledge after one log", "durability", newEdit("replication/write.go", "link.canAcknowledge && c.stream.remotes[index].committed >= c.sequence", "link.index == index")},
	{"skip fsync", "durability", newEdit("wal/wal.go", "l.file.SyncData()", "error(nil)")},
	{"no deduplication", "counter", newEdit("crdt/entity.go", "return change.Kind == operation.KindIncrement", "return false")},
	{"omit a missing shard", "missing list", newEdit("routing/merge.go", "result.Missing = g.Shards.", "result.Missing = g.Shards.Subtract(shard.SetOf(0)).")},
	{"never report stale", "stale list", newEdit("replication/proof.go", "coverage.MaxLag <= StaleAfter", "true")},
	{"break register ties by arrival", "register|set", newEdit("crdt/stamp.go", "cmp.Compare(s.Origin, other.Origin)", "0")},
	{"serve from an old disk", "catch-up", newEdit("replication/proof.go", "link.peer.unreachableTicks < startupGraceTicks", "false")},
}

// ruleBugs each remove one rule of the protocol, to show that the rule is needed and that the simulation reaches it.
var ruleBugs = []plantedBug{
	{"date a status by its receipt", "freshness", newEdit("replication/receive.go", "asOf: echo", "asOf: m.now")},
	{"vouch without synchronizing", "freshness|catch-up", newEdit("replication/proof.go", "replica.isMapConfirmed && pair", "pair")},
	{"trust a status after a lost message", "freshness", newEdit("replication/receive.go", "link != nil && peer.isInOrder", "link != nil")},
	{"acknowledge a duplicate at once", "durability|freshness", newEdit("replication/write.go", "range replica.streams {", "range replica.streams[:0] {")},
	{"acknowledge before the local commit", "durability|visibility|freshness", newEdit("replication/write.go", "c.stream.applied < c.sequence", "false")},
	{"count committed entries as applied", "freshness", newEdit("replication/proof.go", "s.applied < s.probed", "false")},
	{"raise the watermark on one replica", "durability", newEdit("replication/replica.go", "min(s.getReplicated(), s.committed)", "s.committed")},
	{"serve from an empty disk", "catch-up", newEdit("replication/proof.go", "replica.isInitialized && !isBehind", "!isBehind")},
	{"ignore a newer catalog", "schema order", newEdit("replication/receive.go", " || received.catalogVersion > m.catalogVersion", "")},
	{"ignore a newer map", "freshness|durability", newEdit("replication/receive.go", "received.epoch > m.shardMap.Epoch || ", "")},
	{"forget a pair without a seal", "freshness|durability", newEdit("shardmap/transition.go", "return isSealed(id, retired, reports, isLost)", "return true")},
	{"keep coverage across a seal", "freshness", newEdit("replication/proof.go", "state.isVouched = previous[index].isVouched", "state = previous[index]")},
	{"skip the replay after a snapshot", "storage|freshness|convergence", newEdit("replica/storage/storage.go", "return s.replay(&snapshot.Replay, apply)", "return nil")},
	{"truncate before a checkpoint", "freshness|durability|convergence|catch-up", newEdit("replication/retention.go", "disposable := s.checkpointed", "disposable := s.committed")},
	{"reclaim on a timer", "counter|set", newEdit("replication/reclaim.go", "link.synchronizedAsOf < state.roundStartedAt", "false")},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulation once for each bug")
	}
	bugs := promiseBugs
	if *plantsAllBugs {
		bugs = append(bugs, ruleBugs...)
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			binary := mutation.Bug{Name: bug.name, Edits: []mutation.Edit{bug.edit}}.BuildTest(t, "./internal/simulation")
			output, err := exec.Command(binary, "-test.run=TestSeeds", "-seeds=5000", "-max-failures=3").CombinedOutput()
			caught := regexp.MustCompile(`seed \d+ at \S+ (` + bug.guarantees + `) violated`).Find(output)
			if err == nil || caught == nil {
				t.Fatalf("expected a violation of %s, got:\n%s", bug.guarantees, output)
			}
			t.Logf("%s", caught)
		})
	}
}
