package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	lifecycleInterval = 500 * time.Millisecond
	// A generation's max_age is raised at the age raiseAfter, and it is deleted at deleteAfter. Some of its entities are freed by then.
	raiseAfter       = 8 * time.Second
	deleteAfter      = 70 * time.Second
	generationPrefix = "g" // The recorder's time of the creation follows, in nanoseconds.
)

// exerciseLifecycle takes the next step in the life of the generation that target knows.
func (c *Clients) exerciseLifecycle(ctx context.Context, random *rand.Rand, target router) {
	var current api.Schema
	collection := c.collection + "-expiring"
	change := history.Exchange{Method: http.MethodPut, Path: collectionsPath + collection}
	if c.connection.callRouter(ctx, target, http.MethodGet, change.Path, &current) != nil {
		change.Kind, change.Query = history.KindCreateGeneration, "if_version=0"
		_ = c.call(ctx, target, change, api.Schema{
			Fields:    map[string]api.Field{history.FieldPosted: {Type: "timestamp"}, fmt.Sprint(generationPrefix, c.recorder.Now().Nanoseconds()): {Type: "boolean"}},
			Retention: &api.Retention{Field: history.FieldPosted, MaxAge: history.InitialMaxAge.String()},
		}, &current)
		return
	}
	generation, createdAt := findGeneration(&current)
	age := c.recorder.Now() - createdAt
	isBetweenChanges := age < raiseAfter || age < deleteAfter && current.Version > 1
	switch {
	case random.IntN(8) > 0 || isBetweenChanges:
		c.writeGeneration(ctx, random, target, collection, generation)
		query := api.QueryRequest{Collection: collection, Limit: api.MaxLimit, DeadlineMS: 500, Fields: []string{generation, history.FieldPosted}, IncludeDeleted: random.IntN(3) == 0}
		_ = c.call(ctx, target, history.Exchange{Kind: history.KindQueryGeneration, Method: http.MethodPost, Path: "/v1/query"}, query, &api.QueryResponse{})
	case current.Version == 1:
		change.Kind, change.Query, current.Retention.MaxAge = history.KindRaiseMaxAge, "if_version=1", history.RaisedMaxAge.String()
		_ = c.call(ctx, target, change, current, &api.Schema{})
	default:
		change.Kind, change.Method, change.Query = history.KindDeleteGeneration, http.MethodDelete, "if_version=2"
		_ = c.call(ctx, target, change, nil, &api.DeletedCollection{})
	}
}

func findGeneration(definition *api.Schema) (generation string, createdAt time.Duration) {
	for name := range definition.Fields {
		if nanoseconds, err := strconv.ParseInt(strings.TrimPrefix(name, generationPrefix), 10, 64); err == nil {
			generation, createdAt = name, time.Duration(nanoseconds)
		}
	}
	return generation, createdAt
}

// writeGeneration makes one attempt to add an entity, which may have expired already.
func (c *Clients) writeGeneration(ctx context.Context, random *rand.Rand, target router, collection, generation string) {
	c.writeGate.RLock()
	defer c.writeGate.RUnlock()
	id, posted := fmt.Sprintf("%s-%x", generation, random.Uint64()), time.Now().Add(-time.Duration(random.Int64N(int64(2*history.InitialMaxAge))))
	request := api.WriteRequest{Ops: []api.Op{{Collection: collection, ID: id, Set: map[string]any{history.FieldPosted: posted, generation: true}}}}
	if random.IntN(4) == 0 {
		request.Ops = append(request.Ops, api.Op{Collection: collection, ID: id, Delete: true})
	}
	_ = c.call(ctx, target, history.Exchange{Kind: history.KindWriteGeneration, Method: http.MethodPost, Path: "/v1/write"}, request, &api.WriteResponse{})
}
