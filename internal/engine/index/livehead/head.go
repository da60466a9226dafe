// Package livehead keeps heads that writes update in place, for an index with many searches and few writers.
//
// The immutable heads of package head belong to one set of segments. A search of one reads the row of each candidate, and
// then the memtables, and every flush rebuilds them. A router's top tier runs ten searches for each write that reaches its
// best entities, so it pays to do that work in the write: a live head holds the present score and counters of every entity
// that passes its filters and is above its floor, and its posting lists are in the order of the scores. A search merges
// the lists of its sources, and reads nothing else. It holds entities, not results.
//
// A live head is optional. A search that it cannot prove exact has no effect, and the caller runs package search instead.
// journal/live-heads.md has the measurements.
package livehead

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
)

// memberBytes estimates the memory of an entry of termsByBlock.
const memberBytes = 80

// catchAllTerm is the term that every entity has. No source's field is entity.TextField.
var catchAllTerm = entity.TermKey(entity.TextField, 0)

// liveHead holds the best entities of one definition. Set.mutex guards its fields, except for the atomic ones.
//
// Invariant: unless its slot has a change that the Set has not applied, an entity is a member if and only if it passes
// the filters and its base score exceeds floor. A member's block then equals its row, and its bound is at least its score.
type liveHead struct {
	terms  dictionary
	blocks blockArena
	top    topTerms
	floor  float64 // -Inf if the head has all entities that pass the filters.
	// headroom is added to the score of an entity when it gets a bound, so that most increments move no posting.
	headroom float64
	// isBroken is set once an entity could not be added. The invariant no longer holds then.
	isBroken bool

	definition   *head.Definition
	blockBySlot  []blockIndex            // 0 for a slot without a member. It may end before the last slot.
	termsByBlock map[blockIndex][]uint64 // The distinct terms of each member.
	// The length that the build asked for, and the length and memory of its result.
	targetLength, builtLength, builtBytes int
	// Since the last maintenance: the searches that the head has proven, and those that a lower floor might have.
	provenCount, overflowCount atomic.Int64
}

// chooseHeadroom returns the range of scores that about 40 entities have where searches end, because a search reads
// those beyond its page. scores is descending.
func chooseHeadroom(scores []float64) float64 {
	const start, end, entityCount, maxHeadroom = 256, 1280, 40, 1.0 / 8
	if len(scores) <= end {
		return 0 // Its lists are short.
	}
	return min((scores[start]-scores[end])*entityCount/(end-start), maxHeadroom)
}

// newLiveHead returns an empty head for entities with the descending scores. Unless termCount is too low, its
// dictionary is not rehashed while it is filled, so the terms of the best entities keep their home positions.
func newLiveHead(definition *head.Definition, r *rowReader, scores []float64, floor float64, termCount int) *liveHead {
	memberCount := len(scores)
	return &liveHead{
		terms: newDictionary(termCount), blocks: newBlockArena(r.layout.WordCount, memberCount+memberCount/4), floor: floor, top: topTerms{floor: floor},
		headroom: chooseHeadroom(scores), definition: definition,
		blockBySlot: make([]blockIndex, r.store.SlotCount()), termsByBlock: make(map[blockIndex][]uint64, memberCount),
	}
}

func (h *liveHead) countMembers() int { return len(h.termsByBlock) }

func (h *liveHead) sizeBytes() int {
	return h.terms.sizeBytes() + 8*cap(h.blocks.memory) + 4*cap(h.blockBySlot) + h.countMembers()*memberBytes
}

func (h *liveHead) findBlock(slot entity.Slot) blockIndex {
	if int(slot) >= len(h.blockBySlot) {
		return 0
	}
	return h.blockBySlot[slot]
}

// updateSlot restores the invariant for the slot that r has read. isMatch says whether it has an entity that passes the filters.
func (h *liveHead) updateSlot(r *rowReader, isMatch, isReplaced bool) {
	index, belongs := h.findBlock(r.slot), isMatch && r.score > h.floor
	if index != 0 {
		values := h.blocks.getBlock(index)
		if hasSameRecord := !isReplaced && values[recordWord] == uint64(r.row.Record); belongs && hasSameRecord {
			h.updateCounters(r, values)
			return
		}
		h.removeMember(r.slot, index)
	}
	if belongs {
		h.addMember(r)
	}
}

// replaceSlot is updateSlot for a slot of which nothing is known.
func (h *liveHead) replaceSlot(r *rowReader, slot entity.Slot) {
	r.readSlot(slot)
	h.updateSlot(r, r.passesFilters(h.definition), true)
}

func (h *liveHead) updateCounters(r *rowReader, values block) {
	values.setRow(r.score, &r.row)
	previous := values.bound()
	next := newBound(r.score+h.headroom, previous.block())
	if hasFallen := previous > next+bound(h.headroom); r.score <= float64(previous) && !hasFallen {
		return
	}
	terms := h.termsByBlock[previous.block()]
	h.top.recordPostings(terms, next)
	for _, key := range terms {
		h.terms.findEntry(key).postings.movePosting(previous, next)
	}
	values.setBound(next)
}

func (h *liveHead) addMember(r *rowReader) {
	index, isAllocated := h.blocks.allocateBlock(r.buildTemplate(h.definition))
	if !isAllocated {
		h.isBroken = true
		return
	}
	added, terms := posting{newBound(r.score+h.headroom, index), r.row.IDKey}, slices.Clone(r.listTerms(h.definition))
	values := h.blocks.getBlock(index)
	values.setRow(r.score, &r.row)
	values.setBound(added.bound)
	h.top.recordPostings(terms, added.bound)
	for _, key := range terms {
		h.terms.addPosting(key, added)
	}
	if missingCount := int(r.slot) + 1 - len(h.blockBySlot); missingCount > 0 {
		h.blockBySlot = append(h.blockBySlot, make([]blockIndex, missingCount)...)
	}
	h.blockBySlot[r.slot], h.termsByBlock[index] = index, terms
}

func (h *liveHead) removeMember(slot entity.Slot, index blockIndex) {
	for _, key := range h.termsByBlock[index] {
		h.terms.removePosting(key, h.blocks.getBlock(index).bound())
	}
	h.blocks.freeBlock(index)
	h.blockBySlot[slot] = 0
	delete(h.termsByBlock, index)
}

func (h *liveHead) hasAllEntities() bool { return math.IsInf(h.floor, -1) }
