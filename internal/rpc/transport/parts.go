package transport

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// A call may hold many independent requests, which then share one id, one deadline and one entry of the connection's pending calls.
// It is answered in parts, so that a slow request delays no other. The last part ends the call.

// MaxPartSize is the largest body of a part, in bytes. A larger one would delay the other calls of its connection.
const MaxPartSize = maxInlineBodySize

// PartReceiver receives the outcome of a call that is answered in parts. Its methods must not block.
type PartReceiver interface {
	// HandlePart is called in the order of the parts, and must not keep body.
	HandlePart(body []byte, isLast bool)
	// HandleFailure ends the call instead of a last part. It may be concurrent with HandlePart, or precede one call of it.
	HandleFailure(err error)
}

// GoInParts is GoAt for a method that was registered with HandleInParts.
func (t *Transport) GoInParts(sentAt time.Time, to shardmap.NodeID, class Class, method Method, body []byte, timeout time.Duration, receiver PartReceiver) {
	connection := t.getConnection(to, class.selectConnection(body))
	if _, err := connection.startCall(sentAt.Sub(processStart), body, timeout, pendingCall{method: method, parts: receiver}); err != nil {
		go receiver.HandleFailure(err)
	}
}

// HandleInParts is Handle for a handler that answers with ReplyPart, and that calls SampleStall for each request of a call.
func (t *Transport) HandleInParts(method Method, handle func(*Request)) {
	t.handlers[method].Store(&handler{handle: handle, hasParts: true})
}

// SampleStall returns how long fault injection delays one received query.
func (t *Transport) SampleStall() time.Duration { return t.options.Faults.SampleStall() }

// ReplyPart sends a copy of body, of at most MaxPartSize. The last part counts as Reply. Calls on one request must not be concurrent.
func (r *Request) ReplyPart(body []byte, isLast bool) {
	if isLast {
		r.sendReply(kindLastPart, body)
	} else if r.connection != nil {
		r.connection.sendFrame(frame{kind: kindPart, callID: r.callID, body: body})
	}
}

// receivePart discards the part if the call has ended, and so is zero.
func (c *pendingCall) receivePart(part *frame) {
	if c.parts != nil {
		c.parts.HandlePart(part.body, part.kind == kindLastPart)
	}
	Release(part.buffer)
}
