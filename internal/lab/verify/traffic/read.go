package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	longDeadlineMS = 1000
	idsPerQuery    = 10
	shortLimit     = 5
)

var deadlinesMS = []int{10, 50, 50, 50, longDeadlineMS, longDeadlineMS}

// readEntities reads one entity, a list of ids, or a group, which needs every shard.
func (c *Clients) readEntities(ctx context.Context, random *rand.Rand, target router) {
	number, deadlineMS := c.entities.pickNumber(random), PickElement(random, deadlinesMS)
	request := newGroupQuery(number, deadlineMS)
	switch random.IntN(6) {
	case 0, 1:
		c.getEntity(ctx, target, number, deadlineMS, false)
		return
	case 2:
		request.Sources, request.Fields, request.Explain = nil, nil, false
		for range idsPerQuery {
			request.IDs = append(request.IDs, formatEntityID(c.entities.pickNumber(random)))
		}
	case 3:
		request.Limit = shortLimit
	}
	c.sendQuery(ctx, target, c.addQueryOptions(random, request), false)
}

// countEntities counts a group whose page is full, or asks why some ids are not in a short page.
func (c *Clients) countEntities(ctx context.Context, random *rand.Rand, target router) {
	request := newGroupQuery(c.entities.pickNumber(random), PickElement(random, deadlinesMS))
	request.Limit, request.Count = 1+random.IntN(shortLimit), true
	if random.IntN(2) == 0 {
		request.Sources = nil
		for len(request.IDs) < idsPerQuery {
			if id := formatEntityID(c.entities.pickNumber(random)); !slices.Contains(request.IDs, id) {
				request.IDs = append(request.IDs, id)
			}
		}
	}
	c.sendQuery(ctx, target, c.addQueryOptions(random, request), false)
}

func (c *Clients) addQueryOptions(random *rand.Rand, request api.QueryRequest) api.QueryRequest {
	if random.IntN(6) == 0 {
		request.Stale = api.StaleExclude
	}
	if random.IntN(4) == 0 { // The viewer's set holds no ids, so it changes only which shards are needed.
		request.Viewer = &api.Viewer{Collection: c.collection, ID: formatEntityID(c.entities.pickNumber(random))}
		request.Exclude = &api.Exclude{ViewerFields: []string{history.FieldMembers}}
	}
	return request
}

func newGroupQuery(entityNumber, deadlineMS int) api.QueryRequest {
	source := api.Source{Field: history.FieldGroup, In: api.Values(formatGroup(entityNumber))}
	return api.QueryRequest{
		Sources: []api.Source{source}, Limit: groupSize + 1, DeadlineMS: deadlineMS,
		Fields: []string{history.FieldTotal, history.FieldRegister}, Explain: true,
	}
}

// sendQuery reports whether an answer arrived that is not degraded.
func (c *Clients) sendQuery(ctx context.Context, target router, request api.QueryRequest, isFinal bool) bool {
	var coverage api.Coverage
	request.Collection = c.collection
	exchange := history.Exchange{Kind: history.KindQuery, Method: http.MethodPost, Path: "/v1/query", Final: isFinal}
	return c.call(ctx, target, exchange, request, &coverage) == nil && !coverage.Degraded
}

// getEntity reports whether an answer arrived that is not degraded.
func (c *Clients) getEntity(ctx context.Context, target router, number, deadlineMS int, isFinal bool) bool {
	return c.readEntity(ctx, target, history.Exchange{Kind: history.KindGetEntity, Final: isFinal}, c.collection, formatEntityID(number), deadlineMS)
}

func (c *Clients) readEntity(ctx context.Context, target router, exchange history.Exchange, collection, id string, deadlineMS int) bool {
	var response api.EntityResponse
	exchange.Method, exchange.Path, exchange.Query = http.MethodGet, collectionsPath+collection+"/entities/"+id, history.FormatDeadline(deadlineMS)
	err := c.call(ctx, target, exchange, nil, &response)
	isNotFound := response.Error != nil && response.Error.Code == api.CodeEntityNotFound
	return (err == nil || isNotFound) && !response.Degraded
}
