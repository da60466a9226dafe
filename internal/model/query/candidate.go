package query

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Projection makes a search return each hit as a Candidate in Hit.JSON. A rerank reads the values of hundreds of hits and
// returns few of them, so the router renders those. Merges and relays pass candidates on as they do rendered hits.
// A plan with a projection has no Caps. The zero value means rendered hits.
type Projection struct {
	IsSet       bool
	ValueFields []schema.FieldID // The keyword fields of the diversity rules.
}

func (p *Plan) appendProjection(buffer []byte) []byte {
	buffer = AppendIndexes(buffer, p.Projection.ValueFields)
	for index := range p.Sources {
		buffer = codec.AppendUvarint(buffer, p.Sources[index].RerankGroup)
	}
	return buffer
}

func (p *Plan) readProjection(reader *codec.Reader) {
	p.Projection = Projection{IsSet: true, ValueFields: ReadIndexes(reader, p.Projection.ValueFields)}
	for index := range p.Sources {
		p.Sources[index].RerankGroup = reader.Bounded(api.MaxConditions)
	}
}

// Candidate is a hit that is not rendered yet. Its parts are, with little-endian numbers:
//
//	1 byte    1 if the entity is deleted
//	2 bytes   the Source.RerankGroup of its source
//	2 bytes   the length of the name of its source
//	8 bytes   its usual score
//	2 bytes   the number of words
//	8 bytes   its cosine, or 0
//	8 bytes   for each word of the entity's row
//	8 bytes   for each of Projection.ValueFields: the key of the value, or 0 if that is absent
//	the name of its source, and then its entity.Template without padding
type Candidate []byte

const candidateHeaderBytes = 23

// AppendCandidate appends a Candidate up to its template. source may be the zero value.
func AppendCandidate(buffer []byte, score float64, words, valueKeys []uint64, source *Source) []byte {
	buffer = binary.LittleEndian.AppendUint16(append(buffer, 0), uint16(source.RerankGroup))
	buffer = codec.AppendFloat64(binary.LittleEndian.AppendUint16(buffer, uint16(len(source.Name))), score)
	buffer = codec.AppendFloat64(binary.LittleEndian.AppendUint16(buffer, uint16(len(words))), 0)
	for _, numbers := range [...][]uint64{words, valueKeys} {
		for _, number := range numbers {
			buffer = codec.AppendUint64(buffer, number)
		}
	}
	return append(buffer, source.Name...)
}

// IsValid reports whether the other methods may be called, for a projection with valueCount ValueFields.
func (c Candidate) IsValid(valueCount int) bool {
	return len(c) >= candidateHeaderBytes && len(c) >= c.findValueKey(valueCount)+c.measureName()
}

func (c Candidate) findValueKey(index int) int {
	return candidateHeaderBytes + 8*(c.countWords()+index)
}
func (c Candidate) countWords() int  { return int(binary.LittleEndian.Uint16(c[13:])) }
func (c Candidate) measureName() int { return int(binary.LittleEndian.Uint16(c[3:])) }

// MarkDeleted records that the entity is deleted.
func (c Candidate) MarkDeleted() { c[0] = 1 }

// IsDeleted reports whether the entity is deleted.
func (c Candidate) IsDeleted() bool { return c[0] != 0 }

// Group returns the RerankGroup of the source that the candidate belongs to.
func (c Candidate) Group() int { return int(binary.LittleEndian.Uint16(c[1:])) }

// Score returns the usual score, which the Hit of a Draw lacks.
func (c Candidate) Score() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(c[5:])) }

// Cosine returns that of the plan's Similarity, or 0.
func (c Candidate) Cosine() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(c[15:])) }

// SetCosine sets the result of Cosine.
func (c Candidate) SetCosine(cosine float64) {
	binary.LittleEndian.PutUint64(c[15:], math.Float64bits(cosine))
}

// Word returns a word of the row. That of a field that the node does not know yet is 0, the initial value.
func (c Candidate) Word(position int) uint64 {
	if position >= c.countWords() {
		return 0
	}
	return binary.LittleEndian.Uint64(c[candidateHeaderBytes+8*position:])
}

// ValueKey returns the key of the value of Projection.ValueFields[index], or 0 if that is absent.
func (c Candidate) ValueKey(index int) uint64 {
	return binary.LittleEndian.Uint64(c[c.findValueKey(index):])
}

// SplitText returns the name of the source and the template.
func (c Candidate) SplitText(valueCount int) (sourceName, template []byte) {
	text := c[c.findValueKey(valueCount):]
	return text[:c.measureName()], text[c.measureName():]
}
