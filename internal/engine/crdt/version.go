package crdt

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// A provisional stamp falls when an earlier copy of its op arrives, and a write that it had overwritten may
// then win again. A Set keeps such writes as hidden versions after the winner of their key. A hidden version
// is encoded as a remove, so readers skip it and Reclaim drops it. Its value is hiddenMarker, which no UTF-8
// string contains, then versionFlags, then its content.
const (
	hiddenMarker     = 0xff
	hiddenPrefixSize = 2
)

type versionFlags byte

const (
	versionRemoved versionFlags = 1 << iota
	// A duplicate takes effect only by replacing a later copy of its op.
	versionDuplicate
	// The content of these is a register's value instead of a key.
	versionOfRegister
	versionOfLifecycle
	// versionOfSet marks setTombstone, which has no content.
	versionOfSet
)

var registerKey, lifecycleKey = []byte{hiddenMarker, byte(versionOfRegister)}, []byte{hiddenMarker, byte(versionOfLifecycle)}

func isHidden(value []byte) bool { return len(value) >= hiddenPrefixSize && value[0] == hiddenMarker }

// IsHidden reports whether the element is a hidden version, which is never present.
func (e *Element) IsHidden() bool { return isHidden(e.Value) }

// FindDuplicatedAdd returns the added value if the element is the hidden version that a duplicate of an add leaves.
func (e *Element) FindDuplicatedAdd() (value []byte, isFound bool) {
	if !e.IsHidden() || versionFlags(e.Value[1]) != versionDuplicate {
		return nil, false
	}
	return e.Value[hiddenPrefixSize:], true
}

// extractKey returns the part of an element's value that all versions of the element share.
func extractKey(value []byte) []byte {
	switch {
	case !isHidden(value):
		return value
	case versionFlags(value[1])&versionOfRegister != 0:
		return registerKey
	case versionFlags(value[1])&versionOfLifecycle != 0:
		return lifecycleKey
	case isSetTombstone(value):
		return setTombstone
	}
	return value[hiddenPrefixSize:]
}

func fingerprintKey(value []byte) uint64 {
	if isSetTombstone(value) {
		return 0
	}
	return shard.Fingerprint(extractKey(value))
}

// version is one write to one key of a Set.
type version struct {
	stamp   Stamp
	flags   versionFlags
	content []byte
}

func decodeVersion(element *Element) version {
	if element.IsHidden() {
		return version{element.Stamp, versionFlags(element.Value[1]), element.Value[hiddenPrefixSize:]}
	}
	return version{element.Stamp, versionFlags(selectFlag(element.Removed, uint64(versionRemoved))), element.Value}
}

// encodeHidden returns the version as a hidden element without a Fingerprint, in the memory of buffer.
func (v *version) encodeHidden(buffer []byte) Element {
	return Element{Value: append(append(buffer[:0], hiddenMarker, byte(v.flags)), v.content...), Stamp: v.stamp, Removed: true}
}

func (v *version) isDuplicate() bool { return v.flags&versionDuplicate != 0 }

// compareVersions orders by stamp. Only the copies of a counter's set can have equal stamps and different content.
func compareVersions(a, b version) int {
	if order := a.stamp.Compare(b.stamp); order != 0 {
		return order
	}
	return bytes.Compare(a.content, b.content)
}

func isSameVersion(a, b version) bool {
	return a.isDuplicate() == b.isDuplicate() && compareVersions(a, b) == 0
}

// reduceVersions returns, in the memory of versions, those of one key that can still matter:
// the winner, the writes that may win again in descending order, and the duplicates.
func reduceVersions(versions []version) []version {
	if slices.ContainsFunc(versions, func(v version) bool { return v.stamp.isProvisional() }) {
		versions = mergeCopies(versions)
	}
	slices.SortFunc(versions, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.flags&versionDuplicate, b.flags&versionDuplicate), compareVersions(b, a))
	})
	var bound Stamp // Whatever copies arrive, the winner's stamp stays at or above it.
	remaining := versions[:0]
	for _, next := range slices.CompactFunc(versions, isSameVersion) {
		if next.isDuplicate() { // The copy that it replaces may be in a merge operand that is not among versions.
			remaining = append(remaining, next)
		} else if !bound.After(next.stamp) {
			remaining = append(remaining, next)
			if lowest := next.stamp.LowerBound(); lowest.After(bound) {
				bound = lowest
			}
		}
	}
	return remaining
}

// mergeCopies gives each op that has taken effect the stamp of its earliest copy. Its other copies fall to their floors.
func mergeCopies(versions []version) []version {
	slices.SortFunc(versions, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.stamp.Origin, b.stamp.Origin), cmp.Compare(min(a.stamp.Floor, 1), min(b.stamp.Floor, 1)), compareVersions(a, b))
	})
	var earliest version
	for index, next := range versions {
		if !next.stamp.isCopyOf(earliest.stamp) {
			earliest = next
			earliest.flags &^= versionDuplicate
		} else if !next.isDuplicate() && !isSameVersion(next, earliest) {
			versions[index].stamp = next.stamp.LowerBound()
			versions = append(versions, earliest)
		}
	}
	return versions
}
