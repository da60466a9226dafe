package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
)

const (
	counterField schema.FieldID = iota
	registerField
	setField
	decayedField
	weightsField
)

const (
	// writeTimeout is the promised time within which writes resume after a single fault.
	writeTimeout = time.Second
	maxAttempts  = 5
	// maxClockError bounds the normal skew plus the error of a sample.
	maxClockError     = 600 * time.Millisecond
	tokenPollInterval = 100 * time.Millisecond
)

var (
	catalog = &schema.Catalog{OpFormat: schema.LatestOpFormat, Collections: []*schema.Collection{{Fields: []schema.Field{
		counterField: {Name: "counter", Type: schema.TypeCounter}, registerField: {Type: schema.TypeKeyword}, setField: {Type: schema.TypeSet},
		decayedField: {Name: "decayed", Type: schema.TypeCounter, HalfLife: halfLife},
		weightsField: {Name: "weights", Type: schema.TypeWeights, HalfLife: weightsHalfLife},
	}}, expiringCollection}}
	setElement = []byte("e")
)

func (w *world) startWorkload() {
	w.repeat(w.scenario.writeInterval, w.sendNewOps)
	w.repeat(time.Second, w.checkRead)
	w.startRetentionWorkload()
	if w.hasExtendedWorkload {
		w.repeat(300*time.Millisecond, w.sendRebatchedOps)
	}
	if w.hasCounterSets {
		w.startCounterSetWorkload()
	}
}

func (w *world) sendNewOps() {
	target := drawFrom(w, w.history.entities...)
	if w.drawBool(0.1) {
		// Two origins that receive the same token, ahead of their clocks, issue the same timestamp.
		token := hlc.FromTime(wallClockStart.Add(w.now + time.Second))
		w.sendOps(w.createOp(target, token))
		w.sendOps(w.createOp(target, token))
		return
	}
	ops := []*op{w.createOp(target, w.history.token)}
	for w.drawBool(0.3) {
		ops = append(ops, w.createOp(drawFrom(w, w.history.entities...), w.history.token))
	}
	if w.drawBool(0.2) {
		ops[0].clockOffset = drawFrom(w, -w.drawDuration(w.scenario.retryWindow/2), w.drawDuration(api.MaxOpIDAhead))
	}
	w.sendOps(ops...)
	if w.drawBool(0.1) {
		w.sendAbandonedOp(target)
	}
}

// sendAbandonedOp sends one attempt, which is delayed. Its client gives up at once, and orders its later ops after the expiry.
func (w *world) sendAbandonedOp(target *entity) {
	abandoned, expiry := w.createOp(target, w.history.token), wallClockStart.Add(w.now+writeTimeout)
	abandoned.expiresAt, abandoned.token, abandoned.endedAt = expiry.UnixMilli(), hlc.FromTime(expiry), w.now
	w.history.token = max(w.history.token, abandoned.token)
	w.delayAttempt([]*op{abandoned}, abandoned.after)
}

// delayAttempt delivers an attempt seconds later, as a retransmission or a proxy does. No node can tell its age.
func (w *world) delayAttempt(ops []*op, after hlc.Timestamp) {
	w.schedule(w.drawDuration(drawFrom(w, writeTimeout, 10*time.Second)), func() {
		if !w.isHealed {
			w.record("delayed attempt", "op", ops[0].index)
			w.deliverAttempt(ops, after)
		}
	})
}

// createOp returns an op that changes each field of an entity.
func (w *world) createOp(target *entity, after hlc.Timestamp) *op {
	created := &op{
		index: len(w.history.ops), entity: target, after: after, createdAt: w.now,
		amount: w.random.Int64N(1 << 40), isRemove: w.drawBool(0.5), weights: w.drawWeightsChange(),
	}
	created.registerValue = schema.StringValue(schema.TypeKeyword, fmt.Sprint(created.index))
	w.history.ops, target.ops = append(w.history.ops, created), append(target.ops, created)
	return created
}

func (o *op) encode(catalogVersion uint64) []byte {
	setChange := operation.Change{Kind: operation.KindAdd, Field: setField, Bytes: setElement}
	if o.isRemove {
		setChange.Kind = operation.KindRemove
	}
	encoded := operation.Op{
		CatalogVersion: catalogVersion, ID: o.entity.id, WindowMillis: 1,
		Identity: operation.Identity{High: uint64(o.getIdentityTime()) << 16, Low: encodeMarker(o.index)},
		Changes: []operation.Change{
			{Kind: operation.KindIncrement, Field: counterField, Integer: o.amount},
			{Kind: operation.KindSet, Field: registerField, Bytes: o.registerValue},
			setChange,
			{Kind: operation.KindDecayedIncrement, Field: decayedField, Integer: int64(o.computeDecayedAmount())},
		},
	}
	switch o.kind {
	case opIncrement:
		encoded.WindowMillis, encoded.Changes = 0, slices.Delete(encoded.Changes, 1, 3)
	case opCounterSet:
		encoded.Changes[0].Kind = operation.KindSetCounter
	case opWithoutID:
		encoded.WindowMillis, encoded.Identity, encoded.Changes = 0, operation.Identity{}, encoded.Changes[1:3]
	}
	if o.changesWeights() {
		encoded.Changes = append(encoded.Changes, o.encodeWeights())
	}
	return encoded.AppendTo(nil)
}

// deliverAttempt submits ops to one node, chosen with a random node's map.
func (w *world) deliverAttempt(ops []*op, after hlc.Timestamp) {
	layout := w.controller.shardMap
	if outdated := drawFrom(w, w.nodes...).disk.metadata.shardMap; outdated != nil {
		layout = outdated
	}
	sentAt := w.now
	if origin := w.findNode(drawFrom(w, layout.Shards[ops[0].entity.shard].Full...)).process; origin != nil {
		origin.run(func() { origin.submitAttempt(ops, after, sentAt) })
	}
}

// sendOps makes one attempt, of which the network may deliver a second copy. It later sends again
// those ops that are not acknowledged, and a few that are, half of the time with the newest token.
func (w *world) sendOps(ops ...*op) {
	after := ops[0].after
	if ops[0].attemptCount > 0 && w.drawBool(0.5) {
		after = max(after, w.history.token)
	}
	w.deliverAttempt(ops, after)
	if w.drawBool(0.1) {
		w.delayAttempt(ops, after)
	}
	for _, op := range ops {
		op.attemptCount++
		if op.attemptCount < maxAttempts {
			w.schedule(w.drawDuration(drawFrom(w, writeTimeout, 10*time.Second)), func() {
				if !w.isHealed && (op.acknowledgedAt == 0 || w.drawBool(0.3)) {
					w.sendOps(op)
				}
			})
		}
	}
}

// attempt is one write in progress.
type attempt struct {
	ops    []*op
	active shard.Set // The origin's active shards when it received the write.
	write  admission.Write
	limits shortageLimits
	// replyToRouter is set if the write came from a router, which then handles its failures.
	replyToRouter func(storageapi.WriteReply)
}

func (p *process) submitOps(ops []*op, sentAt time.Duration) {
	p.submitAttempt(ops, ops[0].after, sentAt)
}

func (p *process) submitAttempt(ops []*op, after hlc.Timestamp, sentAt time.Duration) {
	request := storageapi.WriteRequest{TimeLeft: writeTimeout + p.world.extraWriteTimeout, After: after, ExpiresAt: ops[0].expiresAt}
	if ops[0].kind == opCounterSet {
		// Its barrier may wait 800 ms for a dead peer. That needs a router's timeout, and an expiry as feeddb's clients send it.
		request.TimeLeft, request.ExpiresAt = routing.DurabilityTimeout, wallClockStart.Add(sentAt+routing.DurabilityTimeout).UnixMilli()
	}
	for _, op := range ops {
		request.Ops = append(request.Ops, op.encode(p.disk.metadata.catalogVersion))
	}
	p.submitRequest(&request, &attempt{ops: ops}, sentAt, time.Duration(len(ops)%2)*2*time.Millisecond)
}

func (p *process) submitRequest(request *storageapi.WriteRequest, received *attempt, sentAt, pushDelay time.Duration) {
	for _, op := range received.ops {
		op.admittedCount++
	}
	received.active = p.freshness.Active
	received.write.Begin(&p.origin, &received.limits, request, sentAt-p.startedAt)
	received.write.Caller, received.write.PushDelay = received, pushDelay
	p.advanceWrite(received)
}

func (p *process) advanceWrite(received *attempt) {
	write := &received.write
	step, err := write.Advance()
	if err != nil {
		p.world.failf("protocol", "%s: %v", p.ID, err)
	}
	if step == admission.StepAwaitWrites {
		p.machine.AwaitAcknowledgedWrites(p.getUptime(), &write.Write, write.GetWaitDeadline())
		return
	}
	if received.isCounterSet() && !write.Ops[0].IsDuplicate {
		p.checkResolvedSet(received.ops[0], write.Ops[0].Payload)
	}
	p.machine.Submit(p.getUptime(), &write.Write)
}

// isCounterSet reports whether the attempt is that of an opCounterSet, which is alone in its write.
func (a *attempt) isCounterSet() bool { return len(a.ops) > 0 && a.ops[0].kind == opCounterSet }

func (w *world) isDuplicateIn(write *replication.Write, sent *op) bool {
	return slices.ContainsFunc(write.Ops, func(prepared replication.Op) bool {
		found, _ := w.history.findOp(prepared.Payload)
		return prepared.IsDuplicate && found == sent
	})
}

func (p *process) finishWrite(write *replication.Write) {
	w, sent := p.world, write.Caller.(*attempt)
	if write.NeedsPreparation {
		w.schedule(0, func() { p.run(func() { p.advanceWrite(sent) }) })
		return
	}
	sent.write.Finish()
	isTokenPending := write.Reply.IsTokenPending(write.After) && write.After.Time().Sub(wallClockStart)-w.now > hlc.MaxTokenAdvance-maxClockError
	isRouted, setsCounter := sent.replyToRouter != nil, func(prepared replication.Op) bool { return prepared.SetsCounter }
	if isRouted {
		sent.replyToRouter(write.Reply)
	} else if after := write.After; isTokenPending && !slices.ContainsFunc(write.Ops, setsCounter) { // As a router does. A counter set waits for its next attempt.
		w.schedule(tokenPollInterval, func() {
			if !w.isHealed {
				w.deliverAttempt(sent.ops, after)
			}
		})
	}
	for index, op := range sent.ops {
		failureIndex := slices.IndexFunc(write.Reply.Failures, func(failure storageapi.WriteFailure) bool { return failure.Index == index })
		if failureIndex < 0 {
			p.checkAcknowledgement(op, write.Reply.Timestamp)
			if op.token == 0 && !isRouted {
				op.token, op.endedAt = write.Reply.Timestamp, w.now
			}
			if w.isDuplicateIn(write, op) {
				w.record("duplicate acknowledged", p.ID, op.index)
			}
			continue
		}
		failure := write.Reply.Failures[failureIndex]
		w.record(string(failure.Code), p.ID, "op", op.index)
		if !failure.Unknown {
			op.admittedCount--
		}
		isExpired := failure.Code == api.CodeOpIDExpired
		if isExpired && w.now-op.createdAt-op.clockOffset < w.scenario.retryWindow || failure.Code == api.CodeInvalidToken {
			w.failf("clock", "%s refuses op %d with %s after %v", p.ID, op.index, failure.Code, w.now-op.createdAt)
		}
		hasTimedOut := (op.expiresAt != 0 || isRouted) && failure.Code == api.CodeTimeout
		isExpired = isExpired || hasTimedOut
		isUnexpected := !isExpired && !isTokenPending
		if isUnexpected && sent.active.Contains(op.entity.shard) && p.mustAcknowledge(op.entity.shard) {
			w.failf("availability", "%s fails op %d with %s under a single fault", p.ID, op.index, failure.Code)
		}
	}
}
