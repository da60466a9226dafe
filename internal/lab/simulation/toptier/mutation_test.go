package toptier

import (
	"flag"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/mutation"
)

var plantsAllBugs = flag.Bool("all-bugs", false, "also plant the bugs that break one rule of the protocol")

type plantedBug struct {
	mutation.Bug
	test    string
	failure string // A regular expression for the output of test.
}

// expectViolation takes a regular expression for the guarantees of which TestSeeds must report one.
func expectViolation(bug mutation.Bug, guarantees string) plantedBug {
	return plantedBug{bug, "TestSeeds", `seed \d+ at \S+ (` + guarantees + `) violated`}
}

// A page without a write equals an older state of its shard, until other writes change the page.
const lostWrite = "exactness|lag bound|read-your-writes"

var promiseBugs = []plantedBug{
	expectViolation(mutation.NeverRaiseBound, "exactness"),
	expectViolation(mutation.LoseRemoval, lostWrite),
	expectViolation(mutation.NeverAgeProof, "lag bound"),
	expectViolation(mutation.ReplyBeforeCopyHasWrite, "read-your-writes"),
	expectViolation(mutation.NewBug("name no shard that the tier follows in another region", "engine/tier/view.go", "if !follower.holdsWrites {", "if false {"), "read-your-writes"),
	expectViolation(mutation.NewBug("miss a collection's first rule", "engine/tier/subscription.go",
		"s.collections.Add(collection)", "if s.sequence == 0 { s.collections.Add(collection) }"), "read-your-writes"),
}

// ruleBugs each remove one rule, to show that the rule is needed and that a test reaches it.
var ruleBugs = []plantedBug{
	expectViolation(mutation.IgnoreOmittedMatches, lostWrite),
	expectViolation(mutation.NewBug("name no shard of a remote reply", "router/routing/merge.go", "if attempt.RoundTrip > 0 {", "if false {"), "read-your-writes"),
	{mutation.ProveTyposByExactRule, "TestSeedsWithTextMatches", "(" + lostWrite + ") violated"},
	{mutation.LeaveQualityOutOfBounds, "TestSeedsWithTextMatches", "(" + lostWrite + ") violated"},
	{mutation.IgnoreSimilarityInBounds, "TestSeedsWithSimilarities", "(" + lostWrite + ") violated"},
	{mutation.NeverClampWeights, "TestSeedsWithWeightedSources", "(" + lostWrite + ") violated"},
	expectViolation(mutation.NewBug("prove caps by the first group alone", "router/routing/caps.go", "group < g.Caps.CountGroups() &&", "group < 1 &&"), lostWrite),
	expectViolation(mutation.NewBug("bound summed boosts by one value a field", "engine/tier/view.go", "max(highest[field], loaded[field])", "1"), lostWrite),
	expectViolation(mutation.IgnoreRisingLogarithm, lostWrite),
	expectViolation(mutation.NewBug("leave an oversized entity out of the bounds", "engine/tier/selection.go", "range s.findRules() {", "range s.findRules()[:0] {"), lostWrite),
	expectViolation(mutation.NewBug("ignore ties that a boost creates", "engine/tier/tier.go", " || (b.score > minScore && math.Nextafter(b.score, minScore)+boost == score)", ""), lostWrite),
	expectViolation(mutation.NewBug("apply the rule of a phrase to its terms", "engine/tier/demand.go", "added.phrases = string(plan.Text)", ""), lostWrite),
	expectViolation(mutation.NewBug("forget the leases of the previous process", "engine/tier/publisher.go", "startedAt.Add(maxHoldTime + leaseMargin)", "startedAt"), "read-your-writes"),
	expectViolation(mutation.NewBug("serve with changes pending", "engine/tier/selection.go", " || s.isBehind() || ", " || "), lostWrite),
	expectViolation(mutation.NewBug("hide a copy's stale shards", "engine/tier/view.go", "v.coverage.Stale.Union(s.stale)", "v.coverage.Stale"), "stale list"),
	expectViolation(mutation.NewBug("never call for unproven shards", "router/routing/gather.go", ".Union(g.unproven)", ""), "availability"),
	{mutation.NewBug("join the batch after the next", "router/routing/batching.go", "	return b.sendAt\n", "	return b.sendAt.Add(5 * maxBatchInterval)\n"), "TestSeedsWithBatches", "(availability|deadline) violated"},
	{mutation.NewBug("keep the views of a removed rule", "engine/tier/demand.go", "c.generation.Add(1)", ""), "TestRuleIsRemovedDuringSearch", "proves a page"},
	{mutation.NewBug("overlook a replaced shard", "engine/tier/selection.go", " || removalCount != s.shardRemovalCount", ""), "TestShardIsReplacedDuringSearch", "proves a page"},
	{mutation.NewBug("never pause a load", "engine/tier/load.go", "!s.pacer.isPaused", "true"), "TestLoadPauses", "hasWrites true"},
	{mutation.NewBug("pause a load without writes", "engine/tier/loadpacer.go", " && now.Sub(p.awaitedAt) < writeMemory", ""), "TestLoadPauses", "hasWrites false"},
	{mutation.NewBug("drop an index that has entities", "engine/tier/indexbudget.go", " && held.Len() == 0", ""), "TestIndexOutlasts", "the copy holds 0 entities"},
	{mutation.NewBug("drop an empty index that has a rule", "engine/tier/indexbudget.go", "return r.profile.collection == id", "return false"), "TestIndexOutlasts", "has no rule"},
	{mutation.ReplyBeforeCopyHasWrite, "TestConcurrentSearchesAreExact", "allowed states"},
}

// TestPlantedBugsApply also covers the bugs that only -all-bugs compiles.
func TestPlantedBugsApply(t *testing.T) {
	for _, bug := range slices.Concat(promiseBugs, ruleBugs) {
		bug.WriteOverlay(t)
	}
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
		t.Run(bug.Name, func(t *testing.T) {
			bug.ExpectSimulationFailure(t, "./internal/lab/simulation/toptier", bug.test, 300, bug.failure)
		})
	}
}
