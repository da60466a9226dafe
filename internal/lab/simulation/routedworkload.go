package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	// faultFreeDuration is the start of a run with routers, in which delays are checked too.
	faultFreeDuration = 1500 * time.Millisecond
	// maxPushDelay is how long an origin waits for the other routers of a round.
	maxPushDelay = 5 * time.Millisecond
	// maxUnpushedTime bounds the time from stamping an op to pushing it. A longer wait belongs in the router, because
	// every later write of the stream, and every barrier, would either wait too or end it.
	maxUnpushedTime = 2 * maxPushDelay
)

// session is a client that writes entities of its own through routers, each batch after the previous one's token.
type session struct {
	world             *world
	assigned, counted *entity
	kinds             []opKind // Of the ops on assigned.
	token             hlc.Timestamp
	remainingCount    int // Of batches.
}

func (w *world) runWithRouters() {
	w.createCluster()
	w.runUntil(startupDuration)
	w.startRouters()
	w.scenario.faultsStartAt = w.now + faultFreeDuration
	w.repeat(drawFrom(w, 300*time.Millisecond, time.Second), w.startSessions)
	w.repeat(time.Second, w.checkRead)
	if w.hasViewerCopies {
		w.repeat(200*time.Millisecond, w.checkViewerRead)
	}
	w.runUntil(w.scenario.faultsStartAt)
	w.startFaults()
	if w.hasRouterCuts {
		w.repeat(500*time.Millisecond, w.cutRouterLink)
	}
	if !w.scenario.isSingleFault {
		w.repeat(3*time.Second, w.pauseRouter)
		w.repeat(10*time.Second, w.startShortages)
	}
	w.runUntil(startupDuration + w.scenario.duration)
	w.heal()
	w.runUntil(w.now + 2*frameTimeout)
	w.awaitConvergence()
	if w.hasViewerCopies {
		w.awaitViewerCopies()
	}
	for _, op := range w.history.ops {
		if op.isRefused && len(op.copies) > 0 {
			w.failf("refusal", "a router has refused every attempt of op %d, which has %d copies", op.index, len(op.copies))
		}
	}
}

// startSessions starts several clients at about the same time, so that their first batches share frames.
func (w *world) startSessions() {
	first, isEventual := drawFrom(w, w.routers...), w.drawBool(0.7)
	if w.hasViewerCopies {
		isEventual = w.drawBool(0.3)
	}
	if w.drawBool(0.8) {
		first.scheduleStep(0, func() { first.addBackgroundLoad(isEventual) })
	}
	for range 1 + w.random.IntN(5) {
		s := &session{world: w, assigned: w.history.addEntity(), counted: drawFrom(w, w.history.entities...), remainingCount: 1 + w.random.IntN(3)}
		s.kinds = drawFrom(w, []opKind{opCombined}, []opKind{opCombined}, []opKind{opWithoutID}, []opKind{opCombined, opWithoutID})
		send := drawFrom(w, s.sendNextBatch, s.sendNextBatch, s.sendNextBatch, s.sendExpiringOp, s.sendAndDisconnect)
		w.schedule(w.drawDuration(5*time.Millisecond), func() { send(first, isEventual) })
	}
}

func (s *session) createOp(kind opKind) *op {
	target := s.assigned
	if kind == opIncrement {
		target = s.counted
	}
	created := s.world.createOp(target, s.token)
	created.kind, created.isRefused = kind, true
	if kind == opWithoutID {
		created.amount, created.registerValue = 0, schema.StringValue(schema.TypeKeyword, string(appendMarker(nil, created.index)))
	}
	return created
}

func (s *session) createOps() (ops []*op) {
	w := s.world
	var predecessors []*op
	for len(ops) == 0 || w.drawBool(0.5) {
		if w.drawBool(0.4) {
			ops = append(ops, s.createOp(opIncrement))
			ops[len(ops)-1].clockOffset = drawFrom(w, 0, 0, -2*w.scenario.retryWindow-time.Minute) // An expired op_id fails only its op.
			continue
		}
		next := s.createOp(drawFrom(w, s.kinds...))
		next.predecessors = slices.Clone(predecessors)
		ops, predecessors = append(ops, next), append(predecessors, next)
	}
	return ops
}

func (s *session) sendNextBatch(via *router, isEventual bool) {
	if s.remainingCount--; s.remainingCount >= 0 {
		s.sendUntilAcknowledged(via, isEventual, s.createOps(), 1)
	}
}

func (s *session) sendUntilAcknowledged(via *router, isEventual bool, ops []*op, attemptCount int) {
	w := s.world
	var expiresAt int64
	if w.drawBool(0.5) {
		expiresAt = wallClockStart.Add(w.now + 2*writeTimeout).UnixMilli()
	}
	s.sendBatch(via, isEventual, ops, expiresAt, func(result routing.WriteResult) {
		var failed []*op
		for _, failure := range result.Failures {
			if failure.Code.IsRetryable() || ops[failure.Index].kind != opIncrement {
				failed = append(failed, ops[failure.Index])
			}
		}
		s.token = max(s.token, result.Timestamp)
		next, isNextEventual := drawFrom(w, w.routers...), w.drawBool(0.5)
		switch {
		case w.isHealed:
		case len(failed) == 0:
			s.sendNextBatch(next, isNextEventual)
		case attemptCount < maxAttempts && !slices.Contains(s.kinds, opWithoutID): // An op without an op_id has no safe resend.
			w.schedule(w.drawDuration(writeTimeout), func() { s.sendUntilAcknowledged(next, isNextEventual, failed, attemptCount+1) })
		}
	})
}

// sendExpiringOp gives up at once on an attempt that expires around the time of its round, and orders the next batch after that expiry.
func (s *session) sendExpiringOp(via *router, isEventual bool) {
	w := s.world
	abandoned, expiry := s.createOp(opCombined), wallClockStart.Add(w.now+w.drawDuration(time.Second)-500*time.Millisecond)
	abandoned.expiresAt, abandoned.endedAt = expiry.UnixMilli(), w.now
	abandoned.token = hlc.FromTime(time.UnixMilli(abandoned.expiresAt))
	s.sendBatch(via, isEventual, []*op{abandoned}, abandoned.expiresAt, func(routing.WriteResult) {})
	s.token = abandoned.token
	s.sendNextBatch(drawFrom(w, w.routers...), false)
}

// sendAndDisconnect closes the connection of a batch without an expiry, often while the router holds it.
func (s *session) sendAndDisconnect(via *router, isEventual bool) {
	batch := s.sendBatch(via, isEventual, s.createOps(), 0, func(routing.WriteResult) {})
	s.world.schedule(s.world.drawDuration(20*time.Millisecond), func() {
		batch.isClosed = true
		for _, op := range batch.ops {
			op.isDisconnected = true
		}
	})
}

func (s *session) sendBatch(via *router, isEventual bool, ops []*op, expiresAt int64, finish func(routing.WriteResult)) *routedBatch {
	batch := &routedBatch{router: via, ops: ops, request: request.Batch{After: s.token, ExpiresAt: expiresAt, IsEventual: isEventual}}
	wereRefused := make([]bool, len(ops))
	for index, op := range ops {
		wereRefused[index], op.isRefused = op.isRefused, false
		batch.request.Ops = append(batch.request.Ops, request.Op{
			Payload: op.encode(0), Fingerprint: shard.Fingerprint(op.entity.id), Commutes: op.kind == opIncrement, HasIdentity: op.kind != opWithoutID,
		})
	}
	batch.finish = func(result routing.WriteResult) {
		acknowledged := slices.Clone(ops)
		for _, failure := range result.Failures {
			acknowledged[failure.Index], ops[failure.Index].isRefused = nil, wereRefused[failure.Index] && !failure.Unknown
		}
		for _, op := range acknowledged {
			if op != nil {
				s.world.checkRoutedAcknowledgement(op, result.Timestamp, isEventual)
			}
			if op != nil && !isEventual {
				via.expectVisibility(op)
			}
		}
		finish(result)
	}
	via.scheduleStep(0, batch.start)
	return batch
}

func (w *world) checkRoutedAcknowledgement(op *op, token hlc.Timestamp, isEventual bool) {
	w.record(map[bool]string{false: "immediate write", true: "eventual write"}[isEventual], "op", op.index)
	if op.acknowledgedAt == 0 {
		w.failf("durability", "a router acknowledges op %d, which no origin has acknowledged", op.index)
	}
	if !op.hasCopyUpTo(token) {
		w.failf("token order", "a router returns token %x, below every copy of op %d", token, op.index)
	}
	if op.token == 0 {
		op.token, op.endedAt = token, w.now
	}
}

// checkNoAbandonedOp runs when a router sends a frame.
func (w *world) checkNoAbandonedOp(frame []byte) {
	for op, rest := w.history.findOp(frame); op != nil; op, rest = w.history.findOp(rest) {
		if op.isDisconnected {
			w.failf("abandonment", "a router sends op %d, which has no expiry, after its client has closed the connection", op.index)
		}
	}
}

// checkPushDelay runs when a node sends a replication message.
func (w *world) checkPushDelay(message []byte) {
	if w.now >= w.scenario.faultsStartAt {
		return
	}
	for op, rest := w.history.findOp(message); op != nil; op, rest = w.history.findOp(rest) {
		if delay := w.now - op.submittedAt; !op.isPushed && delay > maxUnpushedTime {
			w.failf("push delay", "op %d is first pushed %v after it was stamped, with no fault", op.index, delay)
		}
		op.isPushed = true
	}
}
