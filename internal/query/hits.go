package query

import (
	"bytes"
	"cmp"

	"github.com/feeddb/feeddb/internal/codec"
)

// Hit is one result.
type Hit struct {
	Score float64
	ID    []byte
	// JSON is the hit as it appears in the answer: {"id":…,"shard":…,"score":…,"fields":{…}}.
	// The storage node renders it, so that the router only copies it.
	JSON []byte
}

// Compare orders hits as an answer does: by descending score, then by ascending id.
func (h *Hit) Compare(other *Hit) int {
	if h.Score != other.Score {
		return cmp.Compare(other.Score, h.Score)
	}
	return bytes.Compare(h.ID, other.ID)
}

// Hits is an encoded sequence of hits in the order of Hit.Compare.
type Hits struct {
	Count int
	Data  []byte
	// Candidates counts the entities that the search examined.
	Candidates int
}

// Reset empties the sequence and keeps its memory.
func (h *Hits) Reset() { *h = Hits{Data: h.Data[:0]} }

// Append copies hit to the end of the sequence.
func (h *Hits) Append(hit Hit) {
	h.Count++
	h.Data = codec.AppendBytes(codec.AppendBytes(codec.AppendFloat64(h.Data, hit.Score), hit.ID), hit.JSON)
}

// Decode appends the hits, which alias Data, to hits.
func (h *Hits) Decode(hits []Hit) ([]Hit, error) {
	reader := codec.NewReader(h.Data)
	for range h.Count {
		hits = append(hits, Hit{Score: reader.Float64(), ID: reader.Bytes(), JSON: reader.Bytes()})
	}
	return hits, reader.Finish()
}
