package meta

import (
	"context"
	"errors"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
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
	cache     *Cache
	transport *transport.Transport
}

// PutCollection creates or changes a collection, as schema.Catalog.Evolve, SkipPendingDefinitions and DateRetention define it.
// When it succeeds, every reachable node has the new schema. Errors are *api.Error.
// If a change with this id has succeeded before, and the collection has changed since, the result has only a Version.
func (c *Client) PutCollection(ctx context.Context, id ChangeID, name string, definition api.Schema, options PutOptions, getClusterTime func() time.Time) (*schema.Collection, error) {
	var collection *schema.Collection
	err := c.sendToLeader(ctx, methodPropose, &collection, func() any {
		return command{ID: id, PutCollection: &putCollectionCommand{name, definition, options, getClusterTime()}}
	})
	return collection, err
}

// DeleteCollection deletes a collection, as schema.Catalog.DeleteCollection defines it. It succeeds and fails like PutCollection.
func (c *Client) DeleteCollection(ctx context.Context, id ChangeID, name string, ifVersion *uint64) error {
	return c.CallLeader(ctx, methodPropose, command{ID: id, DeleteCollection: &deleteCollectionCommand{name, ifVersion}}, nil)
}

// CallLeader calls a method that the leader answers with ReplyAsLeader, and decodes the reply into
// result. Errors are *api.Error; after schema_leader_unreachable the request never takes effect.
//
// The request is sent only to a leader that has just confirmed its quorum. A partition is silent,
// so after sending it to an unconfirmed leader no refusal could be certain.
func (c *Client) CallLeader(ctx context.Context, method transport.Method, request, result any) error {
	return c.sendToLeader(ctx, method, result, func() any { return request })
}

// sendToLeader is CallLeader for a request that is built once a leader is found.
func (c *Client) sendToLeader(ctx context.Context, method transport.Method, result any, buildRequest func() any) error {
	searchContext, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
	defer cancel()
	for {
		leader, err := c.findLeader(searchContext)
		if err != nil {
			return err
		}
		failure := c.callNode(ctx, leader, method, buildRequest(), result)
		if failure == nil {
			return nil
		}
		if failure.Code != api.CodeSchemaLeaderUnreachable {
			return failure
		}
	}
}

func (c *Client) callNode(ctx context.Context, leader shardmap.NodeID, method transport.Method, request, result any) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	reply := leaderReply{Result: result}
	switch err := CallJSON(ctx, c.transport, leader, method, request, &reply); {
	case errors.Is(err, transport.ErrNotSent):
		return api.Errorf(api.CodeSchemaLeaderUnreachable, "%v", err)
	case err != nil:
		return api.Errorf(api.CodeOutcomeUnknown, "contact with the schema leader %s was lost after the change was sent (%v); it may take effect", leader, err)
	}
	return reply.Error
}

// findLeader returns the first voter that confirms its leadership with a quorum.
func (c *Client) findLeader(ctx context.Context) (shardmap.NodeID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaders := make(chan shardmap.NodeID)
	for {
		voters := c.cache.listVoters()
		for _, id := range voters {
			go func() {
				var reply leaderReply
				if CallJSON(ctx, c.transport, id, methodConfirm, c.cache.Current().getVersion(), &reply) == nil && reply.Error == nil {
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
