package traffic

import (
	"context"
	"maps"
	"math/rand/v2"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addRanking adds the decayed counter, the rate and their profiles to definition.
func (p *entityPool) addRanking(definition api.Schema) {
	maps.Copy(definition.Fields, map[string]api.Field{
		history.FieldHeat: {Type: "counter", HalfLife: history.HeatHalfLife.String()}, history.FieldLikes: {Type: "counter"}, history.FieldViews: {Type: "counter"},
	})
	definition.RankProfiles[history.ProfileTrending] = api.RankProfile{Weights: map[string]float64{history.FieldHeat: 1}}
	definition.RankProfiles[history.ProfileRate] = api.RankProfile{
		Weights: map[string]float64{history.FieldLikes: 1}, DivideBy: &api.Divisor{Weights: map[string]float64{history.FieldViews: 1}, Prior: history.RatePrior},
	}
}

// addRankingIncrements makes each op of an entity either raise or lower its rate.
func (p *entityPool) addRankingIncrements(op *api.Op, number, digit int) {
	random := rand.New(rand.NewPCG(uint64(number), uint64(digit)))
	op.Increment[history.FieldHeat] = 1 + random.Int64N(20)
	op.Increment[PickElement(random, []string{history.FieldLikes, history.FieldViews})] = 1 << random.IntN(4+digit)
}

// readRankedEntities asks for the best entities of three groups by the decayed counter or the rate.
func (c *Clients) readRankedEntities(ctx context.Context, random *rand.Rand, target router) {
	number := c.entities.pickNumber(random)
	request := newGroupQuery(number, PickElement(random, deadlinesMS))
	request.Sources[0].In = api.Values(formatGroup(number), formatGroup(number+groupSize), formatGroup(number+2*groupSize))
	request.RankProfile = PickElement(random, []string{history.ProfileTrending, history.ProfileRate})
	request.Limit, request.Fields = PickElement(random, []int{1, shortLimit, 10}), append(request.Fields, history.FieldHeat)
	c.sendQuery(ctx, target, c.addQueryOptions(random, request), false)
}
