package traffic

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// searchTitles sends a search with a text_match, alone or as a composed page. An entity's title never changes.
func (c *Clients) searchTitles(ctx context.Context, random *rand.Rand, target router) {
	request := c.newComposedQuery(random)
	if random.IntN(2) == 0 {
		request.Sources, request.Diversity = nil, nil
	}
	words := []string{PickElement(random, history.TitleWords[:]), history.FormatOwnWord(int64(c.entities.pickNumber(random)))}
	request.Text = strings.Join(PickElement(random, [][]string{words, words[:1], words[1:], {words[0][:2]}}), " ")
	request.TextMatch = &api.TextMatch{Prefix: random.IntN(2) == 0, Typos: random.IntN(2) == 0, MinWords: random.IntN(2), Weight: PickElement(random, []float64{0, 0.3, 20})}
	request.Count = request.Sources == nil && random.IntN(2) == 0
	c.scrollTwoPages(ctx, target, request)
}
