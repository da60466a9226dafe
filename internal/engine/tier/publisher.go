package tier

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	maxSubscriptions = 256
	// subscriptionTimeout is how long after its lease a subscription can still resume without loading again.
	subscriptionTimeout = 5 * time.Second
)

// Source is the storage node whose entities a Publisher sends.
type Source interface {
	// Lags yields each shard in service with the age of its freshness proof.
	Lags() iter.Seq2[shard.ID, time.Duration]
	// FindIndex returns nil for an unknown collection.
	FindIndex(schema.CollectionID) *index.Index
	Catalog() *schema.Catalog
}

// Call is a poll that awaits its answer. Its methods must not block or keep their argument.
type Call interface {
	Reply(body []byte)
	ReplyError(error)
}

// PublisherOptions are the dependencies of a Publisher.
type PublisherOptions struct {
	Source     Source
	ShardCount int
	// Wake asks the driver to call Advance. It must not block.
	Wake func()
	// RunInBackground runs a long task outside the calls of the Publisher's methods.
	RunInBackground func(task func())
}

// Publisher answers the polls of the copies that follow one storage node. It is safe for concurrent use.
type Publisher struct {
	PublisherOptions
	gate writeGate

	mutex         sync.Mutex // Guards subscriptions and everything in them. It precedes gate.mutex.
	subscriptions []*subscription
}

// NewPublisher returns a Publisher for a process that started at startedAt. It honours the leases of the previous process.
func NewPublisher(options PublisherOptions, startedAt time.Time) *Publisher {
	return &Publisher{PublisherOptions: options, gate: writeGate{leases: []*lease{{collections: schema.AllCollections(), expiry: startedAt.Add(maxHoldTime + leaseMargin)}}}}
}

// HandlePoll answers call now or in a later Advance.
func (p *Publisher) HandlePoll(body []byte, call Call, now time.Time) {
	received, err := decodePoll(body)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var s *subscription
	if err == nil {
		s, err = p.findSubscription(&received)
	}
	if err != nil {
		call.ReplyError(err)
		return
	}
	previousDueTime := s.getDueTime()
	if err := s.acceptPoll(&received, call, now); err != nil {
		p.removeSubscription(s, err, now)
		call.ReplyError(err)
		return
	}
	isAwaited := p.gate.confirm(s.lease, s.sentAsOf, now)
	// The driver's timer is already set for the usual time of the next update.
	needsWakeup := func() bool { return !s.getDueTime().After(now) || !s.getDueTime().Equal(previousDueTime) }
	if isAwaited || s.hasWork() || needsWakeup() {
		p.Wake()
	}
}

func (p *Publisher) findSubscription(received *poll) (*subscription, error) {
	for _, s := range p.subscriptions {
		if s.id == received.subscriptionID {
			return s, nil
		}
	}
	if received.sequence > 0 {
		return nil, fmt.Errorf("subscription %x is unknown", received.subscriptionID)
	}
	if len(p.subscriptions) == maxSubscriptions {
		return nil, fmt.Errorf("the node has its limit of %d subscriptions", maxSubscriptions)
	}
	s := &subscription{publisher: p, id: received.subscriptionID, shards: received.shards}
	if received.holdsWrites {
		s.lease = new(lease)
	}
	p.subscriptions = append(p.subscriptions, s)
	return s, nil
}

// removeSubscription leaves the lease in force, unless the copy itself has ended the subscription.
func (p *Publisher) removeSubscription(s *subscription, cause error, now time.Time) {
	if cause == errUnsubscribed {
		p.gate.endLease(s.lease)
		p.gate.releaseReplies(now)
	}
	s.close(cause)
	p.subscriptions = slices.DeleteFunc(p.subscriptions, func(other *subscription) bool { return other == s })
}

// HoldReply calls send, which must not block, once every copy in this region has the writes to collections that were applied
// by appliedAt, has stopped serving, or holds nothing of those collections. The next query in the region then sees them.
func (p *Publisher) HoldReply(collections schema.CollectionSet, appliedAt time.Time, send func(), now time.Time) {
	if needsUpdate := p.gate.holdReply(heldReply{collections: collections, appliedAt: appliedAt, send: send}, now); needsUpdate {
		p.Wake()
	}
}

// Advance sends the updates that are due. It returns when it is due again, or the zero time.
func (p *Publisher) Advance(now time.Time) (wakeAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasDueUpdate := slices.ContainsFunc(p.subscriptions, func(s *subscription) bool { return s.call != nil && s.isDue(now, false) })
	for _, s := range slices.Backward(p.subscriptions) {
		if err := s.advance(now, hasDueUpdate); err != nil {
			p.removeSubscription(s, err, now)
			continue
		}
		dueAt := s.getDueTime()
		if !dueAt.After(now) {
			dueAt = now.Add(leaseMargin)
		}
		if !s.stale.IsEmpty() {
			dueAt = selectEarlier(dueAt, now.Add(staleCheckInterval))
		}
		wakeAt = selectEarlier(wakeAt, dueAt)
	}
	return selectEarlier(wakeAt, p.gate.releaseReplies(now))
}

// Close ends all subscriptions.
func (p *Publisher) Close(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range slices.Backward(p.subscriptions) {
		p.removeSubscription(s, index.ErrClosed, now)
	}
}

// selectEarlier treats the zero time as never.
func selectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
