package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// scrollComposedPages reads two pages of a query with named, capped and text sources. An entity's source and group never change.
func (c *Clients) scrollComposedPages(ctx context.Context, random *rand.Rand, target router) {
	c.scrollTwoPages(ctx, target, c.newComposedQuery(random))
}

func (c *Clients) newComposedQuery(random *rand.Rand) api.QueryRequest {
	number := c.entities.pickNumber(random)
	request := c.addQueryOptions(random, newGroupQuery(number, PickElement(random, deadlinesMS)))
	request.Collection, request.RankProfile, request.Limit, request.Cursor = c.collection, history.ProfileNewest, PickElement(random, []int{shortLimit, 10}), new("")
	request.BoostMode = PickElement(random, []string{api.BoostModeMax, api.BoostModeSum})
	request.Diversity = PickElement(random, []*api.Diversity{nil, {Field: history.FieldGroup, MaxHits: 2}, {Field: history.FieldGroup, MaxHits: 4}})
	request.Sources[0].Name = "group"
	request.Sources = append(request.Sources, api.Source{Name: "label", Field: history.FieldLabel, Text: history.FormatLabel(int64(number))}, api.Source{})
	for index := range request.Sources {
		request.Sources[index].Boost = PickElement(random, []float64{-0.3, 0, 0, 0.1, 0.45})
		request.Sources[index].MaxHits = PickElement(random, []*int{nil, new(random.IntN(shortLimit))})
	}
	return request
}

func (c *Clients) scrollTwoPages(ctx context.Context, target router, request api.QueryRequest) {
	for range 2 {
		var page api.QueryResponse
		if c.call(ctx, target, history.Exchange{Kind: history.KindQuery, Method: http.MethodPost, Path: "/v1/query"}, request, &page) != nil {
			return
		}
		request.Cursor = &page.NextCursor
	}
}

// readDiversePage asks for one entity of each group, and prefers one label. Its hits use up the groups of the
// catch-all source's best candidates, so the page needs matches that the first replies omit.
func (c *Clients) readDiversePage(ctx context.Context, random *rand.Rand, target router) {
	number := c.entities.pickNumber(random)
	request := newGroupQuery(number, longDeadlineMS)
	request.RankProfile, request.Limit = history.ProfileNewest, PickElement(random, []int{30, 100})
	request.Diversity = &api.Diversity{Field: history.FieldGroup, MaxHits: 1}
	request.Sources = []api.Source{
		{Name: "label", Field: history.FieldLabel, Text: history.FormatLabel(int64(number)), Boost: 20, MaxHits: new(4 + random.IntN(shortLimit))},
		{MaxHits: new(1)},
	}
	c.sendQuery(ctx, target, request, false)
}
