package bench

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestOmissionCheckOfLargeDataSetIsShortAndFindsLikelyHits(t *testing.T) {
	const itemCount = 12 * maxScanCount
	generator, err := workload.New(workload.Config{Seed: 1, ItemCount: itemCount, Epoch: time.Now()})
	assertion.RequireNoError(t, err)
	tested := &trial{session: &session{Options: Options{ItemCount: itemCount}, workload: generator, history: checker.NewHistory(generator, checker.Options{UploadCapacity: 1})}}
	query := generator.NewFeedQuery(0)
	upload, _ := tested.history.AllocateUpload()
	for _, item := range []uint32{upload, generator.ListLikelyHits(query.Language, time.Now())[0]} {
		query.Language = generator.Item(item).Language
		tested.history.RecordSent([]workload.Op{newUploadOp(item)})
		tested.history.RecordSettled([]workload.Op{newUploadOp(item)})
		sample := tested.history.NewSample(&query, &checker.Answer{})
		steps := tested.planOmissionCheck(sample, new(workload.Random))
		for _, step := range steps {
			step()
		}
		if sample.Err() == nil || len(steps) > 32 {
			t.Errorf("item %d is omitted: the error is %v after %d steps, expected one after at most 32", item, sample.Err(), len(steps))
		}
		tested.history.RecordSent([]workload.Op{{Kind: workload.OpDelete, Entity: item}})
		query = generator.NewFeedQuery(0)
	}
}
