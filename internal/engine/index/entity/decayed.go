package entity

import (
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A row holds the rounded total of a decayed counter. Adding to that would depend on the order of the increments,
// so each slot also has the exact state, in a table that searches do not read.

const (
	exactStateWords = decay.CounterSize / 8
	// exactStatesPerTable makes a table, and so its mappings, no wider than that of the rows can be.
	exactStatesPerTable = schema.MaxFields / exactStateWords
)

// addExactStates gives new decayed counters their columns in shared tables.
func (s *Store) addExactStates(added []*Field) {
	for fields := range slices.Chunk(added, exactStatesPerTable) {
		table := s.addTable(len(fields) * exactStateWords)
		for index, field := range fields {
			field.exactStates = Column{table, index * exactStateWords}
		}
	}
}

// ExactState returns the state of a decayed counter in slot. The caller holds the entity's lock.
func (f *Field) ExactState(slot Slot) *decay.Counter {
	return (*decay.Counter)(unsafe.Pointer(f.exactStates.Word(slot)))
}

// StoreExactStates completes Encode. A total without a state becomes an initial value.
func (l *Layout) StoreExactStates(slot Slot, values []schema.Value, words []uint64) {
	for _, field := range l.decayedCounters {
		state, found := decay.Counter{}, false
		if int(field.ID) < len(values) {
			state, found = values[field.ID].DecodeDecayedState()
		}
		if !found {
			state.Initial = decay.Amount(words[field.Position])
		}
		*field.ExactState(slot) = state
	}
}

// LoadExactStates completes Decode.
func (l *Layout) LoadExactStates(slot Slot, values *Values) {
	for _, field := range l.decayedCounters {
		start := len(values.memory)
		values.memory = schema.AppendDecayedValue(values.memory, *field.ExactState(slot))
		values.ByField[field.ID] = values.memory[start:]
	}
}
