package entity

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Template is the JSON of a hit without its score and counters, which are the values that change
// in place, and without the text that all hits share. It is a sequence of fragments, each after its 32-bit length:
// the id, the text before the score, the text before each counter, and the remaining text. Padding follows.
type Template []byte

const (
	fragmentHeaderBytes = 4
	copyStepBytes       = 16
	maxNumberBytes      = 32 // Exceeds the length of the JSON of any float64 or int64.

	idPrefix, scorePrefix, fieldsPrefix = `{"id":`, `,"score":`, `,"fields":{`
)

// templateWriter appends fragments to buffer. The last one is open, and its text begins at start.
type templateWriter struct {
	buffer []byte
	start  int
}

func (w *templateWriter) beginFragment(text string) {
	w.start = len(w.buffer) + fragmentHeaderBytes
	w.buffer = append(binary.LittleEndian.AppendUint32(w.buffer, 0), text...)
}

func (w *templateWriter) endFragment() {
	binary.LittleEndian.PutUint32(w.buffer[w.start-fragmentHeaderBytes:], uint32(len(w.buffer)-w.start))
}

// AppendTemplate appends the Template of a hit with those of fields that the entity has.
func (l *Layout) AppendTemplate(buffer []byte, fields []schema.FieldID, row *Row, record Record) []byte {
	w, id := templateWriter{buffer: buffer}, record.ID()
	w.beginFragment("")
	w.buffer = append(w.buffer, id...)
	w.endFragment()
	w.beginFragment("")
	w.buffer = append(jsonformat.AppendString(w.buffer, id), `,"shard":`...)
	w.buffer = jsonformat.AppendInt(w.buffer, int64(shard.ForFingerprint(row.IDKey, l.hasher.ShardCount)))
	w.endFragment()
	w.beginFragment("")
	for _, id := range fields {
		switch field := &l.Fields[id]; {
		case field.Type == schema.TypeCounter:
			w.buffer = append(w.buffer, field.jsonKey...)
			w.endFragment()
			w.beginFragment(",")
		case field.IsFixedWidth():
			if row.Words[field.Position] != 0 {
				w.buffer = append(field.appendWordJSON(append(w.buffer, field.jsonKey...), row.Words), ',')
			}
		case field.Type != schema.TypeSet:
			if body, present := record.Body(field); present {
				w.buffer = append(field.appendBodyJSON(append(w.buffer, field.jsonKey...), body), ',')
			}
		}
	}
	w.buffer = bytes.TrimSuffix(w.buffer, []byte{','}) // The length of the open fragment is still 0.
	w.endFragment()
	// The last step of a fragment can end in the padding. At least a header follows every fragment but the last.
	paddingBytes := max(copyStepBytes-1-fragmentHeaderBytes, (w.start-len(w.buffer))&(copyStepBytes-1))
	return append(w.buffer, make([]byte, paddingBytes)...)
}

// MeasureBodies returns the size in record of the values of fields.
func (l *Layout) MeasureBodies(fields []schema.FieldID, record Record) (sizeBytes int) {
	for position, body := range record.values() {
		if position < len(l.recordFields) && slices.Contains(fields, l.recordFields[position].ID) {
			sizeBytes += len(body)
		}
	}
	return sizeBytes
}

// appendFragment appends the fragment at offset, and returns the offset of the next one. It copies whole
// chunks, which is several times faster than append for short texts. buffer has room for the last chunk.
func (t Template) appendFragment(buffer []byte, offset int) (appended []byte, next int) {
	type chunk = [copyStepBytes]byte
	length := int(binary.LittleEndian.Uint32(t[offset : offset+fragmentHeaderBytes]))
	source := unsafe.Pointer(&t[offset+fragmentHeaderBytes])
	destination := unsafe.Add(unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer))
	for copied := 0; copied < length; copied += copyStepBytes {
		*(*chunk)(unsafe.Add(destination, copied)) = *(*chunk)(unsafe.Add(source, copied))
	}
	return buffer[:len(buffer)+length], offset + fragmentHeaderBytes + length
}

// CounterFormat locates a counter in a row, and says how a hit shows it.
type CounterFormat struct {
	position  int
	isDecayed bool
	factor    decay.Factor
}

// AppendCounterFormats appends the format of each counter among fields. Decayed counters are shown as of unixMillis.
func (l *Layout) AppendCounterFormats(formats []CounterFormat, fields []schema.FieldID, unixMillis int64) []CounterFormat {
	for _, id := range fields {
		if field := &l.Fields[id]; field.HalfLife > 0 {
			formats = append(formats, CounterFormat{field.Position, true, decay.NewFactor(unixMillis, field.HalfLife)})
		} else if field.Type == schema.TypeCounter {
			formats = append(formats, CounterFormat{position: field.Position})
		}
	}
	return formats
}

// AppendJSON appends the hit, and also returns its id. counters describes the counters among the template's fields.
func (t Template) AppendJSON(buffer []byte, score float64, words []uint64, counters []CounterFormat) (appended, id []byte) {
	buffer = slices.Grow(buffer, len(t)+len(idPrefix+scorePrefix+fieldsPrefix)+maxNumberBytes*(1+len(counters)))
	idEnd := fragmentHeaderBytes + int(binary.LittleEndian.Uint32(t))
	buffer, offset := t.appendFragment(append(buffer, idPrefix...), idEnd)
	buffer = append(jsonformat.AppendNumber(append(buffer, scorePrefix...), score), fieldsPrefix...)
	for index := range counters {
		buffer, offset = t.appendFragment(buffer, offset)
		if counter := &counters[index]; counter.isDecayed {
			buffer = jsonformat.AppendNumber(buffer, counter.factor.ToValue(decay.Amount(words[counter.position])))
		} else {
			buffer = jsonformat.AppendInt(buffer, int64(words[counter.position]))
		}
	}
	buffer, _ = t.appendFragment(buffer, offset)
	return append(buffer, "}}"...), t[fragmentHeaderBytes:idEnd]
}

// closeJSON ends an object or array whose members are each followed by a comma.
func closeJSON(buffer []byte, delimiter byte) []byte {
	if last := len(buffer) - 1; buffer[last] == ',' {
		buffer = buffer[:last]
	}
	return append(buffer, delimiter)
}

func (f *Field) appendWordJSON(buffer []byte, words []uint64) []byte {
	if f.Type == schema.TypeNumber {
		return jsonformat.AppendNumber(buffer, f.Float64(words))
	}
	value := [9]byte{byte(f.Type)}
	binary.LittleEndian.PutUint64(value[1:], uint64(f.Int64(words)))
	return schema.Value(value[:]).AppendJSON(buffer)
}

func (f *Field) appendBodyJSON(buffer, body []byte) []byte {
	switch f.Type {
	case schema.TypeJSON:
		return append(buffer, body...)
	case schema.TypeKeywords:
		buffer = append(buffer, '[')
		for keyword := range f.Keywords(body) {
			buffer = append(jsonformat.AppendString(buffer, keyword), ',')
		}
		return closeJSON(buffer, ']')
	default:
		return jsonformat.AppendString(buffer, body)
	}
}
