package storageapi

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// MethodExport takes an ExportRequest and returns an ExportReply. A node that does not serve the shard replies with an error.
const MethodExport = 24

// ExportRequest asks for the page of a collection that starts at Position.
type ExportRequest struct {
	Collection     schema.CollectionID
	ClearedVersion uint64 // Of the collection.
	ExcludeStale   bool
	Position       query.ExportPosition
}

// AppendTo encodes the request.
func (r *ExportRequest) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Collection), r.ClearedVersion)
	return r.Position.AppendTo(codec.AppendBool(buffer, r.ExcludeStale))
}

// Decode replaces the request with the encoded one.
func (r *ExportRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Collection, r.ClearedVersion, r.ExcludeStale = schema.CollectionID(reader.Bounded(schema.MaxCollections-1)), reader.Uvarint(), reader.Bool()
	r.Position = query.ReadExportPosition(reader)
	return reader.Finish()
}

// ExportReply is one page of one shard.
type ExportReply struct {
	IsStale bool // With ExcludeStale, the reply then has nothing else.
	Next    query.ExportPosition
	Lines   []byte // JSON Lines. The last is incomplete if Next.IsInSet.
}

// AppendTo encodes the reply.
func (r *ExportReply) AppendTo(buffer []byte) []byte {
	buffer = r.Next.AppendTo(codec.AppendBool(buffer, r.IsStale))
	return codec.AppendRaw(codec.AppendUvarint(buffer, len(r.Lines)), r.Lines)
}

// Decode replaces the reply with the encoded one.
func (r *ExportReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.IsStale, r.Next, r.Lines = reader.Bool(), query.ReadExportPosition(reader), reader.Bytes()
	return reader.Finish()
}
