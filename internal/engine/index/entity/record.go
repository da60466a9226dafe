package entity

import (
	"bytes"
	"iter"

	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Record is the immutable part of an entity: the length-prefixed id, the number of values, and
// for each value its length plus one (0 if absent) and its body, or else blobLength and the address of a blob.
// The numbers are unsigned varints.
type Record []byte

// readLength decodes a varint that this package wrote, so it needs no validation.
func readLength(data []byte, offset int) (length, next int) {
	for shift := uint(0); ; shift += 7 {
		current := data[offset]
		offset++
		length |= int(current&0x7f) << (shift % 64)
		if current < 0x80 {
			return length, offset
		}
	}
}

// ID returns the entity's id.
func (r Record) ID() []byte {
	length, offset := readLength(r, 0)
	return r[offset : offset+length]
}

// values iterates over the positions and bodies of the values that are present.
func (r Record) values() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		length, offset := readLength(r, 0)
		valueCount, offset := readLength(r, offset+length)
		for position := range valueCount {
			length, offset = readLength(r, offset)
			if length == 0 {
				continue
			}
			var body []byte
			if length == blobLength {
				body, offset = resolveBlob(r[offset:]).getBody(), offset+blobAddressBytes
			} else {
				body, offset = r[offset:offset+length-1], offset+length-1
			}
			if !yield(position, body) {
				return
			}
		}
	}
}

// MeasureValues returns the size of the id and the values.
func (r Record) MeasureValues() int {
	sizeBytes := len(r.ID())
	for _, body := range r.values() {
		sizeBytes += len(body)
	}
	return sizeBytes
}

// Body returns the body of the value of a keyword, keywords, vector, text or json field, or nil if that is absent.
func (r Record) Body(field *Field) (body []byte, present bool) {
	for position, body := range r.values() {
		if position == field.Position {
			return body, true
		}
		if position > field.Position {
			break
		}
	}
	return nil, false
}

// Keywords iterates over the elements in the body of a keyword or keywords field.
func (f *Field) Keywords(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for length, offset := len(body), 0; f.Type == schema.TypeKeyword || offset < len(body); offset += length {
			if f.Type == schema.TypeKeywords {
				length, offset = readLength(body, offset)
			}
			if !yield(body[offset:offset+length]) || f.Type == schema.TypeKeyword {
				return
			}
		}
	}
}

// PresenceKey is the query key of every vector. Its posting list lets a search skip the entities without one.
const PresenceKey = 1

// AppendKeys appends the query keys of the elements of a keyword, keywords, vector or fixed-width field.
func (f *Field) AppendKeys(keys, words []uint64, record Record) []uint64 {
	if f.IsFixedWidth() {
		if key, present := f.Key(words); present {
			keys = append(keys, key)
		}
	} else if body, present := record.Body(f); present && f.Type == schema.TypeVector {
		keys = append(keys, PresenceKey)
	} else if present {
		for keyword := range f.Keywords(body) {
			keys = append(keys, f.hasher.ComputeKey(keyword))
		}
	}
	return keys
}

// HasValue reports whether a field that is no set has a value other than an empty list.
func (f *Field) HasValue(words []uint64, record Record) bool {
	if f.IsFixedWidth() {
		_, present := f.Key(words)
		return present
	}
	body, present := record.Body(f)
	switch f.Type {
	case schema.TypeKeywords:
		return present && len(body) > 0
	case schema.TypeJSON:
		elements, isList := bytes.CutPrefix(body, []byte("["))
		return present && !(isList && len(bytes.TrimSpace(elements)) == len("]"))
	default:
		return present
	}
}

// ComputeValueKey returns the nonzero key of the value of a keyword field, or 0 if that is absent.
func (f *Field) ComputeValueKey(record Record) uint64 {
	if body, present := record.Body(f); present {
		return max(f.hasher.ComputeKey(body), 1)
	}
	return 0
}

// AppendText appends all text values of record, each followed by a space.
func (l *Layout) AppendText(buffer []byte, record Record) []byte {
	for body := range l.ListTexts(record) {
		buffer = append(append(buffer, body...), ' ')
	}
	return buffer
}

// TextField stands for all text fields in a call of TermKey.
const TextField schema.FieldID = schema.MaxFields

// termMultiplier is odd, so multiplication by it is a bijection. The keys of keywords and words depend on the
// cluster's secret, so chosen values cannot form clusters in the hash tables that term keys index.
const termMultiplier = 0xd6e8feb86659fd93

// TermKey returns the nonzero dictionary key of a field's query key, or of a text term.
func TermKey(field schema.FieldID, key uint64) uint64 {
	return max(1, (key+(uint64(field)+1)*0x9e3779b97f4a7c15)*termMultiplier)
}

// Terms holds the dictionary keys of one entity, and reusable memory. The zero value is ready.
type Terms struct {
	Keys []uint64 // With repeats.
	// KeywordCount is the number of keys of keywords and booleans, which precede those of text.
	KeywordCount int
	// ConsumeBlobKeys, if set, receives the keys of each text that is a blob, instead of Keys.
	ConsumeBlobKeys func(keys []uint64)
	OmitsWords      bool // ExtractTerms does not analyze texts.

	spans    [schema.MaxFields]struct{ start, end int32 }
	analyzer text.Analyzer
	wordKeys []uint64
}

// GetFieldKeys returns the part of Keys that belongs to a field with terms.
func (t *Terms) GetFieldKeys(id schema.FieldID) []uint64 {
	return t.Keys[t.spans[id].start:t.spans[id].end]
}

// AppendTerms appends a copy of a result of ExtractTerms: the number of keys, the keys, and a word for each
// span of a field with terms.
func (l *Layout) AppendTerms(encoded []uint64, terms *Terms) []uint64 {
	encoded = append(append(encoded, uint64(len(terms.Keys))), terms.Keys...)
	for id := range l.Fields {
		if span := terms.spans[id]; l.Fields[id].HasTerms() {
			encoded = append(encoded, uint64(id)<<(2*spanBits)|uint64(span.start)<<spanBits|uint64(span.end))
		}
	}
	return encoded
}

// spanBits holds an index in Terms.Keys.
const spanBits = 28

// DecodeTerms is the inverse of the AppendTerms of this or an earlier layout.
func (l *Layout) DecodeTerms(terms *Terms, encoded []uint64) {
	terms.Keys = append(terms.Keys[:0], encoded[1:][:encoded[0]]...)
	terms.KeywordCount = 0
	clear(terms.spans[:len(l.Fields)])
	for _, word := range encoded[1+encoded[0]:] {
		span := &terms.spans[word>>(2*spanBits)]
		span.start, span.end = int32(word>>spanBits%(1<<spanBits)), int32(word%(1<<spanBits))
		terms.KeywordCount = max(terms.KeywordCount, int(span.end))
	}
}

// ExtractTerms replaces terms with those of an entity.
func (l *Layout) ExtractTerms(terms *Terms, words []uint64, record Record) {
	keys, wordKeys := terms.Keys[:0], terms.wordKeys[:0]
	clear(terms.spans[:len(l.Fields)])
	for index := range l.Fields {
		if field := &l.Fields[index]; field.Type == schema.TypeBoolean && words[field.Position] != 0 {
			keys = append(keys, TermKey(field.ID, words[field.Position]))
			terms.spans[index].start, terms.spans[index].end = int32(len(keys)-1), int32(len(keys))
		}
	}
	for position, body := range record.values() {
		if position >= len(l.recordFields) {
			break
		}
		switch field := &l.recordFields[position]; field.Type {
		case schema.TypeKeyword, schema.TypeKeywords:
			start := len(keys)
			for keyword := range field.Keywords(body) {
				keys = append(keys, TermKey(field.ID, l.hasher.ComputeKey(keyword)))
			}
			terms.spans[field.ID].start, terms.spans[field.ID].end = int32(start), int32(len(keys))
		case schema.TypeVector:
			keys = append(keys, TermKey(field.ID, PresenceKey))
			terms.spans[field.ID].start, terms.spans[field.ID].end = int32(len(keys)-1), int32(len(keys))
		case schema.TypeText:
			if !terms.OmitsWords {
				wordKeys = terms.appendWordKeys(l.hasher.Secret, wordKeys, body, (*TermFilter)(record.findBlob(body)))
			}
		}
	}
	terms.Keys, terms.KeywordCount, terms.wordKeys = append(keys, wordKeys...), len(keys), wordKeys
}

// appendWordKeys appends the keys of a text. filter is nil unless that is a blob.
func (t *Terms) appendWordKeys(secret shard.Secret, keys []uint64, body []byte, filter *TermFilter) []uint64 {
	start := len(keys)
	keys = t.analyzer.AppendTerms(secret, keys, body)
	if filter != nil {
		filter.AddAllTerms(keys[start:])
	}
	for index := start; index < len(keys); index++ {
		keys[index] = TermKey(TextField, keys[index])
	}
	if filter != nil && t.ConsumeBlobKeys != nil {
		t.ConsumeBlobKeys(keys[start:])
		return keys[:start]
	}
	return keys
}
