package store

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The first byte of an operand of an entity. These layouts exist in memory only.
const (
	operandSum        = iota // The field (1 byte) and the sum of its increments (16) follow.
	operandState             // An encoded crdt.Entity follows. A replaced record has one. Only that of a large entity has several.
	operandDecayedSum        // The field (1 byte) and a decay.Sum follow.

	// An operand of a set is a timestamp (8 bytes), an origin (8) and a floor (8), and then for each element
	// its length << 1 | removed as a varint, and its value.
	stampSize = 24
)

// changes holds what has been applied to one shard between two checkpoints, by key suffix.
type changes struct {
	// queue holds the increments and set elements that are not in entities and sets yet.
	queue          []byte
	identityBytes  int
	entities, sets writebuffer.Buffer
	latestWrite    hlc.Timestamp // Of the states in entities.
	purged         purgedKeys
	// evictedKeys holds the entities that have left the indexes while an image was being written.
	evictedKeys  [][]byte
	countedBytes int64 // The part of checkpointer.bufferedBytes that is due to these changes.
}

func (c *changes) sizeBytes() int64 {
	return int64(c.entities.SizeBytes() + c.sets.SizeBytes() + c.identityBytes)
}

// ensureSumOperand returns the sum in the operand of record with the given kind and field. A new one is zero.
func (c *changes) ensureSumOperand(record writebuffer.Record, kind byte, field schema.FieldID, sumSize int) []byte {
	for operand := range c.entities.Operands(record, 0) {
		if operand[0] == kind && operand[1] == byte(field) {
			return operand[2:]
		}
	}
	operand := c.entities.AddOperand(record, 2+sumSize)
	operand[0], operand[1] = kind, byte(field)
	return operand[2:]
}

func (c *changes) addIncrement(record writebuffer.Record, field schema.FieldID, amount int64) {
	encoded := c.ensureSumOperand(record, operandSum, field, 16)
	*(*[16]byte)(encoded) = crdt.DecodeInt128(encoded).Add(crdt.Widen(amount)).Bytes()
}

func (c *changes) addState(record writebuffer.Record, encoded []byte) {
	operand := c.entities.AddOperand(record, 1+len(encoded))
	operand[0] = operandState
	copy(operand[1:], encoded)
}

// findState returns the newest encoded crdt.Entity of record, or nil if it holds only sums.
func (c *changes) findState(record writebuffer.Record) []byte {
	for operand := range c.entities.Operands(record, 0) {
		if operand[0] == operandState {
			return operand[1:]
		}
	}
	return nil
}

// appendEntity appends the encoding of what applyToEntity does to an empty entity. It overwrites scratch.
func (c *changes) appendEntity(buffer []byte, record writebuffer.Record, scratch *crdt.Entity) ([]byte, error) {
	operandCount := 0
	for operand := range c.entities.Operands(record, 0) {
		operandCount++
		if operand[0] != operandState || operandCount > 1 {
			scratch.Reset()
			err := c.applyToEntity(record, scratch)
			return scratch.AppendTo(buffer), err
		}
	}
	return codec.AppendRaw(buffer, c.findState(record)), nil
}

// applyToEntity turns the state of an entity before the changes into its state after them.
func (c *changes) applyToEntity(record writebuffer.Record, entity *crdt.Entity) error {
	var edit crdt.Entity
	isObsolete := c.entities.IsReplaced(record)
	for operand := range c.entities.Operands(record, 0) {
		var err error
		switch {
		case operand[0] != operandState:
		case isObsolete:
			isObsolete, err = false, entity.Decode(operand[1:])
		default:
			err = edit.Decode(operand[1:])
			entity.Merge(&edit)
		}
		if err != nil {
			return err
		}
	}
	for operand := range c.entities.Operands(record, 0) {
		switch operand[0] {
		case operandSum:
			entity.MergeField(&crdt.Field{ID: schema.FieldID(operand[1]), Sum: crdt.DecodeInt128(operand[2:])})
		case operandDecayedSum:
			entity.MergeField(&crdt.Field{ID: schema.FieldID(operand[1]), DecayedSum: new(decay.DecodeSum(operand[2:]))})
		}
	}
	return nil
}

func appendOperandElements(elements []crdt.Element, operand []byte) []crdt.Element {
	stamp := crdt.Stamp{
		Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(operand)),
		Origin:    stream.Origin(binary.LittleEndian.Uint64(operand[8:])),
		Floor:     hlc.Timestamp(binary.LittleEndian.Uint64(operand[16:])),
	}
	for unread := operand[stampSize:]; len(unread) > 0; {
		header, start := binary.Uvarint(unread)
		end := start + int(header>>1)
		elements, unread = append(elements, crdt.NewElement(unread[start:end], stamp, header&1 != 0)), unread[end:]
	}
	return elements
}
