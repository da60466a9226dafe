package index

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// This file holds the methods with which a part of one index is copied to another.

// ReadEntities calls read, during which the records of the rows that it reads stay valid.
func (x *Index) ReadEntities(read func(*entity.Store)) error {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return ErrClosed
	}
	read(x.store)
	return nil
}

// CountShardRemovals returns the number of calls of RemoveShards that have begun.
func (x *Index) CountShardRemovals() uint64 { return x.shardRemovalCount.Load() }

// VisitBest passes the best scope.Limit matches of plan to visit, in order, until that returns false. Unlike Search it
// suits any limit, renders nothing, and may repeat an entity that is removed and added meanwhile.
func (x *Index) VisitBest(plan *query.Plan, scope *query.Scope, visit search.Visitor) error {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return ErrClosed
	}
	profile := x.findProfile(&plan.Profile)
	if profile == nil || !profile.IsReady() {
		return query.ErrProfileNotReady
	}
	return search.VisitBest(x.store, profile.Ranking, plan, scope, visit)
}

// SetCounters atomically replaces the first counters of id, in the order of their fields. It does nothing for an unknown id.
func (x *Index) SetCounters(id []byte, totals []int64) {
	w := x.beginWrite(id)
	defer w.finish()
	if !w.handle.Exists {
		return
	}
	for index := range w.change.Layout.Fields {
		if field := &w.change.Layout.Fields[index]; field.Type == schema.TypeCounter && len(totals) > 0 {
			w.change.Words[field.Position], totals = uint64(totals[0]), totals[1:]
		}
	}
	w.writeCounters()
}
