package admission

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// refusalOrder extends the retryable refusal of an op to those later ops of its write that a resend of it
// could undo. The zero value is ready for use.
type refusalOrder struct {
	op       operation.Op
	byEntity map[string]entityRefusals // By crdt.AppendKey.
}

// entityRefusals holds the code that refuses each class of later ops on one entity, or "".
type entityRefusals struct{ lifecycle, fields, increments api.Code }

// recordOp takes the next op with the code that refuses it by itself, or "", and returns its final code.
func (r *refusalOrder) recordOp(payload []byte, code api.Code) api.Code {
	isUnaffected := code == "" && r.byEntity == nil
	if isUnaffected || r.op.DecodeAbridged(payload) != nil || r.op.Lifecycle == operation.LifecyclePurge {
		return code
	}
	key := string(crdt.AppendKey(nil, r.op.Collection, r.op.ID))
	refusals := r.byEntity[key]
	class := &refusals.fields
	if r.op.Lifecycle != operation.LifecycleNone {
		class = &refusals.lifecycle
	}
	switch {
	case code != "":
	case r.op.Commutes():
		code = refusals.increments
	default:
		code = *class
	}
	if code == "" || !code.IsRetryable() {
		return code
	}
	*class = code
	if r.op.HasChange(operation.KindSetCounter) {
		refusals.increments = code
	}
	if r.byEntity == nil {
		r.byEntity = map[string]entityRefusals{}
	}
	r.byEntity[key] = refusals
	return code
}
