package router

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// A round trip is slow if it exceeds twice the median of its region by slowMarginMS.
	slowMarginMS = 20
	// slowConfirmationCount further round trips must be slow too, so that one pause does not mark a node.
	slowConfirmationCount = 2
)

// markSlowNodes compares nodes within a region, because they are about equally far from this router.
func (r *Router) markSlowNodes(nodes []api.NodeStatus) {
	roundTripsByRegion := map[string][]float64{}
	for _, node := range nodes {
		if node.Reachable {
			roundTripsByRegion[node.Region] = append(roundTripsByRegion[node.Region], node.RoundTripMS)
		}
	}
	limitsMS := map[string]float64{}
	for region, roundTrips := range roundTripsByRegion {
		slices.Sort(roundTrips)
		limitsMS[region] = 2*roundTrips[(len(roundTrips)-1)/2] + slowMarginMS
	}
	var calls sync.WaitGroup
	for index := range nodes {
		if node := &nodes[index]; node.Reachable && node.RoundTripMS > limitsMS[node.Region] {
			calls.Go(func() { node.Slow = r.isSlowerThan(shardmap.NodeID(node.ID), limitsMS[node.Region]) })
		}
	}
	calls.Wait()
}

func (r *Router) isSlowerThan(id shardmap.NodeID, limitMS float64) bool {
	for range slowConfirmationCount {
		if r.callJSON(id, storageapi.MethodPing, nil, time.Duration(limitMS*float64(time.Millisecond)), nil) == nil {
			return false
		}
	}
	return true
}
