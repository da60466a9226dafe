package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// ScrollPages iterates over the pages of a query, from query.Cursor or else from the first. Each page has the best hits
// that no earlier one had. Each step yields the results of Query, so a page with a *DegradedError is usable.
// The iteration ends after any other error, after an empty page, and after a short page that lacks no shard and has no caps.
func (c *Client) ScrollPages(ctx context.Context, query api.QueryRequest) iter.Seq2[*api.QueryResponse, error] {
	hasCaps := query.Diversity != nil || slices.ContainsFunc(query.Sources, func(source api.Source) bool { return source.MaxHits != nil })
	return func(yield func(*api.QueryResponse, error) bool) {
		next := query
		next.Cursor = cmp.Or(query.Cursor, new(string))
		for {
			page, err := c.Query(ctx, next)
			if !yield(page, err) || page == nil || len(page.Hits) == 0 {
				return
			}
			if len(page.Hits) < cmp.Or(query.Limit, api.DefaultLimit) && len(page.MissingShards) == 0 && !hasCaps {
				return
			}
			next.Cursor = &page.NextCursor
		}
	}
}
