package storagenode

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
)

const (
	maxWaitingWrites    = 1024
	catalogPollInterval = 5 * time.Millisecond
)

// pendingWrite holds the buffers of one request of a frame.
type pendingWrite struct {
	frame   *pendingFrame
	call    *transport.Request
	request *storageapi.WriteRequest
	write   admission.Write
	limits  writeLimits
	err     error // Why the request could not be prepared.

	isWaiting bool // It has an element in Node.waitingWrites.

	// The reply to an immediate write waits for the copies of collections, until they have what was applied by appliedAt.
	collections schema.CollectionSet
	appliedAt   time.Time
	application *application // Nil unless the write depends only on the entries of one live batch.
	// mayBeUnapplied is set if some op may have entered the store in a snapshot, and so not by appliedAt through the outbox.
	mayBeUnapplied bool
}

// startWrite leads to one call of advanceFrame, after which pending.write.Reply is final.
func (n *Node) startWrite(pending *pendingWrite, request *storageapi.WriteRequest) {
	pending.call, pending.request, pending.collections, pending.application = pending.frame.call, request, schema.CollectionSet{}, nil
	pending.write.Caller, pending.limits.node, pending.err = pending, n, nil
	pending.write.Begin(&n.origin, &pending.limits, request, n.uptime.ElapsedAt(pending.call.Received))
	var catalogVersion uint64
	for _, payload := range pending.request.Ops {
		catalogVersion = max(catalogVersion, operation.CatalogVersion(payload))
	}
	switch {
	case n.options.Meta.IsUnconfirmedCopy():
		n.refuseWrite(pending, api.CodeNotReady)
	case n.hasCatalog(catalogVersion) && !pending.write.IsLate():
		n.advanceWrite(pending)
	case concurrency.TrySend(n.waitingWrites):
		pending.isWaiting = true
		go n.advanceAfterCatalog(pending, catalogVersion)
	default:
		n.refuseWrite(pending, api.CodeOverloaded)
	}
}

func (n *Node) hasCatalog(version uint64) bool {
	return n.options.Meta.Current().Catalog.Version >= version
}

func (n *Node) advanceAfterCatalog(pending *pendingWrite, catalogVersion uint64) {
	for !n.hasCatalog(catalogVersion) {
		n.options.Meta.Refresh(pending.call.From)
		if time.Since(pending.call.Received) > pending.request.TimeLeft/2 || !waitFor(n, time.After(catalogPollInterval)) {
			n.refuseWrite(pending, api.CodeNotReady)
			return
		}
	}
	n.advanceWrite(pending)
}

func (n *Node) endWait(pending *pendingWrite) {
	if pending.isWaiting {
		pending.isWaiting = false
		<-n.waitingWrites
	}
}

// advanceWrite performs the next step of a write's admission.
func (n *Node) advanceWrite(pending *pendingWrite) {
	step, err := pending.write.Advance()
	if err != nil {
		n.failAdmission(pending, err)
		return
	}
	var isQueued bool
	if step == admission.StepAwaitWrites {
		isQueued = n.queueInput(func(now time.Duration) {
			n.machine.AwaitAcknowledgedWrites(now, &pending.write.Write, pending.write.GetWaitDeadline())
		})
	} else {
		n.endWait(pending)
		if !pending.frame.IsEventual {
			pending.collections = collectCollections(pending.write.Ops)
		}
		isQueued = n.queueInput(func(now time.Duration) { n.appendWrite(now, pending) })
	}
	if !isQueued {
		n.refuseWrite(pending, api.CodeNotReady)
	}
}

func (n *Node) failAdmission(pending *pendingWrite, err error) {
	switch {
	case errors.Is(err, admission.ErrCollectionDeleted):
		// With any other retryable code, the router would try a replica that may not know of the deletion yet.
		n.options.Meta.Refresh(pending.call.From)
		n.refuseWrite(pending, api.CodeResendRequired)
	case n.store.Err() != nil:
		n.refuseWrite(pending, api.CodeNotReady)
	default:
		n.options.Logger.Warn("could not prepare a write", "router", pending.call.From, "error", err)
		pending.err = err
		n.failWrite(pending, storageapi.WriteFailure{Unknown: true, Code: api.CodeOutcomeUnknown})
	}
}

func collectCollections(ops []replication.Op) (collections schema.CollectionSet) {
	var header operation.Op
	for index := range ops {
		header.DecodeHeader(ops[index].Payload)
		collections.Add(header.Collection)
	}
	return collections
}

// appendWrite gives a prepared write to the Machine. The caller holds the mutex.
func (n *Node) appendWrite(now time.Duration, pending *pendingWrite) {
	pending.write.PushDelay = 0
	if pending.request.IsInRound {
		pending.write.PushDelay = n.getWriteRound(pending.frame.IsEventual).recordArrival(pending.call.From, now)
	}
	// The original of a duplicate may be in any batch.
	if !pending.frame.IsEventual && !slices.ContainsFunc(pending.write.Ops, func(op replication.Op) bool { return op.IsDuplicate }) {
		pending.application = n.pipelines[replication.PipelineLive].getNextApplication()
		pending.application.collections = pending.application.collections.Union(pending.collections)
	}
	n.machine.Submit(now, &pending.write.Write)
}

func (n *Node) refuseWrite(pending *pendingWrite, code api.Code) {
	n.failWrite(pending, storageapi.WriteFailure{Code: code})
}

// failWrite reports failure for every op of a write that the Machine does not have.
func (n *Node) failWrite(pending *pendingWrite, failure storageapi.WriteFailure) {
	n.endWait(pending)
	pending.application = nil
	pending.write.Fail(failure)
	n.finishWrite(pending)
}

func (n *Node) finishWrite(pending *pendingWrite) {
	if pending.write.NeedsPreparation { // That reads the disk.
		n.goroutines.Go(func() { n.advanceWrite(pending) })
		return
	}
	n.metrics.writeSeconds.Observe(time.Since(pending.call.Received).Seconds())
	opCount := pending.write.Finish()
	n.metrics.countOps(opCount, pending.write.Reply.Failures)
	if slices.ContainsFunc(pending.write.Reply.Failures, func(failure storageapi.WriteFailure) bool { return failure.Code == api.CodeNotReady }) {
		// The router may have another shard map, with no voter in reach. A refresh updates whichever is older.
		n.options.Meta.Refresh(pending.call.From)
	}
	pending.write.Reply.LayoutEpoch = n.findLayoutEpoch(pending)
	if !pending.frame.IsEventual {
		pending.appliedAt, pending.mayBeUnapplied = pending.getAppliedTime(), n.mayBeUnapplied(pending)
	}
	n.advanceFrame(pending.frame)
}

// getAppliedTime returns a time by which every acknowledged op of a finished write had been applied.
func (p *pendingWrite) getAppliedTime() time.Time {
	if p.application == nil || p.application.finishedAt.IsZero() {
		return time.Now()
	}
	return p.application.finishedAt
}
