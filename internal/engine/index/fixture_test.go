package index

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// fixture applies every change to an index and to the model.
type fixture struct {
	testing.TB
	model
	index      *Index
	catalog    *schema.Catalog
	collection *schema.Collection
}

func newFixture(t testing.TB, definition api.Schema, options Options) *fixture {
	f := &fixture{TB: t, catalog: &schema.Catalog{OpFormat: 4}, model: model{shardCount: options.ShardCount, entities: map[string][]schema.Value{}}}
	f.evolveCatalog(definition)
	options.ScratchDirectory, options.Secret = t.TempDir(), testSecret
	var err error
	f.index, err = New(f.collection, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.index.Close() })
	return f
}

func (f *fixture) evolveCatalog(definition api.Schema) {
	var err error
	f.catalog, err = f.catalog.Evolve("items", definition, nil)
	if err != nil {
		f.Fatal(err)
	}
	f.collection = f.catalog.Collections[0]
	f.fields = f.collection.Fields
}

func (f *fixture) setSchema(definition api.Schema) {
	f.evolveCatalog(definition)
	f.index.SetCollection(f.collection)
}

func (f *fixture) findField(name string) schema.FieldID {
	id, found := f.collection.FindField(name)
	if !found {
		f.Fatalf("the collection has no field %q", name)
	}
	return id
}

func (f *fixture) newValues(named map[string]schema.Value) []schema.Value {
	values := make([]schema.Value, len(f.fields))
	for name, value := range named {
		values[f.findField(name)] = value
	}
	return values
}

func (f *fixture) newKeywordList(keywords ...string) query.KeyList {
	return query.NewKeyList(f.listKeys(schema.KeywordsValue(keywords...))...)
}

func (f *fixture) newInCondition(field string, keywords ...string) query.Condition {
	return query.Condition{Operator: query.OperatorIn, Field: f.findField(field), Keys: f.newKeywordList(keywords...)}
}

func (f *fixture) newRangeCondition(field string, minimum, maximum int64) query.Condition {
	return query.Condition{Operator: query.OperatorRange, Field: f.findField(field), Minimum: query.IntegerKey(minimum), Maximum: query.IntegerKey(maximum)}
}

func (f *fixture) newScope(limit int) *query.Scope {
	return &query.Scope{Shards: shard.FullSet(f.shardCount), Limit: limit}
}

func (f *fixture) putEntity(id string, values []schema.Value) {
	f.index.Put([]byte(id), values)
	f.entities[id] = values
}

func (f *fixture) addToCounters(id string, deltas ...Delta) {
	if exists, exact := f.index.AddToCounters([]byte(id), deltas); !exact || exists != f.index.Contains([]byte(id)) {
		f.Fatalf("AddToCounters(%q, %v) = %t, %t, expected the result of Contains and true", id, deltas, exists, exact)
	}
	if previous, exists := f.entities[id]; exists {
		values := make([]schema.Value, len(f.fields))
		copy(values, previous)
		for _, delta := range deltas {
			values[delta.Field] = f.addDelta(values, delta)
		}
		f.entities[id] = values
	}
}

func (f *fixture) removeEntity(id string) {
	f.index.Remove([]byte(id))
	delete(f.entities, id)
}

func searchIndex(index *Index, plan *query.Plan, scope *query.Scope) ([]query.Hit, error) {
	var encoded query.Hits
	if err := index.Search(plan, scope, &encoded); err != nil {
		return nil, err
	}
	return encoded.Decode(nil)
}

// repeatSearch runs a search count times. Eight searches give its filters a head.
func (f *fixture) repeatSearch(plan *query.Plan, scope *query.Scope, count int) {
	for range count {
		if err := f.index.Search(plan, scope, new(query.Hits)); err != nil {
			f.Fatal(err)
		}
	}
	runtime.Gosched() // Heads are built in the background.
}

// compareSearch returns the hits of the index, and an error if they differ from the model's.
func (f *fixture) compareSearch(plan *query.Plan, scope *query.Scope) ([]query.Hit, error) {
	hits, err := searchIndex(f.index, plan, scope)
	var actual []string
	for _, hit := range hits {
		actual = append(actual, string(hit.JSON))
	}
	if expected := f.search(plan, scope); err == nil && !slices.Equal(actual, expected) {
		err = fmt.Errorf("plan %+v, limit %d\nactual:\n%.3000s\nexpected:\n%.3000s", *plan, scope.Limit, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
	return hits, err
}

func (f *fixture) checkSearch(plan *query.Plan, scope *query.Scope) []query.Hit {
	f.Helper()
	hits, err := f.compareSearch(plan, scope)
	if err != nil {
		f.Fatal(err)
	}
	return hits
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	assertion.WaitUntil(f, 2*time.Minute, description, condition)
}
