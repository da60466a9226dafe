package importer

import (
	"maps"
	"math"
	"slices"
	"strings"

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
	// maxRequestBytes is the client's limit for one request, less room for op ids.
	maxRequestBytes = api.MaxBodyBytes/2 - 128<<10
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
	setBytes := 0
	for field, value := range op.Set {
		switch text, _ := value.(string); fields[field].Type {
		case "keyword":
			checkLength(field, len(text), api.MaxKeywordBytes)
		case "text":
			checkLength(field, len(text), api.MaxTextBytes)
		case "json":
			encoded, _ := json.Marshal(value) // parseJSON has validated it.
			checkLength(field, len(encoded), api.MaxJSONBytes)
			if _, cause := new(jsontree.Document).Parse(encoded, maxValueDepth); cause != nil {
				return api.Errorf(api.CodeLimitExceeded, "the field %q: %v", field, cause)
			}
		case "weights":
			weights, _ := value.(api.Weights)
			for key, number := range weights.Value {
				setBytes += checkLength(field, len(key), api.MaxKeywordBytes) + storedWeightBytes
				if math.Abs(number) > math.MaxInt64 { // splitWeights may make it an increment.
					return api.Errorf(api.CodeLimitExceeded, "the field %q has the weight %g for the key %.80q; the limit in a row of this size is %g", field, number, key, float64(math.MaxInt64))
				}
			}
		case "keywords":
			elements, _ := value.([]string)
			checkLength(field, len(elements), api.MaxKeywords)
			for _, element := range elements {
				checkLength(field, len(element), api.MaxKeywordBytes)
			}
		}
	}
	for field, elements := range op.Add {
		for _, element := range slices.Compact(slices.Sorted(slices.Values(elements))) {
			setBytes += checkLength(field, len(element), api.MaxKeywordBytes) + 1
		}
	}
	if setBytes > api.MaxEntitySetBytes {
		return api.Errorf(api.CodeLimitExceeded, "the row's sets and weights have at least %d bytes; the limit is %d", setBytes, api.MaxEntitySetBytes)
	}
	return err
}

// measureValue returns the bytes of a JSON value that count toward api.MaxEntityBytes, without its framing.
func measureValue(fieldType string, encoded []byte) int {
	switch values := (api.Fields{"": encoded}); fieldType {
	case "json":
		return len(encoded)
	case "keywords":
		return len(strings.Join(values.Strings(""), ""))
	case "keyword", "text":
		return len(values.String(""))
	}
	return 0
}

// computeGrowth returns the bytes by which op lengthens each value of an entity, or an error if the cluster would refuse their sum.
func computeGrowth(op *api.Op, fields map[string]api.Field, storedSizes map[string]int) (map[string]int, error) {
	growth, storedBytes, addedBytes := map[string]int{}, 0, 0
	for _, size := range storedSizes {
		storedBytes += size
	}
	for field, value := range op.Set {
		encoded, _ := json.Marshal(value) // Sending the op reports an error.
		growth[field] = measureValue(fields[field].Type, encoded) - storedSizes[field]
		addedBytes += growth[field]
	}
	if addedBytes > 0 && storedBytes+addedBytes > api.MaxEntityBytes {
		return nil, api.Errorf(api.CodeLimitExceeded, "with the row, the entity's values would have %d bytes; the limit is %d", storedBytes+addedBytes, api.MaxEntityBytes)
	}
	return growth, nil
}

// splitOp divides an op that is too large. The first part has the counters, the short values, and long ones up to maxFirstPartBytes.
// Only parts that shorten a value precede it. growth is the result of computeGrowth.
func splitOp(op api.Op, growth map[string]int) (parts []api.Op) {
	longValueBytes := 0
	var shorteningParts []api.Op
	firstElements := map[string][]string{}
	for field, value := range op.Set {
		if encoded, _ := json.Marshal(value); len(encoded) > maxSharedValueBytes { // Sending the op reports an error.
			if longValueBytes += len(encoded); longValueBytes > maxFirstPartBytes {
				if part := (api.Op{Collection: op.Collection, ID: op.ID, Set: map[string]any{field: value}}); growth[field] < 0 {
					shorteningParts = append(shorteningParts, part)
				} else {
					parts = append(parts, part)
				}
				delete(op.Set, field)
			}
		}
	}
	for field, elements := range op.Add {
		firstElements[field] = elements[:1]
		for len(elements) > 0 {
			count := 0
			for sizeBytes := 0; count < min(len(elements), api.MaxSetElements) && sizeBytes < maxAddedBytes; count++ {
				sizeBytes += len(elements[count])
			}
			parts = append(parts, api.Op{Collection: op.Collection, ID: op.ID, Add: map[string][]string{field: elements[:count]}})
			elements = elements[count:]
		}
	}
	op.Add = firstElements // If the entity's sets are full, this part is refused.
	if len(op.Set)+len(op.Add)+len(op.InitialWeights) > 0 || hasCounters(&op) {
		parts = slices.Insert(parts, 0, op)
	}
	return append(shorteningParts, parts...)
}

// canShareRequest reports whether parts fit one request of the client, and all add elements, so that full sets refuse all of them.
func canShareRequest(parts []api.Op) bool {
	encoded, err := json.Marshal(parts)
	return err == nil && len(encoded) <= maxRequestBytes && !slices.ContainsFunc(parts, func(part api.Op) bool { return len(part.Add) == 0 })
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
		case "counter", "weights": // Setting it would cancel its increments.
		default:
			putEntry(&op.Set, name, nil)
		}
	}
	for name, field := range m.fields {
		if field.Type == "weights" && len(op.Set) == 0 {
			putEntry(&op.IncrementWeights, name, map[string]float64{})
		}
	}
	return []api.Op{op}
}
