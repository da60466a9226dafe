package client

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A request uses half of the server's limits, which leaves room for the op ids.
const (
	maxBatchOps   = api.MaxBatchOps / 2
	maxBatchBytes = api.MaxBodyBytes/2 - 64<<10
)

// pendingOp tracks one op through the attempts of its batch. Every attempt has the same op_id,
// so the op counts once, and keeps the position of its earliest attempt in the order of writes.
type pendingOp struct {
	collection, id string
	encoded        []byte // It has opID only if hasCallerOpID is set.
	opID           string // The caller's, or else assigned at the first attempt.
	hasCallerOpID  bool
	isOpIDRenewed  bool
	hasSet         bool
	repetition

	isAcknowledged bool
	mayBeLogged    bool
	isDeferred     bool            // A Writer continues its attempts apart from the other ops of its batch.
	expiry         time.Time       // The latest among the attempts with the outcome unknown.
	entityState    api.EntityState // Empty unless a response listed the op as hidden.
	// failure is the result of the last attempt that failed. A permanent one ends the op's attempts.
	failure     error
	isPermanent bool
}

func newPendingOp(op *api.Op) (pendingOp, error) {
	encoded, err := json.Marshal(op)
	if err != nil {
		return pendingOp{}, api.Errorf(api.CodeInvalidValue, "encode the op on id %.80q: %v", op.ID, err)
	}
	pending := pendingOp{collection: op.Collection, id: op.ID, encoded: encoded, opID: op.OpID, hasCallerOpID: op.OpID != "", hasSet: len(op.Set) > 0}
	return pending, pending.checkLimits()
}

// checkLimits refuses an op for which a router would refuse the whole request.
func (p *pendingOp) checkLimits() error {
	if len(p.encoded) > maxBatchBytes {
		return api.Errorf(api.CodeLimitExceeded, "the op on id %.80q has %d bytes; the limit is %d", p.id, len(p.encoded), maxBatchBytes)
	}
	if exceedsMaxOpDepth(p.encoded) {
		return api.Errorf(api.CodeLimitExceeded, "the op on id %.80q has a nesting depth above the limit of %d", p.id, maxOpDepth)
	}
	return nil
}

func (p *pendingOp) getOutcome() api.Outcome {
	if p.mayBeLogged {
		return api.OutcomeUnknown
	}
	return api.OutcomeRefused
}

// listUnfinishedOps returns the ops that the next request must hold, in order.
func listUnfinishedOps(batch []pendingOp) (ops []*pendingOp) {
	for index := range batch {
		if op := &batch[index]; !op.isPermanent && !op.isAcknowledged {
			ops = append(ops, op)
		}
	}
	return ops
}

// recordFailure takes the result of an attempt with the given expiry.
func (p *pendingOp) recordFailure(err error, outcome api.Outcome, isRetryable bool, expiry time.Time) {
	p.failure, p.isPermanent, p.mayBeLogged = err, !isRetryable, p.mayBeLogged || outcome != api.OutcomeRefused
	if outcome != api.OutcomeRefused && expiry.After(p.expiry) {
		p.expiry = expiry
	}
}

// renewOpID gives the op one more attempt with a new op_id, if the client dated the refused one
// before the cluster's time was corrected, and no attempt with it can take effect.
func (p *pendingOp) renewOpID() {
	if !p.hasCallerOpID && !p.mayBeLogged && !p.isOpIDRenewed {
		p.opID, p.isOpIDRenewed, p.isPermanent = "", true, false
	}
}

// encodeAttempt gives each op that has no op_id one with the time now.
func encodeAttempt(afterToken string, visibility api.Visibility, ops []*pendingOp, now time.Time) []byte {
	const overheadBytes = 48 // Of the body, and of each op.
	size := overheadBytes
	for _, op := range ops {
		size += len(op.encoded) + overheadBytes
	}
	body := append(make([]byte, 0, size), '{')
	if afterToken != "" {
		body, _ = jsontext.AppendQuote(append(body, `"after":`...), afterToken) // It was decoded from JSON.
		body = append(body, ',')
	}
	if visibility != "" {
		body, _ = jsontext.AppendQuote(append(body, `"visibility":`...), visibility) // The router refuses an invalid one.
		body = append(body, ',')
	}
	body = append(body, `"ops":[`...)
	for index, op := range ops {
		if index > 0 {
			body = append(body, ',')
		}
		if op.opID == "" {
			op.opID = newAssignedOpID(now)
		}
		body = append(body, op.encoded...)
		if !op.hasCallerOpID {
			body = append(append(append(body[:len(body)-1], `,"op_id":"`...), op.opID...), `"}`...)
		}
	}
	return append(body, "]}"...)
}
