package toptier

import (
	"errors"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// store holds the indexes of one process of a storage node.
type store struct {
	catalog *schema.Catalog
	indexes []*index.Index // By collection.
}

// Catalog implements tier.Source.
func (s *store) Catalog() *schema.Catalog { return s.catalog }

// FindIndex implements tier.Source.
func (s *store) FindIndex(id schema.CollectionID) *index.Index {
	if int(id) >= len(s.indexes) {
		return nil
	}
	return s.indexes[id]
}

func (s *store) adoptCatalog(catalog *schema.Catalog) {
	if s.catalog == catalog {
		return
	}
	s.catalog = catalog
	for id, collection := range catalog.Collections {
		if id == len(s.indexes) {
			created, err := index.New(collection, index.Options{ShardCount: shardCount, Secret: catalog.Secret})
			panicOnError(err)
			s.indexes = append(s.indexes, created)
		}
		s.indexes[id].SetCollection(collection)
		for _, profile := range collection.Profiles {
			waitUntilIndexed(s.indexes[id], profile)
		}
	}
}

// waitUntilIndexed keeps the duration of a background build from affecting a run.
func waitUntilIndexed(target *index.Index, profile schema.RankProfile) {
	stopVisit := func(entity.Location, float64, entity.Record) bool { return false }
	for errors.Is(target.VisitBest(&query.Plan{Profile: profile}, &query.Scope{Limit: 1}, stopVisit), query.ErrProfileNotReady) {
		time.Sleep(100 * time.Microsecond)
	}
}

func (s *store) setState(key entityKey, state entityState) {
	if state == nil {
		s.indexes[key.collection].Remove([]byte(key.id))
	} else {
		s.indexes[key.collection].Put([]byte(key.id), state)
	}
}

func (s *store) close() {
	for _, held := range s.indexes {
		panicOnError(held.Close())
	}
}
