package crdt

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// The header of an entity.
const (
	writtenFlag = 1 << iota
	deletedFlag
	purgedFlag
)

// The header of a field says which members are not zero.
const (
	hasValueFlag = 1 << iota
	hasInitialFlag
	hasNarrowSumFlag
	hasWideSumFlag
	unstampedFlag
	hasDecayedSumFlag
	hasClearingFlag
)

func selectFlag(condition bool, flag uint64) uint64 {
	if condition {
		return flag
	}
	return 0
}

func (e *Entity) computeHeader() uint64 {
	return selectFlag(e.Written, writtenFlag) | selectFlag(e.Deleted, deletedFlag) | selectFlag(e.Purged, purgedFlag)
}

// AppendTo encodes the entity.
func (e *Entity) AppendTo(buffer []byte) []byte {
	previous := e.LifecycleStamp
	buffer = previous.appendWithHeader(buffer, e.computeHeader(), Stamp{})
	for index := range e.Fields {
		buffer = e.Fields[index].appendTo(buffer, &previous)
	}
	return buffer
}

func (f *Field) appendTo(buffer []byte, previous *Stamp) []byte {
	header := selectFlag(!f.Value.IsAbsent(), hasValueFlag) | selectFlag(f.Initial != 0, hasInitialFlag) |
		selectFlag(f.Sum.Low != 0 && f.Sum.fitsInt64(), hasNarrowSumFlag) | selectFlag(!f.Sum.fitsInt64(), hasWideSumFlag) |
		selectFlag(f.DecayedSum != nil, hasDecayedSumFlag) | selectFlag(f.Clearing != nil, hasClearingFlag)
	buffer = append(buffer, byte(f.ID))
	if f.Stamp == (Stamp{}) {
		buffer = previous.appendWithHeader(buffer, header|unstampedFlag, *previous)
	} else {
		buffer = f.Stamp.appendWithHeader(buffer, header, *previous)
		*previous = f.Stamp
	}
	if header&hasValueFlag != 0 {
		buffer = codec.AppendBytes(buffer, f.Value)
	}
	if header&hasInitialFlag != 0 {
		buffer = codec.AppendVarint(buffer, f.Initial)
	}
	if header&hasNarrowSumFlag != 0 {
		buffer = codec.AppendVarint(buffer, int64(f.Sum.Low))
	}
	if header&hasWideSumFlag != 0 {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, f.Sum.Low), f.Sum.High)
	}
	if header&hasDecayedSumFlag != 0 {
		buffer = f.DecayedSum.AppendTo(buffer)
	}
	if header&hasClearingFlag != 0 {
		buffer = f.Clearing.appendTo(buffer)
	}
	return buffer
}

// Decode replaces the entity with the encoded one. It reuses Fields, and the result aliases data.
func (e *Entity) Decode(data []byte) error {
	e.Reset()
	reader := codec.NewReader(data)
	header := e.LifecycleStamp.readWithHeader(reader, data)
	e.Written, e.Deleted, e.Purged = header&writtenFlag != 0, header&deletedFlag != 0, header&purgedFlag != 0
	if header > purgedFlag || e.Purged && len(data) != 1 {
		reader.Failf("entity of %d bytes has header %#x", len(data), header)
	}
	for previous := e.LifecycleStamp; reader.Len() > 0; {
		index := len(e.Fields)
		e.Fields = append(e.Fields, Field{})
		field := &e.Fields[index]
		field.readFrom(reader, data, &previous)
		if index > 0 && field.ID <= e.Fields[index-1].ID {
			reader.Failf("field %d follows field %d", field.ID, e.Fields[index-1].ID)
		}
	}
	return reader.Err()
}

func (f *Field) readFrom(reader *codec.Reader, data []byte, previous *Stamp) {
	f.ID = schema.FieldID(reader.Byte())
	header := previous.readWithHeader(reader, data)
	if header&unstampedFlag == 0 {
		f.Stamp = *previous
	}
	if header&hasValueFlag != 0 {
		f.Value = reader.Bytes()
		if !f.Value.IsWellFormed() {
			reader.Failf("invalid value for field %d", f.ID)
		}
	}
	if header&hasInitialFlag != 0 {
		f.Initial = reader.Varint()
	}
	if header&hasNarrowSumFlag != 0 {
		f.Sum = Widen(reader.Varint())
	}
	if header&hasWideSumFlag != 0 {
		f.Sum = Int128{Low: reader.Uint64(), High: reader.Uint64()}
	}
	if header&hasDecayedSumFlag != 0 {
		if encoded := reader.Raw(decay.SumSize); len(encoded) == decay.SumSize {
			f.addDecayedSum(decay.DecodeSum(encoded))
		}
	}
	if header&hasClearingFlag != 0 {
		f.mergeClearing(decodeClearingRecord(reader.Raw(operation.ClearingRecordSize)))
	}
}
