package entity

import (
	"iter"

	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A collection with a fuzzy field has two more kinds of term. These stand for their fields in a call of TermKey.
const (
	prefixField = TextField + 1 + iota
	lengthField
)

// MaxIndexedPrefix is the number of characters up to which each prefix of a word in a fuzzy field is a term. Such a prefix
// starts too many words to unite their lists.
const MaxIndexedPrefix = 3

// WordKey returns the dictionary key of the entities that have a word in any text field.
func WordKey(secret shard.Secret, spelling []byte) uint64 {
	return TermKey(TextField, text.HashSpelling(secret, spelling))
}

// PrefixKey returns the dictionary key of the entities that have a word with prefix in a fuzzy field.
func PrefixKey(secret shard.Secret, prefix []byte) uint64 {
	return TermKey(prefixField, text.HashSpelling(secret, prefix))
}

// LengthClasses holds the letter counts for which LengthKey is a term. They bound the closeness of a match without its text.
var LengthClasses = [...]int{2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 19, 22, 26, 30, 35, 40, 47, 54, 64, 76, 90, 108, 128}

// LengthKey returns the dictionary key of the entities that have a text field with 1 to LengthClasses[class] letters.
func LengthKey(class int) uint64 { return TermKey(lengthField, uint64(class)) }

// ListTextFields iterates over the text values of record, each with its field.
func (l *Layout) ListTextFields(record Record) iter.Seq2[schema.FieldID, []byte] {
	return func(yield func(schema.FieldID, []byte) bool) {
		for position, body := range record.values() {
			if position < len(l.recordFields) && l.recordFields[position].Type == schema.TypeText && !yield(l.recordFields[position].ID, body) {
				return
			}
		}
	}
}

// AppendSketches appends the sketches of the words in all text fields of record. It overwrites the buffers of scratch, but not its keys.
func (l *Layout) AppendSketches(sketches []text.Sketch, record Record, scratch *Terms) []text.Sketch {
	for body := range l.ListTexts(record) {
		sketches = append(sketches, scratch.analyzer.ListForms(l.Secret(), body).ListSketches()...)
	}
	return sketches
}
