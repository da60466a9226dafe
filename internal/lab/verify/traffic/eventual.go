package traffic

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/feeddb/feeddb/api"
)

// A router holds eventual writes for rounds only at a high rate, which a burst reaches after about 80 batches.
const (
	burstClientCount      = 32
	burstBatchesPerClient = 4
)

// writeEventualOps sends a new eventual batch. Some are sent again, in either class.
func (c *Clients) writeEventualOps(ctx context.Context, random *rand.Rand, target router) {
	request := c.entities.generateBatch(random)
	request.Visibility = api.VisibilityEventual
	response, err := c.sendBatch(ctx, target, request)
	for index := 0; err == nil && index < len(request.Ops); index++ {
		c.entities.recordToken(request.Ops[index].ID, response.Token)
	}
	request.Visibility = PickElement(random, []api.Visibility{api.VisibilityImmediate, api.VisibilityEventual})
	switch {
	case err != nil && random.IntN(3) > 0, random.IntN(16) == 0:
		c.resends.add(request, 0)
	case err == nil && request.Visibility == api.VisibilityImmediate && random.IntN(8) == 0:
		// The duplicate's acknowledgement promises what the original's did not.
		_, _ = c.sendBatch(ctx, target, request) // The history has the outcome.
		c.readNewestEntities(ctx, random, target)
	}
}

// writeEventualBurst makes a router combine requests in frames. Some of them have expired, and must not affect the others.
func (c *Clients) writeEventualBurst(ctx context.Context, random *rand.Rand, target router) {
	var clients sync.WaitGroup
	for range burstClientCount {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		clients.Go(func() {
			for range burstBatchesPerClient {
				if random.IntN(16) > 0 {
					c.writeEventualOps(ctx, random, target)
				} else {
					c.writeExpiredOps(ctx, random, target)
				}
			}
		})
	}
	clients.Wait()
}

// writeExpiredOps sends an eventual batch whose expiry passed long ago.
func (c *Clients) writeExpiredOps(ctx context.Context, random *rand.Rand, target router) {
	request := c.entities.generateBatch(random)
	request.Visibility = api.VisibilityEventual
	_, _ = c.sendExpiringBatch(ctx, target, request, 1) // The history has the outcome.
}
