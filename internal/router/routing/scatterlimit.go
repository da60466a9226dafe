package routing

// scatterLatencyShare is the part of the allowed latency from which scattered reads are refused.
const scatterLatencyShare = 0.67

// beginScatter decides whether an admitted read may call most of the nodes, which costs many times a proven page.
// A flood of such reads is refused before the limit of Admit, so that proven pages are not.
func (a *Admission) beginScatter(weight int64) bool {
	scattered, inProgress := a.scattered.Load(), a.inProgress.Load()
	isFlood := 2*scattered > inProgress && scattered >= a.minLimit.Load()
	if isEnabled("scatter_limit") && isFlood && a.hasQueue() && inProgress >= a.getLimit(scaleDuration(a.getAllowedLatency(), scatterLatencyShare)) {
		return false
	}
	a.scattered.Add(weight)
	return true
}

// admitScatter refuses the read, or counts it as scattered, once it is known to need most shards from the nodes.
func (g *Gather) admitScatter() {
	if g.TopTier == nil || g.IsRelayed || g.isListsOnly || g.isTierDue || g.isScatterDecided {
		return
	}
	g.isScatterDecided = true
	if g.scatterWeight > 0 || 2*g.merged.Len() >= g.Shards.Len() {
		return
	}
	if g.tracker.Admission.beginScatter(g.weight) {
		g.scatterWeight = g.weight
	} else {
		g.result.IsRefused = true
	}
}
