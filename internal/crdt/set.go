package crdt

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

// Element is an add or a remove of one string.
type Element struct {
	Fingerprint uint64 // Of Value.
	Value       []byte
	Stamp       Stamp
	Removed     bool
}

// NewElement returns an add or a remove of value.
func NewElement(value []byte, stamp Stamp, removed bool) Element {
	return Element{Fingerprint: shard.Fingerprint(value), Value: value, Stamp: stamp, Removed: removed}
}

// IsSetChange reports whether change adds or removes an element.
func IsSetChange(change *operation.Change) bool {
	return change.Kind == operation.KindAdd || change.Kind == operation.KindRemove
}

// ElementOf returns the element that a set change writes.
func ElementOf(change *operation.Change, stamp Stamp) Element {
	return NewElement(change.Bytes, stamp, change.Kind == operation.KindRemove)
}

// Expiry returns the first Unix millisecond at which an add is absent. A ttl of 0 means never.
func (e *Element) Expiry(ttl time.Duration) int64 {
	if ttl == 0 {
		return math.MaxInt64
	}
	return e.Stamp.Timestamp.UnixMilli() + ttl.Milliseconds()
}

func (e *Element) compareValue(other *Element) int {
	if e.Fingerprint != other.Fingerprint {
		return cmp.Compare(e.Fingerprint, other.Fingerprint)
	}
	return bytes.Compare(e.Value, other.Value)
}

// Set is the encoded state of one set: the winning Element of each string, sorted by fingerprint
// and then by bytes. That is the order in which queries need it. The empty Set has no elements.
type Set []byte

// SetCursor iterates over a Set.
type SetCursor struct {
	Element // The current element. It aliases the Set.
	reader  codec.Reader
}

// NewCursor returns a cursor positioned before the first element.
func (s Set) NewCursor() SetCursor { return SetCursor{reader: *codec.NewReader(s)} }

// Next advances to the next element. It returns false at the end and after an error.
func (c *SetCursor) Next() bool {
	if c.reader.Len() == 0 {
		return false
	}
	header := c.Stamp.readWithHeader(&c.reader)
	value := c.reader.Raw(int(header >> 1))
	fingerprint := shard.Fingerprint(value)
	if fingerprint <= c.Fingerprint && c.Value != nil && (fingerprint < c.Fingerprint || bytes.Compare(value, c.Value) <= 0) {
		c.reader.Failf("set element with fingerprint %#x is out of order", fingerprint)
	}
	c.Fingerprint, c.Value, c.Removed = fingerprint, value, header&1 != 0
	return c.reader.Err() == nil
}

// Err returns the decoding error that ended the iteration, if any.
func (c *SetCursor) Err() error { return c.reader.Err() }

type setWriter struct {
	set      Set
	previous Stamp
}

func (w *setWriter) appendElement(element *Element) {
	header := uint64(len(element.Value))<<1 | selectFlag(element.Removed, 1)
	w.set = append(element.Stamp.appendWithHeader(w.set, header, w.previous), element.Value...)
	w.previous = element.Stamp
}

// BuildSet encodes the merge of elements into the memory of buffer. It reorders elements.
func BuildSet(buffer []byte, elements []Element) Set {
	slices.SortFunc(elements, func(a, b Element) int {
		if order := a.compareValue(&b); order != 0 {
			return order
		}
		return b.Stamp.Compare(a.Stamp)
	})
	writer := setWriter{set: buffer[:0]}
	for index := range elements {
		if index == 0 || elements[index].compareValue(&elements[index-1]) != 0 {
			writer.appendElement(&elements[index])
		}
	}
	return writer.set
}

// MergeSets encodes the merge of a and b into the memory of buffer, which must not overlap them.
func MergeSets(buffer []byte, a, b Set) (Set, error) {
	writer := setWriter{set: slices.Grow(buffer[:0], len(a)+len(b))}
	left, right := a.NewCursor(), b.NewCursor()
	for hasLeft, hasRight := left.Next(), right.Next(); hasLeft || hasRight; {
		order := 1
		if !hasRight {
			order = -1
		} else if hasLeft {
			order = left.compareValue(&right.Element)
		}
		if order < 0 || order == 0 && left.Stamp.After(right.Stamp) {
			writer.appendElement(&left.Element)
		} else {
			writer.appendElement(&right.Element)
		}
		if order <= 0 {
			hasLeft = left.Next()
		}
		if order >= 0 {
			hasRight = right.Next()
		}
	}
	return writer.set, cmp.Or(left.Err(), right.Err())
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
	expiry := e.Expiry(ttl)
	if expiry <= asOf {
		validity.Start = max(validity.Start, expiry)
		return false
	}
	validity.End = min(validity.End, expiry)
	return true
}

// Summary is what queries and digests need of a set at one time.
type Summary struct {
	Keys     query.KeyList // The fingerprints of the present elements.
	Validity Interval      // No element expires within it.
	// LastAdd and LastRemove have the highest Timestamp of the set's adds and removes.
	LastAdd, LastRemove hlc.Timestamp
}

// Summarize evaluates the set at the Unix millisecond asOf. Keys uses the memory of buffer.
func (s Set) Summarize(buffer []byte, ttl time.Duration, asOf int64) (Summary, error) {
	summary := Summary{Keys: buffer[:0], Validity: UnboundedInterval()}
	var lastKey uint64
	cursor := s.NewCursor()
	for cursor.Next() {
		if cursor.Removed {
			summary.LastRemove = max(summary.LastRemove, cursor.Stamp.Timestamp)
		} else {
			summary.LastAdd = max(summary.LastAdd, cursor.Stamp.Timestamp)
		}
		if cursor.IsPresent(ttl, asOf, &summary.Validity) && (cursor.Fingerprint != lastKey || len(summary.Keys) == 0) {
			summary.Keys, lastKey = codec.AppendUint64(summary.Keys, cursor.Fingerprint), cursor.Fingerprint
		}
	}
	return summary, cursor.Err()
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
