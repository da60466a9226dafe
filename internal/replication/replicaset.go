package replication

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/replication/stream"
)

// replicaSet holds a node's replicas. Only its own methods change its fields.
type replicaSet struct {
	all    []*replica // Sorted by slot, so that every run visits them in the same order.
	bySlot []*replica // nil for an empty slot.
}

// find returns nil if slot is empty.
func (s *replicaSet) find(slot slot) *replica {
	if int(slot) < len(s.bySlot) {
		return s.bySlot[slot]
	}
	return nil
}

// findOrCreate returns the replica in slot, which it creates in memory if necessary.
func (s *replicaSet) findOrCreate(slot slot) *replica {
	if existing := s.find(slot); existing != nil {
		return existing
	}
	created := &replica{slot: slot, replicaProof: replicaProof{currentAsOf: -stream.UnknownLag}}
	for len(s.bySlot) <= int(slot) {
		s.bySlot = append(s.bySlot, nil)
	}
	index, _ := slices.BinarySearchFunc(s.all, created, func(a, b *replica) int { return cmp.Compare(a.slot, b.slot) })
	s.bySlot[slot], s.all = created, slices.Insert(s.all, index, created)
	return created
}

func (s *replicaSet) remove(dropped []*replica) {
	for _, replica := range dropped {
		s.bySlot[replica.slot] = nil
	}
	s.all = slices.DeleteFunc(s.all, func(replica *replica) bool { return s.bySlot[replica.slot] == nil })
}
