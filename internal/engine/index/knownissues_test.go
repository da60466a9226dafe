package index

import (
	"errors"
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestKnownIssueNewProfileOfALargeCollectionHasNoHits(t *testing.T) {
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}
	f := newFixture(t, definition, Options{ShardCount: 1})
	f.index.BeginLoad() // No ranking is built, so the new profile stays as it is during its build.
	for number := range maxScannedEntities {
		f.index.Put(fmt.Append(nil, number), []schema.Value{schema.CounterValue(int64(number))})
	}
	definition.RankProfiles = map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}}
	f.setSchema(definition)
	plan := &query.Plan{Profile: *f.collection.FindProfile("top")}
	if hits, err := searchIndex(f.index, plan, f.newScope(10)); err != nil || len(hits) != 10 {
		t.Fatalf("%d entities: %d hits and error %v, expected 10 hits", f.index.Len(), len(hits), err)
	}
	f.index.Put([]byte("last"), []schema.Value{schema.CounterValue(1)})
	_, violation := searchIndex(f.index, plan, f.newScope(10))
	if !errors.Is(violation, query.ErrProfileNotReady) {
		assertion.RequireNoError(t, violation)
	}
	assertion.ExpectFailure(t, violation)
}
