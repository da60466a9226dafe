package importer

import (
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/go-json-experiment/json"
)

const (
	// maxSharedValueBytes lets the short values of all fields fit in one op.
	maxSharedValueBytes = 16 << 10
	// maxAddedBytes bounds the elements of one op, which may be six times as long in JSON.
	maxAddedBytes = 1 << 20
)

func hasTooManyElements(op *api.Op) bool {
	for _, elements := range op.Add {
		if len(elements) > api.MaxSetElements {
			return true
		}
	}
	return false
}

// splitOp divides an op that is too large. The first part has the counters and the short values.
func splitOp(op api.Op) (parts []api.Op) {
	for field, value := range op.Set {
		if encoded, _ := json.Marshal(value); len(encoded) > maxSharedValueBytes { // Sending the op reports an error.
			parts = append(parts, api.Op{Collection: op.Collection, ID: op.ID, Set: map[string]any{field: value}})
			delete(op.Set, field)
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
		if m.fields[name].Type == "set" {
			unusedElement := map[string][]string{name: {client.NewOpID()}}
			return []api.Op{{Collection: op.Collection, ID: op.ID, Add: unusedElement}, {Collection: op.Collection, ID: op.ID, Remove: unusedElement}}
		}
		putEntry(&op.Set, name, nil)
	}
	return []api.Op{op}
}
