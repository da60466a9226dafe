package transport

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// methodClusterID is the unrestricted method of the tests.
const methodClusterID = 200

func (n *testNetwork) startIdentifiedNode(id shardmap.NodeID, identity Identity) (*Transport, *atomic.Pointer[Identity]) {
	current := new(atomic.Pointer[Identity])
	current.Store(&identity)
	started := n.startNode(id, func(options *Options) {
		options.GetIdentity, options.UnrestrictedMethods = current.Load, []Method{methodClusterID}
	})
	started.Handle(methodClusterID, func(request *Request) { request.Reply([]byte(identity.ClusterID)) })
	return started, current
}

func TestNodesOfDifferentClustersRefuseEachOther(t *testing.T) {
	confirmed, unconfirmed := Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 3}, Identity{ClusterID: "production", OpFormat: 3}
	for _, testCase := range []struct {
		name          string
		first, second Identity
		isAdmitted    bool
	}{
		{"equal ids", unconfirmed, unconfirmed, true},
		{"different ids", confirmed, Identity{ClusterID: "staging", IsConfirmed: true, OpFormat: 3}, false},
		{"confirmed id and none", confirmed, Identity{OpFormat: 3}, true},
		{"unconfirmed id and none", unconfirmed, Identity{OpFormat: 3}, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			network := newTestNetwork(t)
			first, _ := network.startIdentifiedNode("a1", testCase.first)
			second, _ := network.startIdentifiedNode("b1", testCase.second)
			if err := callEcho(second, "a1"); (err == nil) != testCase.isAdmitted {
				t.Errorf("call from b1: error = %v, expected admission: %v", err, testCase.isAdmitted)
			}
			if err := callEcho(first, "b1"); testCase.isAdmitted && err != nil || !testCase.isAdmitted && !errors.Is(err, ErrOtherCluster) {
				t.Errorf("call from a1: error = %v, expected admission: %v", err, testCase.isAdmitted)
			}
		})
	}
}

func TestOpenConnectionsCloseWhenANodeGainsAnotherClusterID(t *testing.T) {
	network := newTestNetwork(t)
	first, identity := network.startIdentifiedNode("a1", Identity{OpFormat: 3})
	second, _ := network.startIdentifiedNode("b1", Identity{ClusterID: "staging", IsConfirmed: true, OpFormat: 3})
	assertion.RequireNoError(t, errors.Join(callEcho(first, "b1"), callEcho(second, "a1")))
	identity.Store(&Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 3})
	if err := callEcho(first, "b1"); err == nil || !strings.Contains(err.Error(), "staging") || !strings.Contains(err.Error(), "production") {
		t.Errorf("call from a1: error = %v, expected one that names both clusters", err)
	}
	if callEcho(second, "a1") == nil {
		t.Error("call from b1 succeeded, expected a refusal")
	}
}

func TestPeerWithoutAnIdentityIsRefusedWithTheUpgradeStep(t *testing.T) {
	network := newTestNetwork(t)
	current, _ := network.startIdentifiedNode("a1", Identity{OpFormat: 4})
	outdated := network.startNode("b1", func(*Options) {})
	if err := callEcho(current, "b1"); !errors.Is(err, ErrUnsupportedVersion) || !strings.Contains(err.Error(), "upgrade every node to 0.3.0 first") {
		t.Errorf("call to b1: error = %v, expected %v with the upgrade step", err, ErrUnsupportedVersion)
	}
	if _, err := outdated.Call(t.Context(), "a1", ClassControl, methodClusterID, nil); err == nil {
		t.Error("call from b1 succeeded, expected a refusal even of an unrestricted method")
	}
}

func TestRaisedOpFormatDiscardsRepliesOfOutdatedPeers(t *testing.T) {
	network := newTestNetwork(t)
	caller, _ := network.startIdentifiedNode("a1", Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 4, MinOpFormat: 4})
	network.startIdentifiedNode("b1", Identity{ClusterID: "production", OpFormat: 3})
	if err := callEcho(caller, "b1"); err == nil || !strings.Contains(err.Error(), "op format 4") {
		t.Errorf("error = %v, expected one that names the op format", err)
	}
	_, err := caller.Call(t.Context(), "b1", ClassControl, methodClusterID, nil)
	assertion.RequireNoError(t, err)
}

func TestRaisedOpFormatRestrictsOutdatedCallers(t *testing.T) {
	network := newTestNetwork(t)
	raised := Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 4, MinOpFormat: 4}
	_, identity := network.startIdentifiedNode("a1", Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 4, MinOpFormat: 3})
	caller, _ := network.startIdentifiedNode("b1", Identity{ClusterID: "production", OpFormat: 3})
	network.nodes.Delete(shardmap.NodeID("b1")) // It has been drained.
	assertion.RequireNoError(t, callEcho(caller, "a1"))

	identity.Store(&raised)
	for class := range classCount {
		if _, err := caller.Call(t.Context(), "a1", class, methodEcho, nil); !errors.Is(err, ErrNotSent) {
			t.Errorf("%v call at op format 4: error = %v, expected %v", class, err, ErrNotSent)
		}
		_, err := caller.Call(t.Context(), "a1", class, methodClusterID, nil)
		assertion.RequireNoError(t, err)
	}
}
