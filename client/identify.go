package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
)

// IdentifyCluster returns the cluster's id and its time, for a caller that saves op ids before it sends them.
// The id is empty from a cluster of 0.3.0 without collections, and if a proxy hides /readyz.
// It retries as Write does.
func (c *Client) IdentifyCluster(ctx context.Context) (id string, now time.Time, err error) {
	deadline := time.Now().Add(c.options.RetryTimeout)
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		incoming, err := c.sendAndSampleClock(ctx, c.routers.selectRouter(nil), request{method: http.MethodGet, path: "/readyz", timeout: c.options.RequestTimeout})
		id := incoming.header.Get(api.HeaderCluster)
		if err == nil || id != "" && !incoming.clusterTime.IsZero() { // A router that is stopping still accepts writes.
			return id, c.order.estimateClusterTime(), nil
		}
		if _, isRetryable := c.classifyRequestFailure(err); !isRetryable || ctx.Err() != nil || time.Now().After(deadline) {
			if incoming.status == http.StatusForbidden || incoming.status == http.StatusNotFound {
				return "", c.order.estimateClusterTime(), nil
			}
			return "", time.Time{}, errors.Join(ctx.Err(), err)
		}
		sleepUnlessDone(ctx, rand.N(backoff))
	}
}
