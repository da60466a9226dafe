package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// attemptLifetime is short, because each abandoned attempt moves the cluster's timestamps ahead by that much.
const attemptLifetime = 100 * time.Millisecond

// clientClockOffsets are within the retry window of a verification run and within api.MaxOpIDAhead.
var clientClockOffsets = []time.Duration{0, -10 * time.Second, 5 * time.Minute}

// writeRedelivery creates an entity, overwrites it through any router, and sends the first op again through any
// router with the newer token, as a queue consumer does. Each op id comes from a clock of its own. Nothing else writes the entity.
func (c *Clients) writeRedelivery(ctx context.Context, random *rand.Rand, target router) {
	number := c.entities.allocateNumber()
	ops := []api.Op{c.entities.newAssignment(number, 0), c.entities.newAssignment(number, 1)}
	for index := range ops {
		offset := PickElement(random, clientClockOffsets)
		ops[index].OpID = client.DeriveOpID(time.Now().Add(offset), ops[index].OpID)
		if offset > 0 {
			delete(ops[index].Increment, history.FieldHeat) // A decayed increment is refused until the time of its op id.
		}
	}
	var token string
	for _, op := range append(ops, ops[0]) {
		response, err := c.sendBatch(ctx, target, api.WriteRequest{After: token, Ops: []api.Op{op}})
		if err != nil {
			return
		}
		token, target = response.Token, PickElement(random, c.connection.routers)
	}
}

// writeDelayedAttempt delivers an attempt only after its client has abandoned it and has written the entity again.
func (c *Clients) writeDelayedAttempt(ctx context.Context, random *rand.Rand, target router) {
	number := c.entities.allocateNumber()
	created, err := c.sendBatch(ctx, target, api.WriteRequest{Ops: []api.Op{c.entities.newAssignment(number, 0)}})
	if err != nil {
		return
	}
	expiry := api.ParseTokenTime(created.Token).Add(attemptLifetime)
	delayed := api.WriteRequest{After: created.Token, Ops: []api.Op{c.entities.newAssignment(number, 1)}}
	next := api.WriteRequest{After: api.FormatTokenAt(expiry), Ops: []api.Op{c.entities.newAssignment(number, 2)}}
	_, _ = c.sendBatch(ctx, PickElement(random, c.connection.routers), next) // The history has the outcomes.
	_, _ = c.sendExpiringBatch(ctx, target, delayed, expiry.UnixMilli())
}
