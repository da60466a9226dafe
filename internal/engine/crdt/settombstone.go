package crdt

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// A set tombstone has the effect of a remove of every string at its stamp, so a clearing op need not list the elements.
// It is a hidden version with fingerprint 0, which puts it at the start of its Set. Every merge drops the writes that it covers.
var setTombstone = []byte{hiddenMarker, byte(versionOfSet)}

// IsSetTombstone reports whether the element removes all elements of its set that are not later.
func (e *Element) IsSetTombstone() bool { return isSetTombstone(e.Value) }

func isSetTombstone(value []byte) bool {
	return isHidden(value) && versionFlags(value[1]) == versionOfSet
}

// findTombstone returns the timestamp of the set's tombstone, or 0.
func (s Set) findTombstone() hlc.Timestamp {
	for cursor := s.NewCursor(); cursor.Next() && cursor.Fingerprint == 0; {
		if cursor.IsSetTombstone() {
			return cursor.Stamp.Timestamp
		}
	}
	return 0
}

// applyTombstone finishes a merge. Like reduceVersions it keeps duplicates, which may still replace a later copy of their op.
func applyTombstone(merged Set, err error) (Set, error) {
	clearedThrough := merged.findTombstone()
	if clearedThrough == 0 || err != nil {
		return merged, err
	}
	var writer setWriter
	var yielder concurrency.Yielder
	cursor := merged.NewCursor()
	for cursor.Next() {
		if cursor.Stamp.Timestamp > clearedThrough || decodeVersion(&cursor.Element).flags&^versionRemoved != 0 {
			writer.set = codec.Grow(writer.set, min(len(merged), keyReserveBytes))
			writer.appendElement(&cursor.Element)
		}
		yielder.Advance(16)
	}
	return writer.set, cursor.Err()
}
