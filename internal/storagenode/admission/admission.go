// Package admission takes a router's write from its arrival at its origin to the replication.Machine, and builds the reply.
// It does no I/O of its own and never waits, so storagenode and the simulation drive the same code.
package admission

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A late write must still be stamped within storageapi.MaxWriteDelay. Its wait and its disk reads share that time.
const (
	maxLateOpSearchTime = storageapi.MaxWriteDelay / 4
	maxLateOpWait       = storageapi.MaxWriteDelay - maxLateOpSearchTime
)

// Store is the merged state of the origin's shards. store.Store documents the methods.
type Store interface {
	FindIdentities([]identity.Lookup) error
	ReadCounters(collection schema.CollectionID, id []byte, lookups []identity.Lookup) (crdt.Counters, error)
	GetLifecycle(id shard.ID, key []byte) operation.Lifecycle
	NeedsResend(payload []byte, sentAfter hlc.Timestamp, deadline time.Time, isDisconnected bool) bool
	RecordResendRequest(payload []byte)
}

// Origin is the node that admits writes.
type Origin struct {
	Store        Store
	ShardCount   int
	GetCatalog   func() *schema.Catalog
	GetFreshness func() *replication.Freshness // Returns the last one that the Machine has published.
	Now          func() time.Time              // The clock of the deadline of Store.NeedsResend.
}

// Limits checks the ops of one write against the size of an entity and the resources of the replicas.
type Limits interface {
	// AssessOps may return false, unless isExhaustive is set, if no op needs CheckOp.
	AssessOps(payloads [][]byte, isExhaustive bool) (isExamined bool)
	// CheckOp returns the code that refuses an op, or "". It is called once for each op, in order.
	CheckOp(index int) api.Code
	// Release ends the reservations of AssessOps, if there are any, once the ops are applied or refused.
	Release()
}

// Step is what the driver does next with a Write.
type Step uint8

const (
	// StepAwaitWrites is a call of Machine.AwaitAcknowledgedWrites with GetWaitDeadline.
	StepAwaitWrites Step = iota + 1
	// StepSubmit is a call of Machine.Submit.
	StepSubmit
)

// Write is one request of a router at its origin. It may be reused after Finish.
//
// A logged op reaches every replica and cannot be withdrawn, and the Machine does not read the store. So whatever could
// refuse an op, or depends on the stored data, is decided here first:
//
//	Begin ─┬────────────────────┬─► select ─► prepare ─► StepSubmit ─┬─► Finish
//	       └─► StepAwaitWrites ─┘                ▲                   │
//	           if the write is late              └───────────────────┘ if a counter set has waited for increments
//
//	late      Its client may have abandoned it, and written something newer through another region. That must be here first.
//	select    Refuses the ops that exceed Limits or would overwrite such a write, and those that their resend could undo.
//	prepare   Validates the other ops, finds the duplicates, and turns the total of a counter set into an initial value.
//
// The driver calls Advance after Begin, and whenever the Machine returns the write with NeedsPreparation.
type Write struct {
	replication.Write

	origin   *Origin
	limits   Limits
	request  *storageapi.WriteRequest
	lastStep Step // 0 before the first.

	refusals []storageapi.WriteFailure
	// requestIndexes holds the index that each selected op had in the request, if refusals is not empty.
	requestIndexes []int
}

// Begin starts the admission of request, whose Ops it overwrites. sentAt is as in replication.Write.
func (w *Write) Begin(origin *Origin, limits Limits, request *storageapi.WriteRequest, sentAt time.Duration) {
	w.origin, w.limits, w.request, w.lastStep = origin, limits, request, 0
	w.SentAt, w.NeedsPreparation = sentAt, false
	w.refusals, w.requestIndexes = w.refusals[:0], w.requestIndexes[:0]
}

// IsLate reports whether the client may have abandoned the write. Advance then reads the disk.
func (w *Write) IsLate() bool { return w.request.SentAfter != 0 }

// GetWaitDeadline returns the end of StepAwaitWrites, on the clock of SentAt.
func (w *Write) GetWaitDeadline() time.Duration { return w.SentAt + maxLateOpWait }

// Advance returns the next step. After an error the driver calls Fail.
func (w *Write) Advance() (Step, error) {
	switch {
	case w.lastStep == 0 && w.IsLate():
		w.lastStep = StepAwaitWrites
		return w.lastStep, w.prepareOps()
	case w.lastStep == 0:
		w.selectOps(false)
	case w.lastStep == StepAwaitWrites:
		w.NeedsPreparation = w.HasPassedBarriers() // After a timeout, a counter set waits again.
		w.selectOps(!w.HasPassedBarriers())
	}
	w.lastStep = StepSubmit
	if err := w.prepareOps(); err != nil {
		return w.lastStep, err
	}
	w.Reply.Hidden = appendHiddenOps(w.Reply.Hidden[:0], w.Ops, w.origin.Store)
	return w.lastStep, nil
}

// selectOps moves the refused ops from the request to refusals. isBehind means that acknowledged writes may be missing.
func (w *Write) selectOps(isBehind bool) {
	payloads := w.request.Ops
	if !w.limits.AssessOps(payloads, w.IsLate()) {
		return
	}
	selected, deadline := payloads[:0], w.origin.Now().Add(maxLateOpSearchTime)
	var order refusalOrder
	for index, payload := range payloads {
		ownCode := w.limits.CheckOp(index)
		if ownCode == "" && w.IsLate() && w.needsResend(index, deadline, isBehind) {
			ownCode = api.CodeResendRequired
		}
		code := order.recordOp(payload, ownCode)
		if code == api.CodeResendRequired && ownCode == "" {
			w.origin.Store.RecordResendRequest(payload)
		}
		if code != "" {
			w.refusals = append(w.refusals, storageapi.WriteFailure{Index: index, Code: code})
		} else {
			selected, w.requestIndexes = append(selected, payload), append(w.requestIndexes, index)
		}
	}
	w.request.Ops = selected
}

// needsResend examines an op of a late write, whose Ops are still indexed like the request.
func (w *Write) needsResend(index int, deadline time.Time, isBehind bool) bool {
	isDisconnected := isBehind || w.origin.GetFreshness().Disconnected.Contains(w.Ops[index].Shard)
	return w.origin.Store.NeedsResend(w.request.Ops[index], w.request.SentAfter, deadline, isDisconnected)
}

// Fail reports failure for every selected op of a write that the Machine does not have. Finish follows.
func (w *Write) Fail(failure storageapi.WriteFailure) {
	w.NeedsPreparation, w.Reply = false, storageapi.WriteReply{Failures: w.Reply.Failures[:0]}
	for failure.Index = range w.request.Ops {
		w.Reply.Failures = append(w.Reply.Failures, failure)
	}
}

// Finish turns Reply, which is for the selected ops, into the one for the whole request. It returns the number of the request's ops.
func (w *Write) Finish() (opCount int) {
	w.limits.Release()
	if reply := &w.Reply; len(w.refusals) > 0 {
		for position := range reply.Failures {
			reply.Failures[position].Index = w.requestIndexes[reply.Failures[position].Index]
		}
		for position := range reply.Hidden {
			reply.Hidden[position].Index = w.requestIndexes[reply.Hidden[position].Index]
		}
		reply.Failures = append(reply.Failures, w.refusals...)
	}
	return len(w.request.Ops) + len(w.refusals)
}
