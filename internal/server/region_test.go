package server

import (
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestStorageNodeOfAnUnknownRegionIsNotReady(t *testing.T) {
	layout := &shardmap.Map{Regions: []string{"a", "b"}}
	for region, isReady := range map[string]bool{"b": true, "d": false} {
		node := shardmap.Node{ID: "new", Region: region, Roles: []shardmap.Role{shardmap.RoleStorage}}
		if err := checkRegion(node, layout); (err == nil) != isReady {
			t.Errorf("region %s: error = %v, expected isReady = %t", region, err, isReady)
		}
	}
}
