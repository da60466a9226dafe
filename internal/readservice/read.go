package readservice

import (
	"errors"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/storageapi"
	"github.com/feeddb/feeddb/internal/stream"
	"github.com/feeddb/feeddb/internal/transport"
)

var errOverloaded = errors.New("too many reads are in progress")

// queryState is the reusable memory of one query.
type queryState struct {
	request storageapi.QueryRequest
	plan    query.Plan
	reply   storageapi.QueryReply
	encoded []byte
}

func (q *queryState) decode(body []byte) error {
	if err := q.request.Decode(body); err != nil {
		return err
	}
	return q.plan.Decode(q.request.Plan)
}

var queryStates = sync.Pool{New: func() any { return new(queryState) }}

func (s *Service) handleQuery(request *transport.Request, yield yieldFunc) {
	state := queryStates.Get().(*queryState)
	defer queryStates.Put(state)
	if err := state.decode(request.Body); err != nil {
		request.ReplyError(err)
		return
	}
	scope := &state.request.Scope
	scope.Deadline = request.Received.Add(state.request.TimeLeft)
	scope.Yield = func() {
		if !yield() {
			scope.Deadline = request.Received
		}
	}
	err := s.admitRead(request, state.request.TimeLeft)
	for err == nil {
		if err = s.runQuery(state); s.isStillServing(state.reply.Coverage.Serving) {
			break
		}
	}
	reply := &state.reply
	if err != nil {
		reply = &storageapi.QueryReply{Refusal: s.recordRefusal(err)}
	}
	state.encoded = reply.AppendTo(state.encoded[:0])
	request.Reply(state.encoded)
}

// runQuery fills state.reply from the requested shards that this node serves.
func (s *Service) runQuery(state *queryState) (err error) {
	scope, viewer, reply := &state.request.Scope, &state.request.Viewer, &state.reply
	reply.Hits.Reset()
	reply.ViewerLists = reply.ViewerLists[:0]
	requested, hasViewer, viewerShard := scope.Shards, len(viewer.ID) > 0, shard.ForEntity(viewer.ID, s.ShardCount)
	if hasViewer {
		requested.Add(viewerShard)
	}
	reply.Coverage = s.getCoverage(requested, state.request.ExcludeStale)
	if hasViewer {
		if !reply.Coverage.Serving.Contains(viewerShard) {
			reply.Coverage = stream.Coverage{}
			return nil
		}
		if reply.ViewerLists, err = s.GetStore().ReadLists(viewer.Collection, viewer.ID, viewer.Fields, reply.ViewerLists); err != nil {
			return err
		}
		scope.ViewerLists = append(scope.ViewerLists[:0], reply.ViewerLists...)
	}
	if scope.Shards = scope.Shards.Intersect(reply.Coverage.Serving); scope.Shards.IsEmpty() {
		return nil
	}
	return s.GetStore().Search(&state.plan, scope, &reply.Hits)
}

func (s *Service) handleEntity(request *transport.Request, _ yieldFunc) {
	var entity storageapi.EntityRequest
	if err := entity.Decode(request.Body); err != nil {
		request.ReplyError(err)
		return
	}
	var reply storageapi.EntityReply
	err := s.admitRead(request, entity.TimeLeft)
	if err == nil {
		reply, err = s.readEntity(&entity)
	}
	if err != nil {
		reply = storageapi.EntityReply{Refusal: s.recordRefusal(err)}
	}
	request.Reply(reply.AppendTo(nil))
}

func (s *Service) readEntity(request *storageapi.EntityRequest) (reply storageapi.EntityReply, err error) {
	reply.Coverage = s.getCoverage(shard.SetOf(shard.ForEntity(request.ID, s.ShardCount)), false)
	if reply.Coverage.Serving.IsEmpty() {
		return reply, nil
	}
	reply.FieldsJSON, reply.Found, err = s.GetStore().AppendEntity(nil, request.Collection, request.ID)
	if !s.isStillServing(reply.Coverage.Serving) {
		return storageapi.EntityReply{}, nil
	}
	return reply, err
}

// admitRead records the time that the request was queued, and fails if it has expired.
func (s *Service) admitRead(request *transport.Request, timeLeft time.Duration) error {
	delay := time.Since(request.Received)
	s.queueDelay.Observe(delay.Seconds())
	s.Replica.ReportQueryDelay(delay)
	if delay >= timeLeft {
		return query.ErrDeadlineExceeded
	}
	return nil
}

// getCoverage restricts the node's coverage to the requested shards. It is called before the
// store is read, so the state that is read is at least as current as the coverage says.
func (s *Service) getCoverage(requested shard.Set, excludeStale bool) stream.Coverage {
	coverage := s.Replica.Coverage()
	coverage.Serving = coverage.Serving.Intersect(requested)
	if excludeStale {
		coverage.Serving = coverage.Serving.Subtract(coverage.Stale)
	}
	coverage.Stale = coverage.Stale.Intersect(coverage.Serving)
	return coverage
}

// isStillServing reports whether no shard was dropped or replaced while it was being read.
func (s *Service) isStillServing(shards shard.Set) bool {
	return shards.Subtract(s.Replica.Coverage().Serving).IsEmpty()
}

// recordRefusal counts a failed read and returns its refusal.
func (s *Service) recordRefusal(err error) storageapi.Refusal {
	refusal, reason := storageapi.RefusalInternal, "internal"
	switch {
	case errors.Is(err, query.ErrDeadlineExceeded):
		refusal, reason = storageapi.RefusalExpired, "expired"
	case errors.Is(err, errOverloaded):
		refusal, reason = storageapi.RefusalOverloaded, "overloaded"
	case errors.Is(err, query.ErrProfileNotReady):
		refusal, reason = storageapi.RefusalProfileNotReady, "profile_not_ready"
	case errors.Is(err, query.ErrSchemaUnknown):
		refusal, reason = storageapi.RefusalSchemaUnknown, "schema_unknown"
	default:
		s.Logger.Error("read failed", "error", err)
	}
	s.refusals.WithLabelValues(reason).Inc()
	return refusal
}
