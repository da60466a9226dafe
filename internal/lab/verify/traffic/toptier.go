package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// TopTierMiB is the size of a top tier that holds at most about 300 of a run's entities, because of their padding.
const TopTierMiB = 1

var padding = strings.Repeat("x", 1500)

// readNewestEntities sends a query for the top tier. Its profile never changes, and prefers the entities that are being
// written, so entities keep entering and leaving a router's copy. The pages end on both sides of the copy's bounds.
func (c *Clients) readNewestEntities(ctx context.Context, random *rand.Rand, target router) {
	number := c.entities.pickNumber(random)
	request := newGroupQuery(number, PickElement(random, deadlinesMS))
	request.RankProfile, request.Limit = history.ProfileNewest, PickElement(random, []int{1, shortLimit, shortLimit, 10, 10, 30})
	switch random.IntN(4) {
	case 0: // A group needs a rule of its own.
	case 1:
		request.Sources, request.PageAfter = nil, &api.PageAfter{Score: math.Log2(1.5 + float64(number)), ID: formatEntityID(number)}
	default:
		request.Sources = nil
	}
	c.sendQuery(ctx, target, c.addQueryOptions(random, request), false)
}
