package meta

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/shardmap"
)

// The transport methods.
const (
	methodVoter   = 64 // One-way message of package voter.
	methodPoll    = 65 // pollRequest, pollReply
	methodInstall = 66 // An encoded State; empty reply.
	methodConfirm = 67 // Empty request, leaderReply. It has no side effect.
	methodPropose = 68 // command, leaderReply
)

// callFunc calls a method on a node.
type callFunc func(ctx context.Context, to shardmap.NodeID, method uint8, body []byte) ([]byte, error)

// callJSON makes a call whose request and reply are JSON.
func (call callFunc) callJSON(ctx context.Context, to shardmap.NodeID, method uint8, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode request of method %d: %w", method, err)
	}
	if body, err = call(ctx, to, method, body); err != nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

// command is a change to the State. Exactly one field is set.
type command struct {
	PutCollection *putCollectionCommand `json:"put_collection,omitempty"`
}

type putCollectionCommand struct {
	Name       string     `json:"name"`
	Definition api.Schema `json:"definition"`
	IfVersion  *uint64    `json:"if_version,omitempty"`
}

// leaderReply answers a call that only the leader serves.
type leaderReply struct {
	// Error has the code schema_leader_unreachable if the node is not the leader and proposed nothing.
	Error *api.Error `json:"error,omitempty"`
	// State is the encoded State that results from a command.
	State []byte `json:"state,omitempty"`
}
