package verify

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/lab/mutation"
	"github.com/feeddb/feeddb/internal/lab/verify/audit"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
)

var plantsBugs = flag.Bool("planted-bugs", false, "build and verify a server for each planted bug")

func newTestOptions(t *testing.T, binary string, scenarios ...string) Options {
	return Options{
		Options:   traffic.Options{Seed: 1, RecoveryTimeout: 3 * time.Minute},
		Directory: t.TempDir(),
		Scenarios: scenarios,
		Cluster:   localcluster.Options{Binary: binary, NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 16},
		Progress:  t.Output(),
	}
}

func runVerifier(t *testing.T, options Options) *audit.Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report
}

// requireSafety fails for a safety violation, and for a run that exercised nothing.
func requireSafety(t *testing.T, report *audit.Report) {
	t.Helper()
	if violated := report.FindViolated(audit.SafetyChecks); len(violated) > 0 {
		t.Errorf("violated checks: %v", violated)
	}
	if report.EventualAttempts == 0 || report.EventualAttempts == report.AcknowledgedAttempts {
		t.Errorf("%d of %d acknowledged ops were eventual, expected some of each class", report.EventualAttempts, report.AcknowledgedAttempts)
	}
	for _, check := range []audit.Check{audit.Durability, audit.ExactlyOnce, audit.WriteOrder, audit.Weights, audit.Similarity, audit.Agreement} {
		if count := report.Results[check].CaseCount; count < 2 {
			t.Errorf("check %s has only %d cases", check, count)
		}
	}
}

var faultReport *audit.Report

// getFaultReport runs the verifier under faults, once for all tests.
func getFaultReport(t *testing.T) *audit.Report {
	if faultReport == nil {
		faultReport = runVerifier(t, newTestOptions(t, clustertest.BuildBinary(t), "split-three-way", "unreplicated-disk", "old-voter", "kill-all"))
	}
	return faultReport
}

func TestKnownIssueAnswersAreLateOnFewCores(t *testing.T) {
	var violation error
	if result := getFaultReport(t).Results[audit.Deadline]; result.ViolationCount > 0 {
		violation = fmt.Errorf("%d of %d answers are late; the first is %s", result.ViolationCount, result.CaseCount, result.Examples[0])
	}
	assertion.ExpectIntermittentFailure(t, violation)
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	report := getFaultReport(t)
	requireSafety(t, report)
	// A busy machine violates these in bursts. It does not explain an outage during a quarter of the run.
	for _, check := range []audit.Check{audit.WriteAvailability, audit.FalseMissing, audit.FalseStale} {
		if result := report.Results[check]; 4*result.ViolationCount >= result.CaseCount {
			t.Errorf("check %s has %d violations in %d cases", check, result.ViolationCount, result.CaseCount)
		}
	}
	if report.TopTierProofs == 0 || report.TopTierPartialProofs == 0 {
		t.Errorf("the top tier proved %d whole answers and %d in part, expected some of each", report.TopTierProofs, report.TopTierPartialProofs)
	}
}

func TestRemoteClusterIsRecordedOverTLS(t *testing.T) {
	options := newTestOptions(t, clustertest.BuildBinary(t))
	options.Cluster.TLS = true
	options.Remote, options.Duration = clustertest.Start(t, options.Cluster).GetClientOptions(""), 3*time.Second
	requireSafety(t, runVerifier(t, options))
}

// plantedBugs has each bug with the scenario in which the expected check catches it.
var plantedBugs = []struct {
	bug      mutation.Bug
	scenario string
	expected audit.Check
}{
	{mutation.AcknowledgeAfterOneLog, "unreplicated-disk", audit.Durability},
	{mutation.NoDeduplication, "split-region", audit.ExactlyOnce},
	{mutation.NoDeduplicationInPacks, "split-region", audit.ExactlyOnce},
	{mutation.OmitMissingShard, "split-router", audit.Freshness},
	{mutation.NeverReportStale, "split-region", audit.Freshness},
	{mutation.BreakTiesByArrival, "split-three-way", audit.Agreement},
	{mutation.StampEachCopy, "split-region", audit.WriteOrder},
	{mutation.IgnoreExpiry, "split-region", audit.WriteOrder},
	{mutation.ServeFromOldDisk, "slow-catch-up", audit.CatchUp},
	{mutation.VoteFromOldDisk, "old-voter", audit.SchemaRefusal},
	{mutation.GiveUpDeadNode, "rebuild-after-disk-loss", audit.Freshness},
	{mutation.NewBug("move the cutoff back", "cluster/meta/protocol.go", "collection.DateRetention(replaced, ", "collection.DateRetention(nil, "), "split-region", audit.Retention},
	{mutation.NeverRaiseBound, "kill-node", audit.Freshness},
	{mutation.RoundEachDecayedSum, "split-region", audit.Agreement},
	{mutation.IgnoreRisingLogarithm, "kill-node", audit.LagBound},
	{mutation.NewBug("decay from an op's arrival", "server/request/decayed.go", "if change.Kind.IsIncrement() {", "if false {"), "split-region", audit.Ranking},
	{mutation.KeepWeightsAfterSet, "split-region", audit.Weights},
	{mutation.NeverClampWeights, "split-region", audit.Ranking},
	{mutation.IgnoreSimilarityInBounds, "no-fault", audit.Similarity},
	{mutation.IgnoreOmittedMatches, "kill-node", audit.Freshness},
	{mutation.TruncateTypos, "no-fault", audit.Freshness},
	{mutation.SkipMemtableSketches, "no-fault", audit.ReadYourWrites},
	{mutation.ShortenGap, "no-fault", audit.Ranking},
	{mutation.CountWithoutSources, "no-fault", audit.Counts},
	{mutation.OmitWithoutVerdict, "no-fault", audit.Omissions},
	{mutation.DropDeferredCandidate, "kill-node", audit.Freshness},
	{mutation.ExploreOneNode, "no-fault", audit.ReadYourWrites},
	{mutation.LoseRemoval, "kill-node", audit.Deletion},
	{mutation.NeverAgeProof, "split-router", audit.LagBound},
	{mutation.ReplyBeforeCopyHasWrite, "no-fault", audit.ReadYourWrites},
	{mutation.SendNoCopyFence, "kill-node", audit.ReadYourWrites},
	{mutation.NewBug("treat every write as eventual", "storagenode/writeframe.go", "if frame.IsEventual ||", "if true ||"), "no-fault", audit.ReadYourWrites},
}

// TestPlantedBugsApply fails once a change of the server has outdated a bug that only -planted-bugs compiles.
func TestPlantedBugsApply(t *testing.T) {
	for _, testCase := range plantedBugs {
		t.Run(testCase.bug.Name, func(t *testing.T) { testCase.bug.WriteOverlay(t) })
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantsBugs {
		t.Skip("compiles and runs a cluster for each bug; enable with -planted-bugs")
	}
	for _, testCase := range plantedBugs {
		t.Run(testCase.bug.Name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(t, testCase.bug.BuildServer(t), testCase.scenario)
			options.RecoveryTimeout = 30 * time.Second
			if testCase.scenario == "rebuild-after-disk-loss" {
				options.Cluster.NodesPerRegion = 3 // A region of two has no room for a rebuild.
			}
			if report := runVerifier(t, options); report.Results[testCase.expected].ViolationCount == 0 {
				t.Errorf("expected a violation of %s", testCase.expected)
			}
		})
	}
}
