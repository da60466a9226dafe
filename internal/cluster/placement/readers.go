package placement

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// AssignSources sets Node.Source of each reader, in place, so that a region's active storage nodes
// have equal numbers of readers, give or take one. It changes as few readers as possible. A reader
// stays with a draining source while that source serves shards.
func AssignSources(draft *shardmap.Map) {
	readerCounts := map[shardmap.NodeID]int{}
	for _, node := range draft.Nodes {
		readerCounts[node.Source]++
	}
	// Readers that need a source go first, because they may restore the balance by themselves.
	for _, isBalancing := range []bool{false, true} {
		for index, reader := range draft.Nodes {
			if !reader.HasRole(shardmap.RoleReader) {
				continue
			}
			candidates := ListActiveStorage(draft.Nodes, reader.Region)
			if len(candidates) == 0 {
				continue
			}
			best := slices.MinFunc(candidates, func(a, b shardmap.Node) int { return cmp.Compare(readerCounts[a.ID], readerCounts[b.ID]) })
			source, found := draft.FindNode(reader.Source)
			isDrained := func() bool { return source.IsDraining && draft.ListReadableShards(source.ID).IsEmpty() }
			needsSource := !found || source.IsDead || isDrained()
			hasExcessReaders := func() bool { return source.IsActive() && readerCounts[source.ID] > readerCounts[best.ID]+1 }
			shouldRebalance := func() bool { return isBalancing && hasExcessReaders() && !hasDrainingStorage(draft, reader.Region) }
			if needsSource || shouldRebalance() {
				readerCounts[reader.Source]--
				readerCounts[best.ID]++
				draft.Nodes[index].Source = best.ID
			}
		}
	}
}

func hasDrainingStorage(layout *shardmap.Map, region string) bool {
	return slices.ContainsFunc(layout.Nodes, func(node shardmap.Node) bool {
		return node.Region == region && node.IsDraining && node.HasRole(shardmap.RoleStorage)
	})
}
