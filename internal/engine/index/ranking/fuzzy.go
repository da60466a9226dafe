package ranking

import (
	"bytes"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/vocabulary"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Prefixes and typos need more than the hashes of words. A ranking keeps this much for the fuzzy fields, and nothing without any:
//
//   - A segment has the terms of entity.PrefixKey and entity.LengthKey for the fields that were fuzzy when it was built.
//   - A view's vocabulary has the words of those fields in all its segments. A build extends it as it publishes them.
//   - A memtable entry has a text.Sketch of each word, because its words may be in no vocabulary yet.
//
// A field that becomes fuzzy therefore needs no second ranking: compactions rebuild the segments that lack it.

// SetFuzzyFields sets the fields that later builds of the group's rankings index for prefixes and typos.
func (g *Group) SetFuzzyFields(fields schema.FieldList) { g.fuzzyFields.Store(&fields) }

// GetFuzzyFields returns the argument of the last SetFuzzyFields.
func (g *Group) GetFuzzyFields() schema.FieldList {
	if fields := g.fuzzyFields.Load(); fields != nil {
		return *fields
	}
	return nil
}

// CountUnindexedEntries returns the number of entries in the segments that were built while one of fields was not fuzzy.
func (v *View) CountUnindexedEntries(fields schema.FieldList) (entryCount int) {
	for _, segment := range v.Segments {
		if !segment.FuzzyFields.ContainsAll(fields) {
			entryCount += segment.Len()
		}
	}
	return entryCount
}

// hasOtherFuzzyFields reports whether the fuzzy fields have changed since segment was built.
func (g *Group) hasOtherFuzzyFields(segment *Segment) bool {
	return !slices.Equal(segment.FuzzyFields, g.GetFuzzyFields())
}

func (v *View) hasTerm(key uint64) bool {
	return slices.ContainsFunc(v.Segments, func(segment *Segment) bool { return segment.FindTerm(key) != nil })
}

// extendVocabulary returns the vocabulary for the view with the segments of parts. The caller holds publishMutex, so no segment is freed meanwhile.
func (b *build) extendVocabulary(parts []*buildPart) vocabulary.Vocabulary {
	next := b.replaceInputs(b.View(), parts)
	if !slices.ContainsFunc(next.Segments, func(segment *Segment) bool { return len(segment.FuzzyFields) > 0 }) {
		return vocabulary.Vocabulary{}
	}
	wordCount := 0
	for _, part := range parts {
		wordCount += len(part.words)
	}
	words := make([][]byte, 0, wordCount)
	for _, part := range parts {
		words, part.words = append(words, part.words...), nil
	}
	return b.View().Vocabulary.Extend(words, countEntries(next.Segments), func(spelling []byte) bool { return next.hasTerm(entity.WordKey(b.store.Secret, spelling)) })
}

func countEntries(segments []*Segment) (entryCount int) {
	for _, segment := range segments {
		entryCount += segment.Len()
	}
	return entryCount
}

// prefixKeys holds the keys of a word's indexed prefixes, or 0 for one that is longer than the word.
type prefixKeys [entity.MaxIndexedPrefix - text.MinPrefixLetters + 1]uint64

// fuzzyCollector gathers what one segment needs for its fuzzy fields.
type fuzzyCollector struct {
	fields   schema.FieldList
	analyzer text.Analyzer
	words    [][]byte
	prefixes map[uint64]prefixKeys // By the terms of words.
	allKeys  map[uint64]struct{}   // Of all prefixes and lengths.
	keys     []uint64
}

// newFuzzyCollector returns nil if fields is empty.
func newFuzzyCollector(fields schema.FieldList) *fuzzyCollector {
	if len(fields) == 0 {
		return nil
	}
	c := &fuzzyCollector{fields: fields, prefixes: map[uint64]prefixKeys{}, allKeys: map[uint64]struct{}{}}
	for class := range entity.LengthClasses {
		c.allKeys[entity.LengthKey(class)] = struct{}{}
	}
	return c
}

// estimateBytes returns about the memory of the collector, which may be nil.
func (c *fuzzyCollector) estimateBytes() int {
	const bytesPerWord = 160
	if c == nil {
		return 0
	}
	return bytesPerWord * len(c.words)
}

// addKeys records the words of an entity. It returns keywordKeys and the keys of the entity's prefixes and length, with repeats.
// The result is valid until the next call.
func (c *fuzzyCollector) addKeys(keywordKeys []uint64, layout *entity.Layout, record entity.Record) []uint64 {
	keys, minLetters := append(c.keys[:0], keywordKeys...), math.MaxInt
	for field, body := range layout.ListTextFields(record) {
		letterCount := 0
		if c.fields.Contains(field) {
			keys = c.appendPrefixKeys(keys, layout, body)
			letterCount = c.analyzer.CountAnalyzedLetters()
		} else {
			letterCount = c.analyzer.CountLetters(body)
		}
		if letterCount > 0 {
			minLetters = min(minLetters, letterCount)
		}
	}
	for class := len(entity.LengthClasses) - 1; class >= 0 && entity.LengthClasses[class] >= minLetters; class-- {
		keys = append(keys, entity.LengthKey(class))
	}
	c.keys = keys
	return keys
}

func (c *fuzzyCollector) appendPrefixKeys(keys []uint64, layout *entity.Layout, body []byte) []uint64 {
	for term, spelling := range c.analyzer.ListForms(layout.Secret(), body).All() {
		prefixes, isKnown := c.prefixes[term]
		if !isKnown {
			prefixes = c.addWord(layout, term, spelling)
		}
		for _, key := range prefixes {
			if key != 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (c *fuzzyCollector) addWord(layout *entity.Layout, term uint64, spelling []byte) (prefixes prefixKeys) {
	for index := range prefixes {
		if prefix := text.CutPrefix(spelling, text.MinPrefixLetters+index); prefix != nil {
			prefixes[index] = entity.PrefixKey(layout.Secret(), prefix)
			c.allKeys[prefixes[index]] = struct{}{}
		}
	}
	c.prefixes[term] = prefixes
	c.words = append(c.words, bytes.Clone(spelling))
	return prefixes
}

// sketchTable holds the sketches of a memtable's entries. An element is written before its entry is published.
type sketchTable struct {
	byEntry [memtableCapacity][]text.Sketch // Nil if the entry's words are unknown.
	unused  []text.Sketch                   // Memory for the next entries. Guarded by Ranking.mutex.
}

// storeSketches precedes the appendEntry of change.
func (m *Memtable) storeSketches(change *Change) {
	const chunkLength = 1024
	table := m.sketches.Load()
	if table == nil {
		table = new(sketchTable)
		m.sketches.Store(table)
	}
	count := len(change.sketches)
	if len(table.unused) <= count {
		table.unused = make([]text.Sketch, max(count, chunkLength))
	}
	table.byEntry[m.length.Load()], table.unused = append(table.unused[:0:count], change.sketches...), table.unused[count:]
}

func (c *Change) extractSketches(store *entity.Store) {
	if !c.hasSketches {
		c.sketches, c.hasSketches = c.Layout.AppendSketches(c.sketches[:0], store.Record(c.Record), &c.Terms), true
	}
}

// EntryWords tells which words a memtable entry may have.
type EntryWords struct {
	signature *Signature
	sketches  []text.Sketch
}

// FindWords returns the words of an entry that FindEntries has yielded.
func (v *View) FindWords(sequence Sequence) (words EntryWords) {
	position := len(v.Memtables) - 1
	for v.Memtables[position].generation != sequence.Generation() {
		position--
	}
	memtable, index := v.Memtables[position], sequence%memtableCapacity
	words.signature = &memtable.signatures[index]
	if table := memtable.sketches.Load(); table != nil {
		words.sketches = table.byEntry[index]
	}
	return words
}

// MayMatch reports false only if word does not match the entry. exact is the signature of the word's terms.
func (e *EntryWords) MayMatch(word *text.Word, exact *Signature) bool {
	if e.signature.contains(exact) {
		return true
	}
	return word.IsFuzzy() && (e.sketches == nil || word.MayMatchAny(e.sketches))
}
