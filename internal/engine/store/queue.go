package store

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A live batch has a few entries for each shard, too few to overlap the cache misses of the write
// buffer. So increments and set elements wait in a queue until it is full or the shard is read.

const (
	maxQueueBytes = 8 << 10
	// A queued update is: key length (2 bytes), operand length (4), key, operand.
	updateHeaderSize = 6
	// The operand of an increment is: field (1 byte), amount (8). That of a decayed one has a byte of padding, and that of a set is longer.
	incrementOperandSize = 9
	decayedOperandSize   = 10
)

type queuedUpdate struct {
	key, operand []byte
	buffer       *writebuffer.Buffer
	hash         uint32
}

func (c *changes) beginUpdate(keySize, operandSize int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(c.queue, uint16(keySize)), uint32(operandSize))
}

func (c *changes) queueIncrement(entityKey []byte, field schema.FieldID, amount int64) {
	queue := append(c.beginUpdate(len(entityKey), incrementOperandSize), entityKey...)
	c.queue = codec.AppendUint64(append(queue, byte(field)), uint64(amount))
}

// queueElements queues set changes of one field that have the same stamp.
func (c *changes) queueElements(entityKey []byte, elements []operation.Change, stamp crdt.Stamp) {
	queue := append(append(c.beginUpdate(len(entityKey)+1, 0), entityKey...), byte(elements[0].Field))
	operandStart := len(queue)
	queue = codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(queue, stamp.Timestamp), stamp.Origin), stamp.Floor)
	for position := range elements {
		element := &elements[position]
		header := len(element.Bytes) << 1
		if element.Kind == operation.KindRemove {
			header |= 1
		}
		queue = append(codec.AppendUvarint(queue, header), element.Bytes...)
	}
	binary.LittleEndian.PutUint32(queue[len(c.queue)+2:], uint32(len(queue)-operandStart))
	c.queue = queue
}

func (c *changes) drainQueue() {
	prefetch.Slice(c.queue[:min(len(c.queue), maxQueueBytes)])
	size, updates := len(c.queue), make([]queuedUpdate, 0, windowSize)
	for unread := c.queue; len(unread) > 0; {
		for updates = updates[:0]; len(unread) > 0 && len(updates) < windowSize; {
			updates = updates[:len(updates)+1]
			unread = c.decodeUpdate(&updates[len(updates)-1], unread)
		}
		c.applyUpdates(updates)
	}
	c.queue = c.queue[:0]
	if cap(c.queue) > 8*max(size, maxQueueBytes) {
		c.queue = nil
	}
}

func (c *changes) decodeUpdate(update *queuedUpdate, data []byte) (unread []byte) {
	keyEnd := updateHeaderSize + int(binary.LittleEndian.Uint16(data))
	end := keyEnd + int(binary.LittleEndian.Uint32(data[2:]))
	update.key, update.operand, update.buffer = data[updateHeaderSize:keyEnd], data[keyEnd:end], &c.sets
	if len(update.operand) <= decayedOperandSize {
		update.buffer = &c.entities
	}
	update.hash = writebuffer.HashKey(update.key)
	update.buffer.PrefetchSlot(update.hash)
	return data[end:]
}

func (c *changes) applyUpdates(updates []queuedUpdate) {
	for position := range updates {
		updates[position].buffer.PrefetchRecord(updates[position].hash)
	}
	for position := range updates {
		update := &updates[position]
		switch record := update.buffer.InsertHashed(update.key, update.hash); len(update.operand) {
		case incrementOperandSize:
			c.addIncrement(record, schema.FieldID(update.operand[0]), int64(binary.LittleEndian.Uint64(update.operand[1:])))
		case decayedOperandSize:
			c.addDecayedIncrement(record, schema.FieldID(update.operand[0]), decay.Amount(binary.LittleEndian.Uint64(update.operand[1:])))
		default:
			copy(c.sets.AddOperand(record, len(update.operand)), update.operand)
		}
	}
}

// drainQueue precedes every read or replacement of an existing record of active.
func (s *shardState) drainQueue() {
	if len(s.active.queue) > 0 {
		s.active.drainQueue()
	}
	s.recordGrowth()
}

// recordGrowth brings checkpointer.bufferedBytes up to date with the shard's write buffer.
func (s *shardState) recordGrowth() {
	if growth := s.active.sizeBytes() - s.active.countedBytes; growth > 0 {
		s.active.countedBytes += growth
		s.store.bufferedBytes.Add(growth)
	}
}
