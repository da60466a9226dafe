package router

import (
	"errors"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	// durabilityTimeout is how long an origin may wait for a second log. The call's own timeout is
	// longer, so that the origin's reply, which gives each op's outcome, arrives first.
	durabilityTimeout = 3 * time.Second
	writeCallTimeout  = durabilityTimeout + time.Second

	// maxWriteBytes bounds the batches in progress, each counted as its body plus batchOverheadBytes.
	maxWriteBytes      = 256 << 20
	batchOverheadBytes = 16 << 10
	maxPacingDelay     = 5 * time.Second
)

var errWriteOverload = api.Errorf(api.CodeOverloaded, "the router's queue of writes exceeds %d MiB or %v", maxWriteBytes>>20, maxPacingDelay)

// writeState is the reusable memory of one batch.
type writeState struct {
	write   routing.Write
	mailbox mailbox[writeOutcome]
	request storageapi.WriteRequest
	reply   storageapi.WriteReply
	encoded []byte
}

type writeOutcome struct {
	index int
	body  []byte
	err   error
}

var writeStates = sync.Pool{New: func() any { return new(writeState) }}

// AdmitWrite reserves room for a batch with a body of bodyBytes, and waits for its turn.
// After a success the caller must call EndWrite.
func (r *Router) AdmitWrite(bodyBytes int, caller Caller) *api.Error {
	if r.writeBytes.Add(int64(bodyBytes+batchOverheadBytes)) <= maxWriteBytes && r.passPacer(bodyBytes, caller) {
		return nil
	}
	r.EndWrite(bodyBytes)
	return errWriteOverload
}

func (r *Router) passPacer(bodyBytes int, caller Caller) (isAdmitted bool) {
	isAdmitted = r.CountWaitingWrites() == 0 && r.tracker.WritePacer.Admit(bodyBytes, time.Now()) == 0
	if !isAdmitted {
		r.waitingWriteCount.Add(1)
		defer r.waitingWriteCount.Add(-1)
		caller.Task.RunBlocking(func() { isAdmitted = r.waitForPacer(bodyBytes, caller.ReceivedAt) })
	}
	return isAdmitted
}

// CountWaitingWrites returns the number of batches that wait for their turn in AdmitWrite.
func (r *Router) CountWaitingWrites() int { return int(r.waitingWriteCount.Load()) }

// waitForPacer admits batches in the order of their arrival. It returns false from maxPacingDelay after receivedAt.
func (r *Router) waitForPacer(bodyBytes int, receivedAt time.Time) bool {
	r.pacerTurn <- struct{}{} // Every batch ahead of this one gives up earlier.
	defer func() { <-r.pacerTurn }()
	for now := time.Now(); now.Sub(receivedAt) < maxPacingDelay; now = time.Now() {
		delay := r.tracker.WritePacer.Admit(bodyBytes, now)
		if delay == 0 {
			return true
		}
		time.Sleep(delay)
	}
	return false
}

// EndWrite frees the room that AdmitWrite reserved.
func (r *Router) EndWrite(bodyBytes int) { r.writeBytes.Add(-int64(bodyBytes + batchOverheadBytes)) }

// Write sends a batch to the origins of its ops and waits for their outcomes. It sends no call
// once checkWriteCaller fails. If that happens before the first call, it returns the error.
func (r *Router) Write(batch *request.Batch, caller Caller) (routing.WriteResult, *api.Error) {
	now := time.Now()
	if err := r.checkWriteCaller(batch, caller, now); err != nil {
		return routing.WriteResult{}, err
	}
	state := writeStates.Get().(*writeState)
	defer writeStates.Put(state)
	defer state.mailbox.reset()
	state.mailbox.task = caller.Task
	state.write.Begin(r.tracker, batch, now)
	state.write.JoinRounds(r.activeWriteCount.Add(1) > 1)
	defer r.activeWriteCount.Add(-1)
	for isFirstPass := true; ; isFirstPass = false {
		calls, wakeAt, isDone := state.write.Advance(now)
		if isDone {
			break
		}
		if len(calls) > 0 && !isFirstPass && r.checkWriteCaller(batch, caller, now) != nil {
			state.write.CancelCalls(calls)
			continue
		}
		state.mailbox.expect(len(calls))
		for index := range calls {
			r.sendWrite(state, batch, &calls[index], now)
		}
		outcomes := state.mailbox.wait(wakeAt)
		now = time.Now()
		for _, outcome := range outcomes {
			state.handleOutcome(outcome, now)
		}
	}
	result := state.write.Finish()
	r.metrics.acknowledgedOps.Add(uint64(len(batch.Ops) - len(result.Failures)))
	r.metrics.failedOps.Add(uint64(len(result.Failures)))
	return result, nil
}

// checkWriteCaller is CheckCaller for a batch without an expiry. One with an expiry is ordered however late it arrives.
func (r *Router) checkWriteCaller(batch *request.Batch, caller Caller, now time.Time) *api.Error {
	if batch.ExpiresAt != 0 {
		return nil
	}
	return r.CheckCaller(caller, now)
}

// sendWrite dates the call at checkedAt, which precedes CheckCaller, so the origin refuses it after a pause in between.
func (r *Router) sendWrite(state *writeState, batch *request.Batch, call *routing.WriteCall, checkedAt time.Time) {
	state.request = storageapi.WriteRequest{TimeLeft: durabilityTimeout, IsInRound: call.IsInRound, After: state.write.After(), ExpiresAt: batch.ExpiresAt, SentAfter: batch.SentAfter, Ops: state.request.Ops[:0]}
	for _, index := range call.OpIndexes {
		state.request.Ops = append(state.request.Ops, batch.Ops[index].Payload)
	}
	state.encoded = state.request.AppendTo(state.encoded[:0])
	index, peer, generation := call.Index, call.Peer, state.mailbox.generation
	r.Transport.GoAt(checkedAt, peer.ID, transport.ClassWrite, storageapi.MethodWrite, state.encoded, writeCallTimeout, func(body []byte, err error) {
		if isDisconnect(err) {
			r.tracker.ObserveDisconnect(peer, time.Now())
		}
		state.mailbox.deliver(generation, writeOutcome{index, body, err}, true)
	})
}

func (s *writeState) handleOutcome(outcome writeOutcome, now time.Time) {
	defer transport.Release(outcome.body)
	switch {
	case errors.Is(outcome.err, transport.ErrNotSent):
		s.write.HandleFailure(outcome.index, storageapi.WriteFailure{Code: api.CodeReplicasUnavailable}, now)
	case outcome.err != nil || s.reply.Decode(outcome.body) != nil:
		s.write.HandleFailure(outcome.index, storageapi.WriteFailure{Unknown: true, Code: api.CodeOutcomeUnknown}, now)
	default:
		s.write.HandleReply(outcome.index, &s.reply, now)
	}
}
