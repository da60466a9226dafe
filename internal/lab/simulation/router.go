package simulation

import (
	"bytes"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	frameTimeout = routing.DurabilityTimeout + time.Second
	// retransmissionInterval is how often a connection tries a blocked link again.
	retransmissionInterval = 200 * time.Millisecond
	// maxHoldTime is the promised time for which a router may hold an eventual write.
	maxHoldTime = 100 * time.Millisecond
)

// router runs the production write logic of one region's router. It does what package router does, with events for tasks.
// It shares the network position and the shard map of its host, and neither its crashes nor its pauses.
type router struct {
	world       *world
	host        *node
	shardMap    *shardmap.Map
	tracker     *routing.Tracker
	queue       routing.WriteQueue
	pausedUntil time.Duration
	cut         routerCut
}

// routedBatch is one request to a router. It implements routing.WriteOwner.
type routedBatch struct {
	routing.Write
	router   *router
	request  request.Batch
	ops      []*op
	isClosed bool // The client has closed its connection.
	finish   func(routing.WriteResult)
	wakeAt   time.Time // Of the newest event for Advance.
}

func (w *world) startRouters() {
	for _, host := range w.nodes {
		if host.region == len(w.routers) {
			started := &router{world: w, host: host, tracker: routing.NewTracker(host.Region, w.random.Uint64())}
			w.routers = append(w.routers, started)
			started.tick()
		}
	}
}

func (w *world) pauseRouter() {
	paused := drawFrom(w, w.routers...)
	paused.pausedUntil = max(paused.pausedUntil, w.getOutageEnd(w.drawDuration(drawFrom(w, 50*time.Millisecond, time.Second))))
	w.record("router pause", paused.host.Region, "until", paused.pausedUntil)
}

func (w *world) startShortages() {
	until := w.getOutageEnd(w.drawOutage())
	for _, node := range w.nodes {
		if w.drawBool(0.6) {
			node.shortageUntil = until
			w.record("shortage", node.ID, "until", until)
		}
	}
}

func (r *router) readClock() time.Time { return wallClockStart.Add(r.world.now) }

// scheduleStep runs step after delay, or at the end of a pause.
func (r *router) scheduleStep(delay time.Duration, step func()) {
	r.world.schedule(delay, func() {
		if remaining := r.pausedUntil - r.world.now; remaining > 0 {
			r.scheduleStep(remaining, step)
		} else {
			step()
		}
	})
}

func (r *router) tick() {
	if current := r.host.disk.metadata.shardMap; current != nil && (r.shardMap == nil || current.Epoch > r.shardMap.Epoch) {
		r.shardMap = current
		r.tracker.SetMap(current)
	}
	sentAt := r.readClock()
	for _, probe := range r.tracker.Tick(sentAt, routing.Policy{}) {
		r.callNode(probe.Peer, func(server *process, reply func(func())) {
			health := storageapi.HealthReply{Coverage: server.getCoverage()}
			reply(func() { r.tracker.ObserveProbe(probe.Peer, &health, sentAt, r.readClock()) })
		})
	}
	for _, probe := range r.tracker.SelectIndirectProbes(sentAt) {
		r.sendIndirectProbe(probe)
	}
	r.scheduleStep(routing.TickInterval, r.tick)
}

// callNode runs serve at most once, in the process that the peer has now. serve passes reply a step for the router.
// It returns false if the peer refuses the connection.
func (r *router) callNode(peer *routing.Peer, serve func(server *process, reply func(step func()))) bool {
	w, to := r.world, r.world.findNode(peer.ID)
	server, isCut := to.process, r.cut.node == to && w.now < r.cut.until
	if server == nil || isCut && r.cut.isRefused {
		r.tracker.ObserveDisconnect(peer, r.readClock())
		return false
	} else if isCut {
		return true
	}
	w.transmitOnConnection(r.host.endpoint, to.endpoint, func() {
		server.run(func() {
			serve(server, func(step func()) {
				w.transmitOnConnection(to.endpoint, r.host.endpoint, func() { r.scheduleStep(0, step) })
			})
		})
	})
	return true
}

// transmitOnConnection runs deliver at most once. A lost packet is usually retransmitted, even after a split.
func (w *world) transmitOnConnection(from, to endpoint, deliver func()) {
	if !w.network.isBlocked(from, to) && !w.drawBool(w.network.faultRate) {
		w.schedule(w.network.latencies[from.region][to.region]+w.drawDuration(time.Millisecond), deliver)
		return
	}
	w.lastLossAt[from.index][to.index] = w.now
	if w.drawBool(0.9) {
		w.schedule(retransmissionInterval, func() { w.transmitOnConnection(from, to, deliver) })
	}
}

// addBackgroundLoad makes the router expect so many batches of one class that the next ones wait for rounds.
func (r *router) addBackgroundLoad(isEventual bool) {
	var write routing.Write
	for range 250 {
		write.Begin(r.tracker, &request.Batch{IsEventual: isEventual, Ops: []request.Op{{}}}, r.readClock())
		write.JoinRounds(true)
	}
}

func (b *routedBatch) start() {
	b.Begin(b.router.tracker, &b.request, b.router.readClock())
	b.JoinRounds(true)
	b.advance()
}

func (b *routedBatch) IsAbandoned(time.Time) bool { return b.isClosed && b.request.ExpiresAt == 0 }

func (b *routedBatch) DeliverOutcome(outcome routing.WriteOutcome) {
	b.router.scheduleStep(0, func() {
		if b.finish != nil {
			b.HandleOutcome(&outcome, b.router.readClock())
			b.advance()
		}
	})
}

func (b *routedBatch) advance() {
	r, now := b.router, b.router.readClock()
	calls, wakeAt, isDone := b.Advance(now)
	switch {
	case isDone:
		finish := b.finish
		b.finish = nil
		finish(b.Finish())
		return
	case len(calls) > 0 && b.IsAbandoned(now):
		b.CancelCalls(calls)
		b.advance()
		return
	}
	for index := range calls {
		b.startCall(&calls[index])
	}
	b.wakeAt = wakeAt
	r.scheduleStep(wakeAt.Sub(now), func() {
		if b.finish != nil && b.wakeAt.Equal(wakeAt) {
			b.advance()
		}
	})
}

func (b *routedBatch) startCall(call *routing.WriteCall) {
	r := b.router
	if r.world.findNode(call.Peer.ID).region != r.host.region {
		r.world.record("failover", call.Peer.ID, "op", b.ops[call.OpIndexes[0]].index)
	}
	if call.IsHedge() {
		r.world.record("hedged write", call.Peer.ID, "op", b.ops[call.OpIndexes[0]].index)
	}
	if !call.IsInRound {
		r.sendFrame(routing.NewWriteFrame(&b.Write, call, b))
		return
	}
	holdTime := call.SendAt.Sub(r.readClock())
	if holdTime > maxHoldTime {
		r.world.failf("hold time", "the router of %s holds op %d for %v", r.host.Region, b.ops[0].index, holdTime)
	}
	r.queue.HoldCall(&b.Write, call, b, true)
	r.scheduleStep(holdTime, r.sendDueFrames)
}

func (r *router) sendDueFrames() {
	frames, _ := r.queue.TakeDueFrames(nil, r.readClock())
	for _, frame := range frames {
		if frame.RemoveAbandonedRequests(r.readClock()) {
			r.sendFrame(frame)
		}
	}
}

func (r *router) sendFrame(frame *routing.WriteFrame) {
	body, sentAt, hasEnded := bytes.Clone(frame.Body), frame.SendAt.Sub(wallClockStart), false
	method := frame.FenceMethod
	if method == 0 {
		r.world.checkNoAbandonedOp(body)
	}
	endOnce := func(end func()) {
		if !hasEnded {
			hasEnded = true
			end()
		}
	}
	isSent := r.callNode(frame.Peer, func(origin *process, reply func(func())) {
		finish := func(encoded []byte) { reply(func() { endOnce(func() { frame.Finish(encoded) }) }) }
		if method == 0 {
			origin.submitFrame(body, sentAt, finish)
		} else {
			origin.serveFenceCall(method, body, finish)
		}
	})
	if isSent {
		r.scheduleStep(frameTimeout, func() { endOnce(func() { frame.Fail(routing.FailureUnknown) }) })
	} else {
		frame.Fail(routing.FailureNotSent)
	}
}

// submitFrame passes reply the encoded reply to a frame, once all of its requests have finished.
func (p *process) submitFrame(body []byte, sentAt time.Duration, reply func([]byte)) {
	var frame storageapi.WriteFrame
	if err := frame.Decode(body); err != nil {
		p.world.failf("protocol", "%s: %v", p.ID, err)
	}
	unfinishedCount := len(frame.Requests)
	if unfinishedCount > 1 {
		p.world.record("shared frame", p.ID, unfinishedCount, "requests")
	}
	replies := storageapi.WriteFrameReply{Replies: make([]storageapi.WriteReply, unfinishedCount)}
	for index := range frame.Requests {
		received := &attempt{limits: p.drawLimits(len(frame.Requests[index].Ops))}
		received.replyToRouter = func(finished storageapi.WriteReply) {
			if p.viewers != nil && !frame.IsEventual {
				finished.ViewerCopy = p.viewers.checkWrite(received)
			}
			if !frame.IsEventual {
				finished.LayoutEpoch = received.write.FindLayoutEpoch(p.disk.metadata.shardMap)
			}
			replies.Replies[index] = finished
			if unfinishedCount--; unfinishedCount == 0 {
				reply(replies.AppendTo(nil))
			}
		}
		for _, payload := range frame.Requests[index].Ops {
			op, _ := p.world.history.findOp(payload)
			received.ops = append(received.ops, op)
			op.submittedAt, op.isImmediate = p.world.now, !frame.IsEventual
		}
		var pushDelay time.Duration
		if frame.Requests[index].IsInRound {
			pushDelay = maxPushDelay
		}
		p.submitRequest(&frame.Requests[index], received, sentAt, pushDelay)
	}
}
