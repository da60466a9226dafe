package voter

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// scriptedGroup delivers messages only between the voters that a test names. Each voter's id is one letter.
type scriptedGroup struct {
	t         *testing.T
	random    *rand.Rand
	ids       []shardmap.NodeID
	voters    map[shardmap.NodeID]*Voter
	committed []string
	// isDropped, if not nil, selects Raft messages to lose.
	isDropped func(to shardmap.NodeID, messageType raftpb.MessageType) bool
	// undelivered holds the messages between voters that were not connected.
	undelivered []scriptedMessage
}

type scriptedMessage struct {
	Message
	from shardmap.NodeID
}

// startScriptedGroup returns a group that voter a leads.
func startScriptedGroup(t *testing.T, letters string) *scriptedGroup {
	g := &scriptedGroup{t: t, random: rand.New(rand.NewPCG(1, 0)), voters: map[shardmap.NodeID]*Voter{}}
	for _, letter := range letters {
		g.ids = append(g.ids, shardmap.NodeID(letter))
	}
	g.restartEmpty(letters)
	g.runTicks(5, letters, letters)
	if status := g.voters["a"].Status(); !status.CanPropose {
		t.Fatalf("status of a = %+v, expected a leader", status)
	}
	return g
}

func (g *scriptedGroup) restartEmpty(letters string) {
	for _, letter := range letters {
		id := shardmap.NodeID(letter)
		g.voters[id] = must(New(Options{Self: id, ListSeeds: func() []shardmap.NodeID { return g.ids }, Founders: g.ids, Random: g.random}))
	}
}

// runTicks advances the voters in ticking, and delivers the messages among those in connected.
func (g *scriptedGroup) runTicks(count int, ticking, connected string) {
	for range count {
		for _, letter := range ticking {
			g.voters[shardmap.NodeID(letter)].Tick()
		}
		g.deliverMessages(nil, connected)
	}
}

// deliverMessages delivers pending and all that follows from it.
func (g *scriptedGroup) deliverMessages(pending []scriptedMessage, connected string) {
	for ; ; pending = pending[1:] {
		for _, id := range g.ids {
			output := g.voters[id].Flush()
			for _, data := range output.Committed {
				g.committed = append(g.committed, string(data))
			}
			for _, message := range output.Messages {
				pending = append(pending, scriptedMessage{message, id})
			}
		}
		if len(pending) == 0 {
			return
		}
		next, decoded := pending[0], must(decodeEnvelope(pending[0].Body))
		isDropped := g.isDropped != nil && decoded.kind == kindRaft && g.isDropped(next.To, must(decodeRaftMessage(decoded.payload)).GetType())
		if !isDropped && strings.Contains(connected, string(next.from)) && strings.Contains(connected, string(next.To)) {
			mustSucceed(g.voters[next.To].Receive(next.from, next.Body))
		} else {
			g.undelivered = append(g.undelivered, next)
		}
	}
}

func (g *scriptedGroup) expectFenced(id shardmap.NodeID, expected bool) {
	g.t.Helper()
	if status := g.voters[id].Status(); status.IsFenced != expected {
		g.t.Fatalf("status of %s among %v = %+v, expected IsFenced = %t", id, g.ids, status, expected)
	}
}

func (g *scriptedGroup) runUntilUnfenced(id shardmap.NodeID, connected string) {
	g.t.Helper()
	for tick := 0; tick < 20 && g.voters[id].Status().IsFenced; tick++ {
		g.runTicks(1, string(id), connected)
	}
	g.expectFenced(id, false)
}

func TestRestartBesideSilentVotersNeedsABlockingSet(t *testing.T) {
	for _, testCase := range []struct {
		voters, restarted, running string
		isFenced                   bool
	}{
		{"abc", "b", "bc", true},
		{"abcde", "b", "bcde", false},
		{"abcde", "b", "bcd", true},
		{"abcdef", "b", "bcde", false},
		{"abcdef", "bc", "bcdef", false},
		{"abcdef", "bc", "bcde", true},
	} {
		g := startScriptedGroup(t, testCase.voters)
		g.restartEmpty(testCase.restarted)
		g.runTicks(60, testCase.running, testCase.running)
		g.expectFenced("b", testCase.isFenced)
		if leader := g.voters["b"].Status().Leader; (leader == "") != testCase.isFenced {
			t.Errorf("%+v: leader = %q", testCase, leader)
		}
	}
}

func TestForgottenAcknowledgementCompletesNoQuorum(t *testing.T) {
	g := startScriptedGroup(t, "abcde")
	g.voters["a"].Propose([]byte("value"), g.ids)
	g.deliverMessages(nil, "ab")
	g.restartEmpty("b")
	g.runUntilUnfenced("b", "bcde")
	g.deliverMessages(g.undelivered, "ac")
	if slices.Contains(g.committed, "value") {
		t.Error("lost value: a committed a value that only a and c hold")
	}
}

// TestForgottenVoteElectsNoSecondLeader lets e campaign twice, unknown to all but b.
func TestForgottenVoteElectsNoSecondLeader(t *testing.T) {
	g := startScriptedGroup(t, "abcde")
	for _, id := range g.ids {
		g.voters[id].member.raiseTerm(10)
	}
	g.isDropped = func(to shardmap.NodeID, messageType raftpb.MessageType) bool {
		return messageType == raftpb.MsgVote && to != "b"
	}
	for range 2 {
		mustSucceed(g.voters["e"].member.node.Campaign())
		g.deliverMessages(nil, "abcde")
	}
	votedTerm := g.voters["b"].Status().Term
	g.restartEmpty("b")
	g.runUntilUnfenced("b", "abcd")
	if term := g.voters["b"].Status().Term; votedTerm != 12 || term < votedTerm {
		t.Errorf("two leaders: b voted in term %d and can vote again after term %d, expected 12 for both", votedTerm, term)
	}
}

// A change is refused after 10 ticks without a leader, which one election timeout and a split vote exceed.
func TestRecoveryBesideSilentVotersKeepsALeader(t *testing.T) {
	const seedCount, maxLeaderlessTicks, running = 200, 2, "abcde"
	seedCounts := map[int]int{}
	for seed := range uint64(seedCount) {
		g := startScriptedGroup(t, "abcdef")
		*g.random = *rand.New(rand.NewPCG(seed, 0))
		g.restartEmpty("e")
		leaderlessTicks := 0
		for range 40 {
			g.runTicks(1, running, running)
			if !slices.ContainsFunc(g.ids[:len(running)], func(id shardmap.NodeID) bool { return g.voters[id].Status().CanPropose }) {
				leaderlessTicks++
			}
		}
		g.expectFenced("e", false)
		seedCounts[leaderlessTicks]++
	}
	if slices.Max(slices.Collect(maps.Keys(seedCounts))) > maxLeaderlessTicks {
		t.Errorf("seeds by their ticks without a leader = %v, expected at most %d ticks", seedCounts, maxLeaderlessTicks)
	}
}
