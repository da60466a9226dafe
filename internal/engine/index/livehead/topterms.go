package livehead

import (
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

const (
	// topLength is about the number of entities that topTerms covers. Most standard feeds need no others.
	topLength   = 1536
	topHashBits = 14
)

// topTerms is a Bloom filter of the terms of a head's best entities. Most of a viewer's follows have none of those, and
// the filter spares a search two cache misses for each.
//
// Invariant: the bit of a term is set if one of its postings has a bound above floor.
type topTerms struct {
	floor float64
	words [1 << topHashBits / 64]uint64
}

func (t *topTerms) prefetchWords() { prefetch.Value(&t.words) }

// recordPostings follows each rise of an entity's bound.
func (t *topTerms) recordPostings(terms []uint64, next bound) {
	if float64(next) > t.floor {
		for _, key := range terms {
			t.words[key>>(70-topHashBits)] |= 1 << (key >> (64 - topHashBits) % 64)
		}
	}
}

// getBit returns 1 if the term may have a posting above floor, and otherwise 0.
func (t *topTerms) getBit(key uint64) uint64 {
	return t.words[key>>(70-topHashBits)] >> (key >> (64 - topHashBits) % 64) & 1
}

// selectTerms stores the terms of a source whose bits are set at the start of selected, which has room for all.
//
//go:noinline
func (t *topTerms) selectTerms(selected []uint64, from *source) (count uint64) {
	keys, field := from.keys.Elements(), from.field
	for index := range keys {
		key := entity.TermKey(field, keys[index].Decode())
		selected[count] = key
		count += t.getBit(key)
	}
	return count
}

// adjustTopTerms rebuilds the filter once writes have moved its floor far from topLength.
func (h *liveHead) adjustTopTerms() {
	all := h.terms.findEntry(catchAllTerm).postings
	if len(all) == 0 {
		return
	}
	expectedCount, count := min(len(all)-1, topLength), all.findPosition(bound(h.top.floor))
	if 4*count >= 3*expectedCount && 2*count <= 3*expectedCount {
		return
	}
	h.top = topTerms{floor: max(h.floor, float64(all[expectedCount].bound))}
	for _, next := range all[:expectedCount] {
		h.top.recordPostings(h.termsByBlock[next.bound.block()], next.bound)
	}
}
