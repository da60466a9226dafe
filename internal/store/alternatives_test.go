package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/stream"
	"github.com/feeddb/feeddb/internal/workload"
)

// alternative stores either the identities or the counters of increments, with no index.
type alternative struct {
	store      *Store
	batch      *pebble.Batch
	seen       [256]map[operation.Identity]struct{}
	key, value []byte
	stored     []byte
	entity     crdt.Entity
}

func (a *alternative) insertIntoMap(id shard.ID, op *operation.Op) error {
	if a.seen[id] == nil {
		a.seen[id] = map[operation.Identity]struct{}{}
	}
	a.seen[id][op.Identity] = struct{}{}
	return nil
}

func (a *alternative) insertIntoPebble(id shard.ID, op *operation.Op) (err error) {
	a.key = codec.AppendUint64(appendIdentityKey(a.key[:0], id, identity.Bucket(op.Identity.High)), op.Identity.Low)
	if a.stored, err = appendStoredValue(a.stored[:0], a.batch, a.key); err != nil || len(a.stored) > 0 {
		return err
	}
	return a.batch.Set(a.key, []byte{1}, nil)
}

func (a *alternative) changeBuffer(id shard.ID, change func(*shardState) error) error {
	state := a.store.shards[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	initialSize := state.active.sizeBytes()
	err := change(state)
	state.isDirty = true
	a.store.bufferedBytes.Add(state.active.sizeBytes() - initialSize)
	return err
}

func (a *alternative) insertIntoBucket(id shard.ID, op *operation.Op) error {
	return a.changeBuffer(id, func(state *shardState) error {
		state.active.identityBytes += identity.RecordSize
		return crdt.Deduplicate(state.identities, op)
	})
}

func (a *alternative) addToBuffer(id shard.ID, op *operation.Op) error {
	return a.changeBuffer(id, func(state *shardState) error {
		a.key = crdt.AppendKey(a.key[:0], op.Collection, op.ID)
		state.active.addIncrement(a.key, op.Changes[0].Field, 1)
		return nil
	})
}

func (a *alternative) writeOperand(id shard.ID, op *operation.Op) error {
	a.key = crdt.AppendKey(keyspaceEntity.appendKey(a.key[:0], id, nil), op.Collection, op.ID)
	a.entity.Reset()
	a.entity.Apply(op, crdt.Stamp{})
	a.value = a.entity.AppendTo(a.value[:0])
	return a.batch.Merge(a.key, a.value, nil)
}

func (a *alternative) readModifyWrite(id shard.ID, op *operation.Op) (err error) {
	a.key = crdt.AppendKey(keyspaceEntity.appendKey(a.key[:0], id, nil), op.Collection, op.ID)
	a.entity.Reset()
	if a.stored, err = appendStoredValue(a.stored[:0], a.batch, a.key); err == nil && len(a.stored) > 0 {
		err = a.entity.Decode(a.stored)
	}
	if err != nil {
		return err
	}
	a.entity.Apply(op, crdt.Stamp{})
	a.value = a.entity.AppendTo(a.value[:0])
	return a.batch.Set(a.key, a.value, nil)
}

// BenchmarkAlternatives compares designs for identities and for counters. Run it with -benchtime 1x.
func BenchmarkAlternatives(b *testing.B) {
	for _, design := range []struct {
		name           string
		usesMemtable   bool
		applyIncrement func(*alternative, shard.ID, *operation.Op) error
	}{
		{"identity-map", false, (*alternative).insertIntoMap},
		{"identity-keys", true, (*alternative).insertIntoPebble},
		{"identity-buckets", false, (*alternative).insertIntoBucket},
		{"counter-rewrite", true, (*alternative).readModifyWrite},
		{"counter-operand", true, (*alternative).writeOperand},
		{"counter-buffer", false, (*alternative).addToBuffer},
	} {
		b.Run(design.name, func(b *testing.B) {
			log, memoryBytes := newWorkloadLog(b, 256, 0, *heldShardsFlag), int64(*heldShardsFlag)*64<<20/85
			s, err := Open(Options{Directory: b.TempDir(), ShardCount: 256, Catalog: log.catalog,
				WriteBufferBytes: memoryBytes, IdentityCacheBytes: memoryBytes, BlockCacheBytes: 4 * memoryBytes})
			requireNoError(b, err)
			defer s.Close()
			for item := range uint32(log.ItemCount) {
				log.queueOp(&workload.Op{Kind: workload.OpUpload, Entity: item})
			}
			_, err = log.applyQueued(s.Apply)
			requireNoError(b, err)
			waitForCompactions(b, s)
			if design.usesMemtable {
				config := s.newDatabaseConfig()
				config.MemTableSize, config.Lock = uint64(memoryBytes), s.databaseConfig.Lock
				for level := range config.Levels {
					config.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
				}
				requireNoError(b, s.database.Close())
				s.database, err = pebble.Open(s.joinPath("pebble"), config)
				requireNoError(b, err)
			}
			state := &alternative{store: s, batch: s.database.NewIndexedBatch()}
			for phase, name := range []string{"live-op", "backlog-op"} {
				log.queueTraffic(uint64(1+phase), 100_000*(1+phase), *trafficFlag, []time.Duration{5 * time.Millisecond, time.Second}[phase])
				measurePhase(b, name, func() (count int) {
					var op operation.Op
					_, err := log.applyQueued(func(entries []stream.Entry) error {
						defer state.batch.Reset()
						for _, entry := range entries {
							if op.Decode(entry.Payload) == nil && !op.Identity.IsZero() {
								count++
								if err := design.applyIncrement(state, entry.Shard, &op); err != nil {
									return err
								}
							}
						}
						if design.usesMemtable {
							return state.batch.Commit(pebble.NoSync)
						}
						return s.limitBufferedBytes()
					})
					requireNoError(b, err)
					waitForCompactions(b, s)
					return count
				})
			}
		})
	}
}
