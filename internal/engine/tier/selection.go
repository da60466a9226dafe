package tier

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// maxUpdateBytes bounds the time for which writes wait while a copy applies one update.
	maxUpdateBytes = 1 << 20
	// maxBackgroundSteps bounds the entities that one update examines for loads, and for evictions.
	maxBackgroundSteps = 4096
	// Up to one part in maxUnneededDivisor of a copy may be members that no rule needs any more.
	maxUnneededDivisor    = 32
	minSweepInterval      = time.Second
	prefetchedChangeCount = 64
)

var (
	errIndexReplaced = errors.New("the index was replaced")
	errOverflow      = errors.New("the copy is too far behind the writes")
)

// selection decides which entities of one collection a copy holds.
//
// Invariant, after the changes that were taken from watcher and are not in pending: the copy has the values of each
// member, and each entity that matches a rule and precedes its bound is a member. So is each outlier of valueLimits.
type selection struct {
	*subscription
	ruleMatcher
	collection schema.CollectionID
	index      *index.Index // Nil until the node knows the collection.
	watcher    *index.Watcher
	members    memberTable
	round      uint32

	taken   index.Changes
	pending []index.Change // Changes that did not fit an update.
	load    *ruleLoad      // Nil unless a rule is being loaded.
	// hasUnreportedRemoval is set if a changed member was removed before it could be read. The copy must not keep its old values.
	hasUnreportedRemoval bool
	// hasNewRules is set from a change of the rules until the next update.
	hasNewRules bool
	// withdrawsShards is set if the copy must not serve from the start of the latest update until it has applied the next.
	withdrawsShards   bool
	shardRemovalCount uint64              // Of the index, after the latest update.
	valueLimits       *entity.ValueLimits // Likewise. Nil until the node knows the collection.

	// A sweep evicts the members that no rule needs any more.
	needsSweep    bool
	unneededBytes int // An estimate of their size, as part of a rule's.
	sweptAt       time.Time
	unswept       []uint64

	values entity.Values
}

func (s *selection) isBehind() bool { return len(s.pending) > 0 }

func (s *selection) hasWork() bool {
	hasChangedScope := s.hasNewRules || s.withdrawsShards
	return hasChangedScope || len(s.unswept) > 0 || s.isLoadStepDue()
}

// extendUpdate adds the changes since the last call to the subscription's update, and then up to loadBytes for a load.
func (s *selection) extendUpdate(loadBytes int, now time.Time) error {
	s.hasNewRules, s.withdrawsShards = false, false
	current := s.publisher.Source.FindIndex(s.collection)
	if s.index == nil && current != nil {
		s.index, s.watcher = current, current.Watch()
	}
	if s.index != current {
		return errIndexReplaced
	}
	if s.index == nil {
		return nil
	}
	// The changes are taken within the epoch, so no reference that they do not report is reused before its row is read.
	err := s.index.ReadEntities(func(store *entity.Store) {
		s.prepareMatcher(store)
		s.appendChanges()
		for s.hasUnreportedRemoval && !s.taken.HasOverflowed {
			store.WaitForWriters()
			s.appendChanges()
		}
		s.advanceLoad(loadBytes, now)
		s.adoptValueLimits()
		s.advanceSweep(now)
	})
	if s.taken.HasOverflowed {
		return errOverflow
	}
	// The changes of a replaced shard remove entities that still exist, and add them again.
	removalCount := s.index.CountShardRemovals()
	s.withdrawsShards = s.withdrawsShards || s.isBehind() || removalCount != s.shardRemovalCount
	s.shardRemovalCount = removalCount
	return err
}

// adoptValueLimits follows the changes of an update, so that the limits hold for those. It makes their outliers members.
func (s *selection) adoptValueLimits() {
	limits := s.store.LoadValueLimits()
	if limits == s.valueLimits {
		return
	}
	if s.valueLimits == nil || limits.Counts != s.valueLimits.Counts {
		s.update.hasBounds = true
		s.needsSweep = s.needsSweep || (s.valueLimits != nil && len(s.valueLimits.Outliers) > 0)
	}
	s.valueLimits = limits
	s.prepareMatcher(s.store) // A slot may be newer than the layout.
	for _, outlier := range limits.Outliers {
		location := entity.Location{IDKey: s.layout.LoadIDKey(outlier.Slot), Slot: outlier.Slot}
		if _, isMember := s.members.find(location.IDKey); !isMember {
			s.appendEntity(location)
		}
	}
	if s.store.LoadValueLimits().Counts != limits.Counts { // An outlier may have grown too large to be copied.
		s.adoptValueLimits()
	}
}

// isNeeded reports whether the copy must hold the entity in row, which is from slot. It sets matchedRules.
func (s *selection) isNeeded(slot entity.Slot) bool {
	return len(s.findRules()) > 0 || (s.valueLimits != nil && s.valueLimits.HasOutlier(slot))
}

// encodeValueCounts returns the ruleBound.valueCounts of rule.
func (s *selection) encodeValueCounts(rule *nodeRule) string {
	if s.valueLimits == nil || !rule.isGeneral() {
		return ""
	}
	counts := s.valueLimits.Counts[:]
	return string(counts[:max(len(bytes.TrimRight(counts, "\x00")), 1)])
}

func (s *selection) appendChanges() {
	s.round, s.hasUnreportedRemoval = s.round+1, false
	s.watcher.TakeChanges(&s.taken)
	for _, removal := range s.taken.Removed {
		switch held, isMember := s.members.find(removal.IDKey); {
		case !isMember || held.slot != removal.Slot:
		case s.readRow(removal.Location): // It was added again to the same slot, possibly after the changes were taken.
			s.taken.Written = append(s.taken.Written, index.Change{Location: removal.Location, IsReplacement: true})
		default:
			s.update.changes = s.appendRemoval(s.update.changes, removal.IDKey, []byte(removal.ID))
			s.removalCount++
		}
	}
	for _, change := range s.taken.Written {
		if !change.IsReplacement {
			continue
		}
		if held, isMember := s.members.find(change.IDKey); isMember {
			held.record = 0
			s.members.put(change.IDKey, held)
		}
	}
	s.changeCount += len(s.taken.Written) + len(s.taken.Removed)
	changes := s.taken.Written
	if s.isBehind() {
		changes = append(s.pending, changes...)
	}
	for count := 0; len(changes) > 0 && len(s.update.changes) < maxUpdateBytes; count, changes = count+1, changes[1:] {
		if count%prefetchedChangeCount == 0 {
			s.prefetchChanges(changes[:min(len(changes), prefetchedChangeCount)])
		}
		s.appendEntity(changes[0].Location)
	}
	s.pending = slices.Clone(changes)
	s.taken.HasOverflowed = s.taken.HasOverflowed || len(s.pending) > index.MaxWatchedChanges
}

// prefetchChanges overlaps the cache misses of appendEntity.
func (s *selection) prefetchChanges(changes []index.Change) {
	for _, change := range changes {
		s.layout.PrefetchRow(change.Slot)
		s.members.prefetchKey(change.IDKey)
	}
	for _, change := range changes {
		if held, isMember := s.members.find(change.IDKey); isMember && held.round != s.round {
			s.store.PrefetchRecordOf(s.layout, change.Slot)
		}
	}
}

// appendEntity sends the present values of an entity if it is a member, or if a rule needs it.
func (s *selection) appendEntity(location entity.Location) {
	held, isMember := s.members.find(location.IDKey)
	if (isMember && held.round == s.round) || !s.shards.Contains(shard.ForFingerprint(location.IDKey, s.store.ShardCount)) {
		return
	}
	if !s.readRow(location) {
		s.hasUnreportedRemoval = s.hasUnreportedRemoval || (isMember && held.slot == location.Slot)
		return
	}
	if !isMember && !s.isNeeded(location.Slot) {
		return
	}
	record := s.store.Record(s.row.Record)
	switch {
	case held.record == s.row.Record && held.slot == location.Slot:
		s.appendCounters(record)
	case estimateSize(record) > maxEntityBytes:
		s.excludeEntity(record, isMember)
		return
	default:
		s.appendValues(record)
	}
	if !isMember {
		for _, rule := range s.matchedRules {
			rule.addedBytes += estimateSize(record)
		}
	}
	s.members.put(location.IDKey, member{s.row.Record, location.Slot, s.round})
}

// excludeEntity moves the entity in row to the tail, by raising the bounds that it precedes.
func (s *selection) excludeEntity(record entity.Record, isMember bool) {
	for _, rule := range s.findRules() {
		position := bound{rule.profile.score, string(record.ID())}
		rule.bound, rule.nextBound = selectHigher(rule.bound, position), selectHigher(rule.nextBound, position)
		s.update.hasBounds = true
	}
	if isMember { // An eviction would undo a later change of this update, if the entity shrinks meanwhile.
		s.update.changes, s.withdrawsShards = s.appendRemoval(s.update.changes, s.row.IDKey, record.ID()), true
	}
}

// appendRemoval ends a membership.
func (s *selection) appendRemoval(buffer []byte, idKey uint64, id []byte) []byte {
	s.members.remove(idKey)
	return s.appendChangeHeader(buffer, changeRemove, id)
}

func (s *selection) appendChangeHeader(buffer []byte, kind byte, id []byte) []byte {
	return codec.AppendBytes(append(buffer, kind, byte(s.collection)), id)
}

func (s *selection) appendCounters(record entity.Record) {
	counters := s.layout.Counters()
	buffer := codec.AppendUvarint(s.appendChangeHeader(s.update.changes, changeCounters, record.ID()), len(counters))
	for _, counter := range counters {
		buffer = codec.AppendVarint(buffer, int64(s.row.Words[counter.Position]))
	}
	s.update.changes = buffer
}

func (s *selection) appendValues(record entity.Record) {
	s.layout.Decode(&s.values, s.row.Words, record)
	buffer := codec.AppendUvarint(s.appendChangeHeader(s.update.changes, changePut, record.ID()), len(s.values.ByField))
	for _, value := range s.values.ByField {
		buffer = codec.AppendBytes(buffer, value)
	}
	s.update.changes = buffer
}

// recordUnneededBytes asks for a sweep once that may free a noticeable part of the copy. A sweep
// reads every member, and with hundreds of small rules one is removed or loaded again every second.
func (s *selection) recordUnneededBytes(sizeBytes int) {
	neededBytes := 0
	for _, rule := range s.rules {
		neededBytes += rule.loadedBytes
	}
	s.unneededBytes += sizeBytes
	s.needsSweep = s.needsSweep || s.unneededBytes >= neededBytes/maxUnneededDivisor
}

func (s *selection) advanceSweep(now time.Time) {
	if s.needsSweep && len(s.unswept) == 0 && now.Sub(s.sweptAt) >= minSweepInterval {
		s.needsSweep, s.sweptAt, s.unneededBytes = false, now, 0
		s.unswept = s.members.listKeys()
	}
	keys := s.unswept[:min(len(s.unswept), maxBackgroundSteps)]
	s.unswept = s.unswept[len(keys):]
	for _, idKey := range keys {
		held, isMember := s.members.find(idKey)
		if isMember && s.readRow(entity.Location{IDKey: idKey, Slot: held.slot}) && !s.isNeeded(held.slot) {
			s.update.evictions = s.appendRemoval(s.update.evictions, idKey, s.store.Record(s.row.Record).ID())
		}
	}
}

func (s *selection) close() {
	if s.watcher != nil {
		s.watcher.Close()
	}
	s.cancelLoad()
}
