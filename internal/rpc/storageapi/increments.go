package storageapi

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// MethodIncrements takes an IncrementsRequest and returns an IncrementsReply.
const MethodIncrements = 20

// IncrementsRequest asks for the counters of some entities whose increments do not sum to 0.
type IncrementsRequest struct {
	Collection schema.CollectionID
	IDs        [][]byte
	// HasClearedVersion is unset only by a router of 0.3.0 whose catalog is below op format 3.
	HasClearedVersion bool
	ClearedVersion    uint64 // Of the collection.
}

// AppendTo encodes the request.
func (r *IncrementsRequest) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Collection), len(r.IDs))
	for _, id := range r.IDs {
		buffer = codec.AppendBytes(buffer, id)
	}
	if r.HasClearedVersion {
		buffer = codec.AppendUvarint(buffer, r.ClearedVersion)
	}
	return buffer
}

// Decode replaces the request with the encoded one.
func (r *IncrementsRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Collection, r.IDs = schema.CollectionID(reader.Bounded(schema.MaxCollections-1)), r.IDs[:0]
	for range reader.Count(1) {
		r.IDs = append(r.IDs, reader.Bytes())
	}
	if r.HasClearedVersion, r.ClearedVersion = reader.Len() > 0, 0; r.HasClearedVersion {
		r.ClearedVersion = reader.Uvarint()
	}
	return reader.Finish()
}

// IncrementedCounter is one counter of an IncrementsReply.
type IncrementedCounter struct {
	Index               int // In IncrementsRequest.IDs.
	Field               schema.FieldID
	Initial, Increments int64
}

// IncrementsReply answers for the requested entities of the shards in Serving.
type IncrementsReply struct {
	Serving  shard.Set
	Counters []IncrementedCounter
	// HasLag is the request's HasClearedVersion. Counters then also has those without increments.
	HasLag bool
	MaxLag time.Duration // The reply includes every write that was acknowledged this long before the call.
}

// AppendTo encodes the reply.
func (r *IncrementsReply) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(r.Serving.AppendTo(buffer), len(r.Counters))
	for _, counter := range r.Counters {
		buffer = append(codec.AppendUvarint(buffer, counter.Index), byte(counter.Field))
		buffer = codec.AppendVarint(codec.AppendVarint(buffer, counter.Initial), counter.Increments)
	}
	if r.HasLag {
		buffer = codec.AppendVarint(buffer, r.MaxLag)
	}
	return buffer
}

// Decode replaces the reply with the encoded one.
func (r *IncrementsReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Serving, r.Counters = shard.ReadSet(reader), r.Counters[:0]
	for range reader.Count(4) {
		r.Counters = append(r.Counters, IncrementedCounter{reader.Bounded(math.MaxInt32), schema.FieldID(reader.Byte()), reader.Varint(), reader.Varint()})
	}
	if r.HasLag, r.MaxLag = reader.Len() > 0, 0; r.HasLag {
		r.MaxLag = time.Duration(reader.Varint())
	}
	return reader.Finish()
}
