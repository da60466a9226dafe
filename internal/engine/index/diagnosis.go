package index

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// diagnosedBatchLength is the number of ids of one search. Such a search is too short to read the clock.
const diagnosedBatchLength = 256

// diagnoser executes a query.Diagnosis. It has no tests of its own, which could disagree with those of a search:
// it bisects the stages with ordinary searches by id, whose plans lack the later tests.
type diagnoser struct {
	index  *Index
	plan   *query.Plan
	scope  *query.Scope
	report []byte
	hits   query.Hits
}

// searchAndDiagnose is Search for a plan with a Diagnosis.
func (x *Index) searchAndDiagnose(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	if !plan.Diagnosis.MatchesNoSource {
		if err := x.searchHits(plan, scope, hits); err != nil {
			return err
		}
	}
	d := diagnoser{index: x, plan: plan, scope: scope, report: hits.Report}
	var indexes []int
	for index, id := range plan.IDs {
		if scope.Shards.Contains(shard.ForEntity(id, x.store.ShardCount)) {
			indexes = append(indexes, index)
		}
	}
	_, indexes = d.partitionByHits(indexes, hits, true)
	for batch := range slices.Chunk(indexes, diagnosedBatchLength) {
		if err := d.diagnoseBatch(batch); err != nil {
			return err
		}
	}
	hits.Report = d.report
	return nil
}

func (d *diagnoser) diagnoseBatch(indexes []int) (err error) {
	diagnosis := &d.plan.Diagnosis
	if diagnosis.MatchesNoSource {
		return d.bisectStages(indexes, query.StageExistence, diagnosis.GetSourceStage())
	}
	last := diagnosis.GetMatchStage() - 1
	if err := d.searchStage(indexes, last); err != nil {
		return err
	}
	_, failed := d.partitionByHits(indexes, &d.hits, true)
	return d.bisectStages(failed, query.StageExistence, last)
}

// bisectStages reports on ids that pass the stages before first, and fail one up to last.
func (d *diagnoser) bisectStages(indexes []int, first, last query.Stage) error {
	if first == last || len(indexes) == 0 {
		for _, index := range indexes {
			d.report = query.Verdict{Index: index, Stage: first}.AppendTo(d.report)
		}
		return nil
	}
	middle := (first + last) / 2
	if err := d.searchStage(indexes, middle); err != nil {
		return err
	}
	passed, failed := d.partitionByHits(indexes, &d.hits, false)
	if err := d.bisectStages(failed, first, middle); err != nil {
		return err
	}
	return d.bisectStages(passed, middle+1, last)
}

// searchStage sets d.hits to the ids at indexes that pass all stages up to last.
func (d *diagnoser) searchStage(indexes []int, last query.Stage) error {
	if d.scope.Yield != nil && len(d.plan.IDs) > diagnosedBatchLength {
		d.scope.Yield()
	}
	if !d.scope.Deadline.IsZero() && time.Now().After(d.scope.Deadline) {
		return query.ErrDeadlineExceeded
	}
	plan := d.plan.RestrictToStage(last)
	plan.IDs = make([][]byte, len(indexes))
	for position, index := range indexes {
		plan.IDs[position] = d.plan.IDs[index]
	}
	scope := query.Scope{Shards: d.scope.Shards, Limit: len(indexes), ViewerLists: d.scope.ViewerLists, Deadline: d.scope.Deadline, Yield: d.scope.Yield}
	d.hits.Reset()
	return d.index.searchHits(&plan, &scope, &d.hits)
}

// partitionByHits divides indexes by whether hits has their ids. If areMatches is set, it reports those as matches.
func (d *diagnoser) partitionByHits(indexes []int, hits *query.Hits, areMatches bool) (present, absent []int) {
	scores := make(map[string]float64, hits.Count)
	for cursor := hits.NewCursor(); cursor.Next(); {
		scores[string(cursor.ID)] = cursor.Score
	}
	for _, index := range indexes {
		score, isHit := scores[string(d.plan.IDs[index])]
		if !isHit {
			absent = append(absent, index)
			continue
		}
		if present = append(present, index); areMatches {
			d.report = query.Verdict{Index: index, Stage: d.plan.Diagnosis.GetMatchStage(), Score: score}.AppendTo(d.report)
		}
	}
	return present, absent
}
