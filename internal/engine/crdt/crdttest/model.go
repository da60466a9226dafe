package crdttest

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

type loggedOp struct {
	operation.Op
	entry stream.Entry
	floor hlc.Timestamp // 0 if the op has no window.
}

type entityID struct {
	collection schema.CollectionID
	id         string
}

// Model keeps every op, and evaluates an entity by executing its ops in the order of their stamps.
// The zero value is empty.
type Model struct{ histories map[entityID][]loggedOp }

// AddEntries records entries of a Generator.
func (m *Model) AddEntries(entries ...stream.Entry) {
	if m.histories == nil {
		m.histories = map[entityID][]loggedOp{}
	}
	for _, entry := range entries {
		logged := loggedOp{entry: entry}
		if err := logged.Decode(entry.Payload); err != nil {
			panic(err)
		}
		id := entityID{logged.Collection, string(logged.ID)}
		m.histories[id] = append(m.histories[id], logged)
	}
}

// Fields holds the fields of a visible entity by name: an int64 for a counter, a float64 for a decayed one,
// a sorted []string for a set, and a json.RawMessage for a register.
type Fields map[string]any

type execution struct {
	isWritten, isDeleted bool
	counted              map[operation.Identity]bool
	fields               []executedField
}

type executedField struct {
	value      schema.Value
	initial    int64
	sum        big.Int
	decayedSum decay.Sum
	addedAt    map[string]time.Time
}

// Evaluate returns the fields of an entity as of a time, or nil if the entity is not visible.
func (m *Model) Evaluate(collection schema.CollectionID, id []byte, asOf time.Time) Fields {
	return m.evaluateEntity(collection, id, asOf, false)
}

// EvaluateViewer is Evaluate, but also returns the fields of a deleted entity.
func (m *Model) EvaluateViewer(collection schema.CollectionID, id []byte, asOf time.Time) Fields {
	return m.evaluateEntity(collection, id, asOf, true)
}

func (m *Model) evaluateEntity(collection schema.CollectionID, id []byte, asOf time.Time, includesDeleted bool) Fields {
	history, definitions := orderCopies(m.histories[entityID{collection, string(id)}]), Catalog.Collections[collection].Fields
	state := execution{counted: map[operation.Identity]bool{}, fields: make([]executedField, len(definitions))}
	for _, logged := range history {
		if logged.Lifecycle == operation.LifecyclePurge {
			return nil
		}
		state.executeOp(&logged)
	}
	if !state.isWritten || (state.isDeleted && !includesDeleted) {
		return nil
	}
	fields := Fields{}
	for index, definition := range definitions {
		if value := state.fields[index].evaluateField(definition, asOf); value != nil {
			fields[definition.Name] = value
		}
	}
	return fields
}

// orderCopies returns the logged ops in the order of their execution. A copy with a window executes at its floor.
// The earliest copy of an op also executes at its timestamp.
func orderCopies(history []loggedOp) (ordered []loggedOp) {
	earliest := map[operation.Identity]loggedOp{}
	for _, logged := range history {
		candidate := logged
		candidate.entry.Origin = stream.Origin(logged.Identity.Low)
		if logged.WindowMillis == 0 {
			candidate.entry.Timestamp = logged.entry.Timestamp.SubtractMillis(1)
		}
		candidate.floor = candidate.entry.Timestamp.SubtractMillis(logged.WindowMillis)
		if logged.WindowMillis != 0 {
			logged.entry.Timestamp, logged.entry.Origin = candidate.floor, candidate.entry.Origin
		}
		ordered = append(ordered, logged)
		if known, found := earliest[logged.Identity]; !logged.Identity.IsZero() && (!found || compareCopies(candidate, known) < 0) {
			earliest[logged.Identity] = candidate
		}
	}
	ordered = slices.AppendSeq(ordered, maps.Values(earliest))
	slices.SortFunc(ordered, compareCopies)
	return ordered
}

func compareCopies(a, b loggedOp) int {
	return cmp.Or(cmp.Compare(a.entry.Timestamp, b.entry.Timestamp), cmp.Compare(a.entry.Origin, b.entry.Origin), cmp.Compare(a.floor, b.floor),
		slices.CompareFunc(a.Changes, b.Changes, func(x, y operation.Change) int { return cmp.Compare(x.Integer, y.Integer) }))
}

func (e *execution) executeOp(logged *loggedOp) {
	if logged.Lifecycle != operation.LifecycleNone {
		e.isDeleted = logged.Lifecycle == operation.LifecycleDelete
	}
	for _, change := range logged.Changes {
		switch field := &e.fields[change.Field]; change.Kind {
		case operation.KindSet:
			field.value, e.isWritten = change.Bytes, true
		case operation.KindSetCounter:
			field.initial, e.isWritten = change.Integer, true
		case operation.KindInitial:
			field.initial = change.Integer
		case operation.KindIncrement:
			if !e.counted[logged.Identity] {
				field.sum.Add(&field.sum, big.NewInt(change.Integer))
			}
		case operation.KindDecayedIncrement:
			if !e.counted[logged.Identity] {
				field.decayedSum.Add(decay.Amount(change.Integer))
			}
		case operation.KindAdd:
			if field.addedAt == nil {
				field.addedAt = map[string]time.Time{}
			}
			field.addedAt[string(change.Bytes)], e.isWritten = logged.entry.Timestamp.Time(), true
		case operation.KindRemove:
			delete(field.addedAt, string(change.Bytes))
		}
	}
	e.counted[logged.Identity] = true
}

func (f *executedField) evaluateField(definition schema.Field, asOf time.Time) any {
	switch {
	case definition.IsDecayed():
		counter := decay.Counter{Increments: f.decayedSum, Initial: decay.Amount(f.initial)}
		return decay.NewFactor(asOf.UnixMilli(), definition.HalfLife).ToValue(counter.Total())
	case definition.Type == schema.TypeCounter:
		total := new(big.Int).Add(&f.sum, big.NewInt(f.initial))
		if total.IsInt64() {
			return total.Int64()
		}
		return map[int]int64{-1: math.MinInt64, 1: math.MaxInt64}[total.Sign()]
	case definition.Type == schema.TypeSet:
		elements := []string{}
		for element, addedAt := range f.addedAt {
			if definition.TTL == 0 || asOf.Sub(addedAt) < definition.TTL {
				elements = append(elements, element)
			}
		}
		slices.Sort(elements)
		return elements
	case f.value.IsAbsent():
		return nil
	default:
		return json.RawMessage(f.value.AppendJSON(nil))
	}
}
