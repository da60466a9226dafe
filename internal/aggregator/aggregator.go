// Package aggregator lets one storage node forward a query's calls to the other nodes of its group, so
// that the router makes one socket write and one read for the group.
//
// An aggregator neither decodes nor merges replies. Each remains one node's reply to one call, so the
// router accounts for coverage, deadlines and hedges as it does for direct calls.
package aggregator

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/shardmap"
	"github.com/feeddb/feeddb/internal/storageapi"
	"github.com/feeddb/feeddb/internal/transport"
)

// MethodForward takes a Header followed by a storageapi.QueryRequest, and returns the target's reply.
const MethodForward = 31

// maxHoldTime is how long replies wait for the rest of their round. It is below the least hedge delay of a 50 ms query.
const maxHoldTime = 2 * time.Millisecond

// Header addresses a forwarded call.
type Header struct {
	Target    shardmap.NodeID
	Timeout   time.Duration
	RoundID   uint64
	CallCount int // The calls of the round that this aggregator forwards.
}

// AppendTo encodes the header.
func (h Header) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendVarint(codec.AppendBytes(buffer, string(h.Target)), h.Timeout)
	return codec.AppendUvarint(codec.AppendUint64(buffer, h.RoundID), h.CallCount)
}

func decodeCall(body []byte) (header Header, request []byte, err error) {
	reader := codec.NewReader(body)
	header = Header{shardmap.NodeID(reader.Text()), time.Duration(reader.Varint()), reader.Uint64(), reader.Bounded(shard.MaxCount)}
	request = reader.Raw(reader.Len())
	return header, request, reader.Finish()
}

type outcome struct {
	call  *transport.Request
	reply []byte
	err   error
}

// round holds outcomes until all have arrived or expiry fires.
type round struct {
	held       []outcome
	expiry     *time.Timer
	isReleased bool
}

type service struct {
	transport *transport.Transport
	mutex     sync.Mutex // Guards rounds and their fields.
	rounds    map[uint64]*round
}

// Serve registers MethodForward.
func Serve(network *transport.Transport) {
	network.Handle(MethodForward, (&service{transport: network, rounds: map[uint64]*round{}}).forwardCall)
}

func (s *service) forwardCall(call *transport.Request) {
	header, request, err := decodeCall(call.Body)
	if err != nil {
		call.ReplyError(err)
		return
	}
	current := s.ensureRound(header.RoundID)
	s.transport.GoAt(call.Received, header.Target, transport.ClassQuery, storageapi.MethodQuery, request, header.Timeout, func(reply []byte, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if current.held = append(current.held, outcome{call, reply, err}); current.isReleased || len(current.held) == header.CallCount {
			s.releaseRound(header.RoundID, current)
		}
	})
}

func (s *service) ensureRound(id uint64) *round {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rounds[id] == nil {
		created := new(round)
		s.rounds[id], created.expiry = created, time.AfterFunc(maxHoldTime, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.releaseRound(id, created)
		})
	}
	return s.rounds[id]
}

func (s *service) releaseRound(id uint64, current *round) {
	current.expiry.Stop()
	delete(s.rounds, id)
	for _, held := range current.held {
		if held.err != nil {
			held.call.ReplyError(held.err)
		} else {
			held.call.Reply(held.reply)
			transport.Release(held.reply)
		}
	}
	current.held, current.isReleased = nil, true
}
