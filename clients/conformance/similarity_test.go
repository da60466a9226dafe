package conformance

import (
	"maps"

	"github.com/feeddb/feeddb/api"
)

func checkSimilarity(s session) {
	definition := videoSchema
	definition.Fields = maps.Clone(definition.Fields)
	definition.Fields["embedding"] = api.Field{Type: "vector", Dimensions: 2}
	s.expectResult(call{Method: "put_schema", Schema: &definition}, `2`)
	s.writeOps(api.Op{ID: "east", Set: map[string]any{"embedding": api.Vector{1, 0}}}, api.Op{ID: "north", Set: map[string]any{"embedding": api.Vector{0, 3}.Base64()}},
		api.Op{ID: "west", Set: map[string]any{"embedding": api.Vector{-0.5, 0.1}}}, api.Op{ID: "without", Set: map[string]any{"embedding": nil}})
	for expected, similarity := range map[string]api.Similarity{
		`[["north", "west", "east"]]`: {To: api.Vector{-1, 2}}, `[["north", "east"]]`: {ToID: "west", Exact: true}, `[["east", "north", "west"]]`: {ToViewer: "embedding"},
	} {
		similarity.Field, similarity.Weight = "embedding", 10
		query := api.QueryRequest{Viewer: &api.Viewer{Collection: s.collection, ID: "east"}, Similarity: &similarity, DeadlineMS: 10_000}
		s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &query}, expected)
	}
}
