package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// addViewerCopies puts the copy of each home node's viewers on the next node.
func (m *model) addViewerCopies(nodeCount int) *model {
	m.layout.Regions, m.read.HasViewerCopy = []string{"a"}, true
	for id := range m.layout.Shards {
		m.layout.Shards[id].Log = []shardmap.NodeID{shardmap.NodeID(fmt.Sprintf("a%03d", (id+1)%nodeCount))}
	}
	m.tracker.SetMap(m.layout)
	return m
}

func (m *model) computeCopyReply(node *modelNode, call *Call) *storageapi.QueryReply {
	if node.lacksCopy {
		return &storageapi.QueryReply{}
	}
	return &storageapi.QueryReply{Coverage: stream.Coverage{Serving: call.Shards, MaxLag: node.lag}, ViewerLists: []query.KeyList{m.seen}}
}

// newCopyModel has 4 nodes a region, and only feeds.
func newCopyModel(t *testing.T, roundTrips []time.Duration) *model {
	m := newModel(t, 1, []int{4, 4, 4}, roundTrips).addViewerCopies(4)
	m.feedShare, m.read.ViewerRequired = 1, true
	m.runQueries(500, time.Second)
	if m.copyLookups > 0 {
		t.Fatalf("%d lookups went to a copy with no fault", m.copyLookups)
	}
	return m
}

var homeNodeFaults = map[string]func(*model){
	"killed":      func(m *model) { m.nodes["a001"].isKilled = true },
	"paused":      func(m *model) { m.nodes["a001"].silentUntil = m.now.Add(time.Hour) },
	"slow":        func(m *model) { m.nodes["a001"].roundTrip = 55 * ms },
	"catching up": func(m *model) { m.nodes["a001"].catchingUp = m.nodes["a001"].shards },
}

func TestLookupsStayInTheRegionWithOneFaultyNode(t *testing.T) {
	for name, inject := range homeNodeFaults {
		for _, testCase := range []struct {
			roundTrips       []time.Duration
			hasUnprovenFeeds bool
		}{{farRoundTrips, false}, {nearRoundTrips, false}, {nearRoundTrips, true}} {
			m := newCopyModel(t, testCase.roundTrips)
			m.hasUnprovenFeeds = testCase.hasUnprovenFeeds
			inject(m)
			if result := m.runQueries(500, time.Second); result.complete != result.queries || result.remoteLookups > 0 {
				t.Errorf("%s, %+v: %v and %d remote lookups; expected complete answers and none", name, testCase, result, result.remoteLookups)
			}
		}
	}
}

func TestLookupLeavesTheRegionWhenBothCopiesFail(t *testing.T) {
	for name, inject := range map[string]func(*modelNode){
		"killed":      func(node *modelNode) { node.isKilled = true },
		"paused":      func(node *modelNode) { node.silentUntil = time.Unix(2e9, 0) },
		"not current": func(node *modelNode) { node.lacksCopy = true },
	} {
		m := newCopyModel(t, nearRoundTrips)
		m.nodes["a001"].isKilled = true
		inject(m.nodes["a002"])
		if result := m.runQueries(500, time.Second); result.complete != result.queries || result.remoteLookups == 0 {
			t.Errorf("the copy is %s: %v and %d remote lookups; expected complete answers through another region", name, result, result.remoteLookups)
		}
	}
}

// The model checks that an answer without the viewer's shard is the page of empty lists.
func TestCopiedListsAreNotUsedWithoutTheirShard(t *testing.T) {
	for _, isRequired := range []bool{false, true} {
		m := newCopyModel(t, farRoundTrips)
		m.nodes["a001"].isKilled, m.hasUnprovenFeeds, m.read.ViewerRequired = true, true, isRequired
		result := m.runQueries(500, time.Second)
		if result.copyLookups == 0 || result.complete > 0 {
			t.Errorf("required=%t: %v after %d lookups at the copy; expected some, and no complete answer", isRequired, result, result.copyLookups)
		}
		if expected := map[bool]int{true: result.copyLookups}[isRequired]; result.blank < expected || !isRequired && result.blank > 0 {
			t.Errorf("required=%t: %d answers are blank, expected %d", isRequired, result.blank, expected)
		}
	}
}

func TestAnswerHasTheLagOfTheCopy(t *testing.T) {
	m := newCopyModel(t, farRoundTrips)
	m.nodes["a000"].isKilled, m.nodes["a001"].lag, m.viewerShardCount = true, 3*time.Second, 1
	if result := m.runOneQuery(); result.IsDegraded() || result.MaxLag != 3*time.Second {
		t.Errorf("the answer has reasons %b and a lag of %v, expected none and the copy's 3s", result.Reasons, result.MaxLag)
	}
}

func TestFaultsWithViewerCopies(t *testing.T) {
	t.Parallel()
	for _, testCase := range faultCases {
		count := testCase.nodeCount
		during, after := testCase.runOnModel(newModel(t, 1, []int{count, count, count}, distantRoundTrips).addViewerCopies(count))
		t.Logf("%s: %v; %.2f%% of the feeds; %d lookups at a copy, %d remote", testCase.name, during, 100*during.getCompleteFeedShare(), during.copyLookups, during.remoteLookups)
		testCase.checkOutcomes(t, during, after)
	}
}

// A router that resumes after the deadline starts the read again. The model checks that its fallback has empty lists.
func TestRestartedReadForgetsCopiedLists(t *testing.T) {
	for _, hasUnprovenFeeds := range []bool{false, true} {
		m := newCopyModel(t, farRoundTrips)
		m.nodes["a000"].isKilled, m.viewerShardCount, m.read.ViewerRequired, m.hasUnprovenFeeds = true, 1, false, hasUnprovenFeeds
		m.runFor(time.Second)
		read := m.read
		m.attachTier(&read)
		read.Start = m.now
		q := &modelQuery{arrival: m.now}
		q.Begin(m.tracker, &read)
		calls, _, _ := q.Advance(m.now)
		if len(calls) != 1 || !calls[0].IsCopyLookup {
			t.Fatalf("the first calls are %+v, expected a lookup at the copy", calls)
		}
		q.HandleReply(calls[0].Index, m.computeCopyReply(m.nodes["a001"], &calls[0]), m.now)
		m.nodes["a001"].lacksCopy, m.now, m.outcomes = true, m.now.Add(2*queryTimeout), outcomes{}
		m.advanceQuery(q)
		m.runFor(time.Second)
		if !q.isDone || m.lastResult.IsViewerMissing != hasUnprovenFeeds {
			t.Errorf("hasUnprovenFeeds=%t: the result is %+v", hasUnprovenFeeds, m.lastResult)
		}
	}
}

// With one slow node of three, the copy's node has the median delay. A queue there made the whole region look congested.
func TestCopyShedsLookupsBesideASlowNode(t *testing.T) {
	testCase := faultCases[slices.IndexFunc(faultCases, func(c faultCase) bool { return c.name == "slow-one-of-3" })]
	during, after := testCase.runOnModel(newModel(t, 7, threeNodes, distantRoundTrips).addViewerCopies(3))
	testCase.checkOutcomes(t, during, after)
}

// Both nodes are late without having failed, as in an overload.
func TestLookupWaitsForTwoLateCopies(t *testing.T) {
	m := newCopyModel(t, nearRoundTrips)
	m.viewerShardCount = 1
	for _, id := range []shardmap.NodeID{"a000", "a001"} {
		m.nodes[id].silentUntil = m.now.Add(40 * ms)
	}
	if result := m.runOneQuery(); result.IsDegraded() || m.remoteLookups > 0 {
		t.Errorf("the answer has reasons %b after %d lookups in another region, expected none of either", result.Reasons, m.remoteLookups)
	}
}

func TestAnswerNamesTheShardsOfAnotherRegion(t *testing.T) {
	m := newCopyModel(t, nearRoundTrips)
	m.viewerShardCount = 1
	checkRemoteShards := func(stage string, expected shard.Set) {
		m.runFor(time.Second)
		if result := m.runOneQuery(); result.IsDegraded() || result.Remote != expected {
			t.Errorf("%s: reasons %b and remote shards %v, expected none and %v", stage, result.Reasons, slices.Collect(result.Remote.All()), slices.Collect(expected.All()))
		}
	}
	m.nodes["a000"].isKilled = true
	checkRemoteShards("lists from the copy", shard.Set{})
	m.remoteTierShards = shard.SetOf(4, 8)
	checkRemoteShards("the top tier follows another region", m.remoteTierShards)
	m.remoteTierShards, m.nodes["a001"].lacksCopy = shard.Set{}, true
	checkRemoteShards("lists from another region", m.nodes["a000"].shards)
}

func TestReadByIDsStaysWithASlowNode(t *testing.T) {
	m := newModel(t, 1, []int{32, 32, 32}, nearRoundTrips)
	m.read.HasViewer, m.nodes["a001"].roundTrip = false, 22*ms
	m.runQueries(1000, 2*time.Second)
	if result := m.lastResult; result.Remote != m.nodes["a001"].shards {
		t.Errorf("a search has the remote shards %v, expected those of a001", slices.Collect(result.Remote.All()))
	}
	m.read.Shards, m.read.IsUniform, m.read.ReadsOwnWrites, m.read.Timeout = shard.SetOf(1), false, true, time.Second
	if result := m.runOneQuery(); result.IsDegraded() || m.remoteCalls > 0 {
		t.Errorf("reasons %b after %d remote calls, expected none of either", result.Reasons, m.remoteCalls)
	}
}
