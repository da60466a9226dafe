package conformance

import (
	"maps"
	"time"

	"github.com/feeddb/feeddb/api"
)

func checkWeights(s session) {
	definition := videoSchema
	definition.Fields = maps.Clone(definition.Fields)
	maps.Copy(definition.Fields, map[string]api.Field{"interests": {Type: "weights", HalfLife: "1000h"}, "topics": {Type: "keywords"}})
	s.expectResult(call{Method: "put_schema", Schema: &definition}, `2`)
	s.writeOps(api.Op{ID: "v1", Set: map[string]any{"topics": []string{"cats"}}}, api.Op{ID: "v2", Set: map[string]any{"topics": []string{"dogs"}}},
		api.Op{ID: "u", Set: map[string]any{"interests": api.Weights{Value: map[string]float64{"cats": 3}, At: time.Now().Add(-1000 * time.Hour)}}})
	query := api.QueryRequest{
		Viewer: &api.Viewer{Collection: s.collection, ID: "u"}, Sources: []api.Source{{Field: "topics", WeightedByViewer: "interests", Boost: 1}}, DeadlineMS: 10_000,
	}
	swipe := api.Op{ID: "u", IncrementWeights: map[string]map[string]float64{"interests": {"dogs": 1}}}
	batch := s.getText(call{Method: "create_batch", Ops: []api.Op{swipe}})
	for range 2 {
		s.expectResult(call{Method: "write_batch", Text: batch}, `[]`)
	}
	s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &query}, `[["v1", "v2"]]`)
	s.writeOps(swipe)
	s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &query}, `[["v2", "v1"]]`)
	query.Sources = []api.Source{{Field: "topics", WeightedBy: map[string]float64{"dogs": -0.5}, Boost: 1}}
	s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &query}, `[["v2"]]`)
}
