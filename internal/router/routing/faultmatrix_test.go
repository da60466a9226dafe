package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// modelTier holds every hit, and proves either all of a page or none of it.
type modelTier struct {
	*model
	isProven bool
}

func (t modelTier) SearchShards(shards shard.Set, lists []query.KeyList, limit int) (hits query.Hits, _ stream.Coverage) {
	for _, hit := range selectTop(t.hits, shards, lists, limit) {
		hits.Append(hit)
	}
	return hits, stream.Coverage{Serving: shards}
}

func (t modelTier) FindUnproven(shards shard.Set, _ int, _ *query.Hit) shard.Set {
	if t.isProven {
		return shard.Set{}
	}
	return shards
}

func (t modelTier) ListRemoteShards() shard.Set { return t.remoteTierShards }

func (modelTier) RecordOutcome(bool) {}

func (modelTier) HasEstimatedTails() bool { return false }

// attachTier makes read a proven feed, or else a search that calls every node.
func (m *model) attachTier(read *Read) {
	read.HasViewer = m.random.Float64() < m.feedShare
	isUnproven := m.hasUnprovenFeeds || m.unprovenFeedShare > 0 && m.random.Float64() < m.unprovenFeedShare
	read.TopTier, read.TopTierShards = modelTier{m, read.HasViewer && !isUnproven}, read.Shards.Subtract(m.withdrawnShards)
}

const (
	// The model's region has the standard mix, and matrixRate is 70% of its capacity.
	matrixRate      = 2000
	matrixFeedShare = 0.87
	matrixDuration  = time.Second
)

// faultCase is one fault of the benchmark, on a simulated clock.
type faultCase struct {
	name       string
	nodeCount  int
	rateFactor float64
	inject     func(*model)
	// The least shares of complete answers during the fault.
	minShare, minFeedShare float64
}

func (m *model) pauseRandomNodes(share float64, duration time.Duration) {
	for elapsed := time.Duration(0); elapsed < matrixDuration; elapsed += scaleDuration(duration, 1/share/float64(len(m.tracker.peers))) {
		node := m.nodes[m.tracker.peers[m.random.IntN(len(m.tracker.peers))].ID]
		m.scheduleAt(m.now.Add(elapsed), func() { node.silentUntil = m.now.Add(duration) })
	}
}

func (m *model) pauseRouterRepeatedly(duration time.Duration) {
	for elapsed := 100 * ms; elapsed < matrixDuration; elapsed += 300 * ms {
		m.scheduleAt(m.now.Add(elapsed), func() { m.now = m.now.Add(duration) })
	}
}

var faultCases = []faultCase{
	{"kill-node", 32, 1, func(m *model) { m.nodes["a001"].isKilled = true }, 0.999, 0.999},
	{"pause-node", 32, 1, func(m *model) { m.nodes["a001"].silentUntil = m.now.Add(matrixDuration) }, 0.995, 0.999},
	{"slow-node", 32, 1, func(m *model) { m.nodes["a001"].roundTrip = 55 * ms }, 0.98, 0.995},
	{"pause-one-of-3", 3, 1, func(m *model) { m.nodes["a001"].silentUntil = m.now.Add(matrixDuration) }, 0.999, 0.999},
	{"slow-one-of-3", 3, 1, func(m *model) { m.nodes["a001"].roundTrip = 55 * ms }, 0.999, 0.999},
	{"kill-two-of-3", 3, 1, func(m *model) { m.nodes["a000"].isKilled, m.nodes["a001"].isKilled = true, true }, 0.999, 0.999},
	{"stalls", 64, 1, func(m *model) { m.stallProbability = 0.01 }, 0.99, 0.999},
	{"node-stalls", 32, 1, func(m *model) { m.pauseRandomNodes(0.05, 200*ms) }, 0.94, 0.99},
	{"packet-loss", 32, 1, func(m *model) { m.lossProbability = 0.05 }, 0.91, 0.98},
	{"router-pauses", 32, 1, func(m *model) { m.pauseRouterRepeatedly(45 * ms) }, 0.9, 0.9},
	{"overload", 32, 2 / 0.7, func(*model) {}, 0.85, 0.99},
	{"unprovable-flood", 32, 2.17, func(m *model) { m.feedShare = 0.4 }, 0.4, 0.99},
	{"tier-lost", 32, 1, func(m *model) { m.withdrawnShards = m.read.Shards }, 0.15, 0.15},
}

// faultOutcomes caches the results of runPhases by name, for the tests of known issues.
var faultOutcomes = map[string][2]outcomes{}

func (c *faultCase) runPhases(t *testing.T) (during, after outcomes) {
	during, after = c.runSeed(t, 1)
	faultOutcomes[c.name] = [2]outcomes{during, after}
	return during, after
}

func (c *faultCase) runSeed(t *testing.T, seed uint64) (during, after outcomes) {
	return c.runOnModel(newModel(t, seed, []int{c.nodeCount, c.nodeCount, c.nodeCount}, distantRoundTrips))
}

func (c *faultCase) runOnModel(m *model) (during, after outcomes) {
	callShare := 1 - matrixFeedShare + matrixFeedShare/float64(c.nodeCount)
	m.read.Limit, m.feedShare, m.serviceTime = 5, matrixFeedShare, scaleDuration(time.Second, 0.7/matrixRate/callShare)
	m.runQueries(matrixRate, matrixDuration/4)
	c.inject(m)
	during = m.runQueries(c.rateFactor*matrixRate, matrixDuration)
	m.feedShare, m.withdrawnShards, m.stallProbability, m.lossProbability = matrixFeedShare, shard.Set{}, 0, 0
	m.nodes["a000"].isKilled, m.nodes["a001"].isKilled, m.nodes["a001"].roundTrip = false, false, m.nodes["a000"].roundTrip
	m.runQueries(matrixRate, matrixDuration/4)
	return during, m.runQueries(matrixRate, matrixDuration/4)
}

func (o outcomes) checkLatency() error {
	if o.maxLatency > queryTimeout+deadlineSlack {
		return fmt.Errorf("an answer took %v, expected at most %v", o.maxLatency, queryTimeout+deadlineSlack)
	}
	return nil
}

func TestFaultsAtSeventyPercentOfCapacity(t *testing.T) {
	for _, testCase := range faultCases {
		during, after := testCase.runPhases(t)
		t.Logf("%s: %v; %.2f%% of the feeds; then %.2f%%", testCase.name, during, 100*during.getCompleteFeedShare(), 100*after.getCompleteShare())
		testCase.checkOutcomes(t, during, after)
	}
}

func (c *faultCase) checkOutcomes(t *testing.T, during, after outcomes) {
	t.Helper()
	if during.getCompleteShare() < c.minShare || during.getCompleteFeedShare() < c.minFeedShare || during.blankFeeds > 0 || after.getCompleteShare() < 0.99 {
		t.Errorf("%s: expected shares of %v and %v for feeds, no blank feed, and then 99%%", c.name, c.minShare, c.minFeedShare)
	}
	if err := during.checkLatency(); err != nil && c.name != lateFaultName {
		t.Errorf("%s: %v", c.name, err)
	}
}

func TestOneSlowNodeOrRareStallsLeaveAnswersComplete(t *testing.T) {
	for _, name := range []string{"pause-node", "slow-node", "stalls"} {
		if during := getFaultOutcomes(t, name); min(during.getCompleteShare(), during.getCompleteFeedShare()) < 0.999 {
			t.Errorf("%s: %v; expected 99.9%% of the answers and of the feeds to be complete", name, during)
		}
	}
}
