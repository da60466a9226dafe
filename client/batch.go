package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Batch is a list of ops that owns their op ids. However often it is sent within the cluster's retry window (24 h by default),
// and by whichever clients, each op takes effect once, in the position of its earliest attempt.
//
// Sending does not change a Batch, so goroutines may share one. It can be saved with encoding/json or encoding/gob.
// Its JSON is a body of POST /v1/write, which the other clients and feeddb write --file read too.
type Batch struct {
	// Visibility is sent unless it is empty. It may differ between two sends of the batch.
	Visibility api.Visibility

	ops []pendingOp // Invariant: each has hasCallerOpID, and has had no attempt.
}

// NewBatch copies ops, and gives a new op id to each copy that has none. It does not change ops.
//
// An id holds the cluster's time, which NewBatch requests unless the client has a recent sample.
// If no router answers, it uses an older sample or the local clock, so that a batch can be saved during an outage.
func (c *Client) NewBatch(ctx context.Context, ops ...api.Op) (*Batch, error) {
	var attempted []*router
	for c.order.needsClockSample() && ctx.Err() == nil {
		target := c.routers.selectAvailable(attempted)
		if target == nil {
			break
		}
		attempted = append(attempted, target)
		_ = c.ensureClockSample(ctx, target) // WriteBatch reports a router's failure.
	}
	return NewBatchAt(c.order.estimateClusterTime(), ops...)
}

// NewBatchAt is Client.NewBatch with the time of the new op ids, from which increments of decayed counters decay.
func NewBatchAt(now time.Time, ops ...api.Op) (*Batch, error) {
	batch := &Batch{ops: make([]pendingOp, len(ops))}
	random := make([]byte, opIDSuffixBytes*len(ops))
	rand.Read(random)
	for index, op := range cloneOps(ops) {
		if mark := getFailureMark(op); mark != nil && !mark.isCallerID {
			return nil, newAmbiguousReuseError(index, op.ID, "is part of a failed Write. Repeat that Write, or clear the op's OpID for a new event")
		}
		if op.OpID == "" {
			op.OpID = formatOpID(now, random[opIDSuffixBytes*index:])
		}
		var err error
		if batch.ops[index], err = newPendingOp(&op); err != nil {
			return nil, fmt.Errorf("ops[%d]: %w", index, err)
		}
	}
	return batch, nil
}

// WriteBatch sends every op of batch, with the resends, the order and the results of WriteWithResult.
// The error is nil or a *WriteError, whose outcomes cover only the attempts of this call.
func (c *Client) WriteBatch(ctx context.Context, batch *Batch) (WriteResult, error) {
	result, failures := c.deliverOps(ctx, slices.Clone(batch.ops), batch.Visibility)
	if failures != nil {
		return result, &WriteError{Failures: failures}
	}
	return result, nil
}

// Len returns the number of ops.
func (b Batch) Len() int { return len(b.ops) }

// savedBatch is the JSON of a Batch. The ops stay text, so that no number is rounded or spelled differently.
type savedBatch struct {
	Visibility api.Visibility   `json:"visibility,omitzero"`
	Ops        []jsontext.Value `json:"ops"`
}

// MarshalJSON returns the body of POST /v1/write.
func (b Batch) MarshalJSON() ([]byte, error) {
	saved := savedBatch{Visibility: b.Visibility, Ops: make([]jsontext.Value, len(b.ops))}
	for index := range b.ops {
		saved.Ops[index] = b.ops[index].encoded
	}
	return json.Marshal(&saved)
}

// UnmarshalJSON loads a saved batch. It refuses an op without an op_id, which would be a new event after each load.
func (b *Batch) UnmarshalJSON(data []byte) error {
	var saved savedBatch
	if err := json.Unmarshal(data, &saved, json.RejectUnknownMembers(true)); err != nil {
		return fmt.Errorf("load a batch: %w", err)
	}
	if saved.Ops == nil {
		return api.Errorf(api.CodeMissingKey, "load a batch: the key ops is absent")
	}
	ops := make([]pendingOp, len(saved.Ops))
	for index, encoded := range saved.Ops {
		var err error
		if ops[index], err = loadPendingOp(encoded); err != nil {
			return fmt.Errorf("load a batch: ops[%d]: %w", index, err)
		}
	}
	b.Visibility, b.ops = saved.Visibility, ops
	return nil
}

// MarshalBinary is MarshalJSON, for encoding/gob.
func (b Batch) MarshalBinary() ([]byte, error) { return b.MarshalJSON() }

// UnmarshalBinary is UnmarshalJSON, for encoding/gob.
func (b *Batch) UnmarshalBinary(data []byte) error { return b.UnmarshalJSON(data) }

func loadPendingOp(encoded jsontext.Value) (pendingOp, error) {
	var header struct {
		Collection string         `json:"collection"`
		ID         string         `json:"id"`
		OpID       string         `json:"op_id"`
		Set        jsontext.Value `json:"set"`
	}
	if err := json.Unmarshal(encoded, &header); err != nil {
		return pendingOp{}, err
	}
	if header.OpID == "" {
		return pendingOp{}, api.Errorf(api.CodeOpIDRequired, "the op on id %.80q has no op_id, so it is not from a saved batch", header.ID)
	}
	op := pendingOp{collection: header.Collection, id: header.ID, encoded: encoded, opID: header.OpID, hasCallerOpID: true, hasSet: header.Set != nil}
	return op, op.checkLimits()
}
