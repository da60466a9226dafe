package toptier

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

type write struct {
	key             entityKey
	state, previous entityState
	appendedAt      time.Time
	nextIndex       int // Of the entity's next write, or 0.
}

// shardLog is the history of one shard.
type shardLog struct {
	writes      []write
	lastIndexes map[entityKey]int // Of each entity's last write.
	// releasedCounts holds, for each collection, the length of the longest prefix that ends in a write to it whose reply the home node released.
	releasedCounts [maxCollectionCount]int

	unprovenUntil time.Time // Until then no replica gets a new proof.
	// Of the proofs that replicas have reported: the instant of the newest, and when one was last stale.
	provenAt, staleAt time.Time
}

func (s *simulation) appendWrite(key entityKey, state entityState) {
	log := &s.shards[key.getShard()]
	if log.lastIndexes == nil {
		log.lastIndexes = map[entityKey]int{}
	}
	if index, exists := log.lastIndexes[key]; exists {
		log.writes[index].nextIndex = len(log.writes)
	}
	log.writes = append(log.writes, write{key: key, state: state, previous: log.getState(key), appendedAt: s.now})
	log.lastIndexes[key] = len(log.writes) - 1
}

func (l *shardLog) getState(key entityKey) entityState {
	if index, exists := l.lastIndexes[key]; exists {
		return l.writes[index].state
	}
	return nil
}

func (l *shardLog) recordProof(lag time.Duration, now time.Time) {
	if now.Add(-lag).After(l.provenAt) {
		l.provenAt = now.Add(-lag)
	}
	if lag > stream.StaleAfter {
		l.staleAt = now
	}
}

func (l *shardLog) countWritesBefore(instant time.Time) int {
	return sort.Search(len(l.writes), func(index int) bool { return !l.writes[index].appendedAt.Before(instant) })
}

// findPrefix returns the length of the longest prefix of the log for which answer has exactly the right hits of shard id, or -1.
// Unless that is the whole log, difference describes an entity that rules out the whole log.
func (l *shardLog) findPrefix(id shard.ID, answer *page) (writeCount int, difference string) {
	collection, differing := answer.plan.Collection, map[string]bool{}
	compareEntity := func(key entityKey, state entityState) {
		switch {
		case key.collection != collection:
		case answer.agreesWith(key, state):
			delete(differing, key.id)
		default:
			differing[key.id] = true
		}
	}
	for _, hit := range answer.hits {
		if shard.ForEntity(hit.ID, shardCount) == id {
			differing[string(hit.ID)] = true
		}
	}
	for index := range l.writes {
		if last := &l.writes[index]; last.nextIndex == 0 {
			compareEntity(last.key, last.state)
		}
	}
	if len(differing) > 0 {
		key := entityKey{collection, slices.Min(slices.Collect(maps.Keys(differing)))}
		difference = answer.describeDifference(key, l.getState(key))
	}
	for writeCount = len(l.writes); len(differing) > 0; writeCount-- {
		if writeCount == 0 {
			return -1, difference
		}
		compareEntity(l.writes[writeCount-1].key, l.writes[writeCount-1].previous)
	}
	return writeCount, difference
}
