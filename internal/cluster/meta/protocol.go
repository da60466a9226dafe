package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// The transport methods. docs/formats/meta.md describes them.
const (
	methodVoter   = 64 // One-way voter.Message.
	methodPoll    = 65 // pollRequest, pollReply
	methodInstall = 66 // An encoded State; empty reply.
	methodConfirm = 67 // The caller's State.Version, leaderReply. It changes nothing.
	methodPropose = 68 // command, leaderReply
)

// command is a change to the State. Exactly one of its pointers is set.
type command struct {
	ID               ChangeID                 `json:"id,omitzero"`
	PutCollection    *putCollectionCommand    `json:"put_collection,omitempty"`
	DeleteCollection *deleteCollectionCommand `json:"delete_collection,omitempty"`
	AdvanceRestore   *RestoreStage            `json:"advance_restore,omitempty"`
}

type deleteCollectionCommand struct {
	Name      string  `json:"name"`
	IfVersion *uint64 `json:"if_version,omitempty"`
}

type putCollectionCommand struct {
	Name       string     `json:"name"`
	Definition api.Schema `json:"definition"`
	PutOptions
	SentAt time.Time `json:"sent_at"` // In the cluster's time, which the leader's own clock may not show.
}

// PutOptions are the optional parameters of Client.PutCollection.
type PutOptions struct {
	IfVersion *uint64 `json:"if_version,omitempty"`
	// Pending lists the definitions of rank profiles that were still being indexed at the collection's CheckedVersion.
	Pending        []schema.DefinitionID `json:"pending,omitempty"`
	CheckedVersion uint64                `json:"checked_version,omitempty"`
	IdentitySalt   uint64                `json:"identity_salt,omitempty"` // As in schema.Catalog.AssignIdentitySalt.
}

// apply runs only on the leader. The log holds its outcome, so voters of different releases cannot
// derive different States from one command.
func (c command) apply(state *State) (result any, err error) {
	switch put, deletion := c.PutCollection, c.DeleteCollection; {
	case put != nil:
		version, err := state.applyOnce(NewChange(c.ID, []any{put.Name, put.Definition, put.IfVersion}, "collection "+put.Name), put.modifyState)
		if err != nil {
			return nil, err
		}
		if collection := state.Catalog.FindCollection(put.Name); collection != nil && collection.Version == version {
			return collection, nil
		}
		return &schema.Collection{Version: version}, nil
	case deletion != nil:
		_, err := state.applyOnce(NewChange(c.ID, deletion, "collection "+deletion.Name), deletion.modifyState)
		return nil, err
	case c.AdvanceRestore != nil:
		if *c.AdvanceRestore == state.RestoreStage+1 {
			state.RestoreStage++
		}
		return nil, nil
	default:
		return nil, errors.New("the schema leader does not know this command")
	}
}

func (c *putCollectionCommand) modifyState(state *State) (version uint64, err error) {
	catalog, err := state.Catalog.Evolve(c.Name, c.Definition, c.IfVersion)
	if err != nil {
		return 0, err
	}
	if catalog.ComputeClusterID() == "" { // The upgrade from 0.3.0 has not finished.
		catalog.Secret = shard.NewSecret()
	}
	collection, replaced := catalog.FindCollection(c.Name), state.Catalog.FindCollection(c.Name)
	if replaced != nil {
		collection.SkipPendingDefinitions(replaced, replaced.AppendUncheckedDefinitions(c.Pending, c.CheckedVersion))
	} else {
		collection.AssignIdentitySalt(c.IdentitySalt)
	}
	state.Catalog = catalog
	return collection.Version, collection.DateRetention(replaced, c.SentAt)
}

func (c *deleteCollectionCommand) modifyState(state *State) (_ uint64, err error) {
	state.Catalog, err = state.Catalog.DeleteCollection(c.Name, c.IfVersion)
	return 0, err
}

type leaderReply struct {
	Result any        `json:"result,omitempty"`
	Error  *api.Error `json:"error,omitempty"`
}

// ReplyAsLeader answers a Client.CallLeader. An err with the code schema_leader_unreachable states
// that the request had no effect, and makes the client look for the leader again.
func ReplyAsLeader(request *transport.Request, result any, err error) {
	if err == nil {
		ReplyJSON(request, leaderReply{Result: result})
	} else {
		ReplyJSON(request, leaderReply{Error: ToAPIError(err)})
	}
}

// ToAPIError returns the *api.Error in err, or else an internal error with its text.
func ToAPIError(err error) *api.Error {
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return failure
	}
	return api.Errorf(api.CodeInternal, "%v", err)
}

// CallJSON makes a control call whose request and reply are JSON.
func CallJSON(ctx context.Context, t *transport.Transport, to shardmap.NodeID, method transport.Method, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode the request of method %d: %w", method, err)
	}
	body, err = t.Call(ctx, to, transport.ClassControl, method, body)
	if err != nil {
		return err
	}
	defer transport.Release(body)
	return json.Unmarshal(body, reply)
}

// ReplyJSON answers a CallJSON.
func ReplyJSON(request *transport.Request, reply any) {
	if body, err := json.Marshal(reply); err != nil {
		request.ReplyError(err)
	} else {
		request.Reply(body)
	}
}
