package transport

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// methodClusterID is the LegacyQuery of the tests, and their unrestricted method.
const methodClusterID = 200

// startIdentifiedNode starts a legacy peer if identity.IsLegacy.
func (n *testNetwork) startIdentifiedNode(id shardmap.NodeID, identity Identity) (*Transport, *atomic.Pointer[Identity]) {
	current := new(atomic.Pointer[Identity])
	current.Store(&identity)
	started := n.startNode(id, func(options *Options) {
		if !identity.IsLegacy() {
			options.GetIdentity, options.UnrestrictedMethods = current.Load, []Method{methodClusterID}
			options.LegacyQuery = LegacyQuery{Method: methodClusterID, ParseReply: func(reply []byte) (string, uint64, error) { return string(reply), 0, nil }}
		}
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
		{"legacy peer with an equal id", unconfirmed, Identity{ClusterID: "production"}, true},
		{"legacy peer with a different id", confirmed, Identity{ClusterID: "staging"}, false},
		{"confirmed id and empty legacy peer", confirmed, Identity{}, true},
		{"unconfirmed id and empty legacy peer", unconfirmed, Identity{}, false},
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

func TestRaisedOpFormatDiscardsRepliesOfLegacyPeers(t *testing.T) {
	network := newTestNetwork(t)
	caller, _ := network.startIdentifiedNode("a1", Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 3, MinOpFormat: 3})
	network.startIdentifiedNode("b1", Identity{ClusterID: "production"})
	if err := callEcho(caller, "b1"); err == nil || !strings.Contains(err.Error(), "op format 3") {
		t.Errorf("error = %v, expected one that names the op format", err)
	}
	_, err := caller.Call(t.Context(), "b1", ClassControl, methodClusterID, nil)
	assertion.RequireNoError(t, err)
}

func TestRaisedOpFormatRestrictsLegacyCallers(t *testing.T) {
	network := newTestNetwork(t)
	raised := Identity{ClusterID: "production", IsConfirmed: true, OpFormat: 3, MinOpFormat: 2}
	_, identity := network.startIdentifiedNode("a1", raised)
	caller, _ := network.startIdentifiedNode("b1", Identity{ClusterID: "production"})
	network.nodes.Delete(shardmap.NodeID("b1")) // It has been drained.
	assertion.RequireNoError(t, callEcho(caller, "a1"))
	// Like every query of version 0.1.0, a call on this connection accepts no ticket.
	if _, err := caller.Call(t.Context(), "a1", classLargeQuery, methodEcho, nil); !errors.Is(err, ErrNotSent) {
		t.Errorf("query of version 0.1.0 at op format 2: error = %v, expected %v", err, ErrNotSent)
	}

	raised.MinOpFormat = 3
	identity.Store(&raised)
	for class := range classCount {
		if _, err := caller.Call(t.Context(), "a1", class, methodEcho, nil); !errors.Is(err, ErrNotSent) {
			t.Errorf("%v call at op format 3: error = %v, expected %v", class, err, ErrNotSent)
		}
		_, err := caller.Call(t.Context(), "a1", class, methodClusterID, nil)
		assertion.RequireNoError(t, err)
	}
}
