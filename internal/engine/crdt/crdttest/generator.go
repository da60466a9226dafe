// Package crdttest generates conflicting logs for tests, and computes their expected outcome
// directly from the documented rules. It shares no code with package crdt.
package crdttest

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The fields of both collections of Catalog.
const (
	FieldViews schema.FieldID = iota
	FieldFollows
	FieldCreator
	FieldLikes
	FieldSeen
	FieldCaption
	FieldPrice
	FieldHeat
)

const (
	// SeenTTL is the ttl of FieldSeen.
	SeenTTL = 30 * time.Second
	// HeatHalfLife is the half-life of FieldHeat. It is so short that sums keep dropping digits.
	HeatHalfLife = 70 * time.Millisecond
	// MaxAge bounds how far a generated op_id, timestamp or floor precedes Generator.Now.
	MaxAge = 5 * time.Second

	originCount = 3
)

// Catalog has two collections with the same fields.
var Catalog = &schema.Catalog{Version: 2, OpFormat: schema.LatestOpFormat, Collections: []*schema.Collection{newCollection(0, "first"), newCollection(1, "second")}}

func newCollection(id schema.CollectionID, name string) *schema.Collection {
	return &schema.Collection{ID: id, Name: name, Version: 1, Fields: []schema.Field{
		FieldViews:   {Name: "views", Type: schema.TypeCounter},
		FieldFollows: {Name: "follows", Type: schema.TypeSet},
		FieldCreator: {Name: "creator", Type: schema.TypeKeyword},
		FieldLikes:   {Name: "likes", Type: schema.TypeCounter},
		FieldSeen:    {Name: "seen", Type: schema.TypeSet, TTL: SeenTTL},
		FieldCaption: {Name: "caption", Type: schema.TypeText},
		FieldPrice:   {Name: "price", Type: schema.TypeNumber},
		FieldHeat:    {Name: "heat", Type: schema.TypeCounter, HalfLife: HeatHalfLife},
	}}
}

// Generator produces the entries of three origins whose clocks differ. It uses few entities and
// elements, equal timestamps, resent ops and increments at the limits of int64.
type Generator struct {
	Random        *rand.Rand
	Now           time.Time // Advances by about 50 ms an entry.
	ShardCount    int
	EntityCount   int    // In each collection.
	CaptionSuffix string // Lengthens a third of the captions.

	vectors        []stream.Vector
	lastTimestamps [originCount]hlc.Timestamp
	resendable     *operation.Op
}

// NewGenerator returns a generator whose output is a function of its arguments.
func NewGenerator(seed uint64, shardCount, entityCount int) *Generator {
	return &Generator{
		Random: rand.New(rand.NewPCG(seed, 0)), Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC),
		ShardCount: shardCount, EntityCount: entityCount, vectors: make([]stream.Vector, shardCount),
	}
}

// FormatID returns the id of the entity with the given number.
func FormatID(number int) []byte { return fmt.Appendf(nil, "entity-%d", number) }

// DrawEntries returns the next count entries.
func (g *Generator) DrawEntries(count int) []stream.Entry {
	entries := make([]stream.Entry, count)
	for index := range entries {
		if g.Random.IntN(10) == 0 {
			g.Now = g.Now.Add(500 * time.Millisecond)
		}
		op := g.resendable
		if op == nil || g.Random.IntN(5) > 0 || g.Now.Sub(time.UnixMilli(op.Identity.UnixMilli())) >= MaxAge {
			op = g.drawOp()
		}
		if !op.Identity.IsZero() && g.Random.IntN(3) == 0 {
			g.resendable = op
		}
		entries[index] = g.LogOp(g.Random.IntN(originCount), g.drawCopy(*op))
	}
	return entries
}

// drawCopy returns op as one origin logs it. A few copies have no window, as in op format 1.
func (g *Generator) drawCopy(op operation.Op) *operation.Op {
	if !op.Identity.IsZero() && !op.Commutes() {
		op.WindowMillis = drawOne[uint32](g, 0, 1, 500, 1000, 4000, 4000, 4000, 4000)
	}
	op.Changes = slices.Clone(op.Changes)
	for index := range op.Changes {
		if differsBetweenCopies(op.Changes[index]) {
			op.Changes[index].Integer ^= g.Random.Int64N(4)
		}
	}
	return &op
}

// differsBetweenCopies reports whether the argument of change depends on where or when a copy of its op arrives.
func differsBetweenCopies(change operation.Change) bool {
	return change.Kind == operation.KindSetCounter || change.Kind == operation.KindInitial && change.Field == FieldHeat
}

// AssignIdentity gives op a new op_id with the time Now.
func (g *Generator) AssignIdentity(op *operation.Op) {
	var opID [16]byte
	binary.BigEndian.PutUint64(opID[:], uint64(g.Now.UnixMilli())<<16)
	binary.BigEndian.PutUint64(opID[8:], g.Random.Uint64())
	op.SetIdentity(opID)
}

// LogOp returns the entry in which origin 0, 1 or 2 logs op. The clock of origin 2 is 500 ms behind.
func (g *Generator) LogOp(originIndex int, op *operation.Op) stream.Entry {
	id, origin := shard.ForEntity(op.ID, g.ShardCount), stream.Origin(100+originIndex)
	clock := hlc.FromTime(g.Now.Add(-500 * time.Millisecond * time.Duration(originIndex/2)))
	g.lastTimestamps[originIndex] = max(g.lastTimestamps[originIndex]+1, clock)
	sequence := g.vectors[id].Get(origin) + 1
	g.vectors[id].Advance(origin, sequence)
	return stream.Entry{Shard: id, Origin: origin, Sequence: sequence, Timestamp: g.lastTimestamps[originIndex], Payload: op.AppendTo(nil)}
}

func (g *Generator) drawOp() *operation.Op {
	number := g.Random.IntN(g.EntityCount)
	op := &operation.Op{CatalogVersion: Catalog.Version, Collection: schema.CollectionID(g.Random.IntN(2)), ID: FormatID(number)}
	switch percent := g.Random.IntN(100); {
	case percent < 3:
		op.Lifecycle = operation.LifecycleDelete
	case percent < 10:
		op.Lifecycle = operation.LifecycleRestore
	case percent < 12 && number%4 == 1:
		op.Lifecycle = operation.LifecyclePurge
	}
	needsIdentity := g.Random.IntN(4) == 0
	for range g.Random.IntN(4) {
		if change := g.drawChange(); !conflictsWithOp(change, op) {
			op.Changes = append(op.Changes, change)
			needsIdentity = needsIdentity || change.Kind.IsIncrement()
		}
	}
	op.Canonicalize()
	if needsIdentity {
		g.AssignIdentity(op)
	}
	return op
}

// conflictsWithOp reports whether a router would refuse op with change added.
func conflictsWithOp(change operation.Change, op *operation.Op) bool {
	isElement := change.Kind == operation.KindAdd || change.Kind == operation.KindRemove
	for _, other := range op.Changes {
		isSameElement := isElement && string(other.Bytes) == string(change.Bytes)
		isSameKind := !isElement && other.Kind == change.Kind
		if other.Field == change.Field && (isSameElement || isSameKind) {
			return true
		}
		// The model executes a copy whole, so an op sets at most one counter.
		if kinds := 1<<other.Kind | 1<<change.Kind; kinds&^(1<<operation.KindInitial) == 1<<operation.KindSetCounter {
			return true
		}
	}
	return false
}

func drawOne[T any](g *Generator, choices ...T) T { return choices[g.Random.IntN(len(choices))] }

func (g *Generator) drawChange() operation.Change {
	kind := drawOne(g, operation.KindSet, operation.KindSetCounter, operation.KindInitial, operation.KindIncrement, operation.KindIncrement,
		operation.KindIncrement, operation.KindAdd, operation.KindAdd, operation.KindAdd, operation.KindRemove, operation.KindRemove)
	switch kind {
	case operation.KindInitial, operation.KindSetCounter, operation.KindIncrement:
		change := operation.Change{Kind: kind, Field: drawOne(g, FieldViews, FieldLikes, FieldHeat), Integer: g.Random.Int64N(20) - 5}
		if change.Field != FieldViews && g.Random.IntN(3) == 0 {
			change.Integer = drawOne[int64](g, math.MaxInt64, math.MinInt64)
		}
		if change.Field == FieldHeat {
			g.convertToDecayed(&change)
		}
		return change
	case operation.KindAdd, operation.KindRemove:
		return operation.Change{Kind: kind, Field: drawOne(g, FieldFollows, FieldSeen), Bytes: []byte(drawOne(g, "", "a", "b", "c", "d", `"é"`))}
	default:
		change := drawOne(g,
			operation.Change{Field: FieldCreator, Bytes: schema.StringValue(schema.TypeKeyword, drawOne(g, "c1", "c2", "c3"))},
			operation.Change{Field: FieldCaption, Bytes: schema.StringValue(schema.TypeText, drawOne(g, "", "cat", "cat plays piano"+g.CaptionSuffix))},
			operation.Change{Field: FieldPrice, Bytes: schema.NumberValue(float64(g.Random.IntN(100)) / 4)})
		if g.Random.IntN(5) == 0 {
			change.Bytes = nil
		}
		return change
	}
}

func (g *Generator) convertToDecayed(change *operation.Change) {
	factor := decay.NewFactor(g.Now.UnixMilli()-g.Random.Int64N(1000), HeatHalfLife)
	change.Integer = int64(factor.ToAmount(float64(change.Integer)))
	if change.Kind == operation.KindIncrement {
		change.Kind = operation.KindDecayedIncrement
	}
}

// Interleave returns entries in a random order that keeps the order within each stream.
func (g *Generator) Interleave(entries []stream.Entry) []stream.Entry {
	type streamID struct {
		shard  shard.ID
		origin stream.Origin
	}
	queues := map[streamID][]stream.Entry{}
	for _, entry := range entries {
		id := streamID{entry.Shard, entry.Origin}
		queues[id] = append(queues[id], entry)
	}
	interleaved := make([]stream.Entry, len(entries))
	for position, index := range g.Random.Perm(len(entries)) {
		id := streamID{entries[index].Shard, entries[index].Origin}
		interleaved[position], queues[id] = queues[id][0], queues[id][1:]
	}
	return interleaved
}
