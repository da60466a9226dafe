package stream

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// Position is the highest sequence number held of one stream.
type Position struct {
	Origin   Origin
	Sequence uint64
}

// Vector is the version vector of one shard, sorted by Origin. An absent origin is at sequence 0.
type Vector []Position

func (v Vector) search(origin Origin) (index int, found bool) {
	for high := len(v); index < high; {
		if middle := (index + high) / 2; v[middle].Origin < origin {
			index = middle + 1
		} else {
			high = middle
		}
	}
	return index, index < len(v) && v[index].Origin == origin
}

// Get returns the sequence number of origin.
func (v Vector) Get(origin Origin) uint64 {
	if index, found := v.search(origin); found {
		return v[index].Sequence
	}
	return 0
}

// Advance raises the position of origin to sequence, in place, and reports whether it rose.
func (v *Vector) Advance(origin Origin, sequence uint64) bool {
	index, found := v.search(origin)
	switch {
	case !found && sequence > 0:
		*v = slices.Insert(*v, index, Position{origin, sequence})
	case found && sequence > (*v)[index].Sequence:
		(*v)[index].Sequence = sequence
	default:
		return false
	}
	return true
}

// Covers reports whether v includes every entry that other includes.
func (v Vector) Covers(other Vector) bool {
	for _, position := range other {
		if v.Get(position.Origin) < position.Sequence {
			return false
		}
	}
	return true
}

// AppendTo encodes the vector.
func (v Vector) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(v))
	for _, position := range v {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, position.Origin), position.Sequence)
	}
	return buffer
}

// ReadVector decodes the output of AppendTo.
func ReadVector(reader *codec.Reader) (vector Vector) {
	for range reader.Count(9) {
		vector.Advance(Origin(reader.Uint64()), reader.Uvarint())
	}
	return vector
}
