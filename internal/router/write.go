package router

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	// maxWriteBytes bounds the batches in progress, each counted as its body plus batchOverheadBytes.
	maxWriteBytes      = 256 << 20
	batchOverheadBytes = 16 << 10
	maxPacingDelay     = 5 * time.Second
	// A batch stops waiting for the pacer minTimeToExpiry before its expiry. Behind a long queue every
	// batch would otherwise use its share of the rate only to be refused by its origins.
	minTimeToExpiry = 200 * time.Millisecond
)

var errWriteOverload = api.Errorf(api.CodeOverloaded, "the router's queue of writes exceeds %d MiB, %v or the time until this one's expiry", maxWriteBytes>>20, maxPacingDelay)

// writeState is the reusable memory of one batch.
type writeState struct {
	write   routing.Write
	mailbox mailbox[routing.WriteOutcome]
}

// writeOwner implements routing.WriteOwner for one batch. A frame can refer to it after the batch has ended.
type writeOwner struct {
	router     *Router
	caller     Caller
	hasExpiry  bool
	mailbox    *mailbox[routing.WriteOutcome]
	generation uint64

	// The result of the last IsAbandoned, which the frames of one round share. They are guarded by mailbox.mutex.
	checkedAt   time.Time
	isAbandoned bool
}

// checkCaller is CheckCaller for a batch without an expiry. One with an expiry is ordered however late it arrives.
func (o *writeOwner) checkCaller(now time.Time) *api.Error {
	if o.hasExpiry {
		return nil
	}
	return o.router.CheckCaller(o.caller, now)
}

func (o *writeOwner) IsAbandoned(now time.Time) bool {
	if o.hasExpiry {
		return false
	}
	o.mailbox.mutex.Lock() // The batch cannot end, and so its socket is not closed, until the check is over.
	defer o.mailbox.mutex.Unlock()
	if !now.Equal(o.checkedAt) {
		o.checkedAt, o.isAbandoned = now, o.generation != o.mailbox.generation || o.checkCaller(now) != nil
	}
	return o.isAbandoned
}

func (o *writeOwner) DeliverOutcome(outcome routing.WriteOutcome) {
	o.mailbox.deliver(o.generation, outcome, outcome.HasFailure())
}

var writeStates = sync.Pool{New: func() any { return new(writeState) }}

// AdmitWrite reserves room for a batch with a body of bodyBytes, and waits for its turn. expiresAt is
// its request.Batch.ExpiresAt. After a success the caller must call EndWrite.
func (r *Router) AdmitWrite(bodyBytes int, expiresAt int64, caller Caller) *api.Error {
	if r.writeBytes.Add(int64(bodyBytes+batchOverheadBytes)) <= maxWriteBytes && r.passPacer(bodyBytes, expiresAt, caller) {
		return nil
	}
	r.EndWrite(bodyBytes)
	return errWriteOverload
}

func (r *Router) passPacer(bodyBytes int, expiresAt int64, caller Caller) (isAdmitted bool) {
	pacer := &r.tracker.WritePacer
	isAdmitted = pacer.AdmitSmallWrite(bodyBytes) || r.CountWaitingWrites() == 0 && pacer.Admit(bodyBytes, time.Now()) == 0
	if !isAdmitted {
		r.waitingWriteCount.Add(1)
		defer r.waitingWriteCount.Add(-1)
		deadline := computePacingDeadline(caller.ReceivedAt, expiresAt, time.Now(), r.GetClusterTime())
		caller.Task.RunBlocking(func() { isAdmitted = r.waitForPacer(bodyBytes, deadline) })
	}
	return isAdmitted
}

// computePacingDeadline returns when a batch stops waiting for the pacer. clusterTime is the cluster's time at now.
func computePacingDeadline(receivedAt time.Time, expiresAt int64, now, clusterTime time.Time) time.Time {
	timeLeft := receivedAt.Add(maxPacingDelay).Sub(now)
	if millisToExpiry := expiresAt - clusterTime.UnixMilli(); expiresAt != 0 && millisToExpiry < (timeLeft+minTimeToExpiry).Milliseconds() {
		timeLeft = time.Duration(max(millisToExpiry, 0))*time.Millisecond - minTimeToExpiry
	}
	return now.Add(timeLeft)
}

// CountWaitingWrites returns the number of batches that wait for their turn in AdmitWrite.
func (r *Router) CountWaitingWrites() int { return int(r.waitingWriteCount.Load()) }

// waitForPacer admits batches in the order of their arrival. It returns false from deadline on.
func (r *Router) waitForPacer(bodyBytes int, deadline time.Time) bool {
	r.pacerTurn <- struct{}{} // Every batch ahead of this one gives up within maxPacingDelay of its earlier arrival.
	defer func() { <-r.pacerTurn }()
	for now := time.Now(); now.Before(deadline); now = time.Now() {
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

// Write sends a batch to the origins of its ops and waits for their outcomes. It sends no call once the
// client may have given up on a batch without an expiry. If that is so from the start, it returns the error.
func (r *Router) Write(batch *request.Batch, caller Caller) (routing.WriteResult, *api.Error) {
	now, state := time.Now(), writeStates.Get().(*writeState)
	defer writeStates.Put(state)
	defer state.mailbox.reset()
	state.mailbox.task = caller.Task
	owner := &writeOwner{router: r, caller: caller, hasExpiry: batch.ExpiresAt != 0, mailbox: &state.mailbox, generation: state.mailbox.generation}
	if err := owner.checkCaller(now); err != nil {
		return routing.WriteResult{}, err
	}
	batch.IsEventual = batch.IsEventual && r.acceptsWriteFrames()
	activeCount := &r.immediateWriteCount
	if batch.IsEventual {
		activeCount = &r.eventualWriteCount
	}
	state.write.Begin(r.tracker, batch, now)
	if !r.acceptsWriteFrames() {
		state.write.AllowOldNodes()
	}
	state.write.JoinRounds(activeCount.Add(1) > 1)
	defer activeCount.Add(-1)
	for isFirstPass := true; ; isFirstPass = false {
		calls, wakeAt, isDone := state.write.Advance(now) // now precedes checkCaller, so the origin refuses a call after a pause in between.
		if isDone {
			break
		}
		if len(calls) > 0 && !isFirstPass && owner.checkCaller(now) != nil {
			state.write.CancelCalls(calls)
			continue
		}
		state.mailbox.expect(len(calls))
		r.startCalls(&state.write, calls, owner)
		outcomes := state.mailbox.wait(wakeAt)
		now = time.Now()
		for index := range outcomes {
			state.write.HandleOutcome(&outcomes[index], now)
		}
		if source, found := state.write.FindNewerMapSource(); found {
			r.Meta.Refresh(source)
		}
	}
	result := state.write.Finish()
	r.metrics.acknowledgedOps.Add(uint64(len(batch.Ops) - len(result.Failures)))
	r.metrics.failedOps.Add(uint64(len(result.Failures)))
	return result, nil
}

func (r *Router) startCalls(write *routing.Write, calls []routing.WriteCall, owner routing.WriteOwner) {
	if len(calls) > 0 && calls[0].IsInRound {
		r.holdCalls(write, calls, owner)
		return
	}
	for index := range calls {
		r.sendFrame(routing.NewWriteFrame(write, &calls[index], owner))
	}
}
