package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	// DurabilityTimeout is how long an origin may wait for a second log.
	DurabilityTimeout = 3 * time.Second
	// writeFailoverWindow is the age of a batch after which its failed ops are not sent to another replica.
	writeFailoverWindow = 2 * time.Second
	// handoverWindow is the age of a batch up to which an op with no replica left to try is routed again. The old
	// replica of a moving shard, the new one and the router each learn of the handover at a different time.
	handoverWindow = 500 * time.Millisecond
)

// WriteCall asks one node to be the origin of some ops of a batch, or to fence them.
type WriteCall struct {
	Index     int // Identifies the call within its Write.
	Peer      *Peer
	OpIndexes []int // Ascending indexes in the batch.
	// IsInRound is set if the call waits in a WriteQueue until SendAt. Otherwise SendAt is the time of the Advance that returned it.
	IsInRound bool
	SendAt    time.Time

	parent    int // The index of the failed call that this one repeats, or -1.
	isPending bool
	roundTrip time.Duration
	hedge     *hedgedWrite // Set if the call is hedged, or is a hedge.
	// fence is set if the call carries no ops, but makes those of OpIndexes visible in the home region.
	fence     *fence
	hasFailed bool // The fence must be sent again.
}

// WriteResult is the outcome of a batch. Every op that is not in Failures is acknowledged.
type WriteResult struct {
	// Timestamp is at least the timestamp of every acknowledged op, and the batch's After unless that is invalid.
	Timestamp hlc.Timestamp
	Failures  []storageapi.WriteFailure // In ascending order of their index in the batch.
	Hidden    []api.HiddenOp            // Acknowledged ops only, in the same order.
}

// Write runs one batch: it sends each op to the nearest live full replica of its shard, and sends
// failed ops to the next replica where that is safe. It is not safe for concurrent use.
// The zero value is ready for Begin, and can be reused.
//
// An op whose outcome is unknown fails over only if it commutes, or if its origin replied with a
// bound on its timestamp. Otherwise its first copy could overwrite a write that was acknowledged later.
type Write struct {
	tracker        *Tracker
	batch          *request.Batch
	ops            []request.Op
	token          hlc.Timestamp // The batch's After.
	receivedAt     time.Time
	holdTime       time.Duration // From receivedAt to the last round that a call waits for.
	start          time.Time     // The end of holdTime, or of the wait for token. The windows for failovers begin then.
	calls          []WriteCall
	sentCount      int
	pendingCount   int
	mayBeLogged    []bool // Indexed like ops: some attempt had an unknown outcome.
	deferredOps    []int  // Indexes of the ops to route again at retryAt.
	retryAt        time.Time
	allowsOldNodes bool
	opsAwaitingMap []unfencedOps
	result         WriteResult
	request        storageapi.WriteRequest // Reused by buildRequest.
}

// Begin starts a batch.
func (w *Write) Begin(tracker *Tracker, batch *request.Batch, now time.Time) {
	*w = Write{
		tracker: tracker, batch: batch, ops: batch.Ops, token: batch.After, receivedAt: now, start: now, calls: w.calls[:0],
		mayBeLogged: append(w.mayBeLogged[:0], make([]bool, len(batch.Ops))...), request: w.request,
	}
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	earlyEntities := map[uint64]bool{} // Their later ops are refused too, which keeps the batch's order.
	for index := range w.ops {
		if op := &w.ops[index]; op.IsEarly || earlyEntities[op.Fingerprint] {
			earlyEntities[op.Fingerprint] = earlyEntities[op.Fingerprint] || !op.Commutes
			w.recordFailure(index, api.CodeOpIDEarly)
		} else if !w.assignOp(index, -1, 0, now) {
			w.recordFailure(index, api.CodeReplicasUnavailable)
		}
	}
	for range w.calls {
		tracker.writeHedging.recordCall()
	}
}

// After returns the lower bound on the timestamps of the calls that are sent now.
func (w *Write) After() hlc.Timestamp { return max(w.token, w.result.Timestamp) }

// buildRequest returns the request of call, which is valid until the next buildRequest.
func (w *Write) buildRequest(call *WriteCall) *storageapi.WriteRequest {
	w.request = storageapi.WriteRequest{
		TimeLeft: DurabilityTimeout, IsInRound: call.IsInRound, After: w.After(),
		ExpiresAt: w.batch.ExpiresAt, SentAfter: w.batch.GetSentAfter(w.holdTime), Ops: w.request.Ops[:0],
	}
	for _, index := range call.OpIndexes {
		w.request.Ops = append(w.request.Ops, w.ops[index].Payload)
	}
	return &w.request
}

// mayWaitAtOrigin reports whether an origin first waits for the other replicas' writes.
func (w *Write) mayWaitAtOrigin() bool {
	return w.batch.SetsCounter || w.batch.GetSentAfter(w.holdTime) != 0
}

// Advance returns the new calls, and the time at which to call Advance again if no outcome arrives
// earlier. Either all of those calls have IsInRound or none has. The driver bounds each call with a timeout.
func (w *Write) Advance(now time.Time) (calls []WriteCall, wakeAt time.Time, isDone bool) {
	firstProbeAt := w.receivedAt.Add(urgentProbeInterval)
	for index := 0; index < w.sentCount && !now.Before(firstProbeAt); index++ {
		switch call := &w.calls[index]; {
		case !call.isPending:
		case call.fence != nil:
			w.checkFence(index, now)
		case w.checkOrigin(call, now):
			w.HandleFailure(index, FailureUnknown, now)
		default:
			w.hedgeIfOverdue(index, now)
		}
	}
	w.fenceOpsAwaitingMap(now)
	if len(w.deferredOps) > 0 && !now.Before(w.retryAt) {
		w.routeDeferredOps(now)
	}
	calls, w.sentCount = w.calls[w.sentCount:], len(w.calls)
	for index := range calls {
		if !calls[index].IsInRound {
			calls[index].SendAt = now
		}
	}
	wakeAt = now.Add(pollInterval)
	if len(w.deferredOps) == 0 {
		wakeAt = selectLater(wakeAt, firstProbeAt)
	}
	return calls, wakeAt, w.pendingCount+len(w.deferredOps)+len(w.opsAwaitingMap) == 0
}

func (w *Write) routeDeferredOps(now time.Time) {
	firstIndex := len(w.calls)
	slices.Sort(w.deferredOps)
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	for _, index := range w.deferredOps {
		if !w.assignOp(index, -1, firstIndex, now) {
			w.recordFailure(index, api.CodeReplicasUnavailable)
		}
	}
	w.deferredOps = nil
}

// checkOrigin reports whether a pending call must be given up.
func (w *Write) checkOrigin(call *WriteCall, now time.Time) (isLost bool) {
	delay := now.Sub(call.SendAt) - call.roundTrip
	if delay < urgentProbeInterval {
		return false
	}
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	call.Peer.hastenProbe(now)
	return call.Peer.isUnreachable && delay > storageapi.MaxWriteDelay
}

// CancelCalls fails the ops of calls that Advance has just returned, and that the driver does not send.
func (w *Write) CancelCalls(calls []WriteCall) {
	for index := range calls {
		switch call := &w.calls[calls[index].Index]; {
		case !call.isPending:
		case call.hedge != nil:
			w.HandleFailure(call.Index, storageapi.WriteFailure{Code: api.CodeTimeout}, call.SendAt)
		default:
			w.failCall(call, api.CodeTimeout)
		}
	}
}

func (w *Write) endCall(call *WriteCall) {
	call.isPending = false
	w.pendingCount--
}

func (w *Write) failCall(call *WriteCall, code api.Code) {
	w.endCall(call)
	for _, opIndex := range call.OpIndexes {
		w.recordFailure(opIndex, code)
	}
}

// HandleOutcome records the outcome that a WriteFrame has delivered.
func (w *Write) HandleOutcome(outcome *WriteOutcome, now time.Time) {
	if outcome.Failure.Code != "" {
		w.HandleFailure(outcome.CallIndex, outcome.Failure, now)
	} else {
		w.HandleReply(outcome.CallIndex, &outcome.Reply, now)
	}
}

// HandleFailure records the same failure for every op of the call at index.
func (w *Write) HandleFailure(index int, failure storageapi.WriteFailure, now time.Time) {
	reply := storageapi.WriteReply{Failures: slices.Repeat([]storageapi.WriteFailure{failure}, len(w.calls[index].OpIndexes))}
	for position := range reply.Failures {
		reply.Failures[position].Index = position
	}
	w.HandleReply(index, &reply, now)
}

// HandleReply records the reply to the call at index.
func (w *Write) HandleReply(index int, reply *storageapi.WriteReply, now time.Time) {
	call := &w.calls[index]
	if !call.isPending {
		return
	}
	if slices.ContainsFunc(reply.Failures, func(failure storageapi.WriteFailure) bool { return failure.Index >= len(call.OpIndexes) }) {
		w.HandleFailure(index, storageapi.WriteFailure{Unknown: true, Code: api.CodeInternal}, now)
		return
	}
	if call.fence != nil {
		w.handleFenceReply(call, reply, now)
		return
	}
	w.endCall(call)
	w.result.Timestamp = max(w.result.Timestamp, reply.Timestamp)
	if call.hedge != nil {
		w.handleHedgedReply(call, reply)
		return
	}
	w.result.Hidden = appendHiddenOps(w.result.Hidden, call.OpIndexes, reply)
	if len(reply.Failures) > 0 && !w.deferForToken(call, reply, now) {
		w.failOver(index, reply, now)
	}
	w.addFences(index, reply, now)
}

// markFailures returns, for each of the opCount ops of a call, whether it has failed.
func markFailures(reply *storageapi.WriteReply, opCount int) []bool {
	hasFailed := make([]bool, opCount)
	for _, failure := range reply.Failures {
		hasFailed[failure.Index] = true
	}
	return hasFailed
}

// appendHiddenOps appends the hidden ops that a reply acknowledges, with their indexes in the batch.
func appendHiddenOps(hidden []api.HiddenOp, opIndexes []int, reply *storageapi.WriteReply) []api.HiddenOp {
	if len(reply.Hidden) == 0 {
		return hidden
	}
	hasFailed := markFailures(reply, len(opIndexes))
	for _, op := range reply.Hidden {
		if op.Index < len(opIndexes) && !hasFailed[op.Index] {
			hidden = append(hidden, api.HiddenOp{Index: opIndexes[op.Index], Entity: op.Entity})
		}
	}
	return hidden
}

func (w *Write) failOver(parent int, reply *storageapi.WriteReply, now time.Time) {
	failures, opIndexes, firstIndex := reply.Failures, w.calls[parent].OpIndexes, len(w.calls)
	outcomes := make([]*storageapi.WriteFailure, len(opIndexes)) // Nil for an acknowledged op.
	for index := range failures {
		outcomes[failures[index].Index] = &failures[index]
	}
	age, isBounded := now.Sub(w.start), reply.Timestamp != 0
	pinned := w.findPinnedEntities(opIndexes, outcomes, isBounded)
	// After a silent origin the client must resend the ordered ops. A failover of the others would only delay that further.
	hasPinnedOps := !isBounded && len(pinned) > 0
	isResendDue := hasPinnedOps && age > storageapi.MaxWriteDelay && failures[0].Unknown
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	for position, failure := range outcomes {
		if failure == nil {
			continue
		}
		index := opIndexes[position]
		w.mayBeLogged[index] = w.mayBeLogged[index] || failure.Unknown
		isSafe := w.ops[index].Commutes || !pinned[w.ops[index].Fingerprint]
		isInTime := age < writeFailoverWindow && !isResendDue
		mayResend := isInTime && isSafe && w.mayOtherOriginAccept(failure.Code)
		mayBeHandover := failure.Code == api.CodeNotReady || failure.Unknown && isBounded
		switch {
		case mayResend && w.assignOp(index, parent, firstIndex, now):
		case mayResend && mayBeHandover && age < handoverWindow:
			w.deferredOps, w.retryAt = append(w.deferredOps, index), now.Add(pollInterval)
		default:
			w.recordFailure(index, failure.Code)
		}
	}
}

// mayOtherOriginAccept reports whether a failover can help an op that has failed with code.
func (w *Write) mayOtherOriginAccept(code api.Code) bool {
	hasExpired := code == api.CodeTimeout && w.batch.ExpiresAt != 0 && w.After().UnixMilli() >= w.batch.ExpiresAt
	return code.IsRetryable() && code != api.CodeResendRequired && !hasExpired
}

// findPinnedEntities returns the entities whose ordered ops must not fail over, because one has an
// unknown outcome, or because one was acknowledged after an earlier one failed. If the origin has
// bounded the timestamps, an unknown outcome pins only an entity with several ordered ops that are not all
// deduplicated: a second copy of one op could then outrank the only copy of a later one.
func (w *Write) findPinnedEntities(opIndexes []int, outcomes []*storageapi.WriteFailure, isBounded bool) map[uint64]bool {
	haveIdentities, mayReorder := map[uint64]bool{}, map[uint64]bool{}
	for _, index := range opIndexes {
		if op := &w.ops[index]; !op.Commutes {
			previous, found := haveIdentities[op.Fingerprint]
			haveIdentities[op.Fingerprint] = op.HasIdentity && (previous || !found)
			mayReorder[op.Fingerprint] = found && !haveIdentities[op.Fingerprint]
		}
	}
	pinned := map[uint64]bool{} // Has a key for each entity with a failed op.
	for position, failure := range outcomes {
		op := &w.ops[opIndexes[position]]
		if isPinned, hasFailed := pinned[op.Fingerprint]; !op.Commutes && (hasFailed || failure != nil) {
			mayApplyOutOfOrder := !isBounded || mayReorder[op.Fingerprint]
			pinsEntity := failure == nil || failure.Unknown && mayApplyOutOfOrder
			pinned[op.Fingerprint] = isPinned || pinsEntity
		}
	}
	return pinned
}

// assignOp adds an op to one of the calls from firstIndex on, and reports whether it found an origin.
func (w *Write) assignOp(opIndex, parent, firstIndex int, now time.Time) bool {
	origin := w.chooseOrigin(w.findShard(opIndex), parent, now)
	if origin != nil {
		w.addToCall(opIndex, origin, parent, firstIndex)
	}
	return origin != nil
}

// addToCall adds an op to the call to peer from firstIndex on, which it creates if there is none. The result is valid until the next addToCall.
func (w *Write) addToCall(opIndex int, peer *Peer, parent, firstIndex int) *WriteCall {
	index := firstIndex
	for index < len(w.calls) && w.calls[index].Peer != peer {
		index++
	}
	if index == len(w.calls) {
		w.calls = slices.Grow(w.calls, 1)[:index+1] // Keeps the OpIndexes memory of an earlier batch.
		w.calls[index] = WriteCall{Index: index, Peer: peer, OpIndexes: w.calls[index].OpIndexes[:0], parent: parent, isPending: true, roundTrip: peer.region.roundTrip}
		w.pendingCount++
	}
	w.calls[index].OpIndexes = append(w.calls[index].OpIndexes, opIndex)
	return &w.calls[index]
}

// chooseOrigin returns the nearest reachable replica that the op has not been sent to, preferring one that serves the
// shard. An eventual op also avoids a silent one. Breakers play no part, so immediate writes stay where the region's reads go.
func (w *Write) chooseOrigin(id shard.ID, parent int, now time.Time) (origin *Peer) {
	var lowestCost time.Duration
	for _, peer := range w.tracker.replicas[id] {
		cost := peer.region.roundTrip
		if !peer.serving.Contains(id) {
			cost += time.Hour
		}
		if w.batch.IsEventual && peer.isSilent(now, minLongSilence) {
			cost += time.Minute
		}
		isCheaper := origin == nil || cost < lowestCost
		if isCheaper && !peer.isUnreachable && !w.wasSentTo(peer, parent) {
			origin, lowestCost = peer, cost
		}
	}
	return origin
}

func (w *Write) wasSentTo(peer *Peer, index int) bool {
	for ; index >= 0; index = w.calls[index].parent {
		if w.calls[index].Peer == peer {
			return true
		}
	}
	return false
}

func (w *Write) recordFailure(opIndex int, code api.Code) {
	w.result.Failures = append(w.result.Failures, storageapi.WriteFailure{Index: opIndex, Unknown: w.mayBeLogged[opIndex], Code: code})
}

// Finish returns the result of a batch that is done.
func (w *Write) Finish() WriteResult {
	if !slices.ContainsFunc(w.result.Failures, func(failure storageapi.WriteFailure) bool { return failure.Code == api.CodeInvalidToken }) {
		w.result.Timestamp = w.After()
	}
	slices.SortFunc(w.result.Failures, func(a, b storageapi.WriteFailure) int { return cmp.Compare(a.Index, b.Index) })
	w.result.Hidden = slices.DeleteFunc(w.result.Hidden, func(op api.HiddenOp) bool { // Its fence may have failed.
		_, hasFailed := slices.BinarySearchFunc(w.result.Failures, op.Index, func(failure storageapi.WriteFailure, index int) int { return failure.Index - index })
		return hasFailed
	})
	slices.SortFunc(w.result.Hidden, func(a, b api.HiddenOp) int { return cmp.Compare(a.Index, b.Index) })
	return w.result
}
