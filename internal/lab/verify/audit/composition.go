package audit

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// findSource returns the source that target belongs to in a read that is ranked by serial, and its score there.
func (r *read) findSource(target *entity) (best api.Source, score float64) {
	sum, hasMatch := 0.0, false
	for _, source := range r.request.Sources {
		if source.Field != "" && source.Text != history.FormatLabel(target.serial) && !slices.Contains(source.In, any(target.group)) {
			continue
		}
		sum += source.Boost
		if !hasMatch || source.Boost > best.Boost {
			best, hasMatch = source, true
		}
	}
	bonus, _ := r.matchText(target)
	if r.request.BoostMode == api.BoostModeSum {
		return best, computeScore(1, target.serial) + sum + bonus
	}
	return best, computeScore(1, target.serial) + best.Boost + bonus
}

// isBeyondPage reports whether the hits that precede target have reached the limit, or one of its caps.
// A request's sources have distinct names, and its diversity is by group.
func (a *auditor) isBeyondPage(r *read, target *entity) bool {
	source, score := r.findSource(target)
	hitCount, sourceCount, groupCount := 0, 0, 0
	for _, hit := range r.Hits {
		if hit.ID == target.id || hit.Score < score-scoreTolerance {
			break
		}
		hitCount++
		if hit.Source == source.Name {
			sourceCount++
		}
		if r.request.Diversity != nil && a.getEntity(hit.ID).group == target.group {
			groupCount++
		}
	}
	isPageFull := hitCount > 0 && hitCount >= r.request.Limit
	isSourceFull := source.MaxHits != nil && sourceCount >= *source.MaxHits
	isGroupFull := r.request.Diversity != nil && groupCount >= r.request.Diversity.MaxHits
	return isPageFull || isSourceFull ||
		isGroupFull
}

// followCursor returns the ids of the earlier pages of a scroll, and records those that the answer's cursor stands for.
func (a *auditor) followCursor(r *read) (shownIDs []string) {
	if r.request.Cursor == nil {
		return nil
	}
	shownIDs = a.cursors[*r.request.Cursor]
	if a.assert(AnswerFormat, r.NextCursor != "", r.Event, "the answer to a query with a cursor has no next_cursor") {
		nextIDs := slices.Clone(shownIDs)
		for _, hit := range r.Hits {
			nextIDs = append(nextIDs, hit.ID)
		}
		a.cursors[r.NextCursor] = nextIDs
	}
	return shownIDs
}
