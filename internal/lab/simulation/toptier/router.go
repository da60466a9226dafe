package toptier

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	sourceInterval = 100 * time.Millisecond
	pollTimeout    = 3 * time.Second
)

// router is a router of the home region. It drives a tier.Copy as package router does.
type router struct {
	*simulation
	tracker       *routing.Tracker
	copy          *tier.Copy
	subscriptions []*subscription
	selectedAt    time.Time
	profileKeys   map[string]bool // The definitions of profiles that queries have used. Each has at most one general rule.

	pausedUntil time.Time
	lossyUntil  time.Time // Until then its polls and updates are often late or lost.
}

type subscription struct {
	routing.TierSource
	follower     *tier.Follower // Nil once it is closed.
	polledAt     time.Time
	removalCount int // Of the node, at the last update.
}

func (s *simulation) startRouter(shardMap *shardmap.Map, sizeBytes int) *router {
	r := &router{
		simulation: s, tracker: routing.NewTracker(homeRegion, s.Uint64()), profileKeys: map[string]bool{},
		copy: tier.NewCopy(tier.CopyOptions{ShardCount: shardCount, SizeBytes: sizeBytes}),
	}
	r.tracker.SetMap(shardMap)
	r.copy.SetCatalog(s.catalog)
	r.runTick()
	return r
}

// runAfter is scheduleAfter for work of the router, which waits for the end of a pause.
func (r *router) runAfter(delay time.Duration, run func()) {
	r.scheduleAfter(delay, func() {
		if r.now.Before(r.pausedUntil) {
			r.runAfter(r.pausedUntil.Sub(r.now)+r.drawDuration(time.Millisecond), run)
		} else {
			run()
		}
	})
}

func (r *router) runTick() {
	for _, probe := range r.tracker.Tick(r.now, routing.Policy{}) {
		n, sentAt := r.findNode(probe.Peer.ID), r.now
		if n.process != nil {
			reply := &storageapi.HealthReply{Coverage: n.process.getCoverage(n.assigned, false), Now: r.now}
			r.runAfter(n.roundTrip, func() { r.tracker.ObserveProbe(probe.Peer, reply, sentAt, r.now) })
		} else if !n.failsSilently {
			r.tracker.ObserveDisconnect(probe.Peer, r.now)
		}
	}
	if r.now.Sub(r.selectedAt) >= sourceInterval {
		r.selectedAt = r.now
		r.updateSubscriptions()
	}
	r.runAfter(routing.TickInterval, r.runTick)
}

func (r *router) updateSubscriptions() {
	var previous, selected []routing.TierSource
	for _, s := range r.subscriptions {
		previous = append(previous, s.TierSource)
	}
	if r.copy.ExpireRules(r.now) {
		selected = r.tracker.SelectTierSources(previous, r.now)
	}
	for _, s := range slices.Clone(r.subscriptions) {
		if !slices.Contains(selected, s.TierSource) || r.now.Sub(s.polledAt) > pollTimeout {
			r.closeSubscription(s)
		}
	}
	for _, source := range selected {
		if !slices.Contains(previous, source) {
			s := &subscription{TierSource: source, follower: r.copy.Follow(r.Uint64(), source.Shards, source.IsHome)}
			r.subscriptions = append(r.subscriptions, s)
			r.sendPoll(s, s.follower.AppendPoll(nil, r.now))
		}
	}
}

func (r *router) closeSubscription(s *subscription) {
	if s.follower != nil {
		r.sendPoll(s, s.follower.Close())
		s.follower = nil
		r.subscriptions = slices.DeleteFunc(r.subscriptions, func(other *subscription) bool { return other == s })
	}
}

func (r *router) close() {
	for _, s := range slices.Clone(r.subscriptions) {
		r.closeSubscription(s)
	}
	r.copy.Close()
}

// transmitMessage delivers a poll to n, or an update from it, unless the message is lost.
func (r *router) transmitMessage(n *node, deliver func()) {
	delay := n.roundTrip/2 + r.drawDuration(time.Millisecond)
	if r.now.Before(r.lossyUntil) && r.drawOneIn(4) {
		if r.drawOneIn(8) {
			r.counts["lost message"]++
			return
		}
		delay += r.drawDuration(pickOne(r.generator, 100*time.Millisecond, time.Second))
	}
	r.scheduleAfter(delay, deliver)
}

func (r *router) sendPoll(s *subscription, body []byte) {
	call := pollCall{r, s, r.findNode(s.Peer.ID)}
	s.polledAt = r.now
	r.transmitMessage(call.node, func() {
		if p := call.node.process; p != nil {
			p.publisher.HandlePoll(body, call, r.now)
		} else {
			call.ReplyError(errors.New("connection refused"))
		}
	})
}

// pollCall implements tier.Call.
type pollCall struct {
	router       *router
	subscription *subscription
	node         *node
}

func (c pollCall) Reply(body []byte) {
	body = slices.Clone(body)
	hasRemovals := c.subscription.removalCount != c.node.removalCount
	c.subscription.removalCount = c.node.removalCount
	c.deliverReply(func() { c.router.applyUpdate(c.subscription, body, hasRemovals) })
}

func (c pollCall) ReplyError(error) {
	if c.node.process != nil || !c.node.failsSilently {
		c.deliverReply(func() { c.router.closeSubscription(c.subscription) })
	}
}

func (c pollCall) deliverReply(handle func()) {
	c.router.transmitMessage(c.node, func() { c.router.runAfter(0, handle) })
}

func (r *router) applyUpdate(s *subscription, body []byte, hasRemovals bool) {
	if s.follower == nil {
		return
	}
	entityCount := r.copy.GetStatistics(r.now).EntityCount
	switch err := s.follower.ApplyUpdate(body); {
	case errors.Is(err, tier.ErrCatalogBehind):
		r.counts["catalog behind"]++
		r.runAfter(20*time.Millisecond, func() { r.applyUpdate(s, body, hasRemovals) })
	case err != nil:
		r.reportViolation("protocol", "the update of node %s is refused: %v", s.Peer.ID, err)
	default:
		statistics := r.copy.GetStatistics(r.now)
		r.countIf(statistics.EntityCount < entityCount && !hasRemovals, "eviction")
		r.countIf(statistics.RuleCount > len(r.profileKeys), "update with specific rules")
		r.sendPoll(s, s.follower.AppendPoll(nil, r.now))
	}
}
