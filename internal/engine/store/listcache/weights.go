package listcache

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// weightsShareDivisor limits the states of a stripe to a part of the size of its arena, which they take in addition.
const weightsShareDivisor = 4

// Every write of a weights field invalidates its list. The field's crdt.WeightsState, if it is cached, then gives the next list without a read.

// weightsStates holds the states of one stripe on the Go heap. It evicts at random.
type weightsStates struct {
	byEntity  map[crdt.SeededHash][]weightsState
	sizeBytes int
}

type weightsState struct {
	*crdt.WeightsState
	shard shard.ID
	field schema.FieldID
}

// removeStates drops those states of entity for which shouldRemove holds. That may change their sizes.
func (w *weightsStates) removeStates(entity crdt.SeededHash, shouldRemove func(weightsState) bool) {
	states := slices.DeleteFunc(w.byEntity[entity], func(state weightsState) bool {
		w.sizeBytes -= state.SizeBytes()
		isRemoved := shouldRemove(state)
		if !isRemoved {
			w.sizeBytes += state.SizeBytes()
		}
		return isRemoved
	})
	if len(states) == 0 {
		delete(w.byEntity, entity)
	} else {
		w.byEntity[entity] = states
	}
}

func (w *weightsStates) removeEntity(entity crdt.SeededHash) {
	w.removeStates(entity, func(weightsState) bool { return true })
}

func (w *weightsStates) removeShard(id shard.ID) {
	for entity := range w.byEntity {
		w.removeStates(entity, func(state weightsState) bool { return state.shard == id })
	}
}

// evictStates makes room for addedBytes.
func (s *stripe) evictStates(addedBytes int) {
	for entity := range s.weights.byEntity {
		if s.weights.sizeBytes+addedBytes <= s.capacity/weightsShareDivisor {
			return
		}
		s.weights.removeEntity(entity)
	}
}

func (s *stripe) insertState(entity crdt.SeededHash, added weightsState) {
	s.weights.removeStates(entity, func(state weightsState) bool { return state.field == added.field })
	if added.SizeBytes() > s.capacity/weightsShareDivisor {
		return
	}
	s.evictStates(added.SizeBytes())
	if s.weights.byEntity == nil {
		s.weights.byEntity = map[crdt.SeededHash][]weightsState{}
	}
	s.weights.byEntity[entity], s.weights.sizeBytes = append(s.weights.byEntity[entity], added), s.weights.sizeBytes+added.SizeBytes()
}

func (s *stripe) updateStates(entity crdt.SeededHash, writes []Write) {
	for index := 0; index < len(writes) && len(s.weights.byEntity) > 0; index++ {
		if write := &writes[index]; write.element != nil {
			s.weights.removeStates(entity, func(state weightsState) bool { return state.field == write.field && !state.ApplyElement(write.element) })
			s.evictStates(0)
		}
	}
}

// refreshWeights caches the missing lists of those of fields that have a state, and returns the entity's entry.
func (s *stripe) refreshWeights(entity crdt.SeededHash, fields []schema.FieldID, now int64) *entry {
	s.weights.removeStates(entity, func(state weightsState) bool {
		found := s.findEntry(entity)
		if !slices.Contains(fields, state.field) || found != nil && found.hasValidLists([]schema.FieldID{state.field}, now) {
			return false
		}
		list, isCurrent := state.AppendList(s.weightsList[:0])
		if s.weightsList = list; isCurrent {
			s.insertLists(state.shard, entity, []Set{{state.field, crdt.Summary{Keys: list, Validity: crdt.UnboundedInterval()}}})
		}
		return !isCurrent
	})
	return s.findEntry(entity)
}
