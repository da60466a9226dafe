package crdt

import (
	"cmp"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/radixsort"
)

// sparseBytesPerElement is the size of a set, for each element merged into it, from which skipping pays.
const sparseBytesPerElement = 256

// setMerger merges elements, in ascending order, into an encoded set.
type setMerger struct {
	setWriter
	base     SetCursor
	hasBase  bool // The cursor is at an element that has not been written.
	isSparse bool

	sorter radixsort.Sorter
	order  []radixsort.Pair
}

var setMergerPool = sync.Pool{New: func() any { return new(setMerger) }}

// BuildSet encodes the merge of elements into the memory of buffer.
func BuildSet(buffer []byte, elements []Element) Set {
	set, _ := Set(nil).MergeElements(buffer, elements) // The empty set is well formed.
	return set
}

// MergeElements encodes the merge of the set and of elements, which are in any order, into the memory of
// buffer, which must not overlap them. It does not check the order of the parts of the set that it only copies.
func (s Set) MergeElements(buffer []byte, elements []Element) (Set, error) {
	m := setMergerPool.Get().(*setMerger)
	defer setMergerPool.Put(m)
	m.setWriter, m.base, m.order = setWriter{set: slices.Grow(buffer[:0], len(s))}, s.NewCursor(), m.order[:0]
	m.hasBase, m.isSparse = m.base.Next(), len(s) > sparseBytesPerElement*len(elements)
	for index := range elements {
		m.order = append(m.order, radixsort.Pair{Key: elements[index].Fingerprint, Index: uint32(index)})
	}
	m.sorter.Sort(m.order)
	var group []radixsort.Pair
	for rest := m.order; len(rest) > 0; {
		group, rest = radixsort.CutGroup(rest)
		m.mergeWinners(elements, group)
	}
	return m.appendRemainder()
}

// appendRemainder returns the merged set, completed by the unread part of the base.
func (m *setMerger) appendRemainder() (Set, error) {
	if m.hasBase {
		m.appendElement(&m.base.Element)
	}
	return append(m.set, m.base.unread...), m.base.Err()
}

// mergeWinners merges the latest write of each value among those elements that group selects.
func (m *setMerger) mergeWinners(elements []Element, group []radixsort.Pair) {
	if len(group) > 1 {
		slices.SortFunc(group, func(x, y radixsort.Pair) int {
			a, b := &elements[x.Index], &elements[y.Index]
			return cmp.Or(a.compareValue(b), b.Stamp.Compare(a.Stamp))
		})
	}
	for position, pair := range group {
		if position == 0 || elements[pair.Index].compareValue(&elements[group[position-1].Index]) != 0 {
			m.mergeElement(&elements[pair.Index])
		}
	}
}

func (m *setMerger) mergeElement(element *Element) {
	base := &m.base
	for m.hasBase && base.compareValue(element) < 0 {
		// The writer then has the same previous stamp as the cursor, so bytes can be copied.
		if m.appendElement(&base.Element); m.isSparse {
			m.set = append(m.set, base.skipBelow(element.Fingerprint)...)
		}
		var passed []byte
		passed, m.previous, m.hasBase = base.seekFingerprint(element.Fingerprint)
		m.set = append(m.set, passed...)
	}
	if !m.hasBase || base.compareValue(element) > 0 {
		m.appendElement(element)
		return
	}
	if !element.Stamp.After(base.Stamp) {
		element = &base.Element
	}
	m.appendElement(element)
	m.hasBase = base.Next()
}

// AppendElements appends the elements of the set, whose values alias it.
func (s Set) AppendElements(elements []Element) ([]Element, error) {
	cursor := s.NewCursor()
	for cursor.Next() {
		elements = append(elements, cursor.Element)
	}
	return elements, cursor.Err()
}
