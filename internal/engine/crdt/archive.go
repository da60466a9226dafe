package crdt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A Set is merged in memory, and a register may be overwritten without limit. So a History may move any of a register's
// hidden versions to an archive: an ordered map for each field, with one record for each version. A record's key
// starts with the version's flags. Writes then sort by stamp, and duplicates by their op.

// ArchiveChange stores Version under Key or, if EndKey is set, deletes the records from Key to before EndKey.
type ArchiveChange struct {
	Key, EndKey []byte
	Version     Set
}

func buildArchiveKey(flags versionFlags, words ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(words)), byte(flags))
	for _, word := range words {
		key = binary.BigEndian.AppendUint64(key, word)
	}
	return key
}

func (v *version) computeArchiveKey() []byte {
	first, second := uint64(v.stamp.Timestamp), uint64(v.stamp.Origin)
	if v.isDuplicate() {
		first, second = second, first
	}
	return buildArchiveKey(v.flags, first, second, uint64(v.stamp.Floor), shard.Fingerprint(v.content))
}

// SplitRegisterVersions returns the set without the hidden versions of registers, and the changes, in ascending order, that
// archive those and delete the archived ones that can no longer win. It passes the size of each element to recordWork.
func (s Set) SplitRegisterVersions(recordWork func(sizeBytes int)) (remaining Set, changes []ArchiveChange, err error) {
	var writer setWriter
	bounds := map[versionFlags]hlc.Timestamp{}
	cursor := s.NewCursor()
	for cursor.Next() {
		recordWork(len(cursor.Value))
		next := decodeVersion(&cursor.Element)
		if next.flags&(versionOfRegister|versionOfLifecycle) == 0 {
			writer.appendElement(&cursor.Element)
			continue
		}
		var single setWriter
		single.appendElement(&cursor.Element)
		changes = append(changes, ArchiveChange{Key: next.computeArchiveKey(), Version: single.set})
		if !next.isDuplicate() {
			bounds[next.flags] = max(bounds[next.flags], next.stamp.LowerBound().Timestamp)
		}
	}
	for flags, bound := range bounds {
		changes = append(changes, ArchiveChange{Key: buildArchiveKey(flags), EndKey: buildArchiveKey(flags, uint64(bound))})
	}
	slices.SortFunc(changes, func(a, b ArchiveChange) int { return bytes.Compare(a.Key, b.Key) })
	return writer.set, slices.CompactFunc(changes, func(a, b ArchiveChange) bool { return bytes.Equal(a.Key, b.Key) }), cursor.Err()
}

// versionSearch finds the latest write to one register, among the versions in its Set and in its archive.
type versionSearch struct {
	history    History
	field      schema.FieldID
	duplicates map[stream.Origin][]version // Those in the Set.
	latest     version
	err        error
}

// findLatestVersion returns the zero version if history has no write with the given flags.
func findLatestVersion(history History, field schema.FieldID, flags versionFlags) (version, error) {
	set, err := history.LoadVersions(field)
	search := versionSearch{history: history, field: field, duplicates: map[stream.Origin][]version{}}
	cursor := set.NewCursor()
	for cursor.Next() {
		if next := decodeVersion(&cursor.Element); next.flags == flags|versionDuplicate {
			search.duplicates[next.stamp.Origin] = append(search.duplicates[next.stamp.Origin], next)
		}
	}
	search.err = cmp.Or(err, cursor.Err())
	for cursor := set.NewCursor(); cursor.Next(); {
		if next := decodeVersion(&cursor.Element); next.flags == flags && !search.visitWrite(next) {
			break
		}
	}
	search.scanArchive(buildArchiveKey(flags), search.visitWrite)
	return search.latest, search.err
}

// visitWrite takes writes in descending order, and returns false once no further one can be the latest.
func (s *versionSearch) visitWrite(write version) (shouldContinue bool) {
	if s.err != nil || s.latest.stamp.After(write.stamp) {
		return false
	}
	copies := append([]version{write}, s.duplicates[write.stamp.Origin]...)
	s.scanArchive(buildArchiveKey(write.flags|versionDuplicate, uint64(write.stamp.Origin)), func(duplicate version) bool {
		copies = append(copies, duplicate)
		return true
	})
	if effective := reduceVersions(copies)[0]; compareVersions(effective, s.latest) > 0 {
		s.latest = effective
	}
	return true
}

// scanArchive passes the versions whose keys have prefix to visit, in descending order. visit may keep them.
func (s *versionSearch) scanArchive(prefix []byte, visit func(version) (shouldContinue bool)) {
	err := s.history.ScanArchive(s.field, prefix, func(record Set) bool {
		cursor := Set(bytes.Clone(record)).NewCursor()
		isDecoded := cursor.Next()
		s.err = cmp.Or(s.err, cursor.Err())
		return isDecoded && visit(decodeVersion(&cursor.Element))
	})
	s.err = cmp.Or(s.err, err)
}
