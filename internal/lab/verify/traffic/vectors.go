package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	vectorInterval = time.Second
	// writableVectorCount is so high that an entity usually keeps its vector for longer than the staleness bound.
	writableVectorCount = 48
)

// vectorPool holds the entities with vectors. It is safe for concurrent use.
type vectorPool struct {
	entityCount atomic.Int64
	// writable holds the entities that no client is writing, and whose ops have all been acknowledged.
	writable chan writableVector
}

type writableVector struct {
	number int64
	token  string
}

func (p *vectorPool) takeEntity() writableVector {
	if len(p.writable) >= writableVectorCount {
		select {
		case entity := <-p.writable:
			return entity
		default:
		}
	}
	return writableVector{number: p.entityCount.Add(1) - 1}
}

func (c *Clients) getVectorCollection() string { return c.collection + "-vectors" }

func (c *Clients) createVectorCollection(ctx context.Context) error {
	c.vectors.writable = make(chan writableVector, writableVectorCount+len(c.connection.routers))
	definition := api.Schema{
		Fields:       map[string]api.Field{history.FieldEmbedding: {Type: "vector", Dimensions: history.EmbeddingDimensions}, history.FieldSerial: {Type: "number"}},
		RankProfiles: map[string]api.RankProfile{history.ProfileNewest: {Weights: map[string]float64{history.FieldSerial: 1}}},
	}
	exchange := history.Exchange{Kind: history.KindCreateVectors, Method: http.MethodPut, Path: collectionsPath + c.getVectorCollection()}
	return PollUntilSuccess(ctx, 2*requestTimeout, func() error { return c.call(ctx, c.connection.routers[0], exchange, definition, &api.Schema{}) })
}

func drawVector(random *rand.Rand) api.Vector {
	numbers := make(api.Vector, history.EmbeddingDimensions)
	for index := range numbers {
		numbers[index] = float32(random.IntN(3) - 1)
	}
	numbers[random.IntN(len(numbers))] = 1
	return numbers
}

func (c *Clients) writeVector(ctx context.Context, random *rand.Rand, target router) {
	entity := c.vectors.takeEntity()
	values := map[string]any{history.FieldSerial: entity.number, history.FieldEmbedding: drawVector(random)}
	if random.IntN(8) == 0 {
		values[history.FieldEmbedding] = nil
	}
	op := api.Op{Collection: c.getVectorCollection(), ID: fmt.Sprint("v", entity.number), OpID: client.NewOpID(), Set: values}
	exchange := history.Exchange{Kind: history.KindWriteVector, Method: http.MethodPost, Path: "/v1/write"}
	var response api.WriteResponse
	c.writeGate.RLock()
	defer c.writeGate.RUnlock()
	if c.call(ctx, target, exchange, api.WriteRequest{After: entity.token, Ops: []api.Op{op}}, &response) == nil {
		c.vectors.writable <- writableVector{entity.number, response.Token}
	}
}

func (c *Clients) readSimilarPage(ctx context.Context, random *rand.Rand, target router) {
	id := fmt.Sprint("v", random.Int64N(1+c.vectors.entityCount.Load()))
	similarity := api.Similarity{Field: history.FieldEmbedding, Weight: PickElement(random, []float64{0.25, 2, 50}), Exact: random.IntN(2) == 0}
	request := api.QueryRequest{Collection: c.getVectorCollection(), Limit: shortLimit, DeadlineMS: longDeadlineMS, Similarity: &similarity}
	switch random.IntN(3) {
	case 0:
		similarity.To = drawVector(random)
	case 1:
		similarity.ToID = id
	default:
		similarity.ToViewer, request.Viewer = history.FieldEmbedding, &api.Viewer{Collection: c.getVectorCollection(), ID: id}
	}
	_ = c.call(ctx, target, history.Exchange{Kind: history.KindQuerySimilar, Method: http.MethodPost, Path: "/v1/query"}, request, &api.Coverage{})
}
