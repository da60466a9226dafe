package tier

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// regionLoadBytes is the size of the entities that all nodes together load into a copy in one round of updates.
	// Writes wait while the copy applies them.
	regionLoadBytes = 256 << 10
	minLoadBytes    = 4 << 10
	// staleCheckInterval bounds how long a node takes to tell a copy that a stale shard has become current.
	staleCheckInterval = 25 * time.Millisecond
)

var (
	errUnsubscribed = errors.New("the subscription has ended")
	errExpired      = errors.New("the subscription has expired")
)

// subscription is a Publisher's state for one copy and one set of shards.
type subscription struct {
	publisher   *Publisher
	id          uint64
	shards      shard.Set
	holdTime    time.Duration
	lease       *lease // Nil if the copy holds no writes.
	selections  []*selection
	collections schema.CollectionSet // Those of selections, from which none is ever removed.

	sequence  uint64    // The number of updates that were sent.
	repliedAt time.Time // Of the last update, or of the first poll.
	// The updates that were sent have every write that was applied before sentAsOf, or have withdrawn all shards.
	sentAsOf time.Time
	serving  shard.Set // The shards of the last update.
	stale    shard.Set // Part of serving.

	call     Call // The poll that awaits its update, or nil.
	polledAt time.Time
	pacer    loadPacer

	update  update
	encoded []byte
}

func (s *subscription) acceptPoll(received *poll, call Call, now time.Time) error {
	if received.hasRules && len(received.rules) == 0 {
		return errUnsubscribed
	}
	if received.sequence != s.sequence || s.call != nil {
		return fmt.Errorf("poll %d of subscription %x is repeated or out of order, after %d updates", received.sequence, s.id, s.sequence)
	}
	if received.hasRules {
		if err := s.setRules(received.rules, received.replacesSource && s.sequence == 0); err != nil {
			return err
		}
	}
	if s.sequence == 0 {
		s.repliedAt = now
	}
	s.pacer.recordPoll(s.publisher.ShardCount/max(s.shards.Len(), 1), now)
	s.call, s.polledAt, s.holdTime = call, now, received.holdTime
	return nil
}

func (s *subscription) setRules(definitions []ruleDefinition, replacesSource bool) error {
	var rules [schema.MaxCollections][]*nodeRule
	for _, definition := range definitions {
		rule := &nodeRule{id: definition.id, requestedBytes: definition.sizeBytes, bound: unknownTail, nextBound: unknownTail}
		if err := rule.plan.Decode(slices.Clone(definition.plan)); err != nil {
			return fmt.Errorf("decode rule %d: %w", definition.id, err)
		}
		rule.isUrgent = replacesSource && rule.isGeneral()
		collection := rule.plan.Collection
		rules[collection] = append(rules[collection], rule)
		if !slices.ContainsFunc(s.selections, func(other *selection) bool { return other.collection == collection }) {
			s.selections = append(s.selections, &selection{subscription: s, collection: collection})
			s.collections.Add(collection)
		}
	}
	for _, selection := range s.selections {
		selection.setRules(rules[selection.collection])
	}
	return nil
}

func (s *subscription) getDueTime() time.Time { return s.repliedAt.Add(s.holdTime) }

// isDue reports whether the hold time has passed, or half of it if another copy's update is due. The copies' updates thus fall into
// step. They share a wakeup, and each after the first finds the changed entities in the processor's cache.
func (s *subscription) isDue(now time.Time, hasDueUpdate bool) bool {
	if hasDueUpdate {
		now = now.Add(s.holdTime / 2)
	}
	return !now.Before(s.getDueTime())
}

func (s *subscription) hasWork() bool { return slices.ContainsFunc(s.selections, (*selection).hasWork) }

// scaleToShards returns the subscription's part of a size that is meant for all shards.
func (s *subscription) scaleToShards(sizeBytes int) int {
	return sizeBytes * s.shards.Len() / s.publisher.ShardCount
}

// advance answers the waiting poll if a write waits for the copy, a rule is loading,
// a stale shard has become current, or the hold time has passed.
func (s *subscription) advance(now time.Time, hasDueUpdate bool) error {
	gate, isDue := &s.publisher.gate, s.isDue(now, hasDueUpdate)
	if s.call == nil && now.Sub(s.repliedAt) > subscriptionTimeout {
		return errExpired
	}
	isDue = isDue || s.call != nil && s.hasRecoveredShard()
	isAwaited := gate.isAwaited(s.lease)
	s.pacer.observeWrites(isAwaited, now)
	needsUpdate := func() bool { return isDue || s.hasWork() || isAwaited }
	if s.call == nil || !needsUpdate() {
		return nil
	}
	gate.beginUpdate(s.lease, s.collections, now.Add(s.holdTime+leaseMargin+clockMargin), now)
	if err := s.buildUpdate(now); err != nil {
		return err
	}
	u := &s.update
	serving := u.current.Union(u.stale)
	s.sentAsOf = now
	isEmpty := !u.hasBounds && len(u.changes)+len(u.evictions) == 0 && serving == s.serving
	if !isDue && isEmpty && !s.hasWork() {
		// The copy has every change that concerns it, so the writes need no message.
		if isAwaited := gate.confirm(s.lease, now, now); isAwaited {
			s.publisher.Wake()
		}
		return nil
	}
	s.encoded = u.appendTo(s.encoded[:0])
	s.call.Reply(s.encoded)
	s.call, s.sequence, s.repliedAt, s.serving, s.stale = nil, s.sequence+1, now, serving, u.stale
	return nil
}

// hasRecoveredShard reports whether a shard that the last update named stale is current.
func (s *subscription) hasRecoveredShard() bool {
	return !s.stale.IsEmpty() && !s.readFreshness().current.Intersect(s.stale).IsEmpty()
}

// buildUpdate reads the proofs before the changes, so the copy becomes at least as current as they say.
func (s *subscription) buildUpdate(now time.Time) error {
	u := &s.update
	*u = update{heldTime: now.Sub(s.polledAt), freshness: s.readFreshness(), bounds: u.bounds[:0], changes: u.changes[:0], evictions: u.evictions[:0]}
	loadBytes := maxUpdateBytes
	if s.lease != nil {
		loadBytes = max(s.scaleToShards(regionLoadBytes), minLoadBytes)
	}
	for _, selection := range s.selections {
		if err := selection.extendUpdate(loadBytes, now); err != nil {
			return fmt.Errorf("collection %d: %w", selection.collection, err)
		}
		if selection.withdrawsShards {
			u.freshness = freshness{}
		}
	}
	for index := 0; index < len(s.selections) && u.hasBounds; index++ {
		for _, rule := range s.selections[index].rules {
			u.bounds = append(u.bounds, ruleBound{rule.id, rule.loadedBytes, rule.bound, s.selections[index].encodeValueCounts(rule)})
		}
	}
	u.catalogVersion = s.publisher.Source.Catalog().Version
	return nil
}

func (s *subscription) readFreshness() (f freshness) {
	for id, lag := range s.publisher.Source.Lags() {
		switch {
		case !s.shards.Contains(id):
		case lag <= stream.StaleAfter:
			f.current.Add(id)
			f.currentLag = max(f.currentLag, lag)
		default:
			f.stale.Add(id)
			f.staleLag = max(f.staleLag, lag)
		}
	}
	return f
}

func (s *subscription) close(cause error) {
	if s.call != nil {
		s.call.ReplyError(cause)
	}
	for _, selection := range s.selections {
		selection.close()
	}
}
