package request

import (
	"bytes"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/go-json-experiment/json/jsontext"
)

// readWeightEntries returns the keys of a map of numbers, in the memory of entries.
func (r *reader) readWeightEntries(entries []weights.Entry[float64], object jsontree.Value, maxKeyCount int, maxMagnitude float64) []weights.Entry[float64] {
	entries = entries[:0]
	if !r.expectKind(object, jsontext.KindBeginObject, `an object of numbers, such as {"cats": 1.5}`) {
		return entries
	}
	for key, value := range object.Members {
		number := r.readNumber(value)
		switch {
		case len(entries) == maxKeyCount:
			r.failf(api.CodeLimitExceeded, object, "has more than the limit of %d keys", maxKeyCount)
		case len(key) > api.MaxKeywordBytes:
			r.failf(api.CodeLimitExceeded, object, "has the key %.80q of %d bytes; the limit is %d", key, len(key), api.MaxKeywordBytes)
		case math.Abs(number) > maxMagnitude:
			r.rejectf(api.CodeInvalidValue, value, "expected a number from %g to %g", -maxMagnitude, maxMagnitude)
		}
		if r.err != nil {
			break
		}
		entries = append(entries, weights.Entry[float64]{Key: key, Value: number})
	}
	return entries
}

// readWeightsChanges reads "increment_weights" or "initial_weights".
func (p *WriteParser) readWeightsChanges(kind weights.Kind, object jsontree.Value, collection *schema.Collection) {
	for name, value := range object.Members {
		field, fieldType := p.findField(name, value, collection)
		if fieldType != schema.TypeWeights {
			p.failf(api.CodeInvalidValue, value, "names a %s field; expected a weights field", fieldType)
		}
		if p.err != nil {
			return
		}
		p.readWeightsWrite(kind, field, value)
	}
}

// readWeightsChange reads a weights field in "set" or "initial".
func (p *WriteParser) readWeightsChange(key operation.Kind, field schema.FieldID, value jsontree.Value) {
	if key == operation.KindSet {
		p.readWeightsWrite(weights.KindSet, field, value)
	} else {
		p.readWeightsWrite(weights.KindInitial, field, value)
	}
}

// readWeightsWrite adds a weights.Write to p.op as an element of the field's record. completeWeightsWrites gives it its identity.
func (p *WriteParser) readWeightsWrite(kind weights.Kind, field schema.FieldID, value jsontree.Value) {
	unixMillis, maxMagnitude := int64(weights.Undated), float64(math.MaxInt64) // That of an increment of a counter.
	if kind != weights.KindIncrement {
		p.checkSingleBase(field, value)
		value, unixMillis = p.unwrapDatedWeights(value)
		maxMagnitude = math.MaxFloat64
	}
	p.weightEntries = p.weightEntries[:0]
	if value.IsPresent() || kind == weights.KindIncrement { // A null is the empty map.
		p.weightEntries = p.readWeightEntries(p.weightEntries, value, api.MaxWeightKeys, maxMagnitude)
	}
	slices.SortFunc(p.weightEntries, func(a, b weights.Entry[float64]) int { return bytes.Compare(a.Key, b.Key) })
	start, write := len(p.values), weights.AppendHeader(p.values, kind, unixMillis)
	for _, entry := range p.weightEntries {
		if entry.Value != 0 {
			write = write.AppendNumber(entry.Key, entry.Value)
		}
	}
	p.values, p.hasWeights = write, true
	p.op.Changes = append(p.op.Changes, operation.Change{Kind: operation.KindAdd, Field: field, Bytes: p.values[start:]})
}

// checkSingleBase refuses a second set or initial value of one field, which would have the same stamp as the first.
func (p *WriteParser) checkSingleBase(field schema.FieldID, value jsontree.Value) {
	isBase := func(change operation.Change) bool { return change.Field == field && !change.IncrementsWeights() }
	if slices.ContainsFunc(p.op.Changes, isBase) {
		p.failf(api.CodeInvalidValue, value, `names a field that is in more than one of "set", "initial" and "initial_weights"`)
	}
}

// unwrapDatedWeights accepts a plain map too. In that, a key "value" has a number.
func (p *WriteParser) unwrapDatedWeights(value jsontree.Value) (object jsontree.Value, unixMillis int64) {
	if !value.IsPresent() || value.Kind() != jsontext.KindBeginObject {
		return value, weights.Undated
	}
	isDated := false
	for key, member := range value.Members {
		isDated = isDated || string(key) == "value" && member.Kind() != jsontext.KindNumber
	}
	var at jsontree.Value
	if !isDated || !p.bindObject(value, optional("value", &object), optional("at", &at)) {
		return value, weights.Undated
	}
	if !at.IsPresent() {
		return object, weights.Undated
	}
	return object, p.readDecayStart(at)
}

// encodeAbridgedWeights adds the weights fields to the EncodedSets of an abridged op, which stand for all of its elements.
func (p *WriteParser) encodeAbridgedWeights() {
	if p.op.EncodedSets == nil {
		return
	}
	writes := map[schema.FieldID][]operation.Change{}
	for _, change := range p.op.Changes {
		if change.WritesWeights() {
			writes[change.Field] = append(writes[change.Field], change)
		}
	}
	for field, changes := range writes {
		p.op.EncodedSets[field] = (&operation.Op{Changes: changes}).AppendChanges(nil)
	}
}

// completeWeightsWrites copies the op's identity, which has hashed its writes without one, into each of them.
func (p *WriteParser) completeWeightsWrites() {
	for _, change := range p.op.Changes {
		if change.WritesWeights() {
			weights.Write(change.Bytes).SetIdentity(p.op.Identity.High, p.op.Identity.Low)
		}
	}
	p.encodeAbridgedWeights()
}

// hasEarlyWeights is hasEarlyIncrement for weights fields.
func (p *WriteParser) hasEarlyWeights(collection *schema.Collection) bool {
	return p.hasWeights && slices.ContainsFunc(p.op.Changes, func(change operation.Change) bool {
		return change.IncrementsWeights() && p.isEarly(p.op.Identity.UnixMilli(), collection.Fields[change.Field].HalfLife)
	})
}
