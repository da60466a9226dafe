package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// An op on a small entity may read, hash and rewrite all of it. A large entity instead has an outline in memory, so
// that the cost of an op does not depend on the values that it leaves alone. journal/large-entities.md has the measurements.

// maxSmallEntityBytes is the size of the registers above which an entity gets an outline.
const maxSmallEntityBytes = 4 << 10

// outline is the current state of a large entity, visible or not, in which a stub replaces each long value.
// It owns the blobs of its stubs.
type outline struct {
	collection schema.CollectionID
	id         string
	encoded    []byte // A crdt.Entity.
}

// stub stands for a value of stubSize bytes or more, so no other value of an outline is as long.
// It holds the value's type (1 byte), its blob (8), its size (4), its digest term (16), and padding.
type stub []byte

const stubSize = 64

func isStub(value schema.Value) bool { return len(value) == stubSize }

func (s stub) getBlob() index.Blob    { return index.Blob(binary.LittleEndian.Uint64(s[1:])) }
func (s stub) getValueSize() int      { return int(binary.LittleEndian.Uint32(s[9:])) }
func (s stub) getDigest() crdt.Int128 { return crdt.DecodeInt128(s[13:]) }

func isLargeEntity(entity *crdt.Entity) bool { return measureValues(entity) > maxSmallEntityBytes }

func measureValues(entity *crdt.Entity) (sizeBytes int) {
	for position := range entity.Fields {
		sizeBytes += len(entity.Fields[position].Value)
	}
	return sizeBytes
}

func (s *shardState) bufferLargeState(target *entityReference, record writebuffer.Record, state *crdt.Entity) {
	const maxFieldOverheadBytes = 128
	var memory []byte
	s.runUnlocked(target, func() {
		memory = make([]byte, writebuffer.OperandHeaderSize, measureValues(state)+maxFieldOverheadBytes*(1+len(state.Fields)))
		memory = state.AppendTo(append(memory, operandState))
	})
	s.active.entities.AdoptOperand(record, memory)
}

func (s *shardState) createOutline(target *entityReference, entity *crdt.Entity) {
	var created *outline
	indexer := &s.scratch.indexer
	s.runUnlockedIfLarge(target, measureValues(entity), func() { created = indexer.newOutline(s, target, entity) })
	s.addOutline(target.key, created)
}

// replaceLongValues moves the long values of entity to blobs, and leaves stubs.
func replaceLongValues(target *entityReference, entity *crdt.Entity) {
	var yielder concurrency.Yielder
	for position := range entity.Fields {
		field := &entity.Fields[position]
		if len(field.Value) < stubSize {
			continue
		}
		yielder.Advance(len(field.Value))
		created := make([]byte, stubSize)
		created[0] = field.Value[0]
		binary.LittleEndian.PutUint64(created[1:], uint64(target.index.StoreBlob(target.id, field.Value)))
		binary.LittleEndian.PutUint32(created[9:], uint32(len(field.Value)))
		*(*[16]byte)(created[13:]) = target.hash.DigestRegister(field.ID, field.Value).Bytes()
		field.Value = created
	}
}

func appendBlobs(blobs []index.Blob, outlined *crdt.Entity) []index.Blob {
	for position := range outlined.Fields {
		if value := outlined.Fields[position].Value; isStub(value) {
			blobs = append(blobs, stub(value).getBlob())
		}
	}
	return blobs
}

// digestOutline returns the digest of the entity that outlined stands for.
func digestOutline(hash crdt.KeyHash, outlined *crdt.Entity) crdt.Int128 {
	digest := hash.DigestEntity(outlined)
	for position := range outlined.Fields {
		if field := &outlined.Fields[position]; isStub(field.Value) {
			digest = digest.Subtract(hash.DigestRegister(field.ID, field.Value)).Add(stub(field.Value).getDigest())
		}
	}
	return digest
}

// putOutline is putEntity for an entity with stubs.
func (i *entityIndexer) putOutline(owner *shardState, target *entityReference, outlined *crdt.Entity) {
	selected := owner.selectIndex(target.collection, outlined)
	if selected == nil {
		return
	}
	var blobs [schema.MaxFields]index.Blob
	values := i.collectValues(target.collection, outlined)
	for id, value := range values {
		if isStub(value) {
			blobs[id] = stub(value).getBlob()
		}
	}
	selected.Put(target.id, values, blobs[:len(values)]...)
}

// newOutline turns entity into its outline, and indexes it.
func (i *entityIndexer) newOutline(owner *shardState, target *entityReference, entity *crdt.Entity) *outline {
	replaceLongValues(target, entity)
	i.putOutline(owner, target, entity)
	return &outline{collection: target.ID, id: string(target.id), encoded: entity.AppendTo(nil)}
}

func (s *shardState) addOutline(key []byte, added *outline) {
	if s.outlines == nil {
		s.outlines = map[crdt.SeededHash]*outline{}
	}
	s.outlines[crdt.ComputeSeededHash(key)] = added
}

// findOutline returns nil for a small entity.
func (s *shardState) findOutline(key []byte) *outline {
	if len(s.outlines) == 0 {
		return nil
	}
	return s.outlines[crdt.ComputeSeededHash(key)]
}

// readOutline is readEntity for a caller that needs no register's value.
func (s *shardState) readOutline(key []byte) (*crdt.Entity, error) {
	if current := s.findOutline(key); current != nil {
		return &s.scratch.entity, s.scratch.entity.Decode(current.encoded)
	}
	return s.readEntity(key)
}

// applyToOutline applies a deduplicated op to a large entity, and buffers it as a merge operand.
func (s *shardState) applyToOutline(op *operation.Op, target *entityReference, stamp crdt.Stamp, current *outline) error {
	edit, entity := &s.scratch.entity, &s.scratch.outlined
	if err := entity.Decode(current.encoded); err != nil {
		return err
	}
	if slices.ContainsFunc(op.Changes, func(change operation.Change) bool { return crdt.IsSetChange(&change) }) {
		s.applySetChanges(op, target, stamp)
	}
	if entity.MayBeLoweredBy(op, stamp) {
		return s.replaceOutline(op, target, stamp, entity)
	}
	if !op.Commutes() { // Applying the op to a copy of the outline adds the losing writes to the history.
		if err := cmp.Or(edit.Decode(current.encoded), edit.Apply(op, stamp, s.openHistory(target))); err != nil {
			return err
		}
	}
	edit.ResetToOp(op, stamp)
	record := s.active.entities.Insert(target.key)
	if edit.Purged {
		s.active.entities.Replace(record)
	}
	s.bufferState(target, record, edit)

	s.runUnlockedIfLarge(target, measureValues(edit), func() { replaceLongValues(target, edit) })
	blobs := appendBlobs(appendBlobs(make([]index.Blob, 0, 8), entity), edit)
	wasWritten, previousDigest := entity.Written, digestOutline(target.hash, entity)
	entity.Merge(edit)
	digestChange := digestOutline(target.hash, entity).Subtract(previousDigest)
	s.entityDigest = s.entityDigest.Add(digestChange)
	s.writtenDigests.RecordChange(target.ID, target.hash, wasWritten, entity.Written)
	if digestChange != (crdt.Int128{}) || op.HasChange(operation.KindSet) { // A value that is written again has a new blob.
		s.scratch.indexer.putOutline(s, target, entity)
	}
	s.recordVisibility(target, entity)
	releaseUnusedBlobs(target, blobs, entity)

	s.scratch.encoded = entity.AppendTo(s.scratch.encoded[:0]) // entity aliases current.encoded.
	current.encoded = append(current.encoded[:0], s.scratch.encoded...)
	if entity.Purged {
		delete(s.outlines, crdt.ComputeSeededHash(target.key))
	}
	return nil
}

// replaceOutline is rewriteEntity for the entity that outlined stands for.
func (s *shardState) replaceOutline(op *operation.Op, target *entityReference, stamp crdt.Stamp, outlined *crdt.Entity) error {
	blobs := appendBlobs(nil, outlined)
	delete(s.outlines, crdt.ComputeSeededHash(target.key))
	if err := s.rewriteEntity(op, target, stamp, true); err != nil {
		return err
	}
	releaseUnusedBlobs(target, blobs, &crdt.Entity{})
	return nil
}

// releaseUnusedBlobs frees those of blobs that outlined does not have. It has no others.
func releaseUnusedBlobs(target *entityReference, blobs []index.Blob, outlined *crdt.Entity) {
	used := appendBlobs(make([]index.Blob, 0, 8), outlined)
	for _, blob := range blobs {
		if len(used) < len(blobs) && !slices.Contains(used, blob) {
			target.index.ReleaseBlob(target.id, blob)
		}
	}
}

// releaseOutlines frees the blobs of a shard whose entities have left the indexes.
func (s *shardState) releaseOutlines() error {
	indexes, entity := s.store.collections.Load().indexes, &s.scratch.outlined
	for _, released := range s.outlines {
		if err := entity.Decode(released.encoded); err != nil {
			return err
		}
		for _, blob := range appendBlobs(nil, entity) {
			indexes[released.collection].ReleaseBlob([]byte(released.id), blob)
		}
	}
	s.outlines = nil
	return nil
}
