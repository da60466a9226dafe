package entity

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/vector"
)

// Template is the JSON of a hit without its score and counters, which are the values that change in place, and without the
// text that all hits share. That of a standard item fits in one cache line. It is a sequence of fragments: the id, its
// escaped form if that differs, the shard, the members before each counter, and the remaining members. A comma follows each member.
//
// A fragment starts with its length: one byte, or longFragment and 32 bits. Padding follows the last, so that each can be read in whole chunks.
type Template []byte

const (
	longFragment   = math.MaxUint8
	copyStepBytes  = 16
	maxNumberBytes = len(jsonformat.NumberBuffer{})

	idPrefix, shardPrefix, scorePrefix, fieldsPrefix = `{"id":"`, `","shard":`, `,"score":`, `,"fields":{`
)

// templateWriter appends fragments to buffer. The last one is open, and its text begins at start.
type templateWriter struct {
	buffer    []byte
	start     int
	chunksEnd int // The highest end of a chunk of the finished fragments.
}

func (w *templateWriter) beginFragment() {
	w.buffer = append(w.buffer, 0)
	w.start = len(w.buffer)
}

func (w *templateWriter) endFragment() {
	length := len(w.buffer) - w.start
	w.buffer[w.start-1] = byte(min(length, longFragment))
	if length >= longFragment {
		w.buffer = slices.Insert(w.buffer, w.start, binary.LittleEndian.AppendUint32(nil, uint32(length))...)
	}
	w.chunksEnd = max(w.chunksEnd, len(w.buffer)+-length&(copyStepBytes-1))
}

func (w *templateWriter) nextFragment() {
	w.endFragment()
	w.beginFragment()
}

// AppendTemplate appends the Template of a hit with those of fields that the entity has.
func (l *Layout) AppendTemplate(buffer []byte, fields []schema.FieldID, row *Row, record Record) []byte {
	w, id := templateWriter{buffer: buffer, chunksEnd: len(buffer) + 1 + copyStepBytes}, record.ID()
	w.beginFragment()
	w.buffer = append(w.buffer, id...)
	w.nextFragment()
	w.buffer = jsonformat.AppendString(w.buffer, id)
	if escaped := w.buffer[w.start+1 : len(w.buffer)-1]; bytes.Equal(escaped, id) {
		w.buffer = w.buffer[:w.start]
	} else {
		w.buffer = append(w.buffer[:w.start], escaped...)
	}
	w.nextFragment()
	w.buffer = jsonformat.AppendInt(w.buffer, int64(shard.ForFingerprint(row.IDKey, l.hasher.ShardCount)))
	w.nextFragment()
	for _, id := range fields {
		switch field := &l.Fields[id]; {
		case field.Type == schema.TypeCounter:
			w.nextFragment()
		case field.IsFixedWidth():
			if row.Words[field.Position] != 0 {
				w.buffer = append(field.appendWordJSON(append(w.buffer, field.jsonKey...), row.Words), ',')
			}
		case !field.Type.HasSetRecord():
			if body, present := record.Body(field); present {
				w.buffer = append(field.appendBodyJSON(append(w.buffer, field.jsonKey...), body), ',')
			}
		}
	}
	w.endFragment()
	return append(w.buffer, make([]byte, max(w.chunksEnd-len(w.buffer), 1))...)
}

// newJSONKey returns the key of a member, with spare capacity for putText.
func newJSONKey(name string) []byte { return slices.Grow([]byte(`"`+name+`":`), copyStepBytes) }

// MeasureBodies returns the size in record of the values of fields.
func (l *Layout) MeasureBodies(fields []schema.FieldID, record Record) (sizeBytes int) {
	for position, body := range record.values() {
		if position < len(l.recordFields) && slices.Contains(fields, l.recordFields[position].ID) {
			sizeBytes += len(body)
		}
	}
	return sizeBytes
}

// readFragment returns the text of the fragment at header, and its length. The next fragment follows the text.
func readFragment(header unsafe.Pointer) (text unsafe.Pointer, length int) {
	if length := *(*byte)(header); length != longFragment {
		return unsafe.Add(header, 1), int(length)
	}
	return unsafe.Add(header, 5), int(binary.LittleEndian.Uint32((*[5]byte)(header)[1:]))
}

// putText copies whole chunks, which is several times faster than copy for short texts, and returns the end of the copy.
// Both sides have room for the last chunk, and for at least one.
func putText(destination, text unsafe.Pointer, length int) unsafe.Pointer {
	type chunk = [copyStepBytes]byte
	*(*chunk)(destination) = *(*chunk)(text)
	for copied := copyStepBytes; copied < length; copied += copyStepBytes {
		*(*chunk)(unsafe.Add(destination, copied)) = *(*chunk)(unsafe.Add(text, copied))
	}
	return unsafe.Add(destination, length)
}

// putConstant compiles to one or two stores.
func putConstant(destination unsafe.Pointer, text string) unsafe.Pointer {
	return unsafe.Add(destination, copy((*[copyStepBytes]byte)(destination)[:], text))
}

// HitFormat holds what the hits of one search have in common.
type HitFormat struct {
	counters []counterFormat
	// maxSharedBytes bounds the JSON of a hit that is not in its Template, with room for a last chunk.
	maxSharedBytes int
}

// counterFormat locates a counter in a row, and says how a hit shows it.
type counterFormat struct {
	jsonKey   []byte
	position  int
	isDecayed bool
	factor    decay.Factor
}

// Reset prepares the format for the templates of fields. Decayed counters are shown as of unixMillis.
func (f *HitFormat) Reset(layout *Layout, fields []schema.FieldID, unixMillis int64) {
	f.counters, f.maxSharedBytes = f.counters[:0], len(idPrefix+shardPrefix+scorePrefix+fieldsPrefix)+maxNumberBytes+copyStepBytes
	for _, id := range fields {
		field := &layout.Fields[id]
		if field.Type != schema.TypeCounter {
			continue
		}
		counter := counterFormat{jsonKey: field.jsonKey, position: field.Position, isDecayed: field.HalfLife > 0}
		if counter.isDecayed {
			counter.factor = decay.NewFactor(unixMillis, field.HalfLife)
		}
		f.counters, f.maxSharedBytes = append(f.counters, counter), f.maxSharedBytes+len(field.jsonKey)+maxNumberBytes
	}
}

// ID returns the id of the template's entity.
func (t Template) ID() []byte {
	text, length := readFragment(unsafe.Pointer(&t[0]))
	return unsafe.Slice((*byte)(text), length)
}

// AppendJSON appends the hit of a template, and of the words of its row. It reserves room for the longest
// result, and then writes through a pointer, which takes an eighth less time than appending.
func (f *HitFormat) AppendJSON(buffer []byte, t Template, score float64, words []uint64) []byte {
	buffer = codec.Grow(buffer, len(t)+f.maxSharedBytes)
	start := unsafe.Pointer(unsafe.SliceData(buffer))
	id, idLength := readFragment(unsafe.Pointer(&t[0]))
	text, length := readFragment(unsafe.Add(id, idLength))
	if length > 0 {
		id, idLength = text, length
	}
	end := putText(putConstant(unsafe.Add(start, len(buffer)), idPrefix), id, idLength)
	text, length = readFragment(unsafe.Add(text, length))
	end = putConstant(putText(putConstant(end, shardPrefix), text, length), scorePrefix)
	end = putConstant(unsafe.Add(end, (*jsonformat.NumberBuffer)(end).PutNumber(score)), fieldsPrefix)
	for index := 0; ; index++ {
		if text, length = readFragment(unsafe.Add(text, length)); length > 0 {
			end = putText(end, text, length)
		}
		if index >= len(f.counters) {
			break
		}
		counter := &f.counters[index]
		end = putText(end, unsafe.Pointer(unsafe.SliceData(counter.jsonKey)), len(counter.jsonKey))
		if number, word := (*jsonformat.NumberBuffer)(end), words[counter.position]; counter.isDecayed {
			end = unsafe.Add(end, number.PutNumber(counter.factor.ToValue(decay.Amount(word))))
		} else {
			end = unsafe.Add(end, number.PutInt(int64(word)))
		}
		end = putConstant(end, ",")
	}
	return append(closeJSON(buffer[:uintptr(end)-uintptr(start)], '}'), '}')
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
	case schema.TypeVector:
		return vector.Vector(body).AppendJSON(buffer)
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
