package voter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// growingGroup has the founders a, b and c in three regions. The voters d, e and f join the same regions.
type growingGroup struct {
	*scriptedGroup
	letters string
	pending []scriptedMessage
}

// startGrowingGroup returns a group of founderCount voters whose leader, a, has proposed all of letters as target voters.
func startGrowingGroup(t *testing.T, letters string, founderCount int, seed uint64) *growingGroup {
	g := &growingGroup{scriptedGroup: startScriptedGroup(t, letters[:founderCount]), letters: letters}
	g.random = rand.New(rand.NewPCG(seed, 1))
	founders := slices.Clone(g.ids)
	for _, letter := range letters[founderCount:] {
		id := shardmap.NodeID(letter)
		g.ids = append(g.ids, id)
		g.voters[id] = must(New(Options{Self: id, ListSeeds: func() []shardmap.NodeID { return g.ids }, Founders: founders, Random: g.random}))
	}
	g.voters["a"].Propose([]byte("value"), g.ids)
	return g
}

// runStep delivers one random pending message, or ticks all voters if there is none. It returns false once the group has grown.
func (g *growingGroup) runStep() bool {
	for _, id := range g.ids {
		for _, message := range g.voters[id].Flush().Messages {
			g.pending = append(g.pending, scriptedMessage{message, id})
		}
	}
	if len(g.pending) > 0 {
		index := g.random.IntN(len(g.pending))
		next := g.pending[index]
		g.pending = slices.Delete(g.pending, index, index+1)
		mustSucceed(g.voters[next.To].Receive(next.from, next.Body))
		return true
	}
	for _, id := range g.ids {
		g.voters[id].Tick()
	}
	return slices.ContainsFunc(g.ids, func(id shardmap.NodeID) bool {
		status := g.voters[id].Status()
		return status.IsFenced || !slices.Equal(status.Voters, g.ids)
	})
}

// electLeaderWithout reports whether the voters outside region elect a leader that commits a value.
func (g *growingGroup) electLeaderWithout(region string) bool {
	survivors := strings.Join(strings.FieldsFunc(g.letters, func(letter rune) bool { return strings.ContainsRune(region, letter) }), "")
	for tick := 0; tick < 100 && !slices.Contains(g.committed, "after loss"); tick++ {
		g.runTicks(1, survivors, survivors)
		for _, letter := range survivors {
			if survivor := g.voters[shardmap.NodeID(letter)]; survivor.Status().CanPropose {
				survivor.Propose([]byte("after loss"), g.ids)
			}
		}
	}
	return slices.Contains(g.committed, "after loss")
}

func TestRegionLossAtEachStepOfGrowthLeavesALeader(t *testing.T) {
	const maxStepCount = 1000
	for _, testCase := range []struct {
		letters      string
		founderCount int
	}{{"abcdef", 3}, {"abcde", 3}, {"abcdef", 5}} {
		for regionIndex, region := range []string{"ad", "be", "cf"} {
			t.Run(fmt.Sprintf("%d to %d voters without %s", testCase.founderCount, len(testCase.letters), region), func(t *testing.T) {
				for stepCount, isGrowing := 0, true; isGrowing; stepCount++ {
					g := startGrowingGroup(t, testCase.letters, testCase.founderCount, *firstSeed+uint64(regionIndex))
					for range stepCount {
						isGrowing = g.runStep()
					}
					if !g.electLeaderWithout(region) {
						t.Fatalf("no leader after a region loss at step %d", stepCount)
					}
					if stepCount == maxStepCount {
						t.Fatalf("the group has not grown after %d steps", stepCount)
					}
				}
			})
		}
	}
}

// TestLaggingVoterElectsAddedVoter gives f the longest surviving log, while c's log does not yet list f.
func TestLaggingVoterElectsAddedVoter(t *testing.T) {
	g := startGrowingGroup(t, "abcdef", 5, 1)
	g.runTicks(3, "f", "cf")
	g.runTicks(5, "af", "abdef")
	g.voters["a"].Propose([]byte("only on a and f"), g.ids)
	g.deliverMessages(nil, "af")
	if !g.electLeaderWithout("ad") {
		t.Error("b, c, e and f elected no leader, expected f")
	}
}

func TestGroupGrowsBesideADeadRegion(t *testing.T) {
	g := startGrowingGroup(t, "abcdef", 3, 1)
	g.runTicks(60, "abde", "abde")
	if status := g.voters["d"].Status(); !slices.Equal(status.Voters, g.ids) || status.Leader == "" {
		t.Errorf("status of d = %+v, expected a leader and the voters %v", status, g.ids)
	}
}

func TestJointConfigurationIsSaved(t *testing.T) {
	g := startGrowingGroup(t, "abcdef", 3, 1)
	wasJoint := false
	for stepCount := 0; stepCount < 1000 && g.runStep(); stepCount++ {
		saved := must(decodeRecord(g.voters["a"].getRecord().encode()))
		wasJoint = wasJoint || slices.Equal(saved.applied.outgoingVoters, g.ids[:3])
	}
	if voters := g.voters["a"].Status().Voters; !wasJoint || !slices.Equal(voters, g.ids) {
		t.Errorf("wasJoint = %t, voters = %v, expected a joint configuration and then %v", wasJoint, voters, g.ids)
	}
}

func TestFoundersAreDispensableOnceNoVoterIsAwaited(t *testing.T) {
	g := startGrowingGroup(t, "abcdef", 3, 1)
	isWaiting := func(id shardmap.NodeID) bool { return len(g.voters[id].Status().AwaitedVoters) > 0 }
	for stepCount := 0; stepCount < 1000 && slices.ContainsFunc(g.ids, isWaiting); stepCount++ {
		g.runStep()
	}
	if !g.electLeaderWithout("ab") {
		t.Error("c, d, e and f elected no leader")
	}
}
