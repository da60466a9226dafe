package importer

import (
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/go-json-experiment/json"
)

const (
	// maxSharedValueBytes lets the short values of all fields fit in one op.
	maxSharedValueBytes = 16 << 10
	// maxAddedBytes bounds the elements of one op, which may be six times as long in JSON.
	maxAddedBytes     = 1 << 20
	maxFirstPartBytes = 3 << 20
	// maxValueDepth leaves room for the body, its array of ops, the op and its "set".
	maxValueDepth = api.MaxNestingDepth - 4
	// placeholderElement is added to a set and removed. It is constant, so that any later import removes a leftover.
	placeholderElement = "feeddb import placeholder 5c1e9b7a40d3"
)

func hasTooManyElements(op *api.Op) bool {
	for _, elements := range op.Add {
		if len(elements) > api.MaxSetElements {
			return true
		}
	}
	return false
}

// checkLimits finds the values of op that the cluster would refuse after it has applied an earlier part.
func checkLimits(op *api.Op, fields map[string]api.Field) (err error) {
	checkLength := func(field string, length, limit int) int {
		if length > limit {
			err = api.Errorf(api.CodeLimitExceeded, "the field %q has a value or element of length %d; the limit is %d", field, length, limit)
		}
		return length
	}
	valueBytes := 0
	for field, value := range op.Set {
		switch text, _ := value.(string); fields[field].Type {
		case "keyword":
			valueBytes += checkLength(field, len(text), api.MaxKeywordBytes)
		case "text":
			valueBytes += checkLength(field, len(text), api.MaxTextBytes)
		case "json":
			encoded, _ := json.Marshal(value) // parseJSON has validated it.
			valueBytes += checkLength(field, len(encoded), api.MaxJSONBytes)
			if _, cause := new(jsontree.Document).Parse(encoded, maxValueDepth); cause != nil {
				return api.Errorf(api.CodeLimitExceeded, "the field %q: %v", field, cause)
			}
		case "keywords":
			elements, _ := value.([]string)
			checkLength(field, len(elements), api.MaxKeywords)
			for _, element := range elements {
				valueBytes += checkLength(field, len(element), api.MaxKeywordBytes)
			}
		}
	}
	for field, elements := range op.Add {
		for _, element := range elements {
			checkLength(field, len(element), api.MaxKeywordBytes)
		}
	}
	if valueBytes > api.MaxEntityBytes {
		return api.Errorf(api.CodeLimitExceeded, "the row's values have %d bytes; the limit is %d", valueBytes, api.MaxEntityBytes)
	}
	return err
}

// splitOp divides an op that is too large. The first part has the counters, the short values, and long ones up to maxFirstPartBytes.
func splitOp(op api.Op) (parts []api.Op) {
	longValueBytes := 0
	for field, value := range op.Set {
		if encoded, _ := json.Marshal(value); len(encoded) > maxSharedValueBytes { // Sending the op reports an error.
			if longValueBytes += len(encoded); longValueBytes > maxFirstPartBytes {
				parts = append(parts, api.Op{Collection: op.Collection, ID: op.ID, Set: map[string]any{field: value}})
				delete(op.Set, field)
			}
		}
	}
	for field, elements := range op.Add {
		for len(elements) > 0 {
			count := 0
			for sizeBytes := 0; count < min(len(elements), api.MaxSetElements) && sizeBytes < maxAddedBytes; count++ {
				sizeBytes += len(elements[count])
			}
			parts = append(parts, api.Op{Collection: op.Collection, ID: op.ID, Add: map[string][]string{field: elements[:count]}})
			elements = elements[count:]
		}
	}
	op.Add = nil
	if len(op.Set) > 0 || hasCounters(&op) {
		parts = slices.Insert(parts, 0, op)
	}
	return parts
}

// listVisibilityOps returns ops that make the entity of op visible and leave it with no other value than op's counters.
// Only a set or an add does that.
func (m *columnMapper) listVisibilityOps(op api.Op) []api.Op {
	if hasCounters(&op) {
		return []api.Op{convertToTotals(op), op}
	}
	for _, name := range slices.Sorted(maps.Keys(m.fields)) {
		switch m.fields[name].Type {
		case "set":
			placeholder := map[string][]string{name: {placeholderElement}}
			return []api.Op{{Collection: op.Collection, ID: op.ID, Add: placeholder}, {Collection: op.Collection, ID: op.ID, Remove: placeholder}}
		case "counter": // Setting it would cancel its increments.
		default:
			putEntry(&op.Set, name, nil)
		}
	}
	return []api.Op{op}
}
