package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const entitiesPerShard = 3

// marker precedes an op's index inside its identity, or else inside its register value, so that the op can be found in raw disk blocks.
var marker = []byte("\xf5op\xfe\xd7#")

func appendMarker(buffer []byte, opIndex int) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, marker...), uint16(opIndex))
}

func encodeMarker(opIndex int) uint64 { return binary.LittleEndian.Uint64(appendMarker(nil, opIndex)) }

// history is the ground truth against which the nodes are checked.
type history struct {
	ops          []*op
	entities     []*entity // entitiesPerShard for each shard in turn.
	acknowledged [][]*op   // For each shard, in the order of their first acknowledgement.
	token        hlc.Timestamp
	// addedEntities are not written by the ordinary workload.
	addedEntities []*entity
	// unprovable holds the ops that a removed pair may have acknowledged. They must be durable, but no proof can cover them.
	unprovable []*op
	// salvageOrigins holds the streams whose entries repeat those of another stream.
	salvageOrigins []stream.Origin
	// splitStart and splitEnd bound the latest split of a single-fault scenario.
	splitStart, splitEnd time.Duration
}

type entity struct {
	id    []byte
	shard shard.ID
	ops   []*op
}

// opKind says what an op changes.
type opKind uint8

const (
	opCombined   opKind = iota // Every field, under an op_id.
	opIncrement                // Only the counters, so that it commutes.
	opWithoutID                // The register and the set. Each of its copies is a write of its own.
	opCounterSet               // Like opCombined, but it sets the counter to amount.
)

type op struct {
	kind          opKind
	decayedAmount decay.Amount // Caches computeDecayedAmount.
	index         int
	entity        *entity
	after         hlc.Timestamp
	amount        int64 // Random, so that a loss and a duplicate cannot cancel out.
	predecessors  []*op // Each attempt of the op has these earlier in its batch, or their tokens as after.
	isRemove      bool
	weights       weightsChange
	createdAt     time.Duration
	registerValue schema.Value
	clockOffset   time.Duration // Of the client that made its op_id.
	expiresAt     int64         // If not 0, the client abandons its only attempt, which expires at this Unix millisecond.
	// token orders a write after the op. The client has had it since endedAt: its first acknowledgement, or its abandonment.
	token   hlc.Timestamp
	endedAt time.Duration

	attemptCount   int
	admittedCount  int // The attempts that were not refused.
	copies         []loggedCopy
	durableNodes   uint64 // The nodes whose disk has ever held it durably.
	acknowledgedAt time.Duration
	isUnmerged     bool // A file of unmerged ops has held it durably.

	// These apply to an op that is sent through routers.
	isRefused      bool          // Every attempt has ended with the outcome refused.
	isDisconnected bool          // Its client has closed the connection of an attempt without an expiry.
	submittedAt    time.Duration // When an origin last received it.
	isImmediate    bool          // Of that request.
	isPushed       bool
}

func (o *op) hasCopyUpTo(token hlc.Timestamp) bool {
	return slices.ContainsFunc(o.copies, func(entry loggedCopy) bool { return entry.Timestamp <= token })
}

// loggedCopy is an entry of an op, without its payload.
type loggedCopy struct {
	stream.Entry
	floor        hlc.Timestamp
	initialValue int64 // Of an opCounterSet.
}

func (c *loggedCopy) isIn(vector stream.Vector) bool { return c.Sequence <= vector.Get(c.Origin) }

func (h *history) create(shardCount int) {
	h.acknowledged = make([][]*op, shardCount)
	for number := 0; len(h.entities) < shardCount*entitiesPerShard; number++ {
		id, neededShard := fmt.Append(nil, number), shard.ID(len(h.entities)/entitiesPerShard)
		if shard.ForEntity(id, shardCount) == neededShard {
			h.entities = append(h.entities, &entity{id: id, shard: neededShard})
		}
	}
}

func (h *history) addEntity() *entity {
	id := fmt.Append(nil, "added", len(h.addedEntities))
	added := &entity{id: id, shard: shard.ForEntity(id, len(h.acknowledged))}
	h.addedEntities = append(h.addedEntities, added)
	return added
}

func (h *history) listAddedEntities(id shard.ID) []*entity {
	return slices.DeleteFunc(slices.Clone(h.addedEntities), func(added *entity) bool { return added.shard != id })
}

func (h *history) listEntities(id shard.ID) []*entity {
	return h.entities[id*entitiesPerShard:][:entitiesPerShard]
}

// findOp returns the first op in data and the bytes after its marker, or nil.
func (h *history) findOp(data []byte) (*op, []byte) {
	if _, rest, _ := bytes.Cut(data, marker); len(rest) >= 2 {
		return h.ops[binary.LittleEndian.Uint16(rest)], rest
	}
	return nil, nil
}

func (h *history) observeDurable(node *node, data []byte) {
	for op, rest := h.findOp(data); op != nil; op, rest = h.findOp(rest) {
		op.durableNodes |= 1 << node.index
	}
}

func (h *history) observeUnmerged(disk *disk) {
	for name, file := range disk.files {
		if !isInDirectory(name, "data/unmerged") || !file.isLinked {
			continue
		}
		for _, op := range h.ops {
			op.isUnmerged = op.isUnmerged || bytes.Contains(file.durable, fmt.Appendf(nil, `"increment":{"counter":%d}`, op.amount))
		}
	}
}

// countLoggedAttempts returns the number of times that an origin has logged op.
func (h *history) countLoggedAttempts(op *op) (count int) {
	for _, entry := range op.copies {
		if !slices.Contains(h.salvageOrigins, entry.Origin) {
			count++
		}
	}
	return max(count, min(len(op.copies), 1))
}

func (h *history) observeSnapshot(node *node, id shard.ID, vector stream.Vector) {
	for _, op := range h.ops {
		if op.entity.shard == id && op.isIn(vector) {
			op.durableNodes |= 1 << node.index
		}
	}
}

// isIn reports whether a version vector of the op's shard includes a copy of it.
func (o *op) isIn(vector stream.Vector) bool {
	return slices.ContainsFunc(o.copies, func(copied loggedCopy) bool { return copied.isIn(vector) })
}
