// Package operation defines a validated write operation and its binary encoding,
// which routers send to storage nodes and storage nodes append to their logs unchanged.
package operation

import (
	"encoding/binary"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Lifecycle is an op's effect on the existence of its entity.
type Lifecycle uint8

// The lifecycle changes. The numbers are part of the disk format.
const (
	LifecycleNone Lifecycle = iota
	LifecycleDelete
	LifecycleRestore
	LifecyclePurge
)

// Kind is the kind of a Change.
type Kind uint8

// The kinds of change. The numbers are part of the disk format.
const (
	KindSet       Kind = iota // Bytes is a schema.Value; an empty one clears the register.
	KindInitial               // Integer is the counter's initial value.
	KindIncrement             // Integer is the amount.
	KindAdd                   // Bytes is one set element, or a weights.Write.
	KindRemove                // Bytes is one set element.
	// KindSetCounter has the counter's total as its Integer, which the origin replaces with the initial value that gives it.
	KindSetCounter
	// KindDecayedIncrement has a decay.Amount as its Integer. So have the other changes of a decayed counter.
	KindDecayedIncrement
	// KindDecayedSum has as its Bytes a decay.Sum to add. Only a clearing op has it.
	KindDecayedSum

	// In op format 3, these encode a KindSetCounter and a KindInitial that also have Bytes: the
	// basis of the set, and the record of a clearing op, which starts with the timestamp of its entry.
	encodedSetWithBasis
	encodedInitialWithRecord

	maxKind = encodedInitialWithRecord
)

// ClearingRecordSize is the size of the Bytes of a KindInitial that has any.
const ClearingRecordSize = 24 + decay.SumSize

// IsIncrement reports whether a change of this kind adds to a counter, and so must count once.
func (k Kind) IsIncrement() bool { return k == KindIncrement || k == KindDecayedIncrement }

// MakesVisible reports whether a change of this kind shows an entity that is not deleted.
func (k Kind) MakesVisible() bool { return k == KindSet || k == KindSetCounter || k == KindAdd }

func (k Kind) hasInteger() bool { return k.IsIncrement() || k == KindInitial || k == KindSetCounter }

// Change is one modification of one field.
type Change struct {
	Kind    Kind
	Field   schema.FieldID
	Integer int64
	Bytes   []byte
	// Timestamp, if not 0, replaces that of the op. Only an op that combines several entries has it, and it is not encoded.
	Timestamp hlc.Timestamp
}

// Op is an atomic change to one entity.
type Op struct {
	// CatalogVersion is the version of the catalog that validated the op.
	// A node needs at least that version to apply it.
	CatalogVersion uint64
	Collection     schema.CollectionID
	ID             []byte
	Identity       Identity // Zero if the client sent no op_id.
	Lifecycle      Lifecycle
	Changes        []Change // In the order that Canonicalize gives.
	// EncodedSets, if not nil, holds the encoded changes of each set. The op is then abridged: Changes has only their first add and remove.
	EncodedSets map[schema.FieldID][]byte
	// WindowMillis, if not 0, makes the stamp of this copy provisional: an earlier copy can lower it by up to that much.
	// The router sets it to any positive value, and the origin replaces that with SetWindow. It requires an Identity.
	WindowMillis uint32
	// ClearedThrough, if not 0, marks an op that clears an expired entity. It replaces the timestamp of the op's entry.
	ClearedThrough hlc.Timestamp
	// IsDuplicate is set while a replica applies the op, if it has applied another copy. It is not encoded.
	IsDuplicate bool
}

const (
	lifecycleMask   = 0b011
	hasIdentityFlag = 0b100
	hasWindowFlag   = 0b1000
	isClearingFlag  = 0b10000
	windowSize      = 4
)

// HasChange reports whether the op has a change of the given kind.
func (o *Op) HasChange(kind Kind) bool {
	for index := range o.Changes {
		if o.Changes[index].Kind == kind {
			return true
		}
	}
	return false
}

// HasIncrement reports whether the op adds to a counter or to weights.
func (o *Op) HasIncrement() bool {
	return o.HasChange(KindIncrement) || o.HasChange(KindDecayedIncrement) || o.incrementsWeights()
}

// Commutes reports whether the op only increments, so that its stamp does not matter.
func (o *Op) Commutes() bool {
	for index := range o.Changes {
		if !o.Changes[index].Kind.IsIncrement() {
			return false
		}
	}
	return o.Lifecycle == LifecycleNone
}

// AppendTo encodes the op. docs/formats/operation.md gives the layout.
func (o *Op) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, o.CatalogVersion)
	flagsIndex := len(buffer)
	buffer = append(buffer, byte(o.Lifecycle))
	if o.WindowMillis != 0 {
		buffer[flagsIndex] |= hasWindowFlag
		buffer = binary.LittleEndian.AppendUint32(buffer, o.WindowMillis)
	}
	if !o.Identity.IsZero() {
		buffer[flagsIndex] |= hasIdentityFlag
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, o.Identity.High), o.Identity.Low)
	}
	if o.ClearedThrough != 0 {
		buffer[flagsIndex] |= isClearingFlag
		buffer = codec.AppendUint64(buffer, o.ClearedThrough)
	}
	return o.appendContent(buffer)
}

func (o *Op) appendContent(buffer []byte) []byte {
	return o.AppendChanges(codec.AppendBytes(codec.AppendUvarint(buffer, o.Collection), o.ID))
}

// AppendChanges encodes the op's changes.
func (o *Op) AppendChanges(buffer []byte) []byte {
	for index := range o.Changes {
		change := &o.Changes[index]
		if o.EncodedSets != nil && change.Kind.IsSetChange() {
			buffer = codec.AppendRaw(buffer, o.expandChange(index))
			continue
		}
		if len(change.Bytes) > 0 && (change.Kind == KindSetCounter || change.Kind == KindInitial) {
			buffer = change.appendWithIntegerAndBytes(buffer)
			continue
		}
		buffer = append(buffer, byte(change.Kind), byte(change.Field))
		if change.Kind.hasInteger() {
			buffer = codec.AppendVarint(buffer, change.Integer)
		} else {
			buffer = codec.AppendRaw(codec.AppendUvarint(buffer, len(change.Bytes)), change.Bytes)
		}
	}
	return buffer
}

func (c *Change) appendWithIntegerAndBytes(buffer []byte) []byte {
	encodedKind := encodedSetWithBasis
	if c.Kind == KindInitial {
		encodedKind = encodedInitialWithRecord
	}
	return append(codec.AppendVarint(append(buffer, byte(encodedKind), byte(c.Field)), c.Integer), c.Bytes...)
}

// Decode replaces the op with the one in payload. It reuses Changes, and the result aliases payload.
func (o *Op) Decode(payload []byte) error {
	reader := codec.NewReader(payload)
	o.readHeader(reader)
	if len(payload) > maxUncountedBytes {
		o.Changes = slices.Grow(o.Changes, countChanges(*reader))
	}
	for reader.Len() > 0 {
		o.Changes = append(o.Changes, Change{})
		o.Changes[len(o.Changes)-1].readFrom(reader)
	}
	return reader.Err()
}

func (c *Change) readFrom(reader *codec.Reader) {
	c.Kind, c.Field = Kind(reader.Bounded(int(maxKind))), schema.FieldID(reader.Byte())
	switch {
	case c.Kind.hasInteger():
		c.Integer = reader.Varint()
	case c.Kind == encodedSetWithBasis:
		c.Kind, c.Integer, c.Bytes = KindSetCounter, reader.Varint(), reader.Raw(schema.SetBasisSize)
	case c.Kind == encodedInitialWithRecord:
		c.Kind, c.Integer, c.Bytes = KindInitial, reader.Varint(), reader.Raw(ClearingRecordSize)
	default:
		c.Bytes = reader.Bytes()
	}
	hasMalformedValue := (c.Kind == KindSet || c.Kind == KindSetCounter) && !schema.Value(c.Bytes).IsWellFormed()
	if hasMalformedValue || c.Kind == KindDecayedSum && len(c.Bytes) != decay.SumSize {
		reader.Failf("invalid value for field %d", c.Field)
	}
}

// maxUncountedBytes is the size up to which Decode grows Changes by appending, which allocates five times their size.
const maxUncountedBytes = 64 << 10

func countChanges(reader codec.Reader) (changeCount int) {
	for ; reader.Len() > 0; changeCount++ {
		new(Change).readFrom(&reader)
	}
	return changeCount
}

// DecodeHeader is Decode without the changes, for a payload that Decode has accepted.
func (o *Op) DecodeHeader(payload []byte) { o.readHeader(codec.NewReader(payload)) }

func (o *Op) readHeader(reader *codec.Reader) {
	o.CatalogVersion = reader.Uvarint()
	flags := reader.Bounded(lifecycleMask | hasIdentityFlag | hasWindowFlag | isClearingFlag)
	o.Lifecycle = Lifecycle(flags & lifecycleMask)
	o.Identity, o.WindowMillis, o.ClearedThrough, o.IsDuplicate = Identity{}, 0, 0, false
	if flags&hasWindowFlag != 0 {
		if window := reader.Raw(windowSize); len(window) == windowSize {
			o.WindowMillis = binary.LittleEndian.Uint32(window)
		}
	}
	if flags&hasIdentityFlag != 0 {
		o.Identity = Identity{High: reader.Uint64(), Low: reader.Uint64()}
	}
	if flags&isClearingFlag != 0 {
		o.ClearedThrough = hlc.Timestamp(reader.Uint64())
	}
	o.Collection = schema.CollectionID(reader.Bounded(schema.MaxCollections - 1))
	o.ID = reader.Bytes()
	o.Changes, o.EncodedSets = o.Changes[:0], nil
}

// CatalogVersion returns the CatalogVersion of an encoded op, or 0 for an empty payload.
func CatalogVersion(payload []byte) uint64 {
	version, _ := binary.Uvarint(payload)
	return version
}

// SetsCounter reports whether an encoded op has a KindSetCounter. It reads only the flags of an op that just increments.
func SetsCounter(payload []byte) bool {
	_, versionSize := binary.Uvarint(payload)
	if versionSize <= 0 || versionSize >= len(payload) || payload[versionSize]&(hasIdentityFlag|hasWindowFlag) == hasIdentityFlag {
		return false
	}
	var op Op
	reader := codec.NewReader(payload)
	for op.readHeader(reader); reader.Len() > 0; {
		var change Change
		if change.readFrom(reader); change.Kind == KindSetCounter {
			return reader.Err() == nil
		}
	}
	return false
}

// SetClearingTimestamp writes the timestamp of its entry into each record of an encoded clearing op.
// The records precede the set elements, which it does not read, because other writes wait for it.
func SetClearingTimestamp(payload []byte, timestamp hlc.Timestamp) {
	var op Op
	reader := codec.NewReader(payload)
	for op.readHeader(reader); reader.Len() > 0; {
		var change Change
		if change.readFrom(reader); reader.Err() != nil || change.Kind.IsSetChange() {
			return
		}
		if change.Kind == KindInitial && len(change.Bytes) > 0 {
			binary.LittleEndian.PutUint64(change.Bytes, uint64(timestamp))
		}
	}
}

// SetWindow replaces the WindowMillis of an encoded op that has one.
func SetWindow(payload []byte, windowMillis uint32) {
	_, versionSize := binary.Uvarint(payload)
	binary.LittleEndian.PutUint32(payload[versionSize+1:], windowMillis)
}
