package crdt

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// Element is an add or a remove of one string.
type Element struct {
	Fingerprint uint64 // Of the key of Value.
	Value       []byte
	Stamp       Stamp
	Removed     bool
}

// NewElement returns an add or a remove of value.
func NewElement(value []byte, stamp Stamp, removed bool) Element {
	return Element{Fingerprint: fingerprintKey(value), Value: value, Stamp: stamp, Removed: removed}
}

// IsSetChange reports whether change adds or removes an element.
func IsSetChange(change *operation.Change) bool {
	return change.Kind.IsSetChange()
}

// ElementOf returns the element that a set change writes.
func ElementOf(change *operation.Change, stamp Stamp) Element {
	return NewElement(change.Bytes, stamp.ForChange(change), change.Kind == operation.KindRemove)
}

// AddDuplicateElements lets the set changes of a duplicate with the given stamp replace those of a later copy.
func AddDuplicateElements(op *operation.Op, stamp Stamp, history History) {
	for index := range op.Changes {
		if change := &op.Changes[index]; IsSetChange(change) {
			duplicate := decodeVersion(&Element{Value: change.Bytes, Stamp: stamp.forReplacement(op), Removed: change.Kind == operation.KindRemove})
			duplicate.flags |= versionDuplicate
			history.AddVersion(change.Field, duplicate.encodeHidden(nil))
		}
	}
}

// Expiry returns the first Unix millisecond at which an add is absent. A ttl of 0 means never.
func (e *Element) Expiry(ttl time.Duration) int64 { return computeExpiry(e.Stamp.Timestamp, ttl) }

func computeExpiry(added hlc.Timestamp, ttl time.Duration) int64 {
	if ttl == 0 {
		return math.MaxInt64
	}
	return added.UnixMilli() + ttl.Milliseconds()
}

func (e *Element) compareKey(other *Element) int {
	if e.Fingerprint != other.Fingerprint {
		return cmp.Compare(e.Fingerprint, other.Fingerprint)
	}
	return bytes.Compare(extractKey(e.Value), extractKey(other.Value))
}

// Set is the encoded state of one set: the winning Element of each string, sorted by fingerprint
// and then by bytes, each followed by its hidden versions. The empty Set has no elements.
type Set []byte

type setWriter struct {
	set      Set
	previous Stamp
}

func (w *setWriter) appendElement(element *Element) {
	header := uint64(len(element.Value))<<1 | selectFlag(element.Removed, 1)
	w.set = append(element.Stamp.appendWithHeader(w.set, header, w.previous), element.Value...)
	w.previous = element.Stamp
}

// Interval is a range of Unix milliseconds that includes Start and excludes End.
type Interval struct{ Start, End int64 }

// UnboundedInterval returns the interval that contains every time.
func UnboundedInterval() Interval { return Interval{Start: math.MinInt64, End: math.MaxInt64} }

// Contains reports whether unixMilli is in the interval.
func (i Interval) Contains(unixMilli int64) bool { return i.Start <= unixMilli && unixMilli < i.End }

// IsPresent reports whether the element is in its set at the Unix millisecond asOf.
// It narrows validity to the times at which the answer is the same.
func (e *Element) IsPresent(ttl time.Duration, asOf int64, validity *Interval) bool {
	if e.Removed {
		return false
	}
	return validity.narrowAtExpiry(e.Expiry(ttl), asOf)
}

// narrowAtExpiry keeps the side of expiry that contains asOf, and reports whether that is the earlier one.
func (i *Interval) narrowAtExpiry(expiry, asOf int64) bool {
	if expiry <= asOf {
		i.Start = max(i.Start, expiry)
		return false
	}
	i.End = min(i.End, expiry)
	return true
}

// Reclaim encodes the set without its garbage into the memory of buffer. Garbage is a remove
// stamped before the Unix millisecond horizon, or an add that is absent at expiredBy. The caller
// guarantees that expiredBy <= horizon, that every write stamped before horizon is already in the
// set, and that the set is not evaluated before expiredBy again.
func (s Set) Reclaim(buffer []byte, ttl time.Duration, horizon, expiredBy int64) (remaining Set, droppedCount int, err error) {
	writer := setWriter{set: buffer[:0]}
	cursor := s.NewCursor()
	for cursor.Next() {
		if cursor.Removed && cursor.Stamp.Timestamp.UnixMilli() < horizon || cursor.Expiry(ttl) <= expiredBy {
			droppedCount++
		} else {
			writer.appendElement(&cursor.Element)
		}
	}
	return writer.set, droppedCount, cursor.Err()
}

// Validate returns an error if the set is not well formed.
func (s Set) Validate() error {
	cursor := s.NewCursor()
	for cursor.Next() {
	}
	return cursor.Err()
}
