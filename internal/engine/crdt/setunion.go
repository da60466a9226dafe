package crdt

import "slices"

// MergeSet encodes the merge of two sets into the memory of buffer, which must not overlap them.
// Unlike MergeElements it needs no memory for each element. It calls afterElement for each element of other.
func (s Set) MergeSet(buffer []byte, other Set, afterElement func()) (Set, error) {
	m := setMerger{setWriter: setWriter{set: slices.Grow(buffer[:0], len(s)+len(other))}, base: s.NewCursor()}
	m.hasBase = m.base.Next()
	cursor := other.NewCursor()
	for hasElement := cursor.Next(); hasElement; {
		first := cursor.Element
		for hasElement = cursor.Next(); hasElement && cursor.compareKey(&first) == 0; hasElement = cursor.Next() {
			m.versions = append(m.versions, decodeVersion(&cursor.Element))
		}
		m.mergeKey(&first)
		afterElement()
	}
	if err := cursor.Err(); err != nil {
		return nil, err
	}
	return m.appendRemainder()
}
