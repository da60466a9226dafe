package router

import (
	"errors"
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/request"
)

var errInvalidRelay = errors.New("a relayed query needs a positive limit, and a viewer whose shard is among its shards")

func refuseRelay(call *transport.Request, refusal storageapi.Refusal) {
	call.Reply((&storageapi.QueryReply{Refusal: refusal}).AppendTo(nil))
}

// handleRelay answers another region's lookup as a storage node that held all of this region's shards would.
func (r *Router) handleRelay(call *transport.Request) {
	if r.Meta.Current() == nil || !r.tracker.Admission.Admit(time.Since(call.Received)) {
		refuseRelay(call, storageapi.RefusalOverloaded)
		return
	}
	go func() {
		if err := r.runRelay(call); err != nil {
			call.ReplyError(err)
		}
	}()
}

func (r *Router) runRelay(call *transport.Request) error {
	var lookup storageapi.QueryRequest
	var query request.Query
	if err := errors.Join(lookup.Decode(call.Body), query.Plan.Decode(lookup.Plan)); err != nil {
		return err
	}
	query.Viewer, query.ExcludeStale = lookup.Viewer, lookup.ExcludeStale
	shardCount := len(r.Meta.Current().Map.Shards)
	read := routing.Read{
		Shards: lookup.Scope.Shards, ShardCount: shardCount, Limit: lookup.Scope.Limit, ExcludeStale: lookup.ExcludeStale,
		IsUniform: !query.Plan.HasIDs, IsRelayed: true, Start: call.Received, Timeout: lookup.TimeLeft,
		HasViewer: true, ViewerRequired: true, ViewerShard: shard.ForEntity(lookup.Viewer.ID, shardCount),
	}
	if caps := &query.Plan.Caps; caps.IsSet() {
		read.Limit = caps.PageLimit()
	}
	if read.Limit == 0 || len(lookup.Viewer.ID) == 0 || !read.Shards.Contains(read.ViewerShard) {
		return errInvalidRelay
	}
	if time.Since(read.Start) >= read.Timeout {
		refuseRelay(call, storageapi.RefusalExpired)
		return nil
	}
	answer := answers.Get().(*Answer)
	defer answer.Release()
	answer.router, answer.mailbox.task, answer.query = r, (*eventloop.Loop)(nil).NewTask(), &query
	answer.retentionChangedAt, answer.newestRetentionChange = math.MaxInt64, 0 // The caller checks its own cutoff.
	hasProfile := answer.runProfile(&read, &query.Plan.Profile, true)
	switch answer.Result = answer.gather.Finish(time.Now()); {
	case !hasProfile:
		refuseRelay(call, storageapi.RefusalProfileNotReady)
	case answer.Refusal != nil:
		refuseRelay(call, storageapi.RefusalOverloaded)
	case answer.IsTooLarge:
		refuseRelay(call, storageapi.RefusalTooLarge)
	case answer.IsViewerMissing:
		refuseRelay(call, storageapi.RefusalExpired)
	default:
		call.Reply(answer.encodeRelayReply(&read))
	}
	return nil
}

func (a *Answer) encodeRelayReply(read *routing.Read) []byte {
	reply := storageapi.QueryReply{
		Coverage:    stream.Coverage{Serving: read.Shards.Subtract(a.Missing), Stale: a.Stale, MaxLag: a.MaxLag},
		ViewerLists: a.gather.ViewerLists(), IsViewerUnknown: !a.IsViewerFound, ExecutionTime: time.Since(read.Start),
		RetentionChangedAt: a.newestRetentionChange,
	}
	if drawn, _ := a.findLookupDraw(); drawn != nil {
		reply.Drawn = *drawn
	}
	a.gather.EncodeHits(&reply.Hits)
	for verdict := range a.readVerdicts {
		reply.Hits.Report = verdict.AppendTo(reply.Hits.Report)
	}
	a.encoded = reply.AppendTo(a.encoded[:0])
	return a.encoded
}
