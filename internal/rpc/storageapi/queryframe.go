package storageapi

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// MethodQueryFrame takes a QueryFrame, and is answered in parts that hold one FrameAnswer for each of its queries. It needs op format 4.
const MethodQueryFrame = 22

// MaxFrameAnswerBytes bounds the lists and hits of a reply within a frame.
const MaxFrameAnswerBytes = 512 << 10

// QueryFrame carries the queries of one batch to one node. All that depends on the node or on the time of sending
// is in the header, so a query is encoded once, when it arrives, and the same bytes go to every node.
type QueryFrame struct {
	QueryFrameHeader
	Queries []FramedQuery
}

// QueryFrameHeader completes the requests of a QueryFrame.
type QueryFrameHeader struct {
	Shards        shard.Set     // Those of a request that names none.
	Delay         time.Duration // It is subtracted from each request's TimeLeft.
	HasFullLimits bool          // Each request's limit is its FullLimit.
}

// FramedQuery is one query of a QueryFrame.
type FramedQuery struct {
	FullLimit int
	Request   []byte // An encoded QueryRequest.
}

// AppendTo encodes the header. The frame's encoded queries follow it.
func (h *QueryFrameHeader) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendVarint(h.Shards.AppendTo(buffer), h.Delay), h.HasFullLimits)
}

// CompleteRequest turns the decoded Request of framed into the one that a call of MethodQuery would carry.
func (h *QueryFrameHeader) CompleteRequest(request *QueryRequest, framed *FramedQuery) {
	request.TimeLeft -= h.Delay
	if request.Scope.Shards.IsEmpty() {
		request.Scope.Shards = h.Shards
	}
	if h.HasFullLimits {
		request.Scope.Limit = framed.FullLimit
	}
}

// AppendTo encodes the query.
func (q *FramedQuery) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(buffer, q.FullLimit), q.Request)
}

// AppendTo encodes the frame.
func (f *QueryFrame) AppendTo(buffer []byte) []byte {
	buffer = f.QueryFrameHeader.AppendTo(buffer)
	for index := range f.Queries {
		buffer = f.Queries[index].AppendTo(buffer)
	}
	return buffer
}

// Decode replaces the frame with the encoded one, which has at least one query.
func (f *QueryFrame) Decode(data []byte) error {
	reader := codec.NewReader(data)
	f.Shards, f.Delay, f.HasFullLimits, f.Queries = shard.ReadSet(reader), time.Duration(reader.Varint()), reader.Bool(), f.Queries[:0]
	for hasMore := true; hasMore; hasMore = reader.Err() == nil && reader.Len() > 0 {
		f.Queries = append(f.Queries, FramedQuery{FullLimit: reader.Bounded(math.MaxUint16), Request: reader.Bytes()})
	}
	return reader.Finish()
}

// AnswerKind says which field of a FrameAnswer is valid.
type AnswerKind uint8

// The kinds of a FrameAnswer.
const (
	AnswerEmpty    AnswerKind = iota // Empty.
	AnswerReply                      // Reply.
	AnswerTooLarge                   // Neither. The reply exceeds MaxFrameAnswerBytes, so the query needs a call of MethodQuery.
	answerKindCount
)

// FrameAnswer answers the query at Index of a QueryFrame.
type FrameAnswer struct {
	Index int
	Kind  AnswerKind
	Empty EmptyReply
	Reply []byte // An encoded QueryReply.
}

// EmptyReply stands for the usual reply to a scattered search: it has no hit, and every shard of the frame's header is served and current.
type EmptyReply struct {
	MaxLag, QueueTime, ExecutionTime time.Duration
	CandidateCount                   int
	RetentionChangedAt               int64
}

// Expand replaces reply with the one that r stands for in a frame for shards.
func (r *EmptyReply) Expand(reply *QueryReply, shards *shard.Set) {
	*reply = QueryReply{
		Coverage: stream.Coverage{Serving: *shards, MaxLag: r.MaxLag}, ViewerLists: reply.ViewerLists[:0], Hits: query.Hits{Candidates: r.CandidateCount},
		QueueTime: r.QueueTime, ExecutionTime: r.ExecutionTime, RetentionChangedAt: r.RetentionChangedAt,
	}
}

// IsComplete reports whether the reply serves all of shards, and none of them is stale.
func (r *QueryReply) IsComplete(shards *shard.Set) bool {
	return r.Refusal == RefusalNone && r.Coverage.Serving == *shards && r.Coverage.Stale.IsEmpty()
}

// MeasurePayload returns the bytes of the reply's lists and hits.
func (r *QueryReply) MeasurePayload() (sizeBytes int) {
	for _, list := range r.ViewerLists {
		sizeBytes += len(list)
	}
	return sizeBytes + len(r.Hits.Data) + len(r.Hits.Report) + len(r.Drawn.Hits.Data)
}

// IsPlain reports whether the reply is an EmptyReply for shards, apart from the Count and Data of its hits.
func (r *QueryReply) IsPlain(shards *shard.Set) bool {
	hasViewer := len(r.ViewerLists) > 0 || r.IsViewerUnknown || !r.Drawn.Coverage.Serving.IsEmpty()
	hasRemarks := len(r.Hits.Report) > 0 || r.Hits.IsApproximate || r.YieldTime != 0
	hasDetails := hasViewer || hasRemarks
	return !hasDetails && r.IsComplete(shards)
}

// Summarize returns the values of a plain reply other than its hits.
func (r *QueryReply) Summarize() EmptyReply {
	return EmptyReply{r.Coverage.MaxLag, r.QueueTime, r.ExecutionTime, r.Hits.Candidates, r.RetentionChangedAt}
}

func appendAnswerHeader(buffer []byte, index int, kind AnswerKind) []byte {
	return codec.AppendUvarint(buffer, index*int(answerKindCount)+int(kind))
}

// AppendTooLargeAnswer encodes an answer of kind AnswerTooLarge.
func AppendTooLargeAnswer(buffer []byte, index int) []byte {
	return appendAnswerHeader(buffer, index, AnswerTooLarge)
}

// AppendAnswer encodes reply as the answer to the query at index of the frame.
func (h *QueryFrameHeader) AppendAnswer(buffer []byte, index int, reply *QueryReply) []byte {
	switch {
	case reply.Hits.Count == 0 && reply.IsPlain(&h.Shards):
		buffer = codec.AppendVarint(appendAnswerHeader(buffer, index, AnswerEmpty), reply.Coverage.MaxLag)
		buffer = codec.AppendVarint(codec.AppendVarint(buffer, reply.QueueTime), reply.ExecutionTime)
		return codec.AppendVarint(codec.AppendUvarint(buffer, reply.Hits.Candidates), reply.RetentionChangedAt)
	case reply.MeasurePayload() > MaxFrameAnswerBytes:
		return AppendTooLargeAnswer(buffer, index)
	}
	buffer = binary.LittleEndian.AppendUint32(appendAnswerHeader(buffer, index, AnswerReply), 0)
	start := len(buffer)
	buffer = reply.AppendTo(buffer)
	binary.LittleEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

// ReadFrameAnswer decodes the next answer of a part.
func ReadFrameAnswer(reader *codec.Reader) (answer FrameAnswer) {
	header := reader.Bounded(math.MaxInt32)
	answer.Index, answer.Kind = header/int(answerKindCount), AnswerKind(header%int(answerKindCount))
	switch answer.Kind {
	case AnswerEmpty:
		answer.Empty = EmptyReply{
			MaxLag: time.Duration(reader.Varint()), QueueTime: time.Duration(reader.Varint()), ExecutionTime: time.Duration(reader.Varint()),
			CandidateCount: reader.Bounded(math.MaxInt), RetentionChangedAt: reader.Varint(),
		}
	case AnswerReply:
		if size := reader.Raw(4); size != nil {
			answer.Reply = reader.Raw(int(binary.LittleEndian.Uint32(size)))
		}
	}
	return answer
}
