package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	maxClearingBatchOps   = 4096
	maxClearingBatchBytes = 256 << 10
	// maxHeldClearingBytes bounds the ops that share one wait for the other replicas.
	maxHeldClearingBytes = 8 << 20
)

// An evicted entity still takes disk space, and all replicas must agree on its removal. So expirer has a Clearer log
// the ops that clear it, and drops its record once it is completely cleared.
type expirer struct {
	*storeState
	collectionSet *collectionSet
	checkpointer  *checkpointer

	clearer     atomic.Pointer[Clearer]
	expiryMutex sync.Mutex // Serializes the passes that free expired entities. It precedes every other lock.
}

// Clearer logs the ops that clear expired entities.
type Clearer interface {
	// GetClearingRole reports whether this replica is the one that clears a shard, and whether it may do so now.
	GetClearingRole(shard.ID) (isAssigned, isReady bool)
	// WaitUntilCurrent returns true once the store has every write that was acknowledged before asOf, and false after a timeout.
	WaitUntilCurrent(id shard.ID, asOf time.Time) bool
	// LogClearingOps returns true once the store has applied the ops, and false if the replica is no longer ready.
	LogClearingOps(id shard.ID, payloads [][]byte) bool
}

// SetClearer enables the clearing of expired entities. Without it, the store only drops those that another replica has cleared.
func (e *expirer) SetClearer(clearer Clearer) { e.clearer.Store(&clearer) }

// expiryState is what a shard keeps from one expiryPass to the next. expirer.expiryMutex guards it.
type expiryState struct {
	horizon int64 // Of the last complete pass, in Unix milliseconds.
	ages    crdt.IncrementAges
}

// expiryPass is one scan of the stored entities of one shard's collections with retention.
type expiryPass struct {
	shard   *shardState
	clearer Clearer // Nil unless this replica clears the shard.
	crdt.Expiry
	held *heldClearings

	payloads      [][]byte
	payloadBytes  int
	yielder       expiryYielder
	isInterrupted bool
}

// freeExpiredEntities runs the passes that are due. It then saves their result, which no write may follow.
func (e *expirer) freeExpiredEntities() error {
	if len(e.collectionSet.collections.Load().listWithRetention()) == 0 {
		return nil
	}
	e.expiryMutex.Lock()
	defer e.expiryMutex.Unlock()
	freedCount := e.metrics.freedEntityCount.Load()
	var held heldClearings
	var passes []*expiryPass
	for _, state := range e.shards {
		if pass, err := state.runExpiryPass(&held); err != nil {
			return fmt.Errorf("free the expired entities of shard %d: %w", state.id, err)
		} else if pass != nil {
			passes = append(passes, pass)
		}
	}
	if err := held.releaseClearings(); err != nil {
		return e.recordFailure(err)
	}
	for _, pass := range passes {
		pass.finishPass()
	}
	if e.metrics.freedEntityCount.Load() == freedCount {
		return nil
	}
	_, err := e.checkpointer.CheckpointThrottled(e.backgroundContext)
	return err
}

// runExpiryPass returns nil if no pass is due. Otherwise finishPass must follow the release of held.
func (s *shardState) runExpiryPass(held *heldClearings) (*expiryPass, error) {
	pass := &expiryPass{shard: s, held: held, Expiry: crdt.Expiry{Horizon: s.store.Horizon(s.id)}}
	if !isSweepDue(s.store.options.Now(), pass.Horizon.UnixMilli(), s.expiry.horizon) {
		return nil, nil
	}
	if clearer := s.store.clearer.Load(); clearer != nil {
		if isAssigned, isReady := (*clearer).GetClearingRole(s.id); isReady {
			pass.clearer = *clearer
		} else if isAssigned {
			return nil, nil
		}
	}
	known := s.store.collections.Load()
	for _, target := range known.listWithRetention() {
		pass.Collection, pass.CatalogVersion = target.Collection, known.catalog.Version
		if err := pass.scanCollection(known, target); err != nil {
			return nil, err
		}
	}
	return pass, nil
}

func (p *expiryPass) finishPass() {
	p.logOps()
	if !p.isInterrupted {
		p.shard.expiry.horizon = p.Horizon.UnixMilli()
		p.shard.expiry.ages.FinishPass()
	}
}

func (p *expiryPass) scanCollection(known *collections, target collection) error {
	var stored crdt.Entity
	s := p.shard.store
	return s.scanRecords(s.database, keyspaceEntity.computeCollectionBounds(p.shard.id, target.ID), func(key, value []byte) error {
		if p.isInterrupted || target.index.IsRetired() {
			return errStopScan
		}
		suffix := key[keyPrefixSize:len(key):len(key)]
		_, id, err := known.parseEntitySuffix(suffix)
		err = errors.Join(err, stored.Decode(value))
		if err == nil && p.IsDue(&stored) {
			err = p.visitEntity(&entityReference{target, id, suffix, crdt.HashKey(suffix)}, &stored)
		}
		p.yielder.yieldIfDue()
		_ = s.recordFailure(err)
		return s.Err()
	})
}

// visitEntity clears or drops an entity whose stored record is due, if its current state is too.
func (p *expiryPass) visitEntity(target *entityReference, stored *crdt.Entity) error {
	if p.clearer == nil && !p.BeginClearing(target.id, stored).IsComplete() {
		return nil
	}
	due, err := p.readDueEntity(target)
	if due == nil || err != nil {
		return err
	}
	if due.sets != nil {
		err = due.sets.visitSets(func(suffix []byte, set crdt.Set) error {
			field := schema.FieldID(suffix[len(suffix)-1])
			due.storedSets = append(due.storedSets, field)
			return due.AddSet(field, set)
		})
	}
	switch {
	case err != nil:
	case due.IsComplete():
		p.shard.dropEntity(target, due)
	case due.mayBeCleared:
		retained := &entityReference{target.collection, nil, bytes.Clone(target.key), target.hash}
		return p.held.addClearing(heldClearing{p, retained, due.version, due.ListOps(), time.Now()})
	}
	return err
}

func (p *expiryPass) queueOps(payloads [][]byte) {
	for _, payload := range payloads {
		p.payloads, p.payloadBytes = append(p.payloads, payload), p.payloadBytes+len(payload)
		if len(p.payloads) >= maxClearingBatchOps || p.payloadBytes >= maxClearingBatchBytes {
			p.logOps()
		}
	}
}

// dueEntity is an entity that is due, as of one instant.
type dueEntity struct {
	*crdt.Clearing
	version                 entityVersion
	mayBeCleared, isWritten bool
	active                  *changes // The shard's write buffer.
	sets                    *setScan // Nil if the collection has no set.
	storedSets              []schema.FieldID
}

func (p *expiryPass) readDueEntity(target *entityReference) (*dueEntity, error) {
	s := p.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isUnindexed := s.unindexed[s.store.entityHasher.hashKey(target.key)]; !isUnindexed && !target.index.Contains(target.id) || target.index.IsRetired() {
		return nil, nil // The shard was replaced, or the collection was deleted.
	}
	entity, err := s.readOutline(target.key)
	if err != nil || !p.IsDue(entity) || s.horizon < p.Horizon.UnixMilli() { // A snapshot can lower the horizon.
		return nil, err
	}
	due := &dueEntity{Clearing: p.BeginClearing(target.id, entity), isWritten: entity.Written, active: s.active}
	due.version = entityVersion{s.generation, entity.FindLatestWrite()}
	due.mayBeCleared = p.clearer != nil && s.expiry.ages.IsBehindHorizon(&p.Expiry, target.hash, entity, s.store.options.Now())
	if fields := target.listSetFields(); len(fields) > 0 {
		due.sets, err = s.openEntitySetScan(target.key, fields)
	}
	return due, err
}

func (p *expiryPass) logOps() {
	p.isInterrupted = p.isInterrupted || len(p.payloads) > 0 && !p.clearer.LogClearingOps(p.shard.id, p.payloads)
	p.payloads, p.payloadBytes = nil, 0
}

// dropEntity deletes a completely cleared entity, unless it has been written since it was read.
// Every op on an entity that is in no index leaves a record in the write buffer.
func (s *shardState) dropEntity(target *entityReference, due *dueEntity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainQueue()
	mayBeChanged := s.active != due.active || s.active.entities.Find(target.key) != 0
	if mayBeChanged || target.index.Contains(target.id) || target.index.IsRetired() {
		return
	}
	s.active.entities.Replace(s.active.entities.Insert(target.key))
	for _, field := range due.storedSets {
		s.active.sets.Replace(s.active.sets.Insert(append(target.key, byte(field))))
		s.setVersion++
	}
	s.entityDigest = s.entityDigest.Subtract(target.hash.DigestEntity(&crdt.Entity{Written: due.isWritten}))
	s.writtenDigests.RecordChange(target.ID, target.hash, due.isWritten, false)
	delete(s.outlines, crdt.ComputeSeededHash(target.key)) // It has no value, and so no blob.
	s.forgetEntity(target.key)
	s.active.purged.add(target.ID, target.key)
	s.purgeCount, s.isDirty = s.purgeCount+1, true
	s.store.metrics.freedEntityCount.Add(1)
}
