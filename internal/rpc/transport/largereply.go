package transport

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

// A large body occupies its connection for longer than a query may wait. So large query calls have a connection of
// their own. A large reply to any other query is replaced with a ticket, for which the caller fetches it on that connection.

const (
	classLargeQuery = classCount + QueryLaneCount - 1
	methodFetch     = 0
	// acceptsTicketFlag is set in the id of a call whose reply may be a ticket.
	acceptsTicketFlag = 1 << 63
	ticketLifetime    = time.Minute
)

var errUnknownTicket = errors.New("the ticket of a large reply is unknown or has expired")

func (c Class) isQuery() bool { return c == ClassQuery || c >= classCount }

// selectConnection returns the class of the connection that carries a call with body.
func (c Class) selectConnection(body []byte) Class {
	if c.isQuery() && len(body) > maxInlineBodySize {
		return classLargeQuery
	}
	return c
}

// heldReplies holds the large replies that have not been fetched. The zero value is empty.
type heldReplies struct {
	mutex     sync.Mutex
	byTicket  map[string]frame
	sizeBytes int
}

// replaceWithTicket holds a reply that owns its body, and returns the frame to send instead.
func (h *heldReplies) replaceWithTicket(reply frame) frame {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sizeBytes >= maxLargeReplyBytes {
		reply.notifyDiscarded()
		return frame{kind: kindError, callID: reply.callID, body: []byte(ErrQueueFull.Error())}
	}
	if h.byTicket == nil {
		h.byTicket = map[string]frame{}
	}
	ticket := binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	h.byTicket[string(ticket)] = reply
	h.sizeBytes += len(reply.body)
	time.AfterFunc(ticketLifetime, func() {
		expired, _ := h.takeReply(ticket)
		expired.notifyDiscarded()
	})
	return frame{kind: kindTicket, callID: reply.callID, body: ticket}
}

func (h *heldReplies) takeReply(ticket []byte) (reply frame, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	reply, isFound = h.byTicket[string(ticket)]
	delete(h.byTicket, string(ticket))
	h.sizeBytes -= len(reply.body)
	return reply, isFound
}

func (h *heldReplies) handleFetch(request *Request) {
	if reply, isFound := h.takeReply(request.Body); isFound {
		request.sendFrame(reply)
	} else {
		request.ReplyError(errUnknownTicket)
	}
}

// fetchReply finishes a call that was answered with ticket. For a call that has ended, it only frees the reply.
func (c *outboundConnection) fetchReply(ticket []byte, call pendingCall) {
	if call.done == nil {
		_ = c.transport.Send(c.to, classLargeQuery, methodFetch, ticket) // Otherwise the ticket expires.
		return
	}
	c.transport.Go(c.to, classLargeQuery, methodFetch, ticket, max(call.deadline-readClock(), minExpiryInterval), call.done)
}
