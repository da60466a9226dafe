package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// scoreTimeFixture writes the timestamp field of one entity.
type scoreTimeFixture struct {
	*harness
	id    []byte
	field schema.FieldID
}

func newScoreTimeFixture(t *testing.T) *scoreTimeFixture {
	catalog, collection := *crdttest.Catalog, *crdttest.Catalog.Collections[0]
	f := &scoreTimeFixture{newHarness(t, 1, Options{}), crdttest.FormatID(0), schema.FieldID(len(collection.Fields))}
	catalog.Version++
	collection.Version++
	collection.Fields = append(slices.Clip(collection.Fields), schema.Field{Name: "posted", Type: schema.TypeTimestamp})
	catalog.Collections = []*schema.Collection{&collection, catalog.Collections[1]}
	f.options.Catalog = &catalog
	f.store.SetCatalog(&catalog)
	return f
}

func (f *scoreTimeFixture) setValue(field schema.FieldID, value schema.Value) {
	op := operation.Op{CatalogVersion: f.options.Catalog.Version, ID: f.id, Changes: []operation.Change{{Field: field, Bytes: value}}}
	assertion.RequireNoError(f.t, f.store.Apply(f.appendToLog(f.LogOp(0, &op))))
}

// expectHit filters by the stored value, under a profile whose score is the time in milliseconds.
func (f *scoreTimeFixture) expectHit(step string, stored, scoreTime time.Time) {
	f.t.Helper()
	key := query.IntegerKey(stored.UnixMicro())
	plan := query.Plan{
		Profile: schema.RankProfile{Name: "newest", TimeField: f.field, HalfLife: time.Millisecond},
		IDs:     [][]byte{f.id}, HasIDs: true, Fields: []schema.FieldID{f.field},
		Filters: []query.Condition{{Operator: query.OperatorRange, Field: f.field, Minimum: key, Maximum: key}},
	}
	scope := query.Scope{Limit: 1}
	scope.Shards.Add(shard.ForEntity(f.id, testShardCount))
	var encoded query.Hits
	assertion.RequireNoError(f.t, f.store.Search(&plan, &scope, &encoded))
	hits, err := encoded.Decode(nil)
	if err != nil || len(hits) != 1 {
		f.t.Fatalf("%s: %d hits and error %v, expected 1 hit", step, len(hits), err)
	}
	if text := stored.Format(time.RFC3339); hits[0].Score != float64(scoreTime.UnixMilli()) || !bytes.Contains(hits[0].JSON, []byte(text)) {
		f.t.Errorf("%s: hit = %s, expected score %d and value %s", step, hits[0].JSON, scoreTime.UnixMilli(), text)
	}
}

func TestFutureTimestampScoresAsTenMinutesAfterItsWrite(t *testing.T) {
	// The cases take the three paths of an op: a rewrite, an edit that is certain to win, and that of a large entity.
	for _, testCase := range []struct {
		hasCheckpoints bool
		captionBytes   int
	}{{false, 1}, {true, 1}, {false, 100_000}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			f, future := newScoreTimeFixture(t), time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC)
			advanceClock := func() {
				f.Now = f.Now.Add(time.Hour)
				if testCase.hasCheckpoints {
					f.runCheckpoint()
				}
			}
			f.setValue(crdttest.FieldCaption, schema.StringValue(schema.TypeText, strings.Repeat("a", testCase.captionBytes)))
			var scoreTime time.Time
			soon := f.Now.Add(2*time.Hour + 9*time.Minute)
			for index, value := range []time.Time{soon, soon, future, f.Now, future, future} {
				advanceClock()
				f.setValue(f.field, schema.TimestampValue(value))
				scoreTime = slices.MinFunc([]time.Time{value, f.Now.Add(10 * time.Minute)}, time.Time.Compare)
				f.expectHit(fmt.Sprint("write ", index), value, scoreTime)
			}

			advanceClock()
			f.setValue(crdttest.FieldPrice, schema.NumberValue(1))
			f.expectHit("write of another field", future, scoreTime)
			id := shard.ForEntity(f.id, testShardCount)
			digest, err := f.store.Digest(id, f.Now)
			if expected := f.reference[id].Digest(f.options.Catalog, f.Now); err != nil || digest != expected {
				t.Errorf("digest = %x, error = %v, expected %x", digest, err, expected)
			}

			f.runCheckpoint()
			assertion.RequireNoError(t, f.reopenStore(f.cloneDisk()))
			f.expectHit("restart", future, scoreTime)

			snapshot := f.writeSnapshot(id)
			assertion.RequireNoError(t, f.reopenStore(vfs.NewCrashableMem()))
			_, err = f.store.InstallSnapshot(id, bytes.NewReader(snapshot))
			assertion.RequireNoError(t, err)
			f.expectHit("snapshot", future, scoreTime)
		})
	}
}
