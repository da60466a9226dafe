package crdt

import (
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/radixsort"
)

// setMerger merges elements, in ascending order, into an encoded set.
type setMerger struct {
	setWriter
	base    SetCursor
	hasBase bool // The cursor is at an element that has not been written.
	// locations describes consecutive elements of located, a suffix of the base. The cursor may have passed some.
	located        []byte
	locations      []elementLocation
	locationMemory [locationBatchSize]elementLocation

	sorter      radixsort.Sorter
	order       []radixsort.Pair
	versions    []version // Of the key that is being merged.
	hiddenValue []byte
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
	m.hasBase, m.locations = m.base.Next(), nil
	for index := range elements {
		m.order = append(m.order, radixsort.Pair{Key: elements[index].Fingerprint, Index: uint32(index)})
	}
	m.sorter.Sort(m.order)
	var group []radixsort.Pair
	for rest := m.order; len(rest) > 0; {
		group, rest = radixsort.CutGroup(rest)
		m.mergeGroup(elements, group)
	}
	return applyTombstone(m.appendRemainder())
}

// appendRemainder returns the merged set, completed by the unread part of the base.
func (m *setMerger) appendRemainder() (Set, error) {
	if m.hasBase {
		m.appendElement(&m.base.Element)
	}
	return append(m.set, m.base.unread...), m.base.Err()
}

// mergeGroup merges the elements that group selects, which have one fingerprint.
func (m *setMerger) mergeGroup(elements []Element, group []radixsort.Pair) {
	if len(group) > 1 {
		slices.SortFunc(group, func(x, y radixsort.Pair) int { return elements[x.Index].compareKey(&elements[y.Index]) })
	}
	for len(group) > 0 {
		first := &elements[group[0].Index]
		for group = group[1:]; len(group) > 0 && elements[group[0].Index].compareKey(first) == 0; group = group[1:] {
			m.versions = append(m.versions, decodeVersion(&elements[group[0].Index]))
		}
		m.mergeKey(first)
	}
}

// mergeKey merges first and versions, which holds the other writes to its key, and empties versions.
func (m *setMerger) mergeKey(first *Element) {
	m.copyBaseBelow(first)
	for ; m.hasBase && m.base.compareKey(first) == 0; m.hasBase = m.base.Next() {
		m.versions = append(m.versions, decodeVersion(&m.base.Element))
	}
	if len(m.versions) == 0 {
		m.appendElement(first)
		return
	}
	m.versions = append(m.versions, decodeVersion(first))
	m.appendVersions(reduceVersions(m.versions))
	clear(m.versions)
	m.versions = m.versions[:0]
}

// copyBaseBelow copies the elements of the base whose keys precede that of element.
func (m *setMerger) copyBaseBelow(element *Element) {
	for base := &m.base; m.hasBase && base.compareKey(element) < 0; {
		// The writer then has the same previous stamp as the cursor, so bytes can be copied.
		m.appendElement(&base.Element)
		unread := base.unread
		m.skipBaseBelow(element.Fingerprint)
		m.set, m.previous = append(m.set, unread[:len(unread)-len(base.unread)]...), base.Stamp
		m.hasBase = base.Next()
	}
}

// skipBaseBelow advances the cursor's stamp and unread bytes over the elements whose fingerprint is below limit.
func (m *setMerger) skipBaseBelow(limit uint64) {
	base := &m.base
	for len(m.locations) > 0 && int(m.locations[0].end) <= len(m.located)-len(base.unread) {
		m.locations = m.locations[1:]
	}
	for {
		if len(m.locations) == 0 {
			m.located, m.locations = base.unread, locateElements(base.unread, &m.locationMemory)
		}
		count := countBelow(m.located, m.locations, limit)
		if count == 0 {
			return
		}
		base.Stamp.skipElements(m.located, m.locations[:count])
		base.unread, m.locations = m.located[m.locations[count-1].end:], m.locations[count:]
		if len(m.locations) > 0 {
			return
		}
	}
}

// appendVersions writes the result of reduceVersions. Only the winner of a set's own key is not hidden.
func (m *setMerger) appendVersions(versions []version) {
	for index, next := range versions {
		element := Element{Value: next.content, Stamp: next.stamp, Removed: next.flags&versionRemoved != 0}
		if index > 0 || next.flags&^versionRemoved != 0 || element.IsHidden() {
			element = next.encodeHidden(m.hiddenValue)
			m.hiddenValue = element.Value
		}
		m.appendElement(&element)
	}
}

// AppendElements appends the elements of the set, whose values alias it.
func (s Set) AppendElements(elements []Element) ([]Element, error) {
	cursor := s.NewCursor()
	for cursor.Next() {
		elements = append(elements, cursor.Element)
	}
	return elements, cursor.Err()
}
