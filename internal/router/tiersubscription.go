package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	pollTimeout = 3 * time.Second
	// resubscribeDelay separates a failed subscription from the next one to the same source.
	resubscribeDelay     = 500 * time.Millisecond
	catalogRetryInterval = 5 * time.Millisecond
	// An update of up to inlineRoundBytes times its part of the shards, within these limits, is applied on the event loop.
	// Writes wait for it, and a goroutine could wait long for a processor. The updates that load a rule are larger, and throttled.
	inlineRoundBytes     = 128 << 10
	minInlineUpdateBytes = 3 << 10
	maxInlineUpdateBytes = 16 << 10
)

// tierSubscription polls one storage node for the top tier.
type tierSubscription struct {
	owner    *topTier
	source   routing.TierSource
	ctx      context.Context
	stop     context.CancelCauseFunc
	finished chan struct{}
	retryAt  time.Time   // Valid once finished is closed.
	deferred chan []byte // An update for the goroutine of run.

	mutex    sync.Mutex // Guards the fields below, which are unused once ctx has ended.
	follower *tier.Follower
	poll     []byte
}

func newTierSubscription(ctx context.Context, owner *topTier, source routing.TierSource) *tierSubscription {
	s := &tierSubscription{
		owner: owner, source: source, finished: make(chan struct{}), deferred: make(chan []byte, 1),
		follower: owner.Follow(rand.Uint64(), source.Shards, source.IsHome),
	}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	return s
}

// run returns once the subscription has failed or is stopped, and its shards have left the copy.
func (s *tierSubscription) run() {
	r := s.owner.router
	s.mutex.Lock()
	s.sendPoll()
	s.mutex.Unlock()
	for s.ctx.Err() == nil {
		select {
		case <-s.ctx.Done():
		case update := <-s.deferred:
			for !s.applyDeferredUpdate(update) {
				r.Meta.Refresh(s.source.Peer.ID)
				concurrency.Sleep(s.ctx, catalogRetryInterval)
			}
		}
	}
	r.Logger.Debug("top tier subscription ended", "peer", s.source.Peer.ID, "error", context.Cause(s.ctx))
	s.mutex.Lock()
	follower := s.follower
	s.mutex.Unlock()
	// If this is lost, the lease expires.
	_ = r.Transport.Send(s.source.Peer.ID, transport.ClassWrite, storageapi.MethodPollTier, follower.Close())
}

func (s *tierSubscription) sendPoll() {
	s.poll = s.follower.AppendPoll(s.poll[:0], s.owner.readClock())
	s.owner.router.Transport.Go(s.source.Peer.ID, transport.ClassWrite, storageapi.MethodPollTier, s.poll, pollTimeout, s.handleOutcome)
}

func (s *tierSubscription) handleOutcome(update []byte, err error) {
	if err != nil {
		s.stop(err)
		return
	}
	s.owner.router.metrics.tierUpdates.Add(1)
	s.owner.router.metrics.tierBytes.Add(uint64(len(update)))
	inlineBytes := min(max(inlineRoundBytes*s.source.Shards.Len()/s.owner.ShardCount, minInlineUpdateBytes), maxInlineUpdateBytes)
	if len(update) > inlineBytes || !s.applyUpdate(update) {
		s.deferred <- update // It has capacity, because one poll at a time is pending.
	}
}

func (s *tierSubscription) applyDeferredUpdate(update []byte) bool {
	defer s.owner.largeUpdates.AcquireSlot()()
	return s.applyUpdate(update)
}

// applyUpdate also sends the next poll. It returns false if the update must wait for a newer catalog.
func (s *tierSubscription) applyUpdate(update []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.ctx.Err()
	if err == nil {
		err = s.follower.ApplyUpdate(update)
	}
	switch {
	case errors.Is(err, tier.ErrCatalogBehind):
		return false
	case err != nil:
		s.stop(err)
	default:
		s.sendPoll()
	}
	transport.Release(update)
	return true
}
