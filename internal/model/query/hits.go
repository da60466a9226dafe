package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/feeddb/feeddb/internal/base/codec"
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

// Precedes is an inlinable form of Compare(other) < 0.
func (h *Hit) Precedes(other *Hit) bool {
	return h.Score > other.Score || (h.Score == other.Score && string(h.ID) < string(other.ID))
}

// hitHeaderBytes covers the score and the lengths of the id and of the JSON.
const hitHeaderBytes = 8 + 2 + 4

// Hits is an encoded sequence of hits in the order of Hit.Compare.
type Hits struct {
	Count int
	Data  []byte
	// Candidates counts the entities that the search examined.
	Candidates int
	// Report holds the tallies of a plan with Counting, or the verdicts of one with a Diagnosis.
	Report []byte
	// IsApproximate is set if a search with a Similarity has ended before it could prove that no better hit exists.
	IsApproximate bool
	// Tail is set by a search with Scope.HasTailBound. It is not encoded.
	Tail TailEstimate
}

// Reset empties the sequence and keeps its memory.
func (h *Hits) Reset() { *h = Hits{Data: h.Data[:0], Report: h.Report[:0]} }

// Append copies hit to the end of the sequence.
func (h *Hits) Append(hit Hit) {
	start := h.BeginHit(hit.Score, hit.ID)
	h.Data = codec.AppendRaw(h.Data, hit.JSON)
	h.EndHit(start)
}

// BeginHit starts a hit at the returned offset. The caller appends its JSON to Data, and then calls EndHit.
func (h *Hits) BeginHit(score float64, id []byte) (start int) {
	start = len(h.Data)
	data := binary.LittleEndian.AppendUint64(codec.Grow(h.Data, hitHeaderBytes+len(id)), math.Float64bits(score))
	h.Data = append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(data, uint16(len(id))), 0), id...)
	return start
}

// EndHit completes the hit for which BeginHit returned start.
func (h *Hits) EndHit(start int) {
	encoded := h.Data[start:]
	binary.LittleEndian.PutUint32(encoded[10:], uint32(len(encoded)-hitHeaderBytes-int(binary.LittleEndian.Uint16(encoded[8:]))))
	h.Count++
}

// Decode appends the hits, which alias Data, to hits.
func (h *Hits) Decode(hits []Hit) ([]Hit, error) {
	cursor := h.NewCursor()
	for cursor.Next() {
		hits = append(hits, cursor.Hit)
	}
	if cursor.IsMalformed() {
		return hits, fmt.Errorf("%d bytes do not encode %d hits", len(h.Data), h.Count)
	}
	return hits, nil
}

// HitCursor decodes hits one at a time, so that a merge touches only those that it takes.
type HitCursor struct {
	Hit            // The current hit, which aliases Hits.Data.
	remaining      []byte
	remainingCount int
}

// NewCursor returns a cursor before the first hit.
func (h *Hits) NewCursor() HitCursor { return HitCursor{remaining: h.Data, remainingCount: h.Count} }

// Next moves to the next hit. It returns false, and stays, at the end or at malformed data.
func (c *HitCursor) Next() bool {
	data := c.remaining
	if len(data) < hitHeaderBytes {
		return false
	}
	idEnd := hitHeaderBytes + uint64(binary.LittleEndian.Uint16(data[8:]))
	end := idEnd + uint64(binary.LittleEndian.Uint32(data[10:]))
	if end > uint64(len(data)) {
		return false
	}
	c.Score, c.ID, c.JSON = math.Float64frombits(binary.LittleEndian.Uint64(data)), data[hitHeaderBytes:idEnd], data[idEnd:end]
	c.remaining, c.remainingCount = data[end:], c.remainingCount-1
	return true
}

// IsMalformed reports, after Next has returned false, whether the data disagrees with Hits.Count.
func (c *HitCursor) IsMalformed() bool { return c.remainingCount != 0 || len(c.remaining) > 0 }
