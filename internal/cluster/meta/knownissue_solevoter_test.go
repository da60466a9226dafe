package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Only c-2, which neither a-1 nor b-1 knows, has the State in which the voters have changed.
func TestKnownIssueSoleVoterTrustsStaleWitnesses(t *testing.T) {
	t.Parallel()
	sole, witness, successor := newUnstartedNode(t, "a-1", shardmap.RoleMeta), newUnstartedNode(t, "b-1"), newUnstartedNode(t, "c-2", shardmap.RoleMeta)
	outdated, current := newTestState(1), newTestState(50)
	outdated.Map.Nodes, current.Map.Nodes = []shardmap.Node{sole.Node, witness.Node}, []shardmap.Node{successor.Node}
	assertion.RequireNoError(t, witness.cache.Install(outdated))
	assertion.RequireNoError(t, successor.cache.Install(current))
	leader := successor.startService(t, current.Map.Nodes)
	assertion.WaitUntil(t, time.Minute, "c-2 leads", leader.IsLeader)
	witness.startService(t, outdated.Map.Nodes)
	former := sole.startService(t, outdated.Map.Nodes)
	var violation error
	for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if former.IsLeader() && leader.IsLeader() {
			violation = fmt.Errorf("both %s and %s lead, so the metadata can fork", sole.ID, successor.ID)
		}
	}
	assertion.ExpectFailure(t, violation)
}
