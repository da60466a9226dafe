package storagenode

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// maxLateOpSearchTime bounds the disk reads for the late ops of one write, which must still be stamped within MaxWriteDelay.
const maxLateOpSearchTime = storageapi.MaxWriteDelay / 4

// admission removes from one write the ops that exceed a limit of an entity or of a replica's resources, or that must be sent again.
type admission struct {
	assessment store.Assessment
	refusals   []storageapi.WriteFailure
	// requestIndexes holds the index that each admitted op had in the request, if refusals is not empty.
	requestIndexes []int
}

// admitWrite submits those ops of a write that are within the limits.
func (n *Node) admitWrite(pending *pendingWrite) {
	isBehind := pending.request.SentAfter != 0 && !n.waitForAcknowledgedWrites(pending)
	pending.request.Ops = pending.admission.admitOps(n, pending.request, isBehind)
	n.submitWrite(pending)
}

// admitOps returns the admitted ops, in the memory of request.Ops. completeReply must follow.
func (a *admission) admitOps(n *Node, request *storageapi.WriteRequest, isBehind bool) [][]byte {
	payloads, shortages := request.Ops, n.capacity.listShortages()
	n.store.AssessOps(&a.assessment, payloads, len(shortages) > 0 || request.SentAfter != 0)
	if len(a.assessment.Impacts) == 0 {
		return payloads
	}
	admitted, deadline := payloads[:0], time.Now().Add(maxLateOpSearchTime)
	var order refusalOrder
	for index, impact := range a.assessment.Impacts {
		code := n.capacity.checkImpact(impact, shortages)
		if code == "" && request.SentAfter != 0 && n.store.NeedsResend(payloads[index], request.SentAfter, deadline, isBehind || n.freshness.Load().Disconnected.Contains(impact.Shard)) {
			code = api.CodeResendRequired
		}
		ownCode := code
		if code = order.recordOp(payloads[index], ownCode); code == api.CodeResendRequired && ownCode == "" {
			n.store.RecordResendRequest(payloads[index])
		}
		if code != "" {
			a.refusals = append(a.refusals, storageapi.WriteFailure{Index: index, Code: code})
		} else {
			admitted, a.requestIndexes = append(admitted, payloads[index]), append(a.requestIndexes, index)
		}
	}
	return admitted
}

// checkImpact returns the code that refuses an op, or "".
func (c *capacity) checkImpact(impact store.Impact, shortages []shortage) api.Code {
	if impact.ExceedsLimit {
		return api.CodeLimitExceeded
	}
	if impact.ExceedsStoredSize {
		return api.CodeOverloaded
	}
	for index := range shortages {
		if current := &shortages[index]; current.refusesImpact(impact) && current.shards.Contains(impact.Shard) {
			return current.Code
		}
	}
	if impact.IndexBytes > 0 && !c.reserveMemory(int64(impact.IndexBytes), int64(impact.BuildBytes)) {
		return api.CodeMemoryFull
	}
	return ""
}

// completeReply turns the reply for the admitted ops into one for the whole request, and resets the admission.
func (a *admission) completeReply(n *Node, reply *storageapi.WriteReply) (refusedCount int) {
	n.store.ReleaseAssessment(&a.assessment)
	refusedCount = len(a.refusals)
	if refusedCount > 0 {
		for position := range reply.Failures {
			reply.Failures[position].Index = a.requestIndexes[reply.Failures[position].Index]
		}
		for position := range reply.Hidden {
			reply.Hidden[position].Index = a.requestIndexes[reply.Hidden[position].Index]
		}
		reply.Failures = append(reply.Failures, a.refusals...)
	}
	a.refusals, a.requestIndexes = a.refusals[:0], a.requestIndexes[:0]
	return refusedCount
}
