package request

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/go-json-experiment/json/jsontext"
)

// readChanges adds the changes of one "set", "initial", "increment", "add" or "remove" object to p.op.
func (p *WriteParser) readChanges(kind operation.Kind, object jsontree.Value, collection *schema.Collection) {
	for name, value := range object.Members {
		field, fieldType := p.findField(name, value, collection)
		if isAllowed, allowedKeys := checkKind(kind, fieldType); !isAllowed {
			p.failf(api.CodeInvalidValue, value, "names a %s field, which takes %s", fieldType, allowedKeys)
		}
		if p.err != nil {
			return
		}
		switch {
		case collection.Fields[field].IsDecayed():
			p.readDecayedChange(kind, field, collection.Fields[field].HalfLife, value)
		case fieldType == schema.TypeCounter:
			p.readCounterChange(kind, field, value)
		case fieldType == schema.TypeWeights:
			p.readWeightsChange(kind, field, value)
		case fieldType == schema.TypeSet:
			p.readSetElements(kind, field, value)
		default:
			start := len(p.values)
			p.values = p.appendRegister(p.values, value, collection, field)
			p.op.Changes = append(p.op.Changes, operation.Change{Kind: kind, Field: field, Bytes: p.values[start:]})
		}
	}
}

func (p *WriteParser) readCounterChange(kind operation.Kind, field schema.FieldID, value jsontree.Value) {
	change := operation.Change{Kind: kind, Field: field}
	if kind == operation.KindIncrement || value.IsPresent() { // A null is the default, 0.
		change.Integer = p.readInteger(value, math.MinInt64, math.MaxInt64)
	}
	if kind == operation.KindSet {
		change.Kind = operation.KindSetCounter
	}
	p.op.Changes = append(p.op.Changes, change)
}

// checkKind reports whether kind applies to fieldType, and names the keys that do.
func checkKind(kind operation.Kind, fieldType schema.Type) (isAllowed bool, allowedKeys string) {
	switch fieldType {
	case schema.TypeCounter:
		return kind == operation.KindSet || kind == operation.KindInitial || kind == operation.KindIncrement, `"set", "initial" or "increment"`
	case schema.TypeWeights:
		return kind == operation.KindSet || kind == operation.KindInitial, `"increment_weights", "set" or "initial"`
	case schema.TypeSet:
		return kind == operation.KindAdd || kind == operation.KindRemove, `"add" or "remove"`
	default:
		return kind == operation.KindSet, `"set"`
	}
}

func (p *WriteParser) readSetElements(kind operation.Kind, field schema.FieldID, list jsontree.Value) {
	if !p.expectKind(list, jsontext.KindBeginArray, "an array of strings") || !p.hasElements(list, api.MaxSetElements) {
		return
	}
	elements, maxCount := elementList{kind, field, list}, api.MaxSetElements
	if len(p.root.Raw()) >= operation.MinAbridgedBytes {
		p.abridgedLists, maxCount = append(p.abridgedLists, elements), 1
	}
	p.readElements(elements, maxCount)
}

// appendRegister appends value as a schema.Value, which is empty for null.
func (p *WriteParser) appendRegister(buffer []byte, value jsontree.Value, collection *schema.Collection, field schema.FieldID) []byte {
	if !value.IsPresent() {
		return buffer
	}
	switch fieldType := collection.Fields[field].Type; fieldType {
	case schema.TypeKeyword:
		return append(append(buffer, byte(fieldType)), p.readKeyword(value)...)
	case schema.TypeText:
		return append(append(buffer, byte(fieldType)), p.readString(value, api.MaxTextBytes)...)
	case schema.TypeKeywords:
		buffer = append(buffer, byte(fieldType))
		if p.hasElements(value, api.MaxKeywords) {
			for _, element := range value.Elements {
				buffer = codec.AppendBytes(buffer, p.readKeyword(element))
			}
		}
		return buffer
	case schema.TypeVector:
		return p.appendVector(append(buffer, byte(fieldType)), value, &collection.Fields[field])
	case schema.TypeNumber:
		return append(buffer, schema.NumberValue(p.readNumber(value))...)
	case schema.TypeBoolean:
		return append(buffer, schema.BooleanValue(p.readBoolean(value))...)
	case schema.TypeTimestamp:
		timestamp := p.readTimestamp(value)
		p.checkTimeField(value, timestamp, collection, field)
		return append(buffer, schema.TimestampValue(timestamp)...)
	default:
		p.checkSize(value, len(value.Raw()), api.MaxJSONBytes)
		// The op's identity must not depend on whitespace or key order. Parse validated the text.
		buffer, _ = jsontext.AppendFormat(append(buffer, byte(fieldType)), value.Raw(), jsontext.ReorderRawObjects(true))
		return buffer
	}
}

func (p *WriteParser) checkTimeField(value jsontree.Value, timestamp time.Time, collection *schema.Collection, field schema.FieldID) {
	if timestamp.Sub(p.rules.Now) <= api.MaxTimeFieldAhead {
		return
	}
	for _, profile := range collection.Profiles {
		if profile.HalfLife > 0 && profile.TimeField == field {
			p.rejectf(api.CodeInvalidValue, value, "the time_field of rank profile %q may be at most %g hours ahead", profile.Name, api.MaxTimeFieldAhead.Hours())
		}
	}
}

// checkSetConflicts requires p.op to be canonicalized.
func (p *WriteParser) checkSetConflicts(collection *schema.Collection) {
	for index := 1; index < len(p.op.Changes); index++ {
		previous, change := &p.op.Changes[index-1], &p.op.Changes[index]
		if change.Kind == operation.KindRemove && previous.Field == change.Field && bytes.Equal(previous.Bytes, change.Bytes) {
			p.failf(api.CodeInvalidValue, p.root, "has the element %.80q in both add.%[2]s and remove.%[2]s", change.Bytes, collection.Fields[change.Field].Name)
			return
		}
		isInitialValue := func(other operation.Change) bool {
			return other.Kind == operation.KindInitial && other.Field == change.Field
		}
		if change.Kind == operation.KindSetCounter && slices.ContainsFunc(p.op.Changes[max(index-2, 0):index], isInitialValue) {
			p.failf(api.CodeInvalidValue, p.root, "has both set.%[1]s and initial.%[1]s", collection.Fields[change.Field].Name)
			return
		}
	}
}
