package client

import (
	"iter"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// findRenewableOps reports for each op whether it can be applied again under a new id once its own has expired. That excludes an op with an increment
// or the caller's id, which keeps its position, and all ops on an entity in which such an op shares a field with an assignment.
func findRenewableOps(ops []api.Op, pending []pendingOp) []bool {
	isRenewable, isFixedField, isFixedEntity := make([]bool, len(ops)), map[[3]string]bool{}, map[[2]string]bool{}
	for index, op := range ops {
		if isRenewable[index] = len(op.Increment) == 0 && !pending[index].hasCallerOpID; !isRenewable[index] {
			for _, field := range listChangedFields(op) {
				isFixedField[[3]string{op.Collection, op.ID, field}] = true
			}
		}
	}
	for index, op := range ops {
		if isRenewable[index] && slices.ContainsFunc(listChangedFields(op), func(field string) bool { return isFixedField[[3]string{op.Collection, op.ID, field}] }) {
			isFixedEntity[[2]string{op.Collection, op.ID}] = true
		}
	}
	for index, op := range ops {
		isRenewable[index] = isRenewable[index] && !isFixedEntity[[2]string{op.Collection, op.ID}]
	}
	return isRenewable
}

// listChangedFields has the empty name for the entity's deletion.
func listChangedFields(op api.Op) (fields []string) {
	for _, keys := range []iter.Seq[string]{maps.Keys(op.Set), maps.Keys(op.Initial), maps.Keys(op.InitialDecayed), maps.Keys(op.Increment), maps.Keys(op.Add), maps.Keys(op.Remove)} {
		fields = slices.AppendSeq(fields, keys)
	}
	if op.Delete || op.Restore {
		fields = append(fields, "")
	}
	return fields
}
