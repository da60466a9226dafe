package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/feeddb/feeddb/api"
)

const maxEmptyPages = 3

// ScrollPages iterates over the pages of a query, from query.Cursor or else from the first. Each page has the best hits
// that no earlier one had. Each step yields the results of Query, so a page with a *DegradedError is usable.
// The iteration ends after any other error, and after a page that lacks no shard and is empty, or short without caps and a rerank.
// After maxEmptyPages consecutive empty pages that lack shards, it ends with a *ShardMissingError.
func (c *Client) ScrollPages(ctx context.Context, query api.QueryRequest) iter.Seq2[*api.QueryResponse, error] {
	mayBeShort := query.Rerank != nil || query.Diversity != nil || slices.ContainsFunc(query.Sources, func(source api.Source) bool { return source.MaxHits != nil })
	return func(yield func(*api.QueryResponse, error) bool) {
		next := query
		next.Cursor = cmp.Or(query.Cursor, new(string))
		for emptyPageCount := 0; ; {
			page, err := c.Query(ctx, next)
			if !yield(page, err) || page == nil {
				return
			}
			isShort := len(page.Hits) < cmp.Or(query.Limit, api.DefaultLimit)
			isLast := len(page.Hits) == 0 || isShort && !mayBeShort
			if isLast && len(page.MissingShards) == 0 {
				return
			}
			if emptyPageCount++; len(page.Hits) > 0 {
				emptyPageCount = 0
			} else if emptyPageCount == maxEmptyPages {
				yield(nil, &ShardMissingError{page.Coverage, api.Errorf(api.CodeShardMissing, "scrolling is incomplete: %d shards are missing", len(page.MissingShards))})
				return
			}
			next.Cursor = &page.NextCursor
		}
	}
}
