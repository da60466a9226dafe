package display

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
)

// PrintStatus writes the nodes, the shards of each region and the overall health.
func (p *Printer) PrintStatus(status *api.Status) {
	nodes := [][]string{{"node", "region", "roles", "state", "round_trip_ms", "detail"}}
	for _, node := range status.Nodes {
		state, roundTrip := "UNREACHABLE", ""
		if node.Reachable {
			state, roundTrip = "up", formatMilliseconds(node.RoundTripMS)
		}
		if node.Slow {
			state = "SLOW"
		}
		nodes = append(nodes, []string{node.ID, node.Region, strings.Join(node.Roles, ","), state, roundTrip, describeNode(&node)})
	}
	p.PrintTable(nodes)
	p.Printf("\n")
	regions := [][]string{{"region", "current_shards", "stale_shards", "missing_shards"}}
	for _, region := range status.Regions {
		staleCount, missingCount := len(region.StaleShards), len(region.MissingShards)
		regions = append(regions, []string{region.Region, strconv.Itoa(status.ShardCount - staleCount - missingCount), strconv.Itoa(staleCount), strconv.Itoa(missingCount)})
	}
	p.PrintTable(regions)
	health := p.ApplyStyle(StyleHealthy, "healthy")
	if !status.Healthy {
		health = p.ApplyStyle(StyleAlert, "*** DEGRADED ***")
	}
	p.Printf("\nCollections: %s\nCluster, as %s observes it: %s\n", cmp.Or(strings.Join(status.Collections, ", "), "none"), status.Router, health)
}

func describeNode(node *api.NodeStatus) string {
	switch storage, traffic := node.Storage, node.Traffic; {
	case storage != nil:
		return fmt.Sprintf("serving %d of %d shards, %d stale, backlog %d", storage.ServingShards, storage.AssignedShards, storage.StaleShards, storage.BacklogEntries)
	case traffic != nil:
		return fmt.Sprintf("queries %d, degraded %d, ops %d", traffic.Queries, traffic.DegradedQueries, traffic.AcknowledgedOps)
	default:
		return node.Error
	}
}
