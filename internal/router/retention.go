package router

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// checkRetention fetches the catalog from a node that knows a newer retention than the read's cutoff reflects.
func (a *Answer) checkRetention(call *readCall) {
	a.newestRetentionChange = max(a.newestRetentionChange, call.reply.RetentionChangedAt)
	if call.reply.RetentionChangedAt > a.retentionChangedAt {
		a.router.Meta.Refresh(call.Peer.ID)
		markOutdatedReply(&call.reply, a.router.GetClusterTime(), a.gather.ExcludeStale)
	}
}

// markOutdatedReply makes the shards of a reply to an outdated cutoff stale, unless the previous retention still applies at now.
func markOutdatedReply(reply *storageapi.QueryReply, now time.Time, excludeStale bool) {
	age := now.Sub(time.UnixMicro(reply.RetentionChangedAt))
	if age <= schema.RetentionChangeDelay {
		return
	}
	coverage := &reply.Coverage
	coverage.Stale, coverage.MaxLag = coverage.Serving, max(coverage.MaxLag, age, stream.StaleAfter+time.Millisecond)
	if excludeStale {
		reply.Hits = query.Hits{}
	}
	reply.Drawn = storageapi.DrawnHits{} // The draws of other stages report the outdated cutoff themselves.
}
