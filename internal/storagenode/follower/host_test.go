package follower

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

type fakeHost struct{ isInLargeMerge atomic.Bool }

func (*fakeHost) HasRoomForViewerCopy(int64) bool { return true }
func (h *fakeHost) IsInLargeMerge() bool          { return h.isInLargeMerge.Load() }

func TestViewerCopyIsClosedDuringALargeMerge(t *testing.T) {
	t.Parallel()
	roles := []shardmap.Role{shardmap.RoleStorage}
	nodes := []shardmap.Node{{ID: "a0", Region: "a", Machine: "0", Roles: roles}, {ID: "a1", Region: "a", Machine: "1", Roles: roles}, {ID: "b0", Region: "b", Machine: "0", Roles: roles}}
	shardMap, err := placement.NewMap(nodes, 2)
	assertion.RequireNoError(t, err)
	viewers := &schema.Collection{Name: "viewers", Fields: []schema.Field{{Name: "hidden", Type: schema.TypeSet}}}
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})
	assertion.RequireNoError(t, err)
	catalog := &schema.Catalog{Version: 1, OpFormat: schema.LatestOpFormat, Collections: []*schema.Collection{viewers}}
	assertion.RequireNoError(t, cache.Install(&meta.State{Version: 1, Map: shardMap, Catalog: catalog}))
	resolveNone := func(shardmap.NodeID) (shardmap.Node, bool) { return shardmap.Node{}, false }
	network, err := transport.New(transport.Options{Self: nodes[0], ListenAddress: "127.0.0.1:0", Resolve: resolveNone})
	assertion.RequireNoError(t, err)
	defer network.Close()
	options := Options{Self: "a0", Transport: network, Meta: cache, StoreOptions: store.Options{Directory: t.TempDir()}, Logger: slog.New(slog.DiscardHandler)}
	viewerCopy, host := NewViewerCopy(options, prometheus.NewRegistry()), new(fakeHost)
	viewerCopy.Start(host)
	defer viewerCopy.Close()
	for step, isInLargeMerge := range []bool{false, true, false} {
		host.isInLargeMerge.Store(isInLargeMerge)
		for start := time.Now(); (viewerCopy.current.Load() == nil) != isInLargeMerge; time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("step %d: the copy has not followed isInLargeMerge=%t", step, isInLargeMerge)
			}
		}
	}
}
