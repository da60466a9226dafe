package client

import (
	"context"
	"net/http"
)

// DeleteCollection deletes a collection with all of its entities. A new collection of that name starts empty.
func (c *Client) DeleteCollection(ctx context.Context, collection string) error {
	return c.Call(ctx, http.MethodDelete, getCollectionPath(collection), nil, nil)
}
