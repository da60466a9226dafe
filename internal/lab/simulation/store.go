package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/storagenode/storage"
)

var errStoreCorrupt = errors.New("simulated store is corrupt")

// store is a storage.Store on the production merge code. It saves each shard as one file.
type store struct {
	process   *process
	directory string
	shards    []storedShard
	// afterLookup, if not nil, runs at the end of FindIdentities.
	afterLookup func()
	// refusedLateOps holds the ops that have been refused with api.CodeResendRequired.
	refusedLateOps []operation.Identity
}

type storedShard struct {
	*crdt.State
	isDirty bool
	// verifiedCount is the length of the prefix of the shard's acknowledged ops that the state is known to hold.
	verifiedCount int
	horizon       time.Time
	incrementAges crdt.IncrementAges
}

func (p *process) openStore(directory string) (storage.Store, error) {
	p.store = &store{process: p, directory: directory, shards: make([]storedShard, p.world.scenario.shardCount)}
	for id := range shard.ID(len(p.store.shards)) {
		p.store.shards[id].State = crdt.NewState()
		if file := p.disk.files[p.store.getPath(id)]; file != nil && file.isCorrupt {
			return nil, errStoreCorrupt
		} else if file != nil {
			p.store.loadShard(id, file.data)
		}
	}
	return p.store, p.disk.MkdirAll(directory, 0)
}

func (s *store) getPath(id shard.ID) string { return fmt.Sprint(s.directory, "/", id) }

func (s *store) loadShard(id shard.ID, data []byte) {
	state, err := crdt.DecodeState(bytes.Clone(data))
	if err != nil {
		panic(err)
	}
	s.shards[id] = storedShard{State: state}
}

func (s *store) Apply(entries []stream.Entry) error {
	if s.process.viewers != nil {
		s.process.viewers.recordApplication(entries)
	}
	for _, entry := range entries {
		s.process.checkEntry(&entry)
		s.shards[entry.Shard].isDirty = true
		if err := s.shards[entry.Shard].Apply(entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) Applied(id shard.ID) stream.Vector { return s.shards[id].Applied() }

func (s *store) FindIdentities(lookups []identity.Lookup) error {
	for index, lookup := range lookups {
		lookups[index].IsFound = s.shards[lookup.Shard].HasIdentity(lookup.Identity)
	}
	if s.afterLookup != nil {
		s.afterLookup()
	}
	return nil
}

func (s *store) ReadCounters(collection schema.CollectionID, id []byte, lookups []identity.Lookup) (crdt.Counters, error) {
	stored := &s.shards[shard.ForEntity(id, len(s.shards))]
	for index, lookup := range lookups {
		lookups[index].IsFound = !lookup.Identity.IsZero() && stored.HasIdentity(lookup.Identity)
	}
	return stored.Entity(collection, id).CollectCounters(stored.Horizon()), nil
}

func (s *store) InstallSnapshot(id shard.ID, source io.Reader) (stream.Vector, error) {
	data, err := io.ReadAll(source)
	if err == nil {
		err = s.replaceShard(id, data)
	}
	s.process.world.record("snapshot installed", s.process.ID, id, s.Applied(id))
	s.process.world.history.observeSnapshot(s.process.node, id, s.Applied(id))
	return s.Applied(id), err
}

func (s *store) DropShard(id shard.ID) error {
	s.process.world.record("shard dropped", s.process.ID, id)
	return s.replaceShard(id, crdt.NewState().AppendTo(nil))
}

func (s *store) replaceShard(id shard.ID, data []byte) error {
	if coverage := s.process.getCoverage(); coverage.Serving.Contains(id) {
		s.process.world.failf("coverage", "%s replaces shard %d while serving it", s.process.ID, id)
	}
	s.loadShard(id, data)
	return s.process.disk.replaceFile(s.getPath(id), data)
}

func (s *store) Reclaim(id shard.ID, horizon time.Time) error {
	s.process.world.record("reclaim", s.process.ID, id, horizon.Sub(wallClockStart))
	s.shards[id].Reclaim(catalog, horizon)
	s.shards[id].isDirty, s.shards[id].horizon = true, horizon
	return nil
}

func (s *store) Horizon(id shard.ID) time.Time { return s.shards[id].Horizon() }

func (s *store) checkpoint() error {
	for id := range s.shards {
		if stored := &s.shards[id]; stored.isDirty {
			if err := s.process.disk.replaceFile(s.getPath(shard.ID(id)), stored.AppendTo(nil)); err != nil {
				return err
			}
			stored.isDirty = false
		}
	}
	return nil
}

func (s *store) Close() error { return nil }
