package index

import (
	"testing"

	"github.com/feeddb/feeddb/internal/lab/mutation"
)

func TestPlantedLiveHeadBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the tests once for each bug")
	}
	const directory = "engine/index/livehead/"
	for _, bug := range []mutation.Bug{
		mutation.NewBug("forget the top terms of a rising entity", directory+"head.go", "h.top.recordPostings(terms, next)", ""),
		mutation.NewBug("keep the filter results of a replaced entity", directory+"set.go", "*result = filterResult{record: s.reader.row.Record}", ""),
		mutation.NewBug("ignore the boosts of entities below the floor", directory+"search.go", "cutoff := s.head.floor + s.maxBoost", "cutoff := s.head.floor"),
	} {
		t.Run(bug.Name, func(t *testing.T) {
			bug.ExpectTestFailure(t, "./internal/engine/index", "TestLiveHeadFindsAFollowedEntityAtAnyDepth", "actual:")
		})
	}
}
