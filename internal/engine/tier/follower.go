package tier

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A node is polled at least once in holdTimePerNode for each node that a copy follows, within minHoldTime and maxHoldTime.
const (
	holdTimePerNode = 8 * time.Millisecond
	minHoldTime     = 100 * time.Millisecond
	// After idleUpdateCount consecutive updates without a change, polls are held for maxHoldTime.
	idleUpdateCount = 10
)

// ErrCatalogBehind means that an update needs a newer catalog. It can be applied again after SetCatalog.
var ErrCatalogBehind = errors.New("the update needs a newer catalog")

var errCollectionDeleted = errors.New("a collection of the subscription was deleted")

// Follower keeps some shards of a Copy equal to one storage node's. It is not safe for concurrent use.
//
// The driver sends the result of AppendPoll, passes the reply to ApplyUpdate, and repeats that. After a failed call,
// or any error but ErrCatalogBehind, it closes the Follower and starts another.
type Follower struct {
	holdsWrites      bool // It never changes.
	copy             *Copy
	poll             poll
	polledAt         time.Time
	rulesVersion     uint64
	activeHoldTime   time.Duration
	emptyUpdateCount int
	values           []schema.Value
	counters         counterBatch
	droppedCount     int // That of the collections when the Follower started.

	published source // Guarded by Copy.mutex. Only the driver's calls change it.
}

// Follow starts to follow shards, which no open Follower may have. subscriptionID must be random.
// holdsWrites is set for a node of the router's region.
func (c *Copy) Follow(subscriptionID uint64, shards shard.Set, holdsWrites bool) *Follower {
	f := &Follower{copy: c, holdsWrites: holdsWrites, activeHoldTime: chooseHoldTime(shards, c.ShardCount), poll: poll{subscriptionID: subscriptionID, shards: shards, holdsWrites: holdsWrites}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.poll.replacesSource = holdsWrites && c.servesMostShards()
	c.followers, f.droppedCount = append(c.followers, f), c.collections.Load().droppedCount
	return f
}

// servesMostShards requires Copy.mutex. It is false during an upgrade from 0.3.0.
func (c *Copy) servesMostShards() bool {
	var served shard.Set
	for _, follower := range c.followers {
		if len(follower.published.bounds) > 0 {
			served = served.Union(follower.poll.shards)
		}
	}
	return 2*served.Len() >= c.ShardCount && c.collections.Load().catalog.HasOpFormat4()
}

// chooseHoldTime gives each node of a large region its own period, up to a quarter below the longest. With one
// period all updates arrive together for good, and applying them delays every query of the router.
func chooseHoldTime(shards shard.Set, shardCount int) time.Duration {
	longest := min(time.Duration(shardCount/shards.Len())*holdTimePerNode, maxHoldTime)
	return max(longest-time.Duration(shard.Fingerprint(shards.AppendTo(nil))%uint64(longest/4)), minHoldTime)
}

// AppendPoll encodes the next poll, which the driver sends no earlier than now.
func (f *Follower) AppendPoll(buffer []byte, now time.Time) []byte {
	c := f.copy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.poll.holdTime = f.activeHoldTime
	if f.emptyUpdateCount >= idleUpdateCount {
		f.poll.holdTime = maxHoldTime
	}
	next := f.poll
	if f.rulesVersion != c.rulesVersion {
		next.hasRules = true
		for _, rule := range c.rules {
			next.rules = append(next.rules, rule.ruleDefinition)
		}
	}
	f.polledAt, f.rulesVersion = now, c.rulesVersion
	return next.appendTo(buffer)
}

// ApplyUpdate applies the reply to the last poll.
func (f *Follower) ApplyUpdate(body []byte) error {
	received, err := decodeUpdate(body)
	if err != nil {
		return err
	}
	f.copy.indexMutex.RLock()
	defer f.copy.indexMutex.RUnlock()
	known := f.copy.collections.Load()
	if known.droppedCount != f.droppedCount || received.catalogVersion < known.minCatalogVersion {
		return errCollectionDeleted
	}
	if known.catalog.Version < received.catalogVersion {
		return ErrCatalogBehind
	}
	// The node held the poll on its own clock, so the update describes an instant no earlier than asOf.
	next := source{freshness: received.freshness, asOf: f.polledAt.Add(received.heldTime), bounds: f.published.bounds}
	next.current, next.stale = next.current.Intersect(f.poll.shards), next.stale.Intersect(f.poll.shards)
	next.leaseExpiry = next.asOf.Add(f.poll.holdTime + leaseMargin)
	if !f.published.current.Union(f.published.stale).Subtract(next.current.Union(next.stale)).IsEmpty() {
		f.publish(source{}, true)
	}
	if err := f.applyChanges(known, received.changes); err != nil {
		return err
	}
	if received.hasBounds {
		next.bounds = make(map[uint64]ruleBound, len(received.bounds))
		for _, loaded := range received.bounds {
			next.bounds[loaded.ruleID] = loaded
		}
	}
	f.publish(next, received.hasBounds)
	f.poll.sequence++
	f.emptyUpdateCount++
	if received.hasBounds || len(received.changes) > 0 || next.current != f.poll.shards {
		f.emptyUpdateCount = 0
	}
	return f.applyChanges(known, received.evictions)
}

// publish replaces the Follower's part of later views. If invalidatesViews is set, searches of earlier ones start again.
func (f *Follower) publish(next source, invalidatesViews bool) {
	c := f.copy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if invalidatesViews {
		c.generation.Add(1)
	}
	changesShards := next.current != f.published.current || next.stale != f.published.stale
	if invalidatesViews || changesShards || !f.published.isUsable(next.asOf) {
		c.view.Store(nil)
	}
	f.published = next
}

func (f *Follower) applyChanges(known *collections, changes []byte) error {
	reader := codec.NewReader(changes)
	for reader.Len() > 0 {
		kind, collection, id := reader.Bounded(changePut), reader.Byte(), reader.Bytes()
		target := known.indexes[collection]
		if target == nil {
			reader.Failf("collection %d has no rule", collection)
			break
		}
		if kind != changeCounters || target != f.counters.target {
			f.counters.flush(target)
		}
		switch kind {
		case changeRemove:
			target.Remove(id)
		case changeCounters:
			f.counters.readChange(reader, id)
		case changePut:
			if f.readValues(reader, known.catalog.Collections[collection].Fields) {
				target.Put(id, f.values)
			}
		}
	}
	f.counters.flush(nil)
	return reader.Err()
}

// counterBatch holds consecutive changes of counters in one index, so that their cache misses overlap.
type counterBatch struct {
	target *index.Index
	ids    [][]byte
	totals []int64
	ends   []int // The end in totals of those of each id.
}

func (b *counterBatch) readChange(reader *codec.Reader, id []byte) {
	for range reader.Bounded(schema.MaxFields) {
		b.totals = append(b.totals, reader.Varint())
	}
	if reader.Err() == nil {
		b.ids, b.ends = append(b.ids, id), append(b.ends, len(b.totals))
	}
}

// flush applies the changes, and starts a batch for next.
func (b *counterBatch) flush(next *index.Index) {
	if len(b.ids) > 1 {
		b.target.Prefetch(b.ids)
	}
	start := 0
	for position, id := range b.ids {
		b.target.SetCounters(id, b.totals[start:b.ends[position]])
		start = b.ends[position]
	}
	*b = counterBatch{next, b.ids[:0], b.totals[:0], b.ends[:0]}
}

func (f *Follower) readValues(reader *codec.Reader, fields []schema.Field) bool {
	f.values = f.values[:0]
	for index := range reader.Bounded(schema.MaxFields) {
		value := schema.Value(reader.Bytes())
		if index >= len(fields) {
			continue // The node's index has a newer schema than its catalog, so no op has written the field.
		}
		if !isIndexValue(value, fields[index].Type, fields[index].Dimensions) {
			reader.Failf("the value of field %q is not a %s", fields[index].Name, fields[index].Type)
		}
		f.values = append(f.values, value)
	}
	return reader.Err() == nil
}

// Close removes the shards from the Copy. It returns a last poll, which lets the node end the lease early.
func (f *Follower) Close() []byte {
	c := f.copy
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	f.publish(source{}, true)
	for _, held := range c.collections.Load().listIndexes() {
		held.RemoveShards(f.poll.shards)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followers = slices.DeleteFunc(c.followers, func(other *Follower) bool { return other == f })
	f.poll.hasRules = true
	return f.poll.appendTo(nil)
}

// isIndexValue reports whether index.Put accepts value for a field of fieldType. A timestamp can have a score time.
func isIndexValue(value schema.Value, fieldType schema.Type, dimensions int) bool {
	const scoreTimeBytes = 8
	if value.IsTimestamp() && len(value) > scoreTimeBytes && !value.IsWellFormed() {
		value = value[:len(value)-scoreTimeBytes]
	}
	if value.IsAbsent() {
		return true
	}
	if fieldType == schema.TypeVector {
		return value.IsVector(dimensions)
	}
	if value.Type() == schema.TypeKeywords {
		reader := codec.NewReader(value.Bytes())
		for reader.Len() > 0 {
			reader.Bytes()
		}
		return fieldType == schema.TypeKeywords && reader.Err() == nil
	}
	// The index uses bit 62 of a timestamp to mark that it has a score time.
	isWellTyped := value.Type() == fieldType && value.IsWellFormed()
	return isWellTyped && (!value.IsTimestamp() || value.Int64() < 1<<62)
}
