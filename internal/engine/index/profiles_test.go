package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestQuickChangesKeepAtMostTwoRankingsOfEachProfile(t *testing.T) {
	const profileCount = 16
	define := func(weight int) api.Schema {
		definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{}}
		for number := range profileCount {
			definition.RankProfiles[fmt.Sprint("p", number)] = api.RankProfile{Weights: map[string]float64{"views": float64(weight + number)}}
		}
		return definition
	}
	f := newFixture(t, define(1), Options{ShardCount: 4})
	for number := range 2 * maxForegroundEntities {
		f.putEntity(fmt.Sprint(number), []schema.Value{schema.CounterValue(int64(number))})
	}
	for change := range 5 {
		f.evolveCatalog(define(2 + change))
		if growth := f.index.EstimateGrowth(f.collection); change == 0 && growth < profileCount*8*f.index.Len() {
			t.Errorf("EstimateGrowth = %d, expected at least 8 bytes for each entity and profile", growth)
		}
		f.index.SetCollection(f.collection)
		if count := len(*f.index.profiles.Load()); count > 2*profileCount {
			t.Fatalf("change %d: the index has %d rankings, expected at most %d", change, count, 2*profileCount)
		}
		f.checkSearch(&query.Plan{Profile: *f.collection.Profiles[profileCount-1].Previous}, f.newScope(10))
	}
	f.waitUntil("every profile is indexed", func() bool {
		return !slices.ContainsFunc(*f.index.profiles.Load(), func(profile *indexedProfile) bool { return !profile.IsReady() })
	})
	f.checkSearch(&query.Plan{Profile: f.collection.Profiles[profileCount-1]}, f.newScope(10))
}

func TestPreviousProfileOutlastsAChangeWhileOtherNodesAreIndexing(t *testing.T) {
	for name, change := range map[string]func(*api.Schema){
		"added field":     func(definition *api.Schema) { definition.Fields["added"] = api.Field{Type: "keyword"} },
		"changed profile": func(definition *api.Schema) { definition.RankProfiles["top"].Weights["views"]++ },
	} {
		t.Run(name, func(t *testing.T) {
			definition := newTestSchema()
			f := newLoadedFixture(t, definition, 10)
			previous := f.collection.FindProfile("top").ID()
			definition.RankProfiles["top"].Weights["views"]++
			f.setSchema(definition)
			replaced := f.collection
			change(&definition)
			f.evolveCatalog(definition)
			f.collection.SkipPendingDefinitions(replaced, []schema.DefinitionID{replaced.FindProfile("top").ID()})
			f.index.SetCollection(f.collection)
			actual := slices.DeleteFunc(f.index.ListIndexedDefinitions(), func(id schema.DefinitionID) bool { return id.Name != "top" })
			if expected := []schema.DefinitionID{previous, f.collection.FindProfile("top").ID()}; !slices.Equal(actual, expected) {
				t.Errorf("indexed definitions = %v, expected %v", actual, expected)
			}
		})
	}
}
