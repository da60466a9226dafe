package traffic

import (
	"context"
	"math/rand/v2"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

func newRerank(random *rand.Rand, limit, pivot int) *api.Rerank {
	return &api.Rerank{
		Candidates: limit * PickElement(random, []int{1, 2, 8}), Expression: history.RerankExpression,
		Parameters: map[string]float64{"pivot": float64(pivot), "slope": PickElement(random, []float64{-0.07, 0, 0.013})},
	}
}

// scrollRerankedPages is scrollComposedPages with a rerank, and with rules that space the groups.
func (c *Clients) scrollRerankedPages(ctx context.Context, random *rand.Rand, target router) {
	request := c.newComposedQuery(random)
	request.Rerank = newRerank(random, request.Limit, c.entities.pickNumber(random))
	if random.IntN(3) > 0 {
		request.Diversity = &api.Diversity{Field: history.FieldGroup, MinGap: 1 + random.IntN(2), And: request.Diversity}
	}
	c.scrollTwoPages(ctx, target, request)
}

// scrollExploredPages explores one group. Its pages have no caps, because it would be unknown what an explored hit has displaced.
func (c *Clients) scrollExploredPages(ctx context.Context, random *rand.Rand, target router) {
	request := c.newComposedQuery(random)
	request.Diversity, request.Sources = nil, request.Sources[:PickElement(random, []int{1, len(request.Sources)})]
	for index := range request.Sources {
		request.Sources[index].MaxHits = nil
	}
	if random.IntN(2) == 0 {
		request.Rerank = newRerank(random, request.Limit, c.entities.pickNumber(random))
	}
	pool := api.Filter{Field: history.FieldGroup, In: api.Values(formatGroup(c.entities.pickNumber(random)))}
	request.Explore = &api.Explore{Filters: []api.Filter{pool}, Positions: []int{random.IntN(2), 2 + random.IntN(shortLimit-2)}}
	c.scrollTwoPages(ctx, target, request)
}
