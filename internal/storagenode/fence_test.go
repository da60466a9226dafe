package storagenode

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func TestStoppedNodeEndsAFenceOnlyAfterItsReadersLease(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	state, layout := *c.state, *c.state.Map
	layout.Nodes = append(slices.Clone(layout.Nodes), shardmap.Node{ID: "reader", Region: "a", Roles: []shardmap.Role{shardmap.RoleReader}, Source: "a"})
	layout.Epoch++
	state.Version, state.Map = state.Version+1, &layout
	assertion.RequireNoError(t, c.nodes[0].options.Meta.Install(&state))

	start := time.Now()
	assertion.RequireNoError(t, c.nodes[0].Close())
	request := storageapi.FenceRequest{Origin: "b", Shards: shard.SetOf(0)}
	_, err := c.client.Call(context.Background(), "a", transport.ClassWrite, storageapi.MethodFence, request.AppendTo(nil))
	assertion.RequireNoError(t, err)
	if elapsed := time.Since(start); elapsed < storageapi.ServingLease {
		t.Errorf("the fence ended %v after the stop, expected at least %v", elapsed, storageapi.ServingLease)
	}
}
