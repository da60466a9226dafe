package entity

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A row starts with three header words. The state word holds the record's Reference below a version
// that rises with every change. The version is odd while a writer changes more than one word.
// The inline word belongs to a Column, and the version does not cover it.
const (
	stateColumn  = 0
	idKeyColumn  = 1
	inlineColumn = 2
	headerWords  = 3
	versionUnit  = 1 << referenceBits
)

// Field tells where the value of a field is stored.
//
// A fixed-width value is one word of the row, encoded so that a zero word is the initial value:
// a counter as it is, a timestamp or boolean as its key, and a number as its inverted bits.
// The other values, except sets, are in the record.
type Field struct {
	ID   schema.FieldID
	Type schema.Type
	// Position indexes Row.Words for a fixed-width field, and the record's values for the others.
	Position     int
	Dimensions   int // Vectors only.
	jsonKey      []byte
	hasher       *shard.Hasher
	counterIndex // Counters only.
	// Decayed counters only: the half-life, and each slot's decay.Counter. The row holds its total.
	HalfLife    time.Duration
	exactStates Column // The first word of each state.
	// Timestamps only: the position of the score time in the record, and the memory of the records.
	scoreTime *Field
	arena     *arena
}

// IsFixedWidth reports whether the field is a counter, number, boolean or timestamp.
func (f *Field) IsFixedWidth() bool {
	return 1<<f.Type&(1<<schema.TypeCounter|1<<schema.TypeNumber|1<<schema.TypeBoolean|1<<schema.TypeTimestamp) != 0
}

// HasTerms reports whether the field is a keyword, keywords or boolean, whose values are terms, or a vector, which has the term of PresenceKey.
func (f *Field) HasTerms() bool {
	return 1<<f.Type&(1<<schema.TypeKeyword|1<<schema.TypeKeywords|1<<schema.TypeBoolean|1<<schema.TypeVector) != 0
}

// Key returns the query key of a fixed-width field's value.
func (f *Field) Key(words []uint64) (key uint64, present bool) {
	switch word := words[f.Position]; {
	case f.Type == schema.TypeCounter:
		return query.IntegerKey(int64(word)), true
	case f.Type == schema.TypeNumber && word != 0:
		return query.NumberKey(math.Float64frombits(^word)), true
	default:
		return word ^ extractScoreTimeFlag(word), word != 0
	}
}

// Float64 returns the value of a counter or number field, or 0 if it is absent.
func (f *Field) Float64(words []uint64) float64 {
	word := words[f.Position]
	if f.Type == schema.TypeNumber && word != 0 {
		return math.Float64frombits(^word)
	}
	return float64(int64(word))
}

// Int64 returns the value of a timestamp or boolean field, or 0 if it is absent.
func (f *Field) Int64(words []uint64) int64 {
	if word := words[f.Position]; word != 0 {
		return int64(word ^ extractScoreTimeFlag(word) ^ 1<<63)
	}
	return 0
}

func (f *Field) encodeWord(value schema.Value) uint64 {
	switch {
	case value.IsAbsent():
		return 0
	case f.Type == schema.TypeCounter:
		return uint64(value.Int64())
	case f.Type == schema.TypeNumber:
		return ^uint64(value.Int64())
	}
	if _, scoreTime := value.CutScoreTime(); len(scoreTime) > 0 {
		return query.IntegerKey(value.Int64()) | scoreTimeFlag
	}
	return query.IntegerKey(value.Int64())
}

// Layout maps the fields of one schema version to storage. It is immutable.
// A later layout keeps every position, so any layout can read any entity.
type Layout struct {
	Fields []Field // Indexed by FieldID.
	// RangeFields holds the number and timestamp fields in FieldID order.
	RangeFields []Field
	// WordCount is the length of Row.Words.
	WordCount int

	hasher          *shard.Hasher
	arena           *arena
	counters        []*Field
	decayedCounters []*Field // A subset of counters.
	recordFields    []Field  // Indexed by Position.
	fieldCounts     []int    // The length of Fields after each extension.
	rows            *offheap.Table
	addedColumns    []*offheap.Table // One table for each schema change that added fixed-width fields.
}

// extend returns the layout with the fields that it lacks, but without their tables.
func (l Layout) extend(fields []schema.Field) *Layout {
	firstAdded := len(l.Fields)
	if len(fields) > firstAdded {
		l.fieldCounts = append(slices.Clip(l.fieldCounts), len(fields))
	}
	l.Fields, l.RangeFields, l.recordFields = slices.Clone(l.Fields), slices.Clone(l.RangeFields), slices.Clone(l.recordFields)
	for id := firstAdded; id < len(fields); id++ {
		field := Field{ID: schema.FieldID(id), Type: fields[id].Type, Dimensions: fields[id].Dimensions, hasher: l.hasher, jsonKey: newJSONKey(fields[id].Name)}
		if fields[id].IsDecayed() {
			field.HalfLife = fields[id].HalfLife
		}
		if field.IsFixedWidth() {
			field.Position = l.WordCount
			l.WordCount++
		}
		if field.Type == schema.TypeNumber || field.Type == schema.TypeTimestamp {
			l.RangeFields = append(l.RangeFields, field)
		}
		l.Fields = append(l.Fields, field)
	}
	// Short values go first, so that they share a cache line with the id.
	for _, fieldType := range []schema.Type{schema.TypeKeyword, schema.TypeKeywords, schema.TypeTimestamp, schema.TypeVector, schema.TypeText, schema.TypeJSON} {
		for id := firstAdded; id < len(fields); id++ {
			if field := &l.Fields[id]; field.Type == fieldType {
				if fieldType == schema.TypeTimestamp {
					field.scoreTime, field.arena = &Field{ID: field.ID, Type: fieldType}, l.arena
					field = field.scoreTime
				}
				field.Position = len(l.recordFields)
				l.recordFields = append(l.recordFields, *field)
			}
		}
	}
	return &l
}

// FindRangeColumn returns the index of a number or timestamp field in RangeFields.
func (l *Layout) FindRangeColumn(id schema.FieldID) (column int) {
	for l.RangeFields[column].ID != id {
		column++
	}
	return column
}

// Secret returns the key of the hashes of keywords and words.
func (l *Layout) Secret() shard.Secret { return l.hasher.Secret }

// Counters returns the counter fields in FieldID order.
func (l *Layout) Counters() []*Field { return l.counters }

// Row is a consistent copy of an entity's mutable state.
type Row struct {
	IDKey  uint64
	Record Reference
	Words  []uint64
}

// ResizeRow gives row.Words the length that this layout needs.
func (l *Layout) ResizeRow(row *Row) {
	row.Words = slices.Grow(row.Words[:0], l.WordCount)[:l.WordCount]
}

// PrefetchRow loads the cache lines of a row.
func (l *Layout) PrefetchRow(slot Slot) {
	prefetch.Range(l.rows.Word(slot, 0), uintptr(8*l.rows.Width()))
}

// LoadReference returns the current record of slot, or 0 if the slot is free.
func (l *Layout) LoadReference(slot Slot) Reference {
	return Reference(atomic.LoadUint64(l.rows.Word(slot, stateColumn)) % versionUnit)
}

// LoadIDKey returns the key of the id in slot.
func (l *Layout) LoadIDKey(slot Slot) uint64 {
	return atomic.LoadUint64(l.rows.Word(slot, idKeyColumn))
}

// LoadCounter returns the value of a counter field in slot.
func (l *Layout) LoadCounter(slot Slot, field *Field) int64 {
	return int64(atomic.LoadUint64(l.findWord(slot, field.Position)))
}

// ReadRow copies the state of slot into a row that ResizeRow prepared, and reports whether
// the slot holds an entity. It takes no lock.
func (l *Layout) ReadRow(slot Slot, row *Row) bool {
	source := l.rows.Row(slot)
	header, words := (*[headerWords]uint64)(source), source[headerWords:]
	for attempt := 1; ; attempt++ {
		state := atomic.LoadUint64(&header[stateColumn])
		row.IDKey = atomic.LoadUint64(&header[idKeyColumn])
		loadWords(row.Words, words)
		if len(l.addedColumns) > 0 {
			l.loadAddedWords(row.Words[len(words):], slot)
		}
		if state&versionUnit == 0 && atomic.LoadUint64(&header[stateColumn]) == state {
			row.Record = Reference(state % versionUnit)
			return row.Record != 0
		}
		if attempt%64 == 0 {
			runtime.Gosched() // The writer was preempted.
		}
	}
}

func (l *Layout) loadAddedWords(destination []uint64, slot Slot) {
	for _, table := range l.addedColumns {
		loadWords(destination, table.Row(slot))
		destination = destination[table.Width():]
	}
}

func loadWords(destination, source []uint64) {
	destination = destination[:len(source)]
	for index := range source {
		destination[index] = atomic.LoadUint64(&source[index])
	}
}

// findWord returns the address of Row.Words[position] of slot.
func (l *Layout) findWord(slot Slot, position int) *uint64 {
	table, column := l.rows, headerWords+position
	for next := 0; column >= table.Width(); next++ {
		table, column = l.addedColumns[next], column-table.Width()
	}
	return table.Word(slot, column)
}

// writeRow atomically replaces the state of slot. The caller holds the entity's lock.
func (l *Layout) writeRow(slot Slot, row *Row) {
	state := l.rows.Word(slot, stateColumn)
	version := atomic.AddUint64(state, versionUnit) &^ (versionUnit - 1)
	atomic.StoreUint64(l.rows.Word(slot, idKeyColumn), row.IDKey)
	for position, word := range row.Words {
		if address := l.findWord(slot, position); *address != word {
			atomic.StoreUint64(address, word)
		}
	}
	atomic.StoreUint64(state, version+versionUnit|uint64(row.Record))
}

// WriteCounters atomically changes the row of slot from previous to words, which differ only in
// counters. The caller holds the entity's lock.
func (l *Layout) WriteCounters(slot Slot, previous *Row, words []uint64) {
	changedCount, changedPosition := 0, 0
	for _, counter := range l.counters {
		if word, previousWord := words[counter.Position], previous.Words[counter.Position]; word != previousWord {
			changedCount, changedPosition = changedCount+1, counter.Position
			counter.recordCounter(slot, int64(previousWord), int64(word))
		}
	}
	if changedCount == 1 {
		// The version is never odd here, so a writer that is preempted delays no reader.
		atomic.StoreUint64(l.findWord(slot, changedPosition), words[changedPosition])
		atomic.AddUint64(l.rows.Word(slot, stateColumn), 2*versionUnit)
	} else if changedCount > 1 {
		l.writeRow(slot, &Row{IDKey: previous.IDKey, Record: previous.Record, Words: words})
	}
}

// Encode stores the fixed-width values in words and appends the record of id and the other
// values to buffer. values is indexed by FieldID; a missing element is absent.
// blobs is indexed likewise, and each nonzero element takes the place of that value.
func (l *Layout) Encode(buffer []byte, words []uint64, id []byte, values []schema.Value, blobs ...Blob) Record {
	clear(words)
	for index := range min(len(values), len(l.Fields)) {
		if field := &l.Fields[index]; field.IsFixedWidth() {
			words[field.Position] = field.encodeWord(values[index])
		}
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(id))), id...)
	buffer = binary.AppendUvarint(buffer, uint64(len(l.recordFields)))
	for index := range l.recordFields {
		if id := int(l.recordFields[index].ID); id < len(blobs) && blobs[id] != 0 {
			buffer = l.arena.appendBlobAddress(buffer, blobs[id])
		} else if body, present := getRecordBody(values, id); present {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(body)+1)), body...)
		} else {
			buffer = append(buffer, 0)
		}
	}
	return buffer
}
