package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	collectionsPath = "/v1/collections/"
	// changesPerCollection keeps a collection below the limit of 256 fields.
	changesPerCollection = 240
)

// getSchemaCollection returns the collection that a schema change applies to. The first is the one that is written.
func (c *Clients) getSchemaCollection(changeNumber int64) string {
	if changeNumber < changesPerCollection {
		return c.collection
	}
	return fmt.Sprintf("%s-%d", c.collection, changeNumber/changesPerCollection)
}

// changeSchema adds a field that no other request adds. Fields cannot be removed, so each later version of the schema
// shows whether this request took effect. Some changes also redefine the rank profile.
func (c *Clients) changeSchema(ctx context.Context, random *rand.Rand, target router) {
	changeNumber := c.schemaChangeCount.Add(1)
	collection := c.getSchemaCollection(changeNumber)
	definition, isKnown := c.getSchema(ctx, target, collection, false)
	if !isKnown {
		return
	}
	definition.Fields[fmt.Sprintf("f%d", changeNumber)] = api.Field{Type: "json"}
	if collection == c.collection && random.IntN(3) == 0 {
		definition.RankProfiles = newRankProfiles(1 + random.IntN(history.MaxWeight))
		c.entities.addRanking(definition)
	}
	query := ""
	if random.IntN(2) == 0 {
		query = fmt.Sprintf("if_version=%d", definition.Version)
	}
	if c.putSchema(ctx, target, collection, query, definition) == nil {
		c.getSchema(ctx, PickElement(random, c.connection.routers), collection, false)
	}
}

func newRankProfiles(weight int) map[string]api.RankProfile {
	return map[string]api.RankProfile{
		history.ProfileTop:    {Weights: map[string]float64{history.FieldTotal: float64(weight)}},
		history.ProfileNewest: {Weights: map[string]float64{history.FieldSerial: 1}},
	}
}

// getSchema returns an empty definition for a collection that does not exist.
func (c *Clients) getSchema(ctx context.Context, target router, collection string, isFinal bool) (definition api.Schema, isKnown bool) {
	var response struct {
		api.Schema
		Error api.Error `json:"error"`
	}
	response.Fields = map[string]api.Field{}
	exchange := history.Exchange{Kind: history.KindGetSchema, Method: http.MethodGet, Path: collectionsPath + collection, Final: isFinal}
	err := c.call(ctx, target, exchange, nil, &response)
	return response.Schema, err == nil || response.Error.Code == api.CodeCollectionNotFound
}

func (c *Clients) putSchema(ctx context.Context, target router, collection, query string, definition api.Schema) error {
	exchange := history.Exchange{Kind: history.KindPutSchema, Method: http.MethodPut, Path: collectionsPath + collection, Query: query}
	return c.call(ctx, target, exchange, definition, &api.Schema{})
}
