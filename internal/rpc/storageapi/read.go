package storageapi

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// ViewerLookup names the sets of one entity. The list at index i comes from Fields[i].
type ViewerLookup struct {
	Collection schema.CollectionID
	ID         []byte // Empty means no lookup.
	Fields     []schema.FieldID
}

// QueryRequest asks one node for the top hits of some of its shards.
type QueryRequest struct {
	TimeLeft     time.Duration
	ExcludeStale bool
	QueryID      uint64 // Random, and the same in all calls of one query.
	IsHedge      bool
	// Scope travels without MaxBytes, Deadline and Yield. For a lookup, its Shards include the viewer's.
	Scope query.Scope
	// Viewer makes the node read the lists, search with them instead of Scope.ViewerLists, and
	// return them. If it cannot read the viewer's shard, it returns only its coverage.
	Viewer ViewerLookup
	Plan   []byte // An encoded query.Plan.
}

// AppendTo encodes the request.
func (r *QueryRequest) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendVarint(buffer, r.TimeLeft), r.ExcludeStale)
	buffer = codec.AppendBool(codec.AppendUint64(buffer, r.QueryID), r.IsHedge)
	buffer = codec.AppendUvarint(r.Scope.Shards.AppendTo(buffer), r.Scope.Limit)
	buffer = appendLists(appendMinScores(buffer, &r.Scope), r.Scope.ViewerLists)
	buffer = codec.AppendBytes(append(buffer, byte(r.Viewer.Collection)), r.Viewer.ID)
	return codec.AppendBytes(query.AppendIndexes(buffer, r.Viewer.Fields), r.Plan)
}

// Decode replaces the request with the encoded one.
func (r *QueryRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.TimeLeft, r.ExcludeStale = time.Duration(reader.Varint()), reader.Bool()
	r.QueryID, r.IsHedge = reader.Uint64(), reader.Bool()
	r.Scope.Shards, r.Scope.Limit = shard.ReadSet(reader), reader.Bounded(math.MaxUint16)
	readMinScores(reader, &r.Scope)
	r.Scope.ViewerLists = readLists(reader, r.Scope.ViewerLists)
	r.Viewer.Collection, r.Viewer.ID = schema.CollectionID(reader.Byte()), reader.Bytes()
	r.Viewer.Fields = query.ReadIndexes(reader, r.Viewer.Fields)
	r.Plan = reader.Bytes()
	return reader.Finish()
}

// The flags before the minimum scores of a QueryRequest.
const (
	flagMinScore = 1 << iota
	flagGroupMinScores
)

func appendMinScores(buffer []byte, scope *query.Scope) []byte {
	flags := byte(0)
	if scope.HasMinScore {
		flags = flagMinScore
	}
	if len(scope.GroupMinScores) == 0 {
		return codec.AppendFloat64(append(buffer, flags), scope.MinScore)
	}
	buffer = codec.AppendUvarint(codec.AppendFloat64(append(buffer, flags|flagGroupMinScores), scope.MinScore), len(scope.GroupMinScores))
	for _, score := range scope.GroupMinScores {
		buffer = codec.AppendFloat64(buffer, score)
	}
	return buffer
}

func readMinScores(reader *codec.Reader, scope *query.Scope) {
	flags := reader.Byte()
	scope.HasMinScore, scope.MinScore, scope.GroupMinScores = flags&flagMinScore != 0, reader.Float64(), scope.GroupMinScores[:0]
	if flags&flagGroupMinScores != 0 {
		for range reader.Count(8) {
			scope.GroupMinScores = append(scope.GroupMinScores, reader.Float64())
		}
	}
}

// QueryReply holds the exact top hits of the shards that SelectReadable returns for Coverage.
type QueryReply struct {
	Refusal Refusal
	// Coverage is restricted to the requested shards. It is empty after a refusal.
	Coverage        stream.Coverage
	ViewerLists     []query.KeyList // The result of the lookup.
	IsViewerUnknown bool            // The lookup found no viewer, and ViewerLists is empty.
	Hits            query.Hits
	// QueueTime is how long the request waited on the node before ExecutionTime began.
	QueueTime, ExecutionTime time.Duration
	// YieldTime is the part of ExecutionTime in which a long search waited for others. It is 0 below op format 4.
	YieldTime time.Duration
	// RetentionChangedAt is that of the collection in the node's catalog. It is 0 without retention.
	RetentionChangedAt int64
	Drawn              DrawnHits
}

// DrawnHits is the result of the query.Draw of a lookup. Its coverage is not restricted to the requested shards, and is empty without a draw.
type DrawnHits struct {
	Coverage stream.Coverage
	Hits     query.Hits
}

// unknownViewerLists is the encoding of IsViewerUnknown. No list of a viewer repeats a key.
var unknownViewerLists = []query.KeyList{make(query.KeyList, 16)}

// AppendTo encodes the reply.
func (r *QueryReply) AppendTo(buffer []byte) []byte {
	lists := r.ViewerLists
	if r.IsViewerUnknown {
		lists = unknownViewerLists
	}
	buffer = appendLists(appendCoverage(append(buffer, byte(r.Refusal)), &r.Coverage), lists)
	buffer = appendHits(codec.AppendVarint(codec.AppendVarint(buffer, r.QueueTime), r.ExecutionTime), &r.Hits)
	hasDraw := !r.Drawn.Coverage.Serving.IsEmpty()
	hasExtension := hasDraw || r.Hits.IsApproximate || len(r.Hits.Report) > 0
	if r.RetentionChangedAt != 0 || r.YieldTime != 0 || hasExtension {
		buffer = codec.AppendVarint(buffer, r.RetentionChangedAt)
	}
	if r.YieldTime != 0 || hasExtension {
		buffer = codec.AppendVarint(buffer, r.YieldTime)
	}
	if hasDraw {
		buffer = appendHits(appendCoverage(append(buffer, extensionDrawn), &r.Drawn.Coverage), &r.Drawn.Hits)
	}
	if r.Hits.IsApproximate {
		buffer = append(buffer, extensionApproximate)
	}
	if len(r.Hits.Report) > 0 {
		buffer = codec.AppendBytes(append(buffer, extensionReport), r.Hits.Report)
	}
	return buffer
}

// A reply ends with the extensions that it needs, each after its tag. Only a plan of op format 4 gives rise to one.
const (
	extensionDrawn = 1 + iota
	extensionApproximate
	extensionReport
)

func (r *QueryReply) readExtensions(reader *codec.Reader) {
	for reader.Len() > 0 {
		switch tag := reader.Byte(); tag {
		case extensionDrawn:
			r.Drawn = DrawnHits{readCoverage(reader), readHits(reader)}
		case extensionApproximate:
			r.Hits.IsApproximate = true
		case extensionReport:
			r.Hits.Report = reader.Bytes()
		default:
			reader.Failf("reply extension %d is unknown", tag)
		}
	}
}

func appendHits(buffer []byte, hits *query.Hits) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, hits.Candidates), hits.Count)
	return codec.AppendRaw(codec.AppendUvarint(buffer, len(hits.Data)), hits.Data)
}

func readHits(reader *codec.Reader) query.Hits {
	return query.Hits{Candidates: reader.Bounded(math.MaxInt), Count: reader.Count(10), Data: reader.Bytes()}
}

// Decode replaces the reply with the encoded one.
func (r *QueryReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Refusal, r.Coverage = Refusal(reader.Bounded(int(RefusalTooLarge))), readCoverage(reader)
	r.ViewerLists = readLists(reader, r.ViewerLists)
	r.IsViewerUnknown = len(r.ViewerLists) == 1 && string(r.ViewerLists[0]) == string(unknownViewerLists[0])
	if r.IsViewerUnknown {
		r.ViewerLists = r.ViewerLists[:0]
	}
	r.QueueTime, r.ExecutionTime = time.Duration(reader.Varint()), time.Duration(reader.Varint())
	r.Hits, r.RetentionChangedAt, r.YieldTime, r.Drawn = readHits(reader), 0, 0, DrawnHits{}
	if reader.Len() > 0 {
		r.RetentionChangedAt = reader.Varint()
	}
	if reader.Len() > 0 {
		r.YieldTime = time.Duration(reader.Varint())
	}
	r.readExtensions(reader)
	return reader.Finish()
}

func appendLists(buffer []byte, lists []query.KeyList) []byte {
	buffer = codec.AppendUvarint(buffer, len(lists))
	for _, list := range lists {
		buffer = codec.AppendRaw(codec.AppendUvarint(buffer, len(list)), list)
	}
	return buffer
}

func readLists(reader *codec.Reader, lists []query.KeyList) []query.KeyList {
	lists = lists[:0]
	for range reader.Bounded(schema.MaxFields) {
		lists = append(lists, query.ReadKeyList(reader))
	}
	return lists
}

// EntityRequest asks for one entity. If it is found, the reply has one hit, whose JSON is the object
// of its fields, followed by query.DeletedMember if it is deleted.
type EntityRequest struct {
	TimeLeft time.Duration
	query.EntityRead
}

// AppendTo encodes the request.
func (r *EntityRequest) AppendTo(buffer []byte) []byte {
	return r.EntityRead.AppendTo(codec.AppendVarint(buffer, r.TimeLeft))
}

// Decode replaces the request with the encoded one.
func (r *EntityRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.TimeLeft, r.EntityRead = time.Duration(reader.Varint()), query.ReadEntityRead(reader)
	return reader.Finish()
}
