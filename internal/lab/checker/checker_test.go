package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/checker/checkertest"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// fixture is a loaded model, its history, and the answer to one query.
type fixture struct {
	*workload.Workload
	model   *checkertest.Model
	history *checker.History
	random  workload.Random
	query   workload.Query
	answer  *checker.Answer
}

func newFixture(t testing.TB, partition workload.Partition) *fixture {
	return newSizedFixture(t, partition, 4000, 80)
}

func newSizedFixture(t testing.TB, partition workload.Partition, itemCount int, loadedViewerCount uint32) *fixture {
	generator, err := workload.New(workload.Config{Seed: 3, ItemCount: itemCount, Epoch: time.Unix(1_800_000_000, 0)})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Workload: generator, model: checkertest.NewModel(generator), random: generator.NewRandom(0), query: generator.NewFeedQuery(0)}
	f.history = checker.NewHistory(generator, checker.Options{ShardCount: checkertest.ShardCount, Partition: partition, UploadCapacity: 1000})
	for index := range uint32(f.ItemCount) {
		f.applyAndSettle(workload.Op{Kind: workload.OpUpload, Entity: index})
	}
	for viewer := range loadedViewerCount {
		f.applyAndSettle(f.NewCreateViewerOp(viewer))
	}
	f.refreshAnswer()
	return f
}

func (f *fixture) refreshAnswer() { f.answer = f.model.RunQuery(&f.query) }

// settleOnly records an op that the model loses.
func (f *fixture) settleOnly(ops ...workload.Op) {
	f.history.RecordSent(ops)
	f.history.RecordSettled(ops)
}

func (f *fixture) applyAndSettle(op workload.Op) {
	f.model.ApplyOps([]workload.Op{op})
	if f.history.Partition.Contains(op.Entity) {
		f.settleOnly(op)
	}
}

// applyOnly applies an op that nobody sent.
func (f *fixture) applyOnly(ops ...workload.Op) {
	f.model.ApplyOps(ops)
	f.refreshAnswer()
}

func (f *fixture) newView() workload.Op {
	return workload.NewIncrementOp(&f.random, workload.OpView, f.answer.Hits[0].Item, f.Epoch)
}

func (f *fixture) switchToSearch() {
	f.query = f.DrawSearchQuery(&f.random)
	f.refreshAnswer()
}

func (f *fixture) checkAnswer() error {
	if err := f.history.CheckAnswer(&f.query, f.answer, true); err != nil {
		return err
	}
	sample := f.history.NewSample(&f.query, f.answer)
	if sample == nil {
		return nil
	}
	f.history.CheckOmissions([]*checker.Sample{sample}, 0, f.history.ItemCount())
	return sample.Err()
}

func TestAcceptsAnySubsetOfUnsettledOps(t *testing.T) {
	for _, partition := range []workload.Partition{{}, {Index: 0, Count: 2}} {
		f := newFixture(t, partition)
		for round := range 100 {
			var pending []workload.Op
			for range 300 {
				op := f.DrawOp(&f.random, f.Epoch.Add(time.Duration(round)*time.Second))
				if op.Kind == workload.OpUpload {
					op.Entity, _ = f.history.AllocateUpload()
				}
				if partition.Contains(op.Entity) {
					pending = append(pending, op)
				}
				if f.random.Uint32N(2) == 0 {
					f.model.ApplyOps([]workload.Op{op})
				}
			}
			f.history.RecordSent(pending)
			for range 5 {
				f.query = f.DrawQuery(&f.random, partition)
				if round%10 == 0 {
					f.query.Profile = workload.FlatProfile
				}
				f.refreshAnswer()
				if f.checkAnswer() != nil {
					t.Fatalf("partition %v, round %d: %v", partition, round, f.checkAnswer())
				}
			}
			f.model.ApplyOps(pending)
			f.history.RecordSettled(pending)
		}
	}
}

func TestDetectsEachDefect(t *testing.T) {
	markShards := func(f *fixture, missing, stale []int) {
		f.answer.Degraded, f.answer.MissingShards, f.answer.StaleShards = true, missing, stale
	}
	for _, testCase := range []struct {
		name, expectedError string
		injectDefect        func(f *fixture)
	}{
		{"swapped hits", "out of order", func(f *fixture) { slices.Reverse(f.answer.Hits[:2]) }},
		{"ties by arrival", "out of order", func(f *fixture) {
			f.query.Profile = workload.FlatProfile
			f.refreshAnswer()
			slices.Reverse(f.answer.Hits[:2])
		}},
		{"duplicate hit", "returned twice", func(f *fixture) { f.answer.Hits[5].Item = f.answer.Hits[0].Item }},
		{"too many hits", "exceed limit", func(f *fixture) { f.query.Limit-- }},
		{"wrong score", "implies boost", func(f *fixture) { f.answer.Hits[0].Score += 1e-8 }},
		{"wrong creator", "creator is", func(f *fixture) { f.answer.Hits[0].Creator++ }},
		{"wrong shard", "shard is", func(f *fixture) { f.answer.Hits[0].Shard ^= 1 }},
		{"wrong language", "filters", func(f *fixture) { f.query.Language ^= 1 }},
		{"outside the time window", "filters", func(f *fixture) { f.query.CreatedBeforeMs = 1 }},
		{"below the counter filter", "filters", func(f *fixture) { f.query.MinViews = 1 << 40 }},
		{"on an earlier page", "filters", func(f *fixture) {
			f.query.Page = &workload.Page{LastScore: f.answer.Hits[0].Score, LastItem: f.answer.Hits[0].Item}
		}},
		{"lost increment", "views is", func(f *fixture) { f.settleOnly(f.newView()) }},
		{"repeated increment", "views is", func(f *fixture) { f.applyOnly(f.newView()) }},
		{"lost delete", "deleted", func(f *fixture) { f.settleOnly(workload.Op{Kind: workload.OpDelete, Entity: f.answer.Hits[0].Item}) }},
		{"lost hide", "hidden or seen", func(f *fixture) {
			f.settleOnly(workload.Op{Kind: workload.OpAddHidden, Element: f.answer.Hits[0].Item})
		}},
		{"lost unfollow", "implies boost", func(f *fixture) {
			for _, hit := range f.answer.Hits {
				f.settleOnly(workload.Op{Kind: workload.OpUnfollow, Element: hit.Creator})
			}
		}},
		{"lost follow", "implies boost", func(f *fixture) {
			f.applyOnly(workload.Op{Kind: workload.OpUnfollow, Element: 0}, workload.Op{Kind: workload.OpUnfollow, Element: 1})
		}},
		{"lost edit", "caption", func(f *fixture) {
			f.switchToSearch()
			f.settleOnly(workload.Op{Kind: workload.OpEdit, Entity: f.answer.Hits[0].Item})
		}},
		{"invented item", "never uploaded", func(f *fixture) {
			f.query = workload.NewLookupQuery([]uint32{f.FirstUpload()})
			f.applyOnly(workload.Op{Kind: workload.OpUpload, Entity: f.FirstUpload()})
		}},
		{"omitted from a full page", "omitted", func(f *fixture) { f.applyOnly(workload.Op{Kind: workload.OpDelete, Entity: f.answer.Hits[49].Item}) }},
		{"short page", "omitted", func(f *fixture) { f.answer.Hits = f.answer.Hits[:49] }},
		{"omitted from a search", "omitted", func(f *fixture) {
			f.switchToSearch()
			f.answer.Hits = f.answer.Hits[1:]
		}},
		{"degraded without shards", "degraded is true", func(f *fixture) { f.answer.Degraded = true }},
		{"shards without degraded", "degraded is false", func(f *fixture) { f.answer.StaleShards = []int{1} }},
		{"unsorted shards", "not a sorted list", func(f *fixture) { markShards(f, nil, []int{2, 1}) }},
		{"unknown shard", "not a sorted list", func(f *fixture) { markShards(f, nil, []int{checkertest.ShardCount}) }},
		{"missing and stale", "in both", func(f *fixture) { f.switchToSearch(); markShards(f, []int{1}, []int{1}) }},
		{"hit from a missing shard", "is in missing_shards", func(f *fixture) {
			f.switchToSearch()
			markShards(f, []int{f.answer.Hits[0].Shard}, nil)
		}},
		{"viewer missing without its shard", "viewer_missing", func(f *fixture) { f.answer.ViewerMissing = true }},
	} {
		f := newFixture(t, workload.Partition{})
		testCase.injectDefect(f)
		if err := f.checkAnswer(); err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error is %v, expected one that contains %q", testCase.name, err, testCase.expectedError)
		}
	}
}

func TestNamedShardsExcuseOnlyTheirOwnItems(t *testing.T) {
	f := newFixture(t, workload.Partition{})
	f.query = workload.NewLookupQuery(workload.Partition{}.ListIndexes(0, 100))
	f.refreshAnswer()
	shard := f.answer.Hits[0].Shard
	f.settleOnly(f.newView())
	f.answer.Degraded = true
	for _, list := range []*[]int{&f.answer.StaleShards, &f.answer.MissingShards} {
		*list = []int{shard}
		if f.checkAnswer() != nil {
			t.Errorf("shard %d is named: %v", shard, f.checkAnswer())
		}
		*list = []int{shard ^ 1}
		if f.checkAnswer() == nil {
			t.Errorf("shard %d is named in place of %d, and the answer is accepted", shard^1, shard)
		}
		*list = nil
		f.answer.Hits = slices.DeleteFunc(f.answer.Hits, func(hit checker.Hit) bool { return hit.Shard == shard })
	}
}
