package readservice

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// drawForViewer adds the plan's draw to the reply of a lookup. It draws from all shards of the node, since most lookups ask
// only for the viewer's. After a failure the reply has no draw, and the router turns to other nodes.
func (s *Service) drawForViewer(state *readState) {
	drawn := &state.reply.Drawn
	drawn.Coverage = s.getCoverage(shard.FullSet(s.ShardCount))
	state.drawPlan = state.plan.IsolateDraw(state.drawPlan.Filters)
	scope, searchScope := &state.request.Scope, state.request.Scope // yieldSearch stops only the scope of the request.
	defer func() { *scope = searchScope }()
	scope.Shards, scope.ReserveBytes = storageapi.SelectReadable(&drawn.Coverage, state.request.ExcludeStale), nil
	// The page needs the lists in time, and the reply has no reservation of memory for large hits.
	scope.Deadline, scope.MaxBytes = scope.Deadline.Add(-time.Until(scope.Deadline)*3/4), maxPooledHitsBytes
	if err := s.GetStore().Search(&state.drawPlan, scope, &drawn.Hits); err != nil || !s.isStillServing(scope.Shards) {
		drawn.Hits = query.Hits{}
	}
}
