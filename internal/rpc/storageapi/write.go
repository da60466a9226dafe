package storageapi

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// MaxWriteDelay is how long a WriteRequest may have been queued, beyond the network's latency, when its
// ops are stamped. A node refuses an older one, and a router waits longer before it gives up on a
// silent node. That limits the delay of an abandoned write that has no ExpiresAt.
const MaxWriteDelay = 400 * time.Millisecond

// WriteRequest asks a node to be the origin of some ops. It stamps them in order.
type WriteRequest struct {
	// TimeLeft is how long the node may wait for a second log before it replies.
	TimeLeft time.Duration
	// IsInRound is set if the request waited for a round, in which those of other routers are likely to arrive too.
	IsInRound bool
	// After is a lower bound (exclusive) on the ops' timestamps.
	After hlc.Timestamp
	Ops   [][]byte // Encoded operation.Op values.
	// ExpiresAt, if not 0, is the Unix millisecond before which the ops must be stamped.
	ExpiresAt int64
	// SentAfter, if not 0, says that the client sent the ops after this time, and may have abandoned them.
	SentAfter hlc.Timestamp
}

// Flags in the encoded TimeLeft.
const (
	reportsHiddenFlag = 1 // Always set, because a node of 0.3.0 omits WriteReply.Hidden without it.
	hasExpiryFlag     = 2 // ExpiresAt follows the ops.
	isInRoundFlag     = 4
	isLateFlag        = 8 // SentAfter comes last.
)

// AppendTo encodes the request.
func (r *WriteRequest) AppendTo(buffer []byte) []byte {
	timeLeft := r.TimeLeft&^(hasExpiryFlag|isInRoundFlag|isLateFlag) | reportsHiddenFlag
	if r.SentAfter != 0 {
		timeLeft |= isLateFlag
	}
	if r.IsInRound {
		timeLeft |= isInRoundFlag
	}
	if r.ExpiresAt != 0 {
		timeLeft |= hasExpiryFlag
	}
	buffer = codec.AppendUvarint(codec.AppendUint64(codec.AppendVarint(buffer, timeLeft), r.After), len(r.Ops))
	for _, op := range r.Ops {
		buffer = codec.AppendRaw(codec.AppendUvarint(buffer, len(op)), op)
	}
	if r.ExpiresAt != 0 {
		buffer = codec.AppendVarint(buffer, r.ExpiresAt)
	}
	if r.SentAfter != 0 {
		buffer = codec.AppendUint64(buffer, r.SentAfter)
	}
	return buffer
}

// Decode replaces the request with the encoded one.
func (r *WriteRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.read(reader)
	return reader.Finish()
}

func (r *WriteRequest) read(reader *codec.Reader) {
	r.TimeLeft, r.After, r.Ops = time.Duration(reader.Varint()), hlc.Timestamp(reader.Uint64()), r.Ops[:0]
	r.TimeLeft &^= reportsHiddenFlag
	r.TimeLeft, r.IsInRound = r.TimeLeft&^isInRoundFlag, r.TimeLeft&isInRoundFlag != 0
	for range reader.Count(1) {
		r.Ops = append(r.Ops, reader.Bytes())
	}
	r.ExpiresAt, r.SentAfter = 0, 0
	if r.TimeLeft&hasExpiryFlag != 0 {
		r.TimeLeft, r.ExpiresAt = r.TimeLeft&^hasExpiryFlag, reader.Varint()
	}
	if r.TimeLeft&isLateFlag != 0 {
		r.TimeLeft, r.SentAfter = r.TimeLeft&^isLateFlag, hlc.Timestamp(reader.Uint64())
	}
}

// WriteFailure describes an op that was not acknowledged.
type WriteFailure struct {
	Index int // In WriteRequest.Ops.
	// Unknown is set if the op may be in a log. Otherwise it was refused and never takes effect.
	Unknown bool
	Code    api.Code
}

// WriteReply acknowledges every op that is not in Failures.
type WriteReply struct {
	// Timestamp is at least the timestamp of every op that was logged, now or as an earlier copy.
	Timestamp hlc.Timestamp
	Failures  []WriteFailure
	// Hidden lists ops on purged and deleted entities, by their index in WriteRequest.Ops. It may include failed ops.
	Hidden []api.HiddenOp
	// ViewerCopy is ViewerCopyUnaffected for an eventual write, and below op format 4.
	ViewerCopy ViewerCopyState
	// LayoutEpoch is the highest shardmap.Replicas.Epoch that the origin knows for the ops' shards. It is 0 for an eventual write, and below op format 4.
	LayoutEpoch uint64
}

// IsTokenPending reports whether the origin refused ops because its time has yet to reach after, the token of the request.
func (r *WriteReply) IsTokenPending(after hlc.Timestamp) bool {
	return r.Timestamp != 0 && r.Timestamp < after && slices.ContainsFunc(r.Failures, func(failure WriteFailure) bool { return failure.Code == api.CodeNotReady })
}

// These mark an encoded element of Hidden, ViewerCopy and LayoutEpoch, where one of Failures has 0 or 1 for Unknown.
const (
	hiddenOpKind    = 2
	viewerCopyKind  = 3
	layoutEpochKind = 4
)

// AppendTo encodes the reply.
func (r *WriteReply) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(buffer, r.Timestamp), len(r.Failures)+len(r.Hidden)+min(int(r.ViewerCopy), 1)+int(min(r.LayoutEpoch, 1)))
	if r.LayoutEpoch != 0 {
		buffer = append(codec.AppendUvarint(buffer, r.LayoutEpoch), layoutEpochKind, 0)
	}
	if r.ViewerCopy != ViewerCopyUnaffected {
		buffer = append(buffer, byte(r.ViewerCopy), viewerCopyKind, 0)
	}
	for _, failure := range r.Failures {
		buffer = codec.AppendBytes(codec.AppendBool(codec.AppendUvarint(buffer, failure.Index), failure.Unknown), failure.Code)
	}
	for _, op := range r.Hidden {
		buffer = codec.AppendBytes(append(codec.AppendUvarint(buffer, op.Index), hiddenOpKind), op.Entity)
	}
	return buffer
}

// Decode replaces the reply with the encoded one.
func (r *WriteReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.read(reader)
	return reader.Finish()
}

func (r *WriteReply) read(reader *codec.Reader) {
	r.Timestamp, r.Failures, r.Hidden = hlc.Timestamp(reader.Uint64()), r.Failures[:0], r.Hidden[:0]
	r.ViewerCopy, r.LayoutEpoch = ViewerCopyUnaffected, 0
	for range reader.Count(3) {
		index, kind, text := reader.Bounded(math.MaxInt32), reader.Bounded(layoutEpochKind), reader.Text()
		switch kind {
		case hiddenOpKind:
			r.Hidden = append(r.Hidden, api.HiddenOp{Index: index, Entity: api.EntityState(text)})
		case layoutEpochKind:
			r.LayoutEpoch = uint64(index)
		case viewerCopyKind:
			r.ViewerCopy = ViewerCopyState(min(index, int(ViewerCopyUnconfirmed)))
		default:
			r.Failures = append(r.Failures, WriteFailure{Index: index, Unknown: kind != 0, Code: api.Code(text)})
		}
	}
}
