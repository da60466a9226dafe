package meta

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shardmap"
)

const (
	// leaderSearchTimeout leaves slack within the 3 s in which a refusal is due.
	leaderSearchTimeout = 2500 * time.Millisecond
	// leaderSearchInterval is the time between two rounds of calls to all voters.
	leaderSearchInterval = 200 * time.Millisecond
	// proposalTimeout covers the commit and the delivery of the new State to every node.
	proposalTimeout = 8 * time.Second
)

// Client changes the metadata through the leader of the voters. It is safe for concurrent use.
type Client struct {
	cache *Cache
	call  callFunc
}

// PutCollection creates or changes a collection, as schema.Catalog.Evolve defines it. When it
// succeeds, every reachable node has the new schema. Errors are *api.Error.
func (c *Client) PutCollection(ctx context.Context, name string, definition api.Schema, ifVersion *uint64) (*schema.Collection, error) {
	state, err := c.execute(ctx, command{PutCollection: &putCollectionCommand{name, definition, ifVersion}})
	if err != nil {
		return nil, err
	}
	return state.Catalog.FindCollection(name), nil
}

// execute sends a command only to a leader that has just confirmed its quorum. A partition is
// silent, so after sending a command to an unconfirmed leader no refusal could be certain.
func (c *Client) execute(ctx context.Context, request command) (*State, error) {
	searchContext, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
	defer cancel()
	for {
		leader, err := c.findLeader(searchContext)
		if err != nil {
			return nil, err
		}
		state, failure := c.propose(ctx, leader, request)
		if failure == nil {
			return state, nil
		}
		if failure.Code != api.CodeSchemaLeaderUnreachable {
			return nil, failure
		}
	}
}

func (c *Client) propose(ctx context.Context, leader shardmap.NodeID, request command) (*State, *api.Error) {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	var reply leaderReply
	if err := c.call.callJSON(ctx, leader, methodPropose, request, &reply); err != nil {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "contact with the schema leader %s was lost after the change was sent (%v); it may take effect", leader, err)
	}
	if reply.Error != nil {
		return nil, reply.Error
	}
	state, err := decodeState(reply.State)
	if err != nil {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "the reply of the schema leader %s is invalid: %v", leader, err)
	}
	return state, nil
}

// findLeader returns the first voter that confirms its leadership with a quorum.
func (c *Client) findLeader(ctx context.Context) (shardmap.NodeID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaders := make(chan shardmap.NodeID)
	voters := c.cache.listVoters()
	for {
		for _, id := range voters {
			go func() {
				var reply leaderReply
				if c.call.callJSON(ctx, id, methodConfirm, nil, &reply) == nil && reply.Error == nil {
					select {
					case leaders <- id:
					case <-ctx.Done():
					}
				}
			}()
		}
		select {
		case leader := <-leaders:
			return leader, nil
		case <-time.After(leaderSearchInterval):
		case <-ctx.Done():
			return "", api.Errorf(api.CodeSchemaLeaderUnreachable,
				"none of the voters %v confirmed a quorum within %v; nothing was changed", voters, leaderSearchTimeout)
		}
	}
}
