package client

import (
	"fmt"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A resend can hold each op twice (see pendingOp), so a batch uses half of the server's limits.
const (
	maxBatchOps   = api.MaxBatchOps / 2
	maxBatchBytes = api.MaxBodyBytes/2 - 64<<10
)

type entityKey struct{ collection, id string }

// pendingOp tracks one op through the attempts of its batch.
//
// A resent op gets a new timestamp, and would overwrite a later op on the same entity that an earlier
// attempt logged. So that later op is sent again too. If it has an op_id the cluster would discard it
// as a duplicate, so it is followed by a copy without op_id and increment.
type pendingOp struct {
	entity    entityKey
	encoded   []byte
	hasOpID   bool
	isOrdered bool // The op has a last-writer-wins part. Increments commute.

	needsOriginal bool
	needsCopy     bool
	mayBeLogged   bool
	entityState   api.EntityState // Empty unless a response listed the op as hidden.
	// failure is the result of the last attempt that failed. A permanent one ends the op's attempts.
	failure     error
	isPermanent bool
}

// newPendingOp encodes op, after giving it an op_id if it needs one.
func newPendingOp(op *api.Op) (pendingOp, error) {
	if op.OpID == "" && len(op.Increment) > 0 {
		op.OpID = NewOpID()
	}
	encoded, err := json.Marshal(op)
	if err != nil {
		return pendingOp{}, api.Errorf(api.CodeInvalidValue, "encode the op on id %.80q: %v", op.ID, err)
	}
	if len(encoded) > maxBatchBytes {
		return pendingOp{}, api.Errorf(api.CodeLimitExceeded, "the op on id %.80q has %d bytes; the limit is %d", op.ID, len(encoded), maxBatchBytes)
	}
	return pendingOp{
		entity:        entityKey{op.Collection, op.ID},
		encoded:       encoded,
		hasOpID:       op.OpID != "",
		isOrdered:     len(op.Set)+len(op.Initial)+len(op.Add)+len(op.Remove) > 0 || op.Delete || op.Restore,
		needsOriginal: true,
	}, nil
}

func (p *pendingOp) isAcknowledged() bool { return !p.needsOriginal && !p.needsCopy }

func (p *pendingOp) getOutcome() api.Outcome {
	if p.mayBeLogged {
		return api.OutcomeUnknown
	}
	return api.OutcomeRefused
}

// attemptEntry is one element of a request's ops.
type attemptEntry struct {
	op     *pendingOp
	isCopy bool
}

// planAttempt returns the ops that the next request must hold, in order.
func planAttempt(batch []pendingOp) []attemptEntry {
	var entries []attemptEntry
	resentEntities := map[entityKey]bool{}
	for index := range batch {
		op := &batch[index]
		if op.isPermanent {
			continue
		}
		if op.isOrdered && op.mayBeLogged && resentEntities[op.entity] {
			op.needsCopy = op.hasOpID
			op.needsOriginal = op.needsOriginal || !op.hasOpID
		}
		if op.needsOriginal {
			entries = append(entries, attemptEntry{op: op})
		}
		if op.needsCopy {
			entries = append(entries, attemptEntry{op: op, isCopy: true})
		}
		if op.isOrdered && !op.isAcknowledged() {
			resentEntities[op.entity] = true
		}
	}
	return entries
}

func (e attemptEntry) recordAcknowledgement() {
	e.op.mayBeLogged = true
	if e.isCopy {
		e.op.needsCopy = false
	} else {
		e.op.needsOriginal = false
	}
}

func (e attemptEntry) recordFailure(err error, outcome api.Outcome, isRetryable bool) {
	e.op.mayBeLogged = e.op.mayBeLogged || outcome != api.OutcomeRefused
	if !e.op.isPermanent {
		e.op.failure, e.op.isPermanent = err, !isRetryable
	}
}

func encodeAttempt(afterToken string, entries []attemptEntry) []byte {
	size := len(afterToken) + 32
	for _, entry := range entries {
		size += len(entry.op.encoded) + 1
	}
	body := append(make([]byte, 0, size), '{')
	if afterToken != "" {
		body, _ = jsontext.AppendQuote(append(body, `"after":`...), afterToken) // It was decoded from JSON.
		body = append(body, ',')
	}
	body = append(body, `"ops":[`...)
	for index, entry := range entries {
		if index > 0 {
			body = append(body, ',')
		}
		if entry.isCopy {
			body = append(body, removeIdentity(entry.op.encoded)...)
		} else {
			body = append(body, entry.op.encoded...)
		}
	}
	return append(body, "]}"...)
}

// removeIdentity returns an encoded op without its op_id and increment.
func removeIdentity(encoded []byte) []byte {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(encoded, &members); err != nil {
		panic(fmt.Sprintf("decode the op %q, which this package encoded: %v", encoded, err))
	}
	delete(members, "op_id")
	delete(members, "increment")
	stripped, _ := json.Marshal(members) // Every member is valid JSON.
	return stripped
}
