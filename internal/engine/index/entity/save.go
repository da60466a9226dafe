package entity

import (
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
)

const (
	// savedChunkSlots is the number of slots of one block. It is a multiple of GroupSlots, so that blocks load independently.
	savedChunkSlots = 4 * GroupSlots
	// savedStepSlots is the number of slots that a save reads within one epoch.
	savedStepSlots = 4 * slotsPerBlock
)

// SavedStore is the part of a manifest that describes a Store.
type SavedStore struct {
	// FieldCounts holds the number of fields after each schema change that added some. It determines the order of a record's values.
	FieldCounts []int `json:"field_counts"`
	SlotCount   Slot  `json:"slot_count"`
	// Chunks holds for each slot the size of its record, and unless that is 0: the record, the id key, the words and the exact states.
	Chunks []blockfile.Block `json:"chunks"`
}

// Save writes the entities while writers change them. It writes exactly those that no write touches meanwhile, except any with
// blobs. Another entity may be absent, or occur twice, or have torn exact states, so whoever loads the store must write it again.
// The result is invalid if fields are added meanwhile.
func (s *Store) Save(writer *blockfile.Writer) SavedStore {
	layout := s.Layout()
	saved := SavedStore{FieldCounts: layout.fieldCounts, SlotCount: s.SlotCount()}
	var buffer []byte
	for first := Slot(0); first < saved.SlotCount && writer.Pace(); first += savedStepSlots {
		end := min(first+savedStepSlots, saved.SlotCount)
		buffer = s.appendSlots(buffer[:0], layout, first, end)
		writer.Append(buffer)
		if end%savedChunkSlots == 0 || end == saved.SlotCount {
			saved.Chunks = append(saved.Chunks, writer.FinishBlock())
		}
	}
	return saved
}

func (s *Store) appendSlots(buffer []byte, layout *Layout, first, end Slot) []byte {
	const prefetchDistance = 16
	defer s.Epochs.Exit(s.Epochs.Enter())
	var row Row
	layout.ResizeRow(&row)
	for slot := first; slot < end; slot++ {
		s.PrefetchRecordOf(layout, min(slot+prefetchDistance, end-1))
		if !layout.ReadRow(slot, &row) || row.Record.HasBlobs() {
			buffer = append(buffer, 0)
			continue
		}
		record := s.Record(row.Record)
		buffer = codec.AppendUint64(codec.AppendBytes(buffer, []byte(record[:measureRecord(record)])), row.IDKey)
		for _, word := range row.Words {
			buffer = codec.AppendUvarint(buffer, word)
		}
		for _, field := range layout.decayedCounters {
			buffer = append(buffer, field.viewExactState(slot)...)
		}
	}
	return buffer
}

func (f *Field) viewExactState(slot Slot) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(f.ExactState(slot))), decay.CounterSize)
}

// measureRecord returns the size of the record at the start of data, or 0 if that is malformed or has blobs.
func measureRecord(data []byte) int {
	idLength, offset := readCheckedLength(data, 0)
	valueCount, offset := readCheckedLength(data, offset+idLength)
	for ; valueCount > 0 && offset <= len(data); valueCount-- {
		length, next := readCheckedLength(data, offset)
		offset = next + max(length-1, 0)
	}
	if offset > len(data) {
		return 0
	}
	return offset
}

// readCheckedLength is readLength for any data. After an error, next exceeds the length of data.
func readCheckedLength(data []byte, offset int) (length, next int) {
	for shift := uint(0); offset < len(data) && shift < 32; shift, offset = shift+7, offset+1 {
		length |= int(data[offset]&0x7f) << shift
		if data[offset] < 0x80 {
			return length, offset + 1
		}
	}
	return 0, len(data) + 1
}
