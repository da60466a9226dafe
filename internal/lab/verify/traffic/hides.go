package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	hideInterval   = 500 * time.Millisecond
	hidesPerViewer = 3
)

func (c *Clients) getViewerCollection() string { return c.collection + "-viewers" }

func (c *Clients) createViewers(ctx context.Context) error {
	definition := api.Schema{Fields: map[string]api.Field{history.FieldHidden: {Type: "set"}}}
	exchange := history.Exchange{Kind: history.KindCreateViewers, Method: http.MethodPut, Path: collectionsPath + c.getViewerCollection()}
	return PollUntilSuccess(ctx, 2*requestTimeout, func() error { return c.call(ctx, c.connection.routers[0], exchange, definition, &api.Schema{}) })
}

// hideItems writes and reads a new viewer, and then reads an earlier one.
func (c *Clients) hideItems(ctx context.Context, random *rand.Rand, target router) {
	number := c.hidingViewerCount.Add(1) - 1
	for _, item := range random.Perm(weightedItemCount)[:hidesPerViewer] {
		op := api.Op{Collection: c.getViewerCollection(), ID: fmt.Sprint("h", number), OpID: client.NewOpID(), Add: map[string][]string{history.FieldHidden: {fmt.Sprint("i", item)}}}
		exchange := history.Exchange{Kind: history.KindWriteHide, Method: http.MethodPost, Path: "/v1/write"}
		c.writeGate.RLock()
		_ = c.call(ctx, target, exchange, api.WriteRequest{Ops: []api.Op{op}}, &api.WriteResponse{}) // The history has the outcome.
		c.writeGate.RUnlock()
		c.readPageWithoutHides(ctx, target, number)
	}
	c.readPageWithoutHides(ctx, target, random.Int64N(number+1))
}

func (c *Clients) readPageWithoutHides(ctx context.Context, target router, number int64) {
	request := api.QueryRequest{
		Collection: c.getWeightsCollection(), Limit: weightedItemCount, DeadlineMS: longDeadlineMS,
		Viewer:  &api.Viewer{Collection: c.getViewerCollection(), ID: fmt.Sprint("h", number)},
		Exclude: &api.Exclude{ViewerFields: []string{history.FieldHidden}},
		Filters: []api.Filter{{Field: history.FieldSerial, Exists: new(true)}},
	}
	_ = c.call(ctx, target, history.Exchange{Kind: history.KindQueryHides, Method: http.MethodPost, Path: "/v1/query"}, request, &api.Coverage{})
}
