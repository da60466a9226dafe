package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	exportRetryInterval = 250 * time.Millisecond
	// A page may take exportTimeoutFactor times Options.RequestTimeout. A busy node reads a large set
	// slowly, and a retry would only wait behind the abandoned attempt.
	exportTimeoutFactor = 8
)

// Export writes the visible entities of a collection to output as JSON Lines, which feeddb import reads. Each entity that
// exists throughout appears once. Once it has begun, it outlasts failures that are shorter than Options.RetryTimeout.
//
// Unless Options.AllowDegraded is set, a complete export that read stale shards returns a *DegradedError.
// After any other error, such as that of a missing shard, the output is incomplete.
func (c *Client) Export(ctx context.Context, collection string, output io.Writer) (coverage api.Coverage, err error) {
	for cursor := ""; cursor != api.EndCursor; {
		page, err := c.readExportPage(ctx, collection, cursor)
		if err != nil {
			return coverage, err
		}
		cursor = page.header.Get(api.HeaderNextCursor)
		if cursor == "" {
			return coverage, fmt.Errorf("a page of the export lacks the header %s", api.HeaderNextCursor)
		}
		if shard, err := strconv.Atoi(page.header.Get(api.HeaderStaleShard)); err == nil && !slices.Contains(coverage.StaleShards, shard) {
			coverage.Degraded, coverage.StaleShards, coverage.Reasons = true, append(coverage.StaleShards, shard), []string{api.ReasonReplicationLag}
		}
		if _, err := output.Write(page.body); err != nil {
			return coverage, err
		}
	}
	return coverage, c.checkCoverage(coverage)
}

func (c *Client) readExportPage(ctx context.Context, collection, cursor string) (page response, err error) {
	path := getCollectionPath(collection) + "/export?stale=include&cursor=" + url.QueryEscape(cursor)
	for deadline := time.Now().Add(c.options.RetryTimeout); ctx.Err() == nil; sleepUnlessDone(ctx, exportRetryInterval) {
		page, err = c.sendWithFailover(ctx, request{method: http.MethodGet, path: path, timeout: exportTimeoutFactor * c.options.RequestTimeout}, c.send)
		isFinal := err == nil || cursor == "" || !GetCode(err).IsRetryable()
		if isFinal || time.Now().After(deadline) {
			return page, err
		}
	}
	return page, errors.Join(ctx.Err(), err)
}
