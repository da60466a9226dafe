package operation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// Identity recognizes copies of one op. The high 48 bits are the Unix milliseconds of its
// op_id, so identities sort by time. The other 80 bits hash the op_id and the op's content.
type Identity struct{ High, Low uint64 }

// IsZero reports whether the op has no op_id.
func (i Identity) IsZero() bool { return i == Identity{} }

// UnixMilli returns the time of the op_id.
func (i Identity) UnixMilli() int64 { return int64(i.High >> 16) }

// Compare orders identities by time, then by hash.
func (i Identity) Compare(other Identity) int {
	return cmp.Or(cmp.Compare(i.High, other.High), cmp.Compare(i.Low, other.Low))
}

func compareChanges(a, b Change) int {
	return cmp.Or(cmp.Compare(a.Field, b.Field), bytes.Compare(a.Bytes, b.Bytes), cmp.Compare(a.Kind, b.Kind))
}

// Canonicalize sorts Changes by (Field, Bytes, Kind) and drops repeats, so that the encoding does
// not depend on the order of keys and elements in the request. An add and a remove of the same
// element end up adjacent.
func (o *Op) Canonicalize() {
	slices.SortFunc(o.Changes, compareChanges)
	o.Changes = slices.CompactFunc(o.Changes, func(a, b Change) bool { return compareChanges(a, b) == 0 })
}

// contentBuffers holds the inputs of the hash function, which escape to the heap.
var contentBuffers = sync.Pool{New: func() any { return new([512]byte) }}

// SetIdentity derives Identity from a UUIDv7 and the content of a canonicalized op.
func (o *Op) SetIdentity(opID [16]byte) {
	memory := contentBuffers.Get().(*[512]byte)
	defer contentBuffers.Put(memory)
	buffer := append(append(memory[:0], opID[:]...), byte(o.Lifecycle))
	hash := xxh3.Hash128(o.appendContent(buffer))
	o.Identity = Identity{High: binary.BigEndian.Uint64(opID[:])&^0xffff | hash.Hi&0xffff, Low: hash.Lo}
}
