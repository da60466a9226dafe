package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	maxQueuedResends = 512
	// MaxResendDelay is the longest time after which an acknowledged batch is sent again.
	MaxResendDelay = 40 * time.Second
)

// resendQueue holds batches that any router's client may send again. It is safe for concurrent use.
type resendQueue struct {
	mutex   sync.Mutex
	entries []resend
}

type resend struct {
	request api.WriteRequest
	due     time.Time
}

// add drops request if the queue is full. The checks hold whether or not an op is resent.
func (q *resendQueue) add(request api.WriteRequest, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) < maxQueuedResends {
		q.entries = append(q.entries, resend{request, time.Now().Add(delay)})
	}
}

func (q *resendQueue) takeDue() (request api.WriteRequest, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.entries, func(entry resend) bool { return time.Now().After(entry.due) })
	if index >= 0 {
		request = q.entries[index].request
		q.entries = slices.Delete(q.entries, index, index+1)
	}
	return request, index >= 0
}

func (c *Clients) sendBatch(ctx context.Context, target router, request api.WriteRequest) (api.WriteResponse, error) {
	return c.sendExpiringBatch(ctx, target, request, 0)
}

func (c *Clients) sendExpiringBatch(ctx context.Context, target router, request api.WriteRequest, expiresAt int64) (response api.WriteResponse, err error) {
	c.writeGate.RLock()
	defer c.writeGate.RUnlock()
	err = c.call(ctx, target, history.Exchange{Kind: history.KindWrite, Method: http.MethodPost, Path: "/v1/write", ExpiresAt: expiresAt}, request, &response)
	return response, err
}

// writeNewOps sends a new batch. Some failed batches are never resent, so that a refused op must stay absent, and some
// acknowledged ones are, as by a queue consumer that replays.
func (c *Clients) writeNewOps(ctx context.Context, random *rand.Rand, target router) {
	request := c.entities.generateBatch(random)
	response, err := c.sendBatch(ctx, target, request)
	if err != nil {
		if random.IntN(3) > 0 {
			c.resends.add(request, 0)
		}
		return
	}
	var ids []string
	for _, op := range request.Ops {
		c.entities.recordToken(op.ID, response.Token)
		ids = append(ids, op.ID)
	}
	switch random.IntN(16) {
	case 0, 1:
		c.resends.add(request, 0)
	case 2:
		c.resends.add(request, time.Duration(random.Int64N(int64(MaxResendDelay))))
	case 3, 4, 5:
		c.sendQuery(ctx, target, api.QueryRequest{IDs: ids, DeadlineMS: longDeadlineMS}, false)
	case 6, 7, 8:
		c.readNewestEntities(ctx, random, target)
	}
}

func (c *Clients) resendOps(ctx context.Context, random *rand.Rand, target router) {
	if request, found := c.resends.takeDue(); found {
		if _, err := c.sendBatch(ctx, target, request); err != nil && random.IntN(3) > 0 {
			c.resends.add(request, time.Second)
		}
	}
}

// writeConflict creates an entity through first, and then assigns its register through the other routers at once,
// after the same token. If the clock of first is ahead, those writes get equal timestamps. Nothing overwrites them.
func (c *Clients) writeConflict(ctx context.Context, _ *rand.Rand, first router) {
	number := c.entities.allocateNumber()
	response, err := c.sendBatch(ctx, first, api.WriteRequest{Ops: []api.Op{c.entities.newAssignment(number, 0)}})
	if err != nil {
		return
	}
	var writes sync.WaitGroup
	for index, target := range c.connection.routers {
		if digit := index + 1; target.region != first.region && digit < history.DigitCount {
			request := api.WriteRequest{After: response.Token, Ops: []api.Op{c.entities.newAssignment(number, digit)}}
			writes.Go(func() { _, _ = c.sendBatch(ctx, target, request) }) // The history has the outcome.
		}
	}
	writes.Wait()
}
