package audit

import (
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addSimilarPage settles three vectors, whose cosines with that of "a" are 0 for "b" and, since a replacement, -1 for "c".
func (f *fixture) addSimilarPage(hits ...api.Hit) {
	for _, write := range []struct {
		id      string
		numbers api.Vector
	}{{"a", api.Vector{1, 0}}, {"b", api.Vector{0, 1}}, {"c", api.Vector{1, 0}}, {"c", api.Vector{-1, 0}}} {
		op := api.Op{ID: write.id, Set: map[string]any{history.FieldEmbedding: write.numbers}}
		f.addExchange(history.KindWriteVector, api.WriteRequest{Ops: []api.Op{op}}, http.StatusOK, api.WriteResponse{})
	}
	f.advanceSeconds(6)
	request := api.QueryRequest{Limit: 3, Similarity: &api.Similarity{ToID: "a", Weight: 2}}
	f.addExchange(history.KindQuerySimilar, request, http.StatusOK, api.QueryResponse{Hits: hits, Approximate: new(false), SimilarityUsed: new(true)})
}
