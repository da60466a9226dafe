package audit

import (
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

var visiblePost, deletedPost = newPost("g1-a", 0, false), newPost("g1-b", 0, true)

// newPost returns a hit that has the given age at the start of a fixture's history.
func newPost(id string, age time.Duration, isDeleted bool) api.Hit {
	return api.Hit{ID: id, Deleted: isDeleted, Fields: api.Fields{history.FieldPosted: encodeJSON(time.Time{}.Add(-age))}}
}

// addGeneration writes visiblePost and deletedPost, raises max_age, and waits until the writes are due everywhere.
func (f *fixture) addGeneration() *fixture {
	posted := map[string]any{history.FieldPosted: time.Time{}}
	for _, ops := range [][]api.Op{{{ID: visiblePost.ID, Set: posted}}, {{ID: deletedPost.ID, Set: posted}, {ID: deletedPost.ID, Delete: true}}} {
		f.addExchange(history.KindWriteGeneration, api.WriteRequest{Ops: ops}, http.StatusOK, api.WriteResponse{})
	}
	f.addExchange(history.KindRaiseMaxAge, api.Schema{Fields: map[string]api.Field{"g1": {}}}, http.StatusOK, api.Schema{})
	f.advanceSeconds(6)
	return f
}

func (f *fixture) addGenerationQuery(includesDeleted bool, hits ...api.Hit) {
	query := api.QueryRequest{Limit: api.MaxLimit, Fields: []string{"g1"}, IncludeDeleted: includesDeleted}
	f.addExchange(history.KindQueryGeneration, query, http.StatusOK, api.QueryResponse{Hits: hits})
}
