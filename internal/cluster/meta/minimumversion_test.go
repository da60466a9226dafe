package meta

import (
	"errors"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func TestNodeStopsBesideAMemberBelowTheMinimumVersionUnlessThatIsExcluded(t *testing.T) {
	t.Parallel()
	for opFormat, expected := range map[int]error{2: transport.ErrUnsupportedVersion, schema.MinOpFormat: nil} {
		upgraded, outdated := newUnstartedNode(t, "a-1", shardmap.RoleMeta), shardmap.Node{ID: "b-1", Region: "b"}
		network, err := transport.New(transport.Options{Self: outdated, ListenAddress: "127.0.0.1:0", Resolve: upgraded.cache.ResolveNode}) // It states no identity.
		assertion.RequireNoError(t, err)
		network.Start()
		outdated.Address = network.Address()
		state := newTestState(5)
		state.Map.Nodes, state.Catalog.OpFormat = []shardmap.Node{upgraded.Node, outdated}, opFormat
		assertion.RequireNoError(t, upgraded.cache.Install(state))
		if err := upgraded.startService(t, []shardmap.Node{upgraded.Node}).checkMemberVersions(); !errors.Is(err, expected) {
			t.Errorf("op format %d: error = %v, expected %v", opFormat, err, expected)
		}
		assertion.RequireNoError(t, network.Close())
	}
}
