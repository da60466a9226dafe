package store

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/store/writebuffer"
	"github.com/feeddb/feeddb/internal/stream"
)

// The first byte of an operand of an entity. These layouts exist in memory only.
const (
	operandSum   = iota // The field (1 byte) and the sum of its increments (16) follow.
	operandState        // An encoded crdt.Entity follows. It is the oldest operand of a replaced record.

	sumOperandSize = 18
	// An operand of a set is: timestamp (8 bytes), origin (8), removed (1), value.
	elementHeaderSize = 17
)

// changes holds what has been applied to one shard between two checkpoints, by key suffix.
type changes struct {
	// queue holds the increments and set elements that are not in entities and sets yet.
	queue          []byte
	identityBytes  int
	entities, sets writebuffer.Buffer
	countedBytes   int64 // The part of Store.bufferedBytes that is due to these changes.
}

func (c *changes) sizeBytes() int64 {
	return int64(c.entities.SizeBytes() + c.sets.SizeBytes() + c.identityBytes)
}

func (c *changes) addIncrement(record writebuffer.Record, field schema.FieldID, amount int64) {
	var target []byte
	for operand := range c.entities.Operands(record, 0) {
		if operand[0] == operandSum && operand[1] == byte(field) {
			target = operand
			break
		}
	}
	if target == nil {
		target = c.entities.AddOperand(record, sumOperandSize)
		target[0], target[1] = operandSum, byte(field)
	}
	*(*[16]byte)(target[2:]) = crdt.DecodeInt128(target[2:]).Add(crdt.Widen(amount)).Bytes()
}

func (c *changes) replaceEntity(key, encoded []byte) {
	record := c.entities.Insert(key)
	c.entities.Replace(record)
	operand := c.entities.AddOperand(record, 1+len(encoded))
	operand[0] = operandState
	copy(operand[1:], encoded)
}

// applyToEntity turns the state of an entity before the changes into its state after them.
func (c *changes) applyToEntity(record writebuffer.Record, entity *crdt.Entity) error {
	if c.entities.IsReplaced(record) {
		var oldest []byte
		for oldest = range c.entities.Operands(record, 0) {
		}
		if err := entity.Decode(oldest[1:]); err != nil {
			return err
		}
	}
	for operand := range c.entities.Operands(record, 0) {
		if operand[0] == operandSum {
			entity.MergeField(&crdt.Field{ID: schema.FieldID(operand[1]), Sum: crdt.DecodeInt128(operand[2:])})
		}
	}
	return nil
}

// appendElements appends the writes to a set that are newer than end. Their values are immutable.
func (c *changes) appendElements(elements []crdt.Element, record writebuffer.Record, end writebuffer.Operand) []crdt.Element {
	for operand := range c.sets.Operands(record, end) {
		stamp := crdt.Stamp{
			Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(operand)),
			Origin:    stream.Origin(binary.LittleEndian.Uint64(operand[8:])),
		}
		elements = append(elements, crdt.NewElement(operand[elementHeaderSize:], stamp, operand[16] != 0))
	}
	return elements
}
