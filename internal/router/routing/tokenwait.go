package routing

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// deferForToken schedules the ops of a call to be sent again if the origin's time has yet to reach the
// batch's token, and reports whether it did. The wait does not count toward the time for failovers.
func (w *Write) deferForToken(call *WriteCall, reply *storageapi.WriteReply, now time.Time) bool {
	if len(reply.Failures) < len(call.OpIndexes) || !reply.IsTokenPending(w.token) {
		return false
	}
	for _, failure := range reply.Failures {
		if index := call.OpIndexes[failure.Index]; failure.Code == api.CodeNotReady && now.Sub(w.receivedAt) <= hlc.MaxTokenLead {
			w.deferredOps = append(w.deferredOps, index)
		} else {
			w.recordFailure(index, failure.Code)
		}
	}
	w.start, w.retryAt = now, now.Add(pollInterval)
	return true
}
