package crdt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// History holds the hidden versions of one entity, in the Set of each field. Those of the deleted mark are
// in the Set of field 0. It is appended to without being read, so a write costs the same however many there are.
type History interface {
	// AddVersion merges a hidden element, which has no Fingerprint, into the Set of field. It may keep the element.
	AddVersion(field schema.FieldID, element Element)
	// LoadVersions returns the Set of field, which the caller may keep.
	LoadVersions(field schema.FieldID) (Set, error)
	// ScanArchive passes the records of field's archive whose keys have prefix to visit, in descending order.
	// A record is valid during the call.
	ScanArchive(field schema.FieldID, prefix []byte, visit func(record Set) (shouldContinue bool)) error
	// ExpandValue returns the value that one of the entity's Fields stands for.
	ExpandValue(value schema.Value) schema.Value
}

// registerWrite is a write of a register, of a counter's initial value or, with lifecycleField, of the deleted mark.
type registerWrite struct {
	field   schema.FieldID
	stamp   Stamp
	value   schema.Value
	integer int64 // The initial value, or 1 for a delete.
}

// A version's content is the integer in 8 bytes that sort like it, then the value.
const (
	integerSize = 8
	signBit     = 1 << 63
)

// isAfter agrees with compareVersions.
func (w *registerWrite) isAfter(other *registerWrite) bool {
	order := cmp.Or(w.stamp.Compare(other.stamp), cmp.Compare(w.integer, other.integer))
	winsTie := order == 0 && isSetBasis(w.value) && bytes.Compare(w.value, other.value) > 0
	return order > 0 || winsTie
}

func (f *Field) getWrite() registerWrite { return registerWrite{f.ID, f.Stamp, f.Value, f.Initial} }

// locateVersions returns the Set in which a History holds the versions of a register, and the flags of its writes.
func locateVersions(register schema.FieldID) (field schema.FieldID, flags versionFlags) {
	if register == lifecycleField {
		return 0, versionOfLifecycle
	}
	return register, versionOfRegister
}

func (w *registerWrite) addToHistory(history History, addedFlags versionFlags) {
	field, flags := locateVersions(w.field)
	content := append(binary.BigEndian.AppendUint64(nil, uint64(w.integer)^signBit), w.value...)
	hidden := version{w.stamp, flags | addedFlags, content}
	history.AddVersion(field, hidden.encodeHidden(nil))
}

// loadLatestWrite returns the latest write to a register in history, or one with the zero Stamp.
func loadLatestWrite(history History, register schema.FieldID) (registerWrite, error) {
	field, flags := locateVersions(register)
	latest, err := findLatestVersion(history, field, flags)
	if err != nil || latest.flags == 0 {
		return registerWrite{field: register}, err
	}
	if len(latest.content) < integerSize || !schema.Value(latest.content[integerSize:]).IsWellFormed() {
		return registerWrite{}, fmt.Errorf("%w: a version of field %d has the content %.32x", codec.ErrMalformed, register, latest.content)
	}
	return registerWrite{register, latest.stamp, latest.content[integerSize:], int64(binary.BigEndian.Uint64(latest.content) ^ signBit)}, nil
}

func (e *Entity) getWinner(register schema.FieldID) registerWrite {
	if register == lifecycleField {
		return registerWrite{register, e.LifecycleStamp, nil, int64(selectFlag(e.Deleted, 1))}
	}
	field := e.Field(register)
	return field.getWrite()
}

func (e *Entity) setWinner(write *registerWrite) {
	if write.field == lifecycleField {
		e.LifecycleStamp, e.Deleted = write.stamp, write.integer != 0
		return
	}
	field := e.addField(write.field)
	field.Stamp, field.Value, field.Initial = write.stamp, write.value, write.integer
}

// mergeWrite keeps the later of write and the current winner. The other goes to history if it may win again.
func (e *Entity) mergeWrite(write registerWrite, history History) {
	winner, loser := e.getWinner(write.field), write
	isLater := write.isAfter(&winner)
	if isLater {
		e.setWinner(&write)
		winner, loser = write, winner
	}
	if history != nil && winner.stamp.isProvisional() && !winner.stamp.LowerBound().After(loser.stamp) {
		if isLater {
			loser.value = history.ExpandValue(loser.value)
		}
		loser.addToHistory(history, 0)
	}
}

// MayBeLoweredBy reports whether Apply may lower a stamp of the entity, which Merge cannot express.
func (e *Entity) MayBeLoweredBy(op *operation.Op, stamp Stamp) bool {
	if !op.IsDuplicate {
		return false
	}
	stamp = stamp.forReplacement(op)
	isLowered := func(field Field) bool { return stamp.isCopyOf(field.Stamp) && !stamp.After(field.Stamp) }
	return isLowered(Field{Stamp: e.LifecycleStamp}) || slices.ContainsFunc(e.Fields, isLowered)
}

// mergeDuplicate lets write, a copy of an op that has taken effect, replace a later copy.
func (e *Entity) mergeDuplicate(write registerWrite, history History) error {
	winner := e.getWinner(write.field)
	isCopyOfWinner := write.stamp.isCopyOf(winner.stamp)
	if !winner.stamp.isProvisional() || isCopyOfWinner && !winner.isAfter(&write) {
		return nil
	}
	write.addToHistory(history, versionDuplicate)
	if !isCopyOfWinner {
		return nil
	}
	overwritten, err := loadLatestWrite(history, write.field)
	if err != nil {
		return err
	}
	winner.stamp = winner.stamp.LowerBound()
	e.setWinner(&winner)
	e.mergeWrite(overwritten, history)
	e.mergeWrite(write, history)
	return nil
}
