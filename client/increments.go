package client

import (
	"context"
	"net/http"

	"github.com/feeddb/feeddb/api"
)

// GetIncrements returns the initial value and the sum of the increments of each counter
// that has been incremented, for up to api.MaxIncrementsIDs entities.
func (c *Client) GetIncrements(ctx context.Context, collection string, ids []string) ([]api.IncrementedCounter, error) {
	var answer api.IncrementsResponse
	err := c.Call(ctx, http.MethodPost, "/v1/increments", &api.IncrementsRequest{Collection: collection, IDs: ids}, &answer)
	return answer.Counters, err
}
