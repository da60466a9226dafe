package checker_test

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestHistoryHoldsOnlyItsPartition(t *testing.T) {
	whole, part := newFixture(t, workload.Partition{}), newFixture(t, workload.Partition{Index: 3, Count: 4})
	if wholeBytes, partBytes := len(whole.history.GetItemMemory()), len(part.history.GetItemMemory()); partBytes > wholeBytes*26/100 {
		t.Errorf("a quarter of the items takes %d bytes, and all take %d", partBytes, wholeBytes)
	}
}

func TestWrittenItemsAreAlwaysVerified(t *testing.T) {
	f := newFixture(t, workload.Partition{Index: 1, Count: 2})
	upload, _ := f.history.AllocateUpload()
	f.settleOnly(workload.NewIncrementOp(&f.random, workload.OpView, 7, f.Epoch), workload.Op{Kind: workload.OpDelete, Entity: 2503}, workload.Op{Kind: workload.OpUpload, Entity: upload})
	expected := []uint32{1, 7, 2001, 2503, 4001, upload}
	if items := f.history.ListItemsToVerify(0, f.history.ItemCount(), 1000); !slices.Equal(items, expected) {
		t.Errorf("the items to verify are %v, expected %v", items, expected)
	}
}

func TestViewLimitNeedsBothBounds(t *testing.T) {
	f := newFixture(t, workload.Partition{})
	hit := f.answer.Hits[0]
	f.query.ViewLimit = hit.Counters[workload.OpView] + 1
	isOmitted := func() bool {
		sample := f.history.NewSample(&f.query, &checker.Answer{})
		f.history.CheckOmissionsAmong([]*checker.Sample{sample}, []uint32{hit.Item})
		return sample.Err() != nil
	}
	if !isOmitted() {
		t.Errorf("item %d has fewer than %d views, and its absence is not reported", hit.Item, f.query.ViewLimit)
	}
	f.history.RecordSent([]workload.Op{f.newView()})
	if isOmitted() {
		t.Errorf("item %d may have reached %d views, and its absence is reported", hit.Item, f.query.ViewLimit)
	}
	hit.Counters[workload.OpView]++
	if f.history.CheckAnswer(&f.query, &checker.Answer{Hits: []checker.Hit{hit}}, true) == nil {
		t.Errorf("a hit with %d views is accepted", f.query.ViewLimit)
	}
}
