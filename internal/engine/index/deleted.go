package index

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
)

// Deleted entities are in a second Index without rankings, so they cost other queries nothing. It shares the blobs of
// its parent, which also passes on schema changes, maintenance and Close.

// FindDeletedIndex returns the index of the deleted entities, or nil if there has been none.
func (x *Index) FindDeletedIndex() *Index {
	if x.IsRetired() {
		return nil
	}
	return x.deleted.Load()
}

// EnsureDeletedIndex returns the index of the deleted entities. Only lookups and writes of single entities may use it.
func (x *Index) EnsureDeletedIndex() *Index {
	if deleted := x.deleted.Load(); deleted != nil {
		return deleted
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.deleted.Load() == nil {
		x.createDeletedIndex(nil)
	}
	return x.deleted.Load()
}

// createDeletedIndex requires that the caller holds the mutex. fieldCounts is the argument of entity.NewStore.
func (x *Index) createDeletedIndex(fieldCounts []int) *Index {
	deleted := &Index{store: entity.NewStoreWithBlobsOf(x.store, x.collection.Fields, fieldCounts...)}
	deleted.profiles.Store(new([]*indexedProfile))
	x.deleted.Store(deleted)
	return deleted
}

// listEntityStores returns the store of the index, and that of its deleted entities.
func (x *Index) listEntityStores() []*entity.Store {
	if deleted := x.deleted.Load(); deleted != nil {
		return []*entity.Store{x.store, deleted.store}
	}
	return []*entity.Store{x.store}
}

// RemoveDeleted removes id from the index of the deleted entities.
func (x *Index) RemoveDeleted(id []byte) {
	if deleted := x.deleted.Load(); deleted != nil {
		if x.Contains(id) {
			x.restores.appendID(id)
		}
		deleted.Remove(id)
	}
}

// searchWithDeleted requires that a writer adds an entity to one index before it removes it from the other.
func (x *Index) searchWithDeleted(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	var matches []query.Hit
	for remaining := *plan; scope.Deadline.IsZero() || time.Now().Before(scope.Deadline); {
		var visible, deleted query.Hits
		logStart := x.restores.getEnd()
		err := x.searchVisible(&remaining, scope, &visible)
		if err == nil {
			err = x.searchDeleted(&remaining, scope, &deleted)
		}
		hits.Candidates += visible.Candidates + deleted.Candidates
		hits.IsApproximate = hits.IsApproximate || visible.IsApproximate
		if err == nil {
			matches, err = appendMatches(matches, &visible, &deleted, plan.Projection.IsSet)
		}
		if err != nil {
			return err
		}
		// Only an entity that was restored meanwhile can have been missed by both searches.
		restrictToIDs(&remaining, x.restores.collectIDs(logStart))
		if len(remaining.IDs) > 0 {
			continue
		}
		var isConsistent bool
		matches, isConsistent = sortDistinctHits(matches, &plan.Caps)
		if !isConsistent {
			remaining = *plan
			continue
		}
		if !plan.Caps.IsSet() { // Otherwise they are the router's candidates, whose tags say what each search has left out.
			matches = matches[:min(len(matches), scope.Limit)]
		}
		for _, match := range matches {
			hits.Append(match)
		}
		if scope.MaxBytes > 0 && len(hits.Data) > scope.MaxBytes {
			return query.ErrAnswerTooLarge
		}
		return nil
	}
	return query.ErrDeadlineExceeded
}

// restrictToIDs makes plan match only those of its candidates that are in ids.
func restrictToIDs(plan *query.Plan, ids map[string][]byte) {
	if plan.HasIDs {
		plan.IDs = slices.DeleteFunc(slices.Clone(plan.IDs), func(id []byte) bool { return ids[string(id)] == nil })
	} else {
		plan.IDs, plan.HasIDs = slices.Collect(maps.Values(ids)), true
	}
}

// appendMatches appends the hits of both results, and marks those of deleted.
func appendMatches(matches []query.Hit, visible, deleted *query.Hits, areCandidates bool) ([]query.Hit, error) {
	start := len(matches)
	matches, deletedErr := deleted.Decode(matches)
	for position := start; position < len(matches); position++ {
		if areCandidates {
			query.Candidate(matches[position].JSON).MarkDeleted()
			continue
		}
		unclosed := bytes.TrimSuffix(matches[position].JSON, []byte("}"))
		matches[position].JSON = append(slices.Clip(unclosed), query.DeletedMember+"}"...)
	}
	matches, visibleErr := visible.Decode(matches)
	return matches, cmp.Or(deletedErr, visibleErr)
}

// sortDistinctHits returns the best hit of each id, in the order of an answer. With caps, that takes over the omissions of
// the others. If it cannot, because the entity's score or tag has changed between two searches, the result is nil and false.
func sortDistinctHits(matches []query.Hit, caps *query.Caps) (distinct []query.Hit, isConsistent bool) {
	slices.SortFunc(matches, func(a, b query.Hit) int { return a.Compare(&b) })
	bestByID := make(map[string]query.Hit, len(matches))
	for _, match := range matches {
		best, isRepeat := bestByID[string(match.ID)]
		if !isRepeat {
			bestByID[string(match.ID)], distinct = match, append(distinct, match)
		} else if caps.IsSet() {
			bestTag, _, _ := caps.CutTag(best.JSON)
			tag, _, _ := caps.CutTag(match.JSON)
			if match.Score != best.Score || tag.Group != bestTag.Group || tag.ValueKey != bestTag.ValueKey {
				return nil, false
			}
			bestTag.Omissions |= tag.Omissions
			bestTag.AppendTo(best.JSON[:0])
		}
	}
	return distinct, true
}

func (x *Index) searchDeleted(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	deleted := x.deleted.Load()
	if deleted == nil {
		return nil
	}
	defer deleted.store.Epochs.Exit(deleted.store.Epochs.Enter())
	return search.Run(deleted.store, nil, nil, plan, scope, hits)
}
