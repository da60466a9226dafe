package follower

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestReaderWaitsUntilItsStoreHasAdoptedTheCatalog(t *testing.T) {
	roles := []shardmap.Role{shardmap.RoleStorage}
	shardMap, err := placement.NewMap([]shardmap.Node{{ID: "a", Region: "a", Machine: "a", Roles: roles}, {ID: "b", Region: "b", Machine: "b", Roles: roles}}, 1)
	assertion.RequireNoError(t, err)
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})
	assertion.RequireNoError(t, err)
	reader := &Follower{options: Options{Meta: cache}}
	reader.store, err = store.Open(store.Options{Directory: t.TempDir(), ShardCount: 1})
	assertion.RequireNoError(t, err)
	defer reader.store.Close()
	assertion.RequireNoError(t, cache.Install(&meta.State{Version: 1, Map: shardMap, Catalog: &schema.Catalog{}}))
	cache.Subscribe(func(state *meta.State) {
		reader.store.SetCatalog(state.Catalog)
		if reader.checkCatalog("a", 1) == nil {
			t.Error("the reader accepts catalog version 1 before its adoption has ended")
		}
	})
	assertion.RequireNoError(t, cache.Install(&meta.State{Version: 2, Map: shardMap, Catalog: &schema.Catalog{Version: 1}}))
	assertion.RequireNoError(t, reader.checkCatalog("a", 1))
}
