package resume

import "github.com/feeddb/feeddb/api"

// orderKey names a value of an entity. The empty field stands for its deletion.
type orderKey struct {
	collection, id, field, element string
	kind                           changeKind
}

type changeKind int

const (
	changeAssignment changeKind = iota
	changeInitial
	changeIncrement
)

// conflictingKinds lists for each kind the changes of the same value with which it does not commute.
var conflictingKinds = [...][]changeKind{
	changeAssignment: {changeAssignment, changeInitial, changeIncrement},
	changeInitial:    {changeAssignment, changeInitial},
	changeIncrement:  {changeAssignment},
}

// orderCheck finds the ops of an input that would take effect in another order than the input's, because a resent op
// keeps its position. For each key, it holds the op with the highest position among those added.
type orderCheck map[orderKey]struct{ index, position int }

func listOrderKeys(op api.Op) (keys []orderKey) {
	addKey := func(field, element string, kind changeKind) {
		keys = append(keys, orderKey{op.Collection, op.ID, field, element, kind})
	}
	for field := range op.Set {
		addKey(field, "", changeAssignment)
	}
	for field := range op.Initial {
		addKey(field, "", changeInitial)
	}
	for field := range op.InitialDecayed {
		addKey(field, "", changeInitial)
	}
	for field := range op.Increment {
		addKey(field, "", changeIncrement)
	}
	for field := range op.IncrementDecayed {
		addKey(field, "", changeIncrement)
	}
	for field := range op.InitialWeights {
		addKey(field, "", changeInitial)
	}
	for field := range op.IncrementWeights {
		addKey(field, "", changeIncrement)
	}
	for _, sets := range []map[string][]string{op.Add, op.Remove} {
		for field, elements := range sets {
			for _, element := range elements {
				addKey(field, element, changeAssignment)
			}
		}
	}
	if op.Delete || op.Restore {
		addKey("", "", changeAssignment)
	}
	return keys
}

// findReversedOp returns the index of an added op that conflicts with op and has a higher position.
func (c orderCheck) findReversedOp(op api.Op, position int) (index int, isFound bool) {
	for _, key := range listOrderKeys(op) {
		for _, kind := range conflictingKinds[key.kind] {
			key.kind = kind
			if preceding := c[key]; preceding.position > position {
				return preceding.index, true
			}
		}
	}
	return 0, false
}

func (c orderCheck) addOp(op api.Op, index, position int) {
	for _, key := range listOrderKeys(op) {
		if position > c[key].position {
			c[key] = struct{ index, position int }{index, position}
		}
	}
}
