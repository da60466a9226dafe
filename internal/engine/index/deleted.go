package index

import (
	"bytes"
	"cmp"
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
		deleted := &Index{store: entity.NewStoreWithBlobsOf(x.store, x.collection.Fields)}
		deleted.profiles.Store(new([]*indexedProfile))
		x.deleted.Store(deleted)
	}
	return x.deleted.Load()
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
			x.restoreCount.Add(1)
		}
		deleted.Remove(id)
	}
}

// searchWithDeleted requires that a writer adds an entity to one index before it removes it from the other.
// It starts again if an entity that has moved meanwhile is in both results, or may be in neither.
func (x *Index) searchWithDeleted(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	for scope.Deadline.IsZero() || time.Now().Before(scope.Deadline) {
		var visible, deleted query.Hits
		restoreCount := x.restoreCount.Load()
		if err := x.searchVisible(plan, scope, &visible); err != nil {
			return err
		}
		searchErr := x.searchDeleted(plan, scope, &deleted)
		hits.Candidates += visible.Candidates + deleted.Candidates
		matches, isDisjoint, err := combineHits(&visible, &deleted)
		if err := cmp.Or(searchErr, err); err != nil {
			return err
		}
		if !isDisjoint || x.restoreCount.Load() != restoreCount {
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

// combineHits marks the hits of deleted, and returns all in the order of an answer.
func combineHits(visible, deleted *query.Hits) (matches []query.Hit, isDisjoint bool, _ error) {
	matches, deletedErr := deleted.Decode(nil)
	for position := range matches {
		unclosed := bytes.TrimSuffix(matches[position].JSON, []byte("}"))
		matches[position].JSON = append(slices.Clip(unclosed), query.DeletedMember+"}"...)
	}
	matches, visibleErr := visible.Decode(matches)
	ids := make(map[string]bool, len(matches))
	for _, match := range matches {
		ids[string(match.ID)] = true
	}
	slices.SortFunc(matches, func(a, b query.Hit) int { return a.Compare(&b) })
	return matches, len(ids) == len(matches), cmp.Or(deletedErr, visibleErr)
}

func (x *Index) searchDeleted(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	deleted := x.deleted.Load()
	if deleted == nil {
		return nil
	}
	defer deleted.store.Epochs.Exit(deleted.store.Epochs.Enter())
	return search.Run(deleted.store, nil, nil, plan, scope, hits)
}
