package transport

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A legacy peer runs version 0.1.0 or 0.2.0, and states no Identity in its handshake.

const (
	maxLegacyOpFormat  = 2
	legacyQueryTimeout = 1500 * time.Millisecond
	// unidentifiedLifetime is how long the connection of a legacy dialer stays open after its query has failed.
	unidentifiedLifetime = time.Second
)

// LegacyQuery is a call whose reply shows the cluster id of a legacy peer.
type LegacyQuery struct {
	Method     Method
	Body       []byte
	ParseReply func(reply []byte) (clusterID string, stateVersion uint64, err error)
}

func (q *LegacyQuery) parseIdentity(reply []byte) (Identity, error) {
	defer Release(reply)
	clusterID, stateVersion, err := q.ParseReply(reply)
	return Identity{ClusterID: clusterID, IsConfirmed: true, StateVersion: stateVersion}, err
}

// IsLegacy reports whether the identity is that of a legacy peer, whose IsConfirmed is only an assumption.
func (i Identity) IsLegacy() bool { return i.OpFormat <= maxLegacyOpFormat }

// queryLegacyListener makes the LegacyQuery on a session that is not running yet.
func (t *Transport) queryLegacyListener(ctx context.Context, dialed *session) (Identity, error) {
	query := &t.options.LegacyQuery
	err := dialed.writeHandshakeFrame(ctx, frame{kind: kindCall, method: query.Method, callID: 1, sendTime: readClock(), body: query.Body})
	answer := frame{kind: kindHeartbeat}
	for err == nil && answer.kind == kindHeartbeat {
		answer, err = readFrame(dialed.reader, MaxBodySize)
	}
	if err != nil {
		return Identity{}, err
	}
	if answer.kind != kindReply {
		return Identity{}, fmt.Errorf("the query for the cluster id was refused: %s", answer.body)
	}
	return query.parseIdentity(answer.body)
}

// queryLegacyDialer sets c.peer through a call in the opposite direction. A node without a known address cannot be queried.
// It is no member, so it holds no replica and no vote.
func (c *inboundConnection) queryLegacyDialer() error {
	t, query := c.transport, &c.transport.options.LegacyQuery
	if _, found := t.options.Resolve(c.hello.from); !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, legacyQueryTimeout)
	defer cancel()
	reply, err := t.Call(ctx, c.hello.from, ClassControl, query.Method, query.Body)
	switch {
	case err == nil:
		c.peer, err = query.parseIdentity(reply)
	case !errors.Is(err, ErrOtherCluster):
		// A member whose address has changed must still be able to poll the leader.
		c.queryError, err = fmt.Errorf("cannot query the cluster id of node %s: %v", c.hello.from, err), nil
		time.AfterFunc(unidentifiedLifetime, func() { c.cancel(c.queryError) })
	}
	return err
}

// inferLegacyOpFormat recognizes version 0.1.0 by its queries, which accept no ticket.
func inferLegacyOpFormat(class Class, received *frame) int {
	isSmallQuery := class == ClassQuery && received.kind == kindCall && received.method != methodFetch && len(received.body) <= maxInlineBodySize
	if isSmallQuery && received.callID&acceptsTicketFlag == 0 {
		return 1
	}
	return maxLegacyOpFormat
}
