package routing

import (
	"math"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// This file builds and proves the page of a query with caps. A reply holds candidates, and marks those after which it
// omits matches. It proves its shards if the page could take none of those matches from each mark on.

// cappedPage is the state of the last merge of a read with caps.
type cappedPage struct {
	counter query.PageCounter
	tags    []query.HitTag // Of Result.Hits.
}

// getInitialFullLimit returns the limit of a call whose reply is meant to prove its shards, whatever the others hold.
func (r *Read) getInitialFullLimit() int {
	if r.Caps == nil {
		return r.Limit
	}
	return min(r.Caps.GetSufficientLimit(), r.Limit+query.MaxSpareCandidates/r.Caps.CountGroups())
}

// mergeCappedHits is the part of mergeHits that follows the opening of the sources.
func (g *Gather) mergeCappedHits() {
	page, sources := &g.capped, g.sources
	page.counter.Reset(g.Caps, g.Limit)
	g.result.Hits, page.tags = g.result.Hits[:0], page.tags[:0]
	for sources.initialize(); len(sources) > 0 && !page.counter.IsFull(); sources = sources.advanceFirst(g.ShardCount) {
		hit := sources[0].cursor.Hit
		if tag, hitJSON, ok := g.Caps.CutTag(hit.JSON); ok && page.counter.AddHit(tag) {
			hit.JSON = hitJSON
			g.result.Hits, page.tags = append(g.result.Hits, hit), append(page.tags, tag)
		}
	}
	g.unproven, g.isProofValid = g.findUnprovenTierGroups(), true
	for index := range g.attempts {
		attempt := &g.attempts[index]
		if attempt.merged.IsEmpty() {
			continue
		}
		switch isSufficient, isMalformed := g.checkOmissions(&attempt.hits); {
		case isSufficient && g.reachesMinScores(attempt.GroupMinScores):
			continue
		case isSufficient:
		case isMalformed:
			attempt.unserved, attempt.reasons = attempt.Shards, ReasonNodeError
		case attempt.Limit == g.fullLimit:
			g.fullLimit = min(g.Caps.GetSufficientLimit(), g.Limit+4*(g.fullLimit-g.Limit))
		}
		g.unproven = g.unproven.Union(attempt.merged)
	}
}

// checkOmissions reports whether no match that candidates omit can be in the merged page.
func (g *Gather) checkOmissions(candidates *query.Hits) (isSufficient, isMalformed bool) {
	cursor, last, counter := candidates.NewCursor(), g.getLastHit(), &g.capped.counter
	isReached := func(length int, isFull bool) bool {
		return isFull && (length == 0 || !cursor.Precedes(&g.result.Hits[length-1]))
	}
	for cursor.Next() {
		if last != nil && !cursor.Precedes(last) {
			return true, false
		}
		switch tag, _, ok := g.Caps.CutTag(cursor.JSON); {
		case !ok:
			return false, true
		case tag.Omissions == 0:
		case tag.Omissions.MayAffectPage(isReached(counter.FindGroupEnd(int(tag.Group))), isReached(counter.FindValueEnd(tag.ValueKey))):
			return false, false
		}
	}
	return !cursor.IsMalformed(), cursor.IsMalformed()
}

func (g *Gather) hasSufficientTierHits() bool {
	isSufficient, _ := g.checkOmissions(&g.tier.hits)
	return isSufficient
}

// findUnprovenTierGroups compares the tail of each group with the hit that fills that group, or else the page.
func (g *Gather) findUnprovenTierGroups() (unproven shard.Set) {
	if g.tier.merged.IsEmpty() || !g.hasSufficientTierHits() {
		return g.tier.merged
	}
	for group := 0; group < g.Caps.CountGroups() && unproven != g.tier.merged; group++ {
		if g.Caps.GroupHits[group] > 0 {
			unproven = unproven.Union(g.TopTier.FindUnproven(g.tier.merged.Subtract(unproven), group, g.findGroupEnd(group)))
		}
	}
	return unproven
}

// findGroupEnd returns the hit that fills group, whose cap is positive, or else the page. It returns nil if there is neither.
func (g *Gather) findGroupEnd(group int) *query.Hit {
	if length, isFull := g.capped.counter.FindGroupEnd(group); isFull {
		return &g.result.Hits[length-1]
	}
	return g.getLastHit()
}

// reachesMinScores reports whether each group of the merged page ends at or above its element of minScores.
func (g *Gather) reachesMinScores(minScores []float64) bool {
	for group, minScore := range minScores {
		if math.IsInf(minScore, -1) {
			continue
		}
		if last := g.findGroupEnd(group); last == nil || last.Score < minScore {
			return false
		}
	}
	return true
}

// estimateGroupMinScores follows a search of the top tier. For each group it returns the score of the last candidate, if the
// candidates after the group's end could replace the hits of any one node, or else -Inf. It returns nil if the scores bound less than half of the page.
func (g *Gather) estimateGroupMinScores() []float64 {
	if g.Caps == nil {
		return nil
	}
	minScores, spareCounts := make([]float64, g.Caps.CountGroups()), make([]int, g.Caps.CountGroups())
	for cursor := g.tier.hits.NewCursor(); cursor.Next(); {
		tag, _, _ := g.Caps.CutTag(cursor.JSON)
		_, isValueFull := g.capped.counter.FindValueEnd(tag.ValueKey)
		if last := g.findGroupEnd(int(tag.Group)); last != nil && last.Precedes(&cursor.Hit) && !isValueFull {
			minScores[tag.Group] = cursor.Score
			spareCounts[tag.Group]++
		}
	}
	boundedCount := 0
	for group, nodeHitCount := range g.countMaxNodeHits() {
		if spareCounts[group] < max(nodeHitCount, 1) {
			minScores[group] = math.Inf(-1)
		} else {
			boundedCount += g.Caps.GroupHits[group]
		}
	}
	if 2*boundedCount < g.Limit {
		return nil
	}
	return minScores
}

// countMaxNodeHits returns for each group the highest number of its hits in the merged page that one node holds.
func (g *Gather) countMaxNodeHits() []int {
	type nodeGroup struct {
		peer  *Peer
		group int
	}
	hitCounts, maxCounts := make(map[nodeGroup]int, len(g.result.Hits)), make([]int, g.Caps.CountGroups())
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	for index, tag := range g.capped.tags {
		key := nodeGroup{g.tracker.findHomeReplica(shard.ForEntity(g.result.Hits[index].ID, g.ShardCount)), int(tag.Group)}
		hitCounts[key]++
		maxCounts[tag.Group] = max(maxCounts[tag.Group], hitCounts[key])
	}
	return maxCounts
}

// selectDroppedShards returns the shards to give up at the deadline. Those are the unproven ones, but the viewer's
// shard goes last, because the hits of all others depend on its lists.
func (g *Gather) selectDroppedShards() shard.Set {
	lacksViewer := !g.HasViewer || g.isViewerMissing
	if g.Caps == nil || lacksViewer || !g.unproven.Contains(g.ViewerShard) {
		return g.unproven
	}
	for index := range g.attempts {
		if kept := g.attempts[index].merged; kept.Contains(g.ViewerShard) && kept != g.merged {
			return g.merged.Subtract(kept)
		}
	}
	return g.merged
}

// EncodeHits appends the hits of a finished read to hits, as the reply of one node that holds all merged shards.
func (g *Gather) EncodeHits(hits *query.Hits) {
	var tagged []byte
	hits.IsApproximate = g.result.IsApproximate
	for index, hit := range g.result.Hits {
		if g.Caps != nil {
			tagged = append(g.tagPageHit(index).AppendTo(tagged[:0]), hit.JSON...)
			hit.JSON = tagged
		}
		hits.Append(hit)
	}
}

// tagPageHit marks the hit at index with the caps that it reaches.
func (g *Gather) tagPageHit(index int) query.HitTag {
	tag, counter := g.capped.tags[index], &g.capped.counter
	tag.Omissions = 0
	if length, isFull := counter.FindGroupEnd(int(tag.Group)); isFull && length == index+1 {
		tag.Omissions |= query.OmitsGroup
	}
	if length, isFull := counter.FindValueEnd(tag.ValueKey); isFull && length == index+1 {
		tag.Omissions |= query.OmitsValue
	}
	if index+1 == g.Limit {
		tag.Omissions |= query.OmitsAll
	}
	return tag
}
