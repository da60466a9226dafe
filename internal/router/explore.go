package router

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// exploration fills the explored positions of one page with random entities of the query's pool.
//
// The viewer's node is called anyway, and holds a random part of the pool, so it draws first. If it always filled the positions,
// an entity would be the more likely the fewer others its node has, which matters for a small pool. So a node returns only
// priorities below a maximum (see query.Draw). That gives each entity of a small pool the same probability on every node, and
// leaves positions open. Those go to a few random nodes, with a higher maximum, and last to all nodes, with none.
// A large pool fills the positions at once, and its nodes' parts differ little. The stages never depend on counts of the pool,
// because a rule such as "a node with 100 matches draws alone" would favour the entities of those nodes.
type exploration struct {
	hits   []query.Hit // Distinct, and rendered as in the answer.
	memory []byte      // Backs hits.
}

// drawStage is one attempt to fill the open positions.
type drawStage struct {
	nodeCount int // 0 stands for all nodes.
	// poolSize is the number of matches on those nodes from which the stage fills 95% of the pages. A lower one saves calls,
	// and makes the probabilities differ more: with these, their standard deviation is under 10% for a few positions.
	poolSize float64
}

var drawStages = [...]drawStage{{nodeCount: 1, poolSize: 120}, {nodeCount: 8, poolSize: 24}, {}}

// getMaxPriority returns the priority below which a pool of poolSize has count entities, with two standard deviations to spare.
func (s drawStage) getMaxPriority(count int) float64 {
	if s.nodeCount == 0 {
		return 1
	}
	return min((float64(count)+2*math.Sqrt(float64(count)))/s.poolSize, 1)
}

// getViewerLists returns the lists that calls other than lookups carry.
func (a *Answer) getViewerLists() []query.KeyList {
	if a.knownLists != nil {
		return a.knownLists
	}
	return a.gather.ViewerLists()
}

// drawSource describes the replicas that drew some hits.
type drawSource struct {
	stale, remote shard.Set
	maxLag        time.Duration
}

// findLookupDraw returns the draw of the last lookup that has one, or nil.
func (a *Answer) findLookupDraw() (_ *storageapi.DrawnHits, source drawSource) {
	for _, call := range slices.Backward(a.calls) {
		if call.failure == 0 && !call.reply.Drawn.Coverage.Serving.IsEmpty() {
			drawn := &call.reply.Drawn
			if source.stale, source.maxLag = drawn.Coverage.Stale, drawn.Coverage.MaxLag; call.RoundTrip > 0 {
				source.remote = drawn.Coverage.Serving
			}
			return drawn, source
		}
	}
	return nil, source
}

// explore adds the explored hits to the page. A position that no node has filled by deadline goes to the next ranked hit.
func (a *Answer) explore(arrival, deadline time.Time) {
	e, stages := &a.exploration, drawStages[:]
	e.hits, e.memory = e.hits[:0], e.memory[:0]
	if drawn, source := a.findLookupDraw(); drawn != nil && !a.IsViewerMissing { // It depends on the viewer's lists.
		for cursor := drawn.Hits.NewCursor(); cursor.Next(); {
			a.addExploredHit(cursor.Hit, source)
		}
		stages = stages[1:]
	}
	for ; len(stages) > 0 && len(e.hits) < len(a.query.ExploredPositions); stages = stages[1:] {
		a.runDrawStage(stages[0], arrival, deadline)
	}
	if len(e.hits) < len(a.query.ExploredPositions) {
		a.router.metrics.unfilledExplorations.Add(1)
	}
	a.Hits = insertExploredHits(a.Hits, e.hits, a.query.ExploredPositions, a.query.GetPageLimit())
}

// runDrawStage runs the draw as a read of its own, so that it fails over and hedges like any other.
func (a *Answer) runDrawStage(stage drawStage, arrival, deadline time.Time) {
	now := time.Now()
	read := routing.Read{ShardCount: a.gather.ShardCount, Limit: a.rankedPlan.Draw.Count, ExcludeStale: a.query.ExcludeStale, Start: now, Timeout: deadline.Sub(now)}
	read.Shards = shard.FullSet(read.ShardCount)
	if stage.nodeCount > 0 {
		if read.Timeout < a.query.Deadline/4 { // The time is too short for two stages.
			return
		}
		read.Shards, read.Timeout = a.router.tracker.SampleNodeShards(stage.nodeCount), read.Timeout/2
	}
	if read.Shards = read.Shards.Subtract(a.Missing); read.Shards.IsEmpty() || read.Timeout <= 0 {
		return
	}
	plan := a.rankedPlan.IsolateDraw(nil)
	plan.Draw.MaxPriority = stage.getMaxPriority(read.Limit)
	drawing := a.runFurtherRead(&read, plan, api.PurposeExplore, arrival)
	defer drawing.Release()
	if drawing.isRefused() {
		return
	}
	a.IsTooLarge = a.IsTooLarge || drawing.IsTooLarge
	for _, hit := range drawing.Hits {
		a.addExploredHit(hit, drawSource{drawing.Stale, drawing.Remote, drawing.MaxLag})
	}
}

// addExploredHit copies a drawn hit to an open position, unless the answer has it already or lacks its shard.
func (a *Answer) addExploredHit(hit query.Hit, source drawSource) {
	e, hitShard := &a.exploration, shard.ForEntity(hit.ID, a.gather.ShardCount)
	if len(e.hits) == len(a.query.ExploredPositions) || a.Missing.Contains(hitShard) || containsID(e.hits, hit.ID) {
		return
	}
	if a.rankedPlan.Projection.IsSet && a.reranker.RenderDrawnHit(&hit) != nil {
		return
	}
	if source.remote.Contains(hitShard) {
		a.Remote.Add(hitShard)
	}
	if source.stale.Contains(hitShard) {
		a.Stale.Add(hitShard)
		a.Reasons |= routing.ReasonReplicationLag
	} else {
		source.maxLag = min(source.maxLag, stream.StaleAfter) // The replica's other shards may be further behind.
	}
	a.MaxLag = max(a.MaxLag, source.maxLag)
	start := len(e.memory)
	e.memory = append(append(append(e.memory, hit.ID...), bytes.TrimSuffix(hit.JSON, []byte("}"))...), `,"explored":true}`...)
	e.hits = append(e.hits, query.Hit{ID: e.memory[start:][:len(hit.ID)], JSON: e.memory[start+len(hit.ID):]})
}

func containsID(hits []query.Hit, id []byte) bool {
	return slices.ContainsFunc(hits, func(hit query.Hit) bool { return bytes.Equal(hit.ID, id) })
}

// insertExploredHits returns, in the memory of page, its hits with explored at the first of the ascending positions.
// Those beyond the end of a short page follow its last hit.
func insertExploredHits(page, explored []query.Hit, positions []int, limit int) []query.Hit {
	page = slices.DeleteFunc(page, func(hit query.Hit) bool { return containsID(explored, hit.ID) })
	for index, hit := range explored {
		page = slices.Insert(page, min(positions[index], len(page)), hit)
	}
	return page[:min(len(page), limit)]
}
