package checker_test

import (
	"testing"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestCountIsComparedWithBruteForce(t *testing.T) {
	f := newFixture(t, workload.Partition{})
	random, query, matchCount := f.NewRandom(1), workload.Query{}, int64(0)
	for matchCount < 10 {
		query = f.DrawSearchQuery(&random)
		query.Limit = 1 << 30
		matchCount = int64(len(f.model.RunQuery(&query).Hits))
	}
	query.IsCounted = true
	for count, isRight := range map[checker.Count]bool{
		{Value: matchCount, IsExact: true}: true, {Value: matchCount - 1, AtLeast: true}: true,
		{Value: matchCount - 1, IsExact: true}: false, {Value: matchCount + 1, IsExact: true}: false, {Value: matchCount + 1, AtLeast: true}: false, {Value: matchCount}: false,
	} {
		if err := f.history.CheckCount(&query, &checker.Answer{Count: count}); (err == nil) != isRight {
			t.Errorf("count %+v of %d matches gave the error %v", count, matchCount, err)
		}
	}
}
