package crdt

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// CheckSequence reports whether entry is the next one of its stream after the applied positions.
// An entry that is already applied is not; one that would leave a gap is an error.
func CheckSequence(applied stream.Vector, entry *stream.Entry) (isNext bool, err error) {
	next := applied.Get(entry.Origin) + 1
	if entry.Sequence > next {
		return false, fmt.Errorf("entry %d of stream %x of shard %d leaves a gap: expected entry %d", entry.Sequence, entry.Origin, entry.Shard, next)
	}
	return entry.Sequence == next, nil
}

// Deduplicate records the identity of op, and if that was known, marks op as a duplicate and removes its increments.
func Deduplicate(identities *identity.Table, op *operation.Op) error {
	if op.Identity.IsZero() {
		return nil
	}
	isNew, err := identities.Insert(op.Identity)
	if err == nil && !isNew {
		op.IsDuplicate = true
		removeIncrements(op)
	}
	return err
}

type entityState struct {
	Entity
	sets map[schema.FieldID]Set // Invariant: every Set is well formed.
}

// State is the merged state of one shard, held in memory. It has the merge rules, deduplication
// and digests of the store without its disk, for simulations. It is not safe for concurrent use.
type State struct {
	applied    stream.Vector
	identities *identity.Table
	entities   map[string]*entityState // By AppendKey.
	horizon    int64                   // The highest argument of Reclaim, in Unix milliseconds.
}

// NewState returns the state of an empty shard.
func NewState() *State {
	budget := &identity.Budget{LimitBytes: math.MaxInt64}
	return &State{identities: identity.NewTable(budget, nil, 0), entities: map[string]*entityState{}}
}

// Apply merges the next entry of a stream. It skips an entry that is already applied.
func (s *State) Apply(entry stream.Entry) error {
	if isNext, err := CheckSequence(s.applied, &entry); !isNext {
		return err
	}
	if len(entry.Payload) > 0 {
		var op operation.Op
		if err := op.Decode(bytes.Clone(entry.Payload)); err != nil {
			return err
		}
		assertNoError(Deduplicate(s.identities, &op))
		s.fetchEntity(AppendKey(nil, op.Collection, op.ID)).applyOp(&op, StampOf(&op, entry.Timestamp, entry.Origin))
	}
	s.applied.Advance(entry.Origin, entry.Sequence)
	return nil
}

// assertNoError checks the result of a call that can fail only on disk data, which a State has none of.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Sprintf("crdt.State violates an invariant: %v", err))
	}
}

func (s *State) fetchEntity(key []byte) *entityState {
	entity := s.entities[string(key)]
	if entity == nil {
		entity = &entityState{sets: map[schema.FieldID]Set{}}
		s.entities[string(key)] = entity
	}
	return entity
}

func (e *entityState) applyOp(op *operation.Op, stamp Stamp) {
	assertNoError(e.Apply(op, stamp, e))
	if e.Purged {
		clear(e.sets)
		return
	}
	elements := map[schema.FieldID][]Element{}
	for index := range op.Changes {
		if change := &op.Changes[index]; IsSetChange(change) {
			elements[change.Field] = append(elements[change.Field], ElementOf(change, stamp.ForWrites(op)))
		}
	}
	for field, written := range elements {
		e.mergeElements(field, written...)
	}
	if op.IsDuplicate {
		AddDuplicateElements(op, stamp, e)
	}
}

func (e *entityState) mergeElements(field schema.FieldID, elements ...Element) {
	merged, err := e.sets[field].MergeElements(nil, elements)
	assertNoError(err)
	e.sets[field] = merged
}

func (e *entityState) AddVersion(field schema.FieldID, element Element) {
	e.mergeElements(field, NewElement(element.Value, element.Stamp, element.Removed))
}

func (e *entityState) ExpandValue(value schema.Value) schema.Value { return value }

func (e *entityState) LoadVersions(field schema.FieldID) (Set, error) { return e.sets[field], nil }

func (e *entityState) ScanArchive(schema.FieldID, []byte, func(Set) bool) error { return nil }

// Applied returns a copy of the version vector.
func (s *State) Applied() stream.Vector { return slices.Clone(s.applied) }

// HasIdentity reports whether a copy of the op with the given identity has been applied.
func (s *State) HasIdentity(opIdentity operation.Identity) bool {
	found, err := s.identities.Contains(opIdentity)
	assertNoError(err)
	return found
}

// Entity returns the state of an entity, which the caller must not modify.
func (s *State) Entity(collection schema.CollectionID, id []byte) *Entity {
	return &s.findEntity(collection, id).Entity
}

// Set returns the state of one set of an entity.
func (s *State) Set(collection schema.CollectionID, id []byte, field schema.FieldID) Set {
	return s.findEntity(collection, id).sets[field]
}

func (s *State) findEntity(collection schema.CollectionID, id []byte) *entityState {
	return cmp.Or(s.entities[string(AppendKey(nil, collection, id))], &entityState{})
}

func findField(catalog *schema.Catalog, key string, field schema.FieldID) *schema.Field {
	return &catalog.Collection(schema.CollectionID(key[0])).Fields[field]
}

// Digest returns the digest of the shard as of a time.
func (s *State) Digest(catalog *schema.Catalog, asOf time.Time) [16]byte {
	var digest Int128
	var written WrittenDigests
	sets := NewSetDigester(asOf.UnixMilli())
	for key, entity := range s.entities {
		keyHash := HashKey([]byte(key))
		digest = digest.Add(keyHash.DigestEntity(&entity.Entity))
		written.RecordChange(schema.CollectionID(key[0]), keyHash, false, entity.Written)
		for field, set := range entity.sets {
			assertNoError(sets.AddField(keyHash, field, set, findField(catalog, key, field)))
		}
	}
	return written.SubtractFrom(digest, catalog).Add(sets.Sum).Bytes()
}

// Reclaim drops the identities, removed elements and expired elements that precede horizon.
// The caller guarantees that no op whose op_id time or stamp precedes horizon can still arrive.
func (s *State) Reclaim(catalog *schema.Catalog, horizon time.Time) {
	s.horizon = max(s.horizon, horizon.UnixMilli())
	s.identities.DropBefore(identity.BucketAt(horizon))
	for key, entity := range s.entities {
		for field, set := range entity.sets {
			remaining, _, err := set.ReclaimField(nil, findField(catalog, key, field), horizon.UnixMilli(), horizon.UnixMilli())
			assertNoError(err)
			entity.sets[field] = remaining
		}
	}
}

// Horizon returns the highest argument of Reclaim.
func (s *State) Horizon() time.Time { return time.UnixMilli(s.horizon) }

// Clone returns an independent copy.
func (s *State) Clone() *State {
	clone := NewState()
	clone.applied, clone.horizon = s.Applied(), s.horizon
	for _, run := range s.identities.ActiveRuns() {
		assertNoError(clone.identities.InsertRun(run))
	}
	for key, entity := range s.entities {
		copied := &entityState{Entity: entity.Entity, sets: maps.Clone(entity.sets)}
		copied.Fields = slices.Clone(entity.Fields)
		clone.entities[key] = copied
	}
	return clone
}

// AppendTo encodes the state deterministically, for a simulated network or disk.
func (s *State) AppendTo(buffer []byte) []byte {
	runs := s.identities.ActiveRuns()
	buffer = codec.AppendUvarint(codec.AppendVarint(s.applied.AppendTo(buffer), s.horizon), len(runs))
	for _, run := range runs {
		buffer = codec.AppendBytes(codec.AppendUvarint(buffer, run.Bucket), run.Records)
	}
	for _, key := range slices.Sorted(maps.Keys(s.entities)) {
		entity := s.entities[key]
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, key), entity.AppendTo(nil))
		buffer = codec.AppendUvarint(buffer, len(entity.sets))
		for _, field := range slices.Sorted(maps.Keys(entity.sets)) {
			buffer = codec.AppendBytes(append(buffer, byte(field)), entity.sets[field])
		}
	}
	return buffer
}

// DecodeState decodes the output of AppendTo. The result aliases data.
func DecodeState(data []byte) (*State, error) {
	state, reader := NewState(), codec.NewReader(data)
	state.applied, state.horizon = stream.ReadVector(reader), reader.Varint()
	var err error
	for range reader.Count(2) {
		err = cmp.Or(err, state.identities.InsertRun(identity.Run{Bucket: identity.Bucket(reader.Uvarint()), Records: reader.Bytes()}))
	}
	for reader.Len() > 0 {
		entity := state.fetchEntity(reader.Bytes())
		err = cmp.Or(err, entity.Decode(reader.Bytes()))
		for range reader.Count(2) {
			field := schema.FieldID(reader.Byte())
			entity.sets[field] = reader.Bytes()
			err = cmp.Or(err, entity.sets[field].Validate())
		}
	}
	return state, cmp.Or(reader.Err(), err)
}
