package bench

import "fmt"

// readKinds are the values of the label "kind" of a router's metrics.
var readKinds = []string{"feed", "search", "ids"}

// ReadCounts counts the reads of one kind.
type ReadCounts struct {
	Reads float64 `json:"reads"`
	// Proven counts the reads whose whole page the top tier proved.
	Proven float64 `json:"proven"`
	Calls  float64 `json:"calls"`
}

// RouterCounts holds the metrics of one router, or their sums over several.
type RouterCounts struct {
	// Calls counts the calls to storage nodes, and Hedges the hedges among them.
	Calls       float64               `json:"calls"`
	Hedges      float64               `json:"hedges"`
	ReadsByKind map[string]ReadCounts `json:"reads_by_kind,omitempty"`
	TierUpdates float64               `json:"top_tier_updates,omitempty"`
	TierBytes   float64               `json:"top_tier_received_bytes,omitempty"`
	// TierEntities is a gauge.
	TierEntities float64 `json:"top_tier_entities,omitempty"`
}

// formatKindKey returns the key under which fetchMetrics returns the series of one kind.
func formatKindKey(name, kind string) string { return fmt.Sprintf("%s{kind=%q}", name, kind) }

func parseRouterCounts(metrics map[string]float64) RouterCounts {
	counts := RouterCounts{
		Calls: metrics["feeddb_router_calls_total"], Hedges: metrics["feeddb_router_hedges_total"], ReadsByKind: map[string]ReadCounts{},
		TierUpdates: metrics["feeddb_router_top_tier_updates_total"], TierBytes: metrics["feeddb_router_top_tier_received_bytes_total"],
		TierEntities: metrics["feeddb_router_top_tier_entities"],
	}
	for _, kind := range readKinds {
		if reads, found := metrics[formatKindKey("feeddb_router_reads_total", kind)]; found {
			counts.ReadsByKind[kind] = ReadCounts{
				Reads:  reads,
				Proven: metrics[formatKindKey("feeddb_router_top_tier_proofs_total", kind)],
				Calls:  metrics[formatKindKey("feeddb_router_read_calls_total", kind)],
			}
		}
	}
	return counts
}

// addCounters adds factor times each counter of other. It leaves TierEntities unchanged.
func (c *RouterCounts) addCounters(other *RouterCounts, factor float64) {
	c.Calls += factor * other.Calls
	c.Hedges += factor * other.Hedges
	c.TierUpdates += factor * other.TierUpdates
	c.TierBytes += factor * other.TierBytes
	for kind, added := range other.ReadsByKind {
		if c.ReadsByKind == nil {
			c.ReadsByKind = map[string]ReadCounts{}
		}
		sum := c.ReadsByKind[kind]
		c.ReadsByKind[kind] = ReadCounts{sum.Reads + factor*added.Reads, sum.Proven + factor*added.Proven, sum.Calls + factor*added.Calls}
	}
}

// sumReads returns the counts over all kinds.
func (c *RouterCounts) sumReads() (total ReadCounts) {
	for _, counts := range c.ReadsByKind {
		total = ReadCounts{total.Reads + counts.Reads, total.Proven + counts.Proven, total.Calls + counts.Calls}
	}
	return total
}
