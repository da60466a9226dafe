package httpapi

import (
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

var errScatterOverload = api.Errorf(api.CodeOverloaded, "the region has more queries in progress that need every storage node than it can answer in time")

// queryRun is a query between its request and its response. It refers to no part of the request but the body.
type queryRun struct {
	parser      request.QueryParser
	query       *request.Query
	answer      *router.Answer
	shardCount  int
	receivedAt  time.Time
	socketDelay time.Duration
	releaseBulk func()
	isPoolable  bool
	// revealsDeleted is set if the query asks why ids are omitted, and has the write token.
	revealsDeleted bool
}

var queryRuns = sync.Pool{New: func() any { return new(queryRun) }}

func (s *Server) handleQuery(e exchange) *api.Error {
	run, c := queryRuns.Get().(*queryRun), e.getConnection()
	if err := s.beginQuery(e, run); err != nil {
		e.reportSocketDelay(run.socketDelay, false)
		run.release()
		return err
	}
	for wakeAt, isDone := run.answer.Resume(); !isDone; wakeAt, isDone = run.answer.Resume() {
		if c.maySuspend {
			c.suspendQuery(e, run, wakeAt)
			return nil
		}
		c.task.Wait(wakeAt)
	}
	return run.writeAnswer(e)
}

func (s *Server) beginQuery(e exchange, run *queryRun) *api.Error {
	caller := e.getCaller()
	run.receivedAt, run.socketDelay, run.isPoolable = caller.ReceivedAt, e.Time().Sub(caller.ReceivedAt), len(e.PostBody()) <= maxPooledBodyBytes
	if err := e.admitRead(caller); err != nil {
		return err
	}
	parser := &run.parser
	parser.Clock = s.Router
	query, err := parser.Parse(e.PostBody(), e.state.Catalog, len(e.state.Map.Shards))
	if err != nil {
		return err
	}
	if err := s.admitDeletedRead(e, query.Plan.IncludesDeleted); err != nil {
		return err
	}
	run.revealsDeleted = query.Plan.Diagnosis.IsSet && s.admitDeletedRead(e, true) == nil
	retention := e.state.Catalog.Collection(query.Plan.Collection).Retention
	s.hideExpired(&query.Plan, retention)
	query.RetentionChangedAt = retention.GetChangedAt()
	if len(query.TargetID) > 0 {
		if err := s.readTarget(e, query, caller); err != nil {
			return err
		}
	}
	run.releaseBulk, err = s.Router.AdmitBulkQuery(query, caller)
	if err == nil {
		run.query, run.answer, run.shardCount = query, s.Router.BeginQuery(query, caller), len(e.state.Map.Shards)
	}
	return err
}

func (run *queryRun) release() {
	if run.answer != nil {
		run.answer.Release()
		run.releaseBulk()
	}
	if run.isPoolable {
		run.answer, run.releaseBulk = nil, nil
		queryRuns.Put(run)
	}
}

// writeAnswer sets the response of a query that is done, and releases run.
func (run *queryRun) writeAnswer(e exchange) (err *api.Error) {
	defer run.release()
	parser, query, answer := &run.parser, run.query, run.answer
	e.reportSocketDelay(run.socketDelay, query.Explain)
	if err := e.adoptAnswer(answer); err != nil {
		return err
	}
	if answer.IsRefused {
		return errScatterOverload
	}
	if answer.IsTooLarge {
		return api.Errorf(api.CodeLimitExceeded, `the hits exceed the limit of %d MiB for one answer; lower "limit" or a rerank's "candidates", or name fewer "fields"`, api.MaxAnswerBytes>>20)
	}
	if answer.IsViewerMissing && query.ViewerRequired {
		err = api.Errorf(api.CodeShardMissing, "shard %d, which holds the required viewer %q, is missing",
			shard.ForEntity(query.Viewer.ID, run.shardCount), query.Viewer.ID)
	} else if answer.IsTargetMissing() {
		err = newMissingTargetError(query, run.shardCount)
	}
	body := beginObject(e.RequestCtx, err)
	if err == nil {
		body = append(closeList(e.appendHits(append(body, `"hits":[`...), answer.Result), ']'), ',')
	}
	if err == nil && query.HasCursor {
		body = append(parser.AppendNextCursor(append(body, `"next_cursor":"`...), answer.Hits, answer.DiscardedHits), `",`...)
	}
	if err == nil && len(query.Viewer.ID) > 0 {
		body = append(strconv.AppendBool(append(body, `"viewer_found":`...), answer.IsViewerFound), ',')
	}
	if err == nil && query.Plan.Similarity.IsSet() {
		body = appendSimilarityMembers(body, answer)
	}
	if err == nil && query.Count {
		body = append(appendJSON(append(body, `"count":`...), answer.Count), ',')
	}
	if err == nil && query.Plan.Diagnosis.IsSet {
		body = append(run.appendOmissions(e, append(body, `"omitted":`...)), ',')
	}
	if query.Explain {
		body = append(appendJSON(append(body, `"explain":`...), answer.TraceCalls()), ',')
	}
	body = append(strconv.AppendBool(append(body, `"viewer_missing":`...), answer.IsViewerMissing), ',')
	writeBody(e.RequestCtx, err, endWithCoverage(body, answer.Result, run.receivedAt))
	return nil
}

// appendOmissions leaves the event loop for many ids.
func (run *queryRun) appendOmissions(e exchange, body []byte) []byte {
	render := func() { body = appendJSON(body, run.answer.ListOmissions(run.revealsDeleted)) }
	if len(run.query.DiagnosedIDs) > api.MaxLimit {
		e.getConnection().task.RunBlocking(render)
	} else {
		render()
	}
	return body
}

// reportSocketDelay tells the client how long its request waited before the router read it, if that is long or isRequested is set.
func (e exchange) reportSocketDelay(delay time.Duration, isRequested bool) {
	if delay < time.Millisecond && !isRequested {
		return
	}
	value := append(make([]byte, 0, 32), "socket;dur="...)
	e.Response.Header.SetBytesV("Server-Timing", schema.AppendJSONNumber(value, routing.ToMilliseconds(delay)))
}

// adoptAnswer keeps the memory of answer reserved until the response is written, and returns its refusal.
func (e exchange) adoptAnswer(answer *router.Answer) *api.Error {
	c := e.getConnection()
	if reservation := answer.TakeReservation(); reservation != (memorybudget.Reservation{}) {
		c.answer = &answerMemory{Reservation: reservation, connection: c}
		c.server.answers.Store(c.answer, nil)
		e.SetUserValue("answer", c.answer)
	}
	if answer.Refusal != nil && answer.Refusal.Code == api.CodeOverloaded {
		c.server.evictStalledAnswers(answerStallTimeout)
	}
	return answer.Refusal
}

// appendHits appends each hit and a comma.
func (e exchange) appendHits(body []byte, result *routing.Result) []byte {
	for index, hit := range result.Hits {
		if len(body)+len(hit.JSON) > maxInlineResponseBytes {
			large := body
			e.getConnection().task.RunBlocking(func() { large = appendLargeHits(large, result.Hits[index:]) })
			return large
		}
		body = append(append(body, hit.JSON...), ',')
	}
	return body
}

func appendLargeHits(body []byte, hits []query.Hit) []byte {
	sizeBytes := maxInlineResponseBytes // Room for the rest of the answer.
	for _, hit := range hits {
		sizeBytes += len(hit.JSON) + 1
	}
	body = codec.Grow(body, sizeBytes)
	var yielder concurrency.Yielder
	for _, hit := range hits {
		body = append(codec.AppendRaw(body, hit.JSON), ',')
		yielder.Advance(len(hit.JSON) / 8)
	}
	return body
}

func (s *Server) handleEntity(e exchange) *api.Error {
	collection, err := e.findCollection()
	if err != nil {
		return err
	}
	id, deadline, err := e.parseEntityRead()
	if err != nil {
		return err
	}
	read, err := s.describeEntityRead(e, collection, id)
	if err != nil {
		return err
	}
	caller := e.getCaller()
	if err := e.admitRead(caller); err != nil {
		return err
	}
	answer := s.Router.ReadEntity(read, collection.Retention, deadline, caller)
	defer answer.Release()
	if err := e.adoptAnswer(answer); err != nil {
		return err
	}
	entityShard := shard.ForEntity(id, len(e.state.Map.Shards))
	if !answer.Missing.IsEmpty() {
		err = api.Errorf(api.CodeShardMissing, "shard %d, which holds entity %q, is missing", entityShard, id)
	} else if len(answer.Hits) == 0 {
		err = api.Errorf(api.CodeEntityNotFound, "collection %q has no visible entity with id %q", collection.Name, id)
	}
	body := schema.AppendJSONString(append(beginObject(e.RequestCtx, err), `"id":`...), id)
	body = append(strconv.AppendInt(append(body, `,"shard":`...), int64(entityShard), 10), ',')
	if err == nil {
		body = e.appendHits(append(body, `"fields":`...), answer.Result)
	}
	writeBody(e.RequestCtx, err, endWithCoverage(body, answer.Result, caller.ReceivedAt))
	return nil
}

func (e exchange) parseEntityRead() (id []byte, deadline time.Duration, err *api.Error) {
	switch id = []byte(e.variables[1]); {
	case len(id) > api.MaxIDBytes:
		return nil, 0, api.Errorf(api.CodeLimitExceeded, "id %.80q has %d bytes; the limit is %d", id, len(id), api.MaxIDBytes)
	case !utf8.Valid(id):
		return nil, 0, api.Errorf(api.CodeInvalidValue, "id %q is not valid UTF-8", id)
	}
	deadlineMS, err := e.readIntegerParameter("deadline_ms", 1, uint64(api.MaxDeadline.Milliseconds()))
	if deadlineMS == nil {
		return id, api.DefaultDeadline, err
	}
	return id, time.Duration(*deadlineMS) * time.Millisecond, nil
}
