package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	weightsInterval   = 2 * time.Second
	weightedItemCount = 24
	opsPerViewer      = 5
)

// weightsPool holds what the clients share of the viewers with weights. It is safe for concurrent use.
type weightsPool struct {
	mutex       sync.Mutex
	viewerCount int
	resends     resendQueue
}

func (p *weightsPool) addViewers(count int) (viewerCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.viewerCount += count
	return p.viewerCount
}

func (c *Clients) getWeightsCollection() string { return c.collection + "-weights" }

// createWeightedItems gives the items topics whose weights cancel, reach the clamp, or are absent.
func (c *Clients) createWeightedItems(ctx context.Context) error {
	definition := api.Schema{
		Fields: map[string]api.Field{
			history.FieldInterests: {Type: "weights", HalfLife: history.InterestsHalfLife}, history.FieldTopics: {Type: "keywords"}, history.FieldSerial: {Type: "number"},
		},
		RankProfiles: map[string]api.RankProfile{history.ProfileNewest: {Weights: map[string]float64{history.FieldSerial: 1}}},
	}
	random, keys := rand.New(rand.NewPCG(c.Seed, 0)), []string{history.KeyShared, "absent", "k0", "k1", "k2", "k3", "k4"}
	var request api.WriteRequest
	for number := range weightedItemCount {
		topics := []string{PickElement(random, keys[:2]), PickElement(random, keys), PickElement(random, keys)}
		request.Ops = append(request.Ops, api.Op{
			Collection: c.getWeightsCollection(), ID: fmt.Sprint("i", number), Set: map[string]any{history.FieldTopics: topics, history.FieldSerial: number},
		})
	}
	return PollUntilSuccess(ctx, 2*requestTimeout, func() error {
		target := c.connection.routers[0]
		exchange := history.Exchange{Kind: history.KindCreateWeights, Method: http.MethodPut, Path: collectionsPath + c.getWeightsCollection()}
		err := c.call(ctx, target, exchange, definition, &api.Schema{})
		if err == nil {
			_, err = c.sendWeightsBatch(ctx, target, request)
		}
		return err
	})
}

func (c *Clients) sendWeightsBatch(ctx context.Context, target router, request api.WriteRequest) (response api.WriteResponse, err error) {
	c.writeGate.RLock()
	defer c.writeGate.RUnlock()
	err = c.call(ctx, target, history.Exchange{Kind: history.KindWriteWeights, Method: http.MethodPost, Path: "/v1/write"}, request, &response)
	return response, err
}

// writeWeights sends the ops of a new viewer, a few through other routers, and queues resends.
func (c *Clients) writeWeights(ctx context.Context, random *rand.Rand, target router) {
	id, token := fmt.Sprint("u", c.weights.addViewers(1)-1), ""
	for index := range opsPerViewer {
		op := api.Op{Collection: c.getWeightsCollection(), ID: id, OpID: client.NewOpID()}
		values := map[string]float64{fmt.Sprint("k", index): PickElement(random, []float64{-2, -0.5, 1.5, 3}), history.KeyShared: 1}
		switch random.IntN(8) {
		case 0, 1:
			op.Set = map[string]any{history.FieldInterests: values}
		case 2:
			op.InitialWeights = map[string]api.Weights{history.FieldInterests: {Value: values}}
		default:
			op.IncrementWeights = map[string]map[string]float64{history.FieldInterests: values}
		}
		request := api.WriteRequest{After: token, Ops: []api.Op{op}}
		response, err := c.sendWeightsBatch(ctx, target, request)
		if err != nil {
			return
		}
		if token = response.Token; random.IntN(2) == 0 {
			c.weights.resends.add(request, time.Duration(random.Int64N(int64(MaxResendDelay/4))))
		}
		if random.IntN(4) == 0 {
			target = PickElement(random, c.connection.routers)
		}
	}
}

// exerciseWeights sends a resend that is due, and reads one viewer or its feed.
func (c *Clients) exerciseWeights(ctx context.Context, random *rand.Rand, target router) {
	if request, found := c.weights.resends.takeDue(); found {
		_, _ = c.sendWeightsBatch(ctx, target, request) // The history has the outcome.
	}
	number := random.IntN(1 + c.weights.addViewers(0))
	if random.IntN(3) == 0 {
		c.getWeights(ctx, target, number)
	} else {
		c.readWeightedPage(ctx, target, number, PickElement(random, []float64{0.5, 3}))
	}
}

// readWeightedPage reports whether an answer arrived that is not degraded.
func (c *Clients) readWeightedPage(ctx context.Context, target router, number int, boost float64) bool {
	var coverage api.Coverage
	request := api.QueryRequest{
		Collection: c.getWeightsCollection(), Limit: shortLimit, DeadlineMS: longDeadlineMS,
		Viewer:  &api.Viewer{Collection: c.getWeightsCollection(), ID: fmt.Sprint("u", number)},
		Sources: []api.Source{{Field: history.FieldTopics, WeightedByViewer: history.FieldInterests, Boost: boost}},
	}
	return c.call(ctx, target, history.Exchange{Kind: history.KindQueryWeights, Method: http.MethodPost, Path: "/v1/query"}, request, &coverage) == nil && !coverage.Degraded
}

// getWeights reports whether an answer arrived that is not degraded.
func (c *Clients) getWeights(ctx context.Context, target router, number int) bool {
	return c.readEntity(ctx, target, history.Exchange{Kind: history.KindGetWeights}, c.getWeightsCollection(), fmt.Sprint("u", number), longDeadlineMS)
}
