package routing

// isApproximate reports whether the merged hits rely on a search that has ended without a proof, or on an estimate of the top tier's tails.
func (g *Gather) isApproximate() bool {
	if !g.tier.merged.IsEmpty() && (g.tier.hits.IsApproximate || g.TopTier.HasEstimatedTails()) {
		return true
	}
	for index := range g.attempts {
		if attempt := &g.attempts[index]; attempt.hits.IsApproximate && !attempt.merged.IsEmpty() {
			return true
		}
	}
	return false
}

// IsShortAndApproximate reports whether a read that is done has all of its shards, and a short page that is not proven.
func (g *Gather) IsShortAndApproximate() bool {
	isComplete := !g.result.IsRefused && g.merged == g.Shards && g.getUnproven().IsEmpty()
	return isComplete && g.getLastHit() == nil && g.isApproximate()
}
