package readservice

import (
	"errors"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// maxListLoads bounds the goroutines that have left a connection to wait for the disk.
const maxListLoads = 256

const maxPooledHitsBytes = 1 << 20

var (
	errOverloaded = errors.New("too many reads are in progress")
	errInProgress = errors.New("the hedged query is still running")
)

// readState is the reusable memory of one query or entity read.
type readState struct {
	request storageapi.QueryRequest
	plan    query.Plan
	reply   storageapi.QueryReply
	buffer  []byte
	isLong  bool // The search has yielded, or has waited for memory.

	drawPlan query.Plan

	requestedShards shard.Set // runQuery narrows those of request.

	reservation memorybudget.Reservation
	neededBytes int // Of the last reservation that failed.

	// The query in progress. The functions of request.Scope and beforeListLoad refer to these, so that a call allocates no closure.
	service        *Service
	call           call
	yield          yieldFunc
	yieldTime      time.Duration
	beforeListLoad func()
	isLoadingLists bool
}

func newReadState() any {
	r := new(readState)
	r.request.Scope.Yield, r.beforeListLoad = r.yieldSearch, r.beginListLoad
	r.request.Scope.ReserveBytes = func(sizeBytes int) error { return r.service.reserveReply(r, sizeBytes) }
	return r
}

func (r *readState) yieldSearch() {
	if !r.isLong {
		r.isLong = true
		r.service.longQueries.Store(r.request.QueryID, nil)
	}
	start := time.Now()
	if !r.yield() {
		r.request.Scope.Deadline = r.call.request.Received
	}
	r.yieldTime += time.Since(start)
}

// beginListLoad gives up the connection's reader before the disk is read.
func (r *readState) beginListLoad() {
	r.isLoadingLists = true
	if r.service.listLoadCount.Add(1) <= maxListLoads {
		r.call.releaseCaller()
	}
}

func (r *readState) decodeQuery(c *call) (err error) {
	if c.frame == nil {
		err = r.request.Decode(c.request.Body)
	} else {
		framed := &c.frame.Queries[c.queryIndex]
		err = r.request.Decode(framed.Request)
		c.frame.CompleteRequest(&r.request, framed)
	}
	if err != nil {
		return err
	}
	return r.plan.Decode(r.request.Plan)
}

func (r *readState) resetReply() {
	r.reply.Hits.Reset()
	r.reply.Drawn.Hits.Reset()
	r.reply = storageapi.QueryReply{Hits: r.reply.Hits, Drawn: storageapi.DrawnHits{Hits: r.reply.Drawn.Hits}, ViewerLists: r.reply.ViewerLists[:0]}
}

var readStates = sync.Pool{New: newReadState}

func (r *readState) release() {
	r.service, r.call, r.yield, r.yieldTime = nil, call{}, nil, 0
	readStates.Put(r)
}

func (s *Service) handleQuery(c call, yield yieldFunc) {
	request := c.request
	state := readStates.Get().(*readState)
	defer state.release()
	if err := state.decodeQuery(&c); err != nil && c.frame != nil { // An error would fail the frame's other queries too.
		c.sendReply(&storageapi.QueryReply{Refusal: s.recordRefusal(err)}, nil)
		return
	} else if err != nil {
		request.ReplyError(err)
		return
	}
	scope := &state.request.Scope
	scope.Deadline, scope.MaxBytes = request.Received.Add(state.request.TimeLeft), api.MaxAnswerBytes
	state.isLong, state.requestedShards = !c.startedAt.IsZero(), scope.Shards
	state.service, state.call, state.yield = s, c, yield
	if !s.serveRead(&c, state, state.request.TimeLeft, scope.Shards, func() error { return s.runQuery(state) }) {
		s.longQueries.Store(state.request.QueryID, nil)
		go s.resumeWithMemory(s.reads, c, state.neededBytes, state.request.TimeLeft)
	} else if state.isLong {
		s.longQueries.Delete(state.request.QueryID)
	}
}

// runQuery fills state.reply from the shards that its coverage allows.
func (s *Service) runQuery(state *readState) error {
	if state.request.IsHedge && !state.isLong {
		if _, isRunning := s.longQueries.Load(state.request.QueryID); isRunning {
			return errInProgress
		}
	}
	scope, viewer, reply := &state.request.Scope, &state.request.Viewer, &state.reply
	catalog := s.GetStore().Catalog()
	if catalog.HasOtherCollection(state.plan.Collection, state.plan.ClearedVersion) ||
		len(viewer.ID) > 0 && catalog.HasOtherCollection(viewer.Collection, state.plan.ViewerClearedVersion) {
		return query.ErrSchemaUnknown
	}
	reply.RetentionChangedAt = getRetentionChangedAt(catalog, state.plan.Collection)
	if !state.plan.HasIDs && isSparse(reply.Coverage.Serving, state.requestedShards) {
		defer s.sparseSearchCount.Add(-1)
		if int(s.sparseSearchCount.Add(1)) > s.maxSparseSearches {
			reply.Coverage = stream.Coverage{}
			return nil
		}
	}
	scope.Shards = storageapi.SelectReadable(&reply.Coverage, state.request.ExcludeStale)
	if len(viewer.ID) > 0 {
		if !scope.Shards.Contains(shard.ForEntity(viewer.ID, s.ShardCount)) {
			return nil
		}
		if err := s.readLists(state, s.GetStore()); err != nil {
			return err
		}
		scope.ViewerLists = append(scope.ViewerLists[:0], reply.ViewerLists...)
		if state.plan.Draw.Count > 0 {
			s.drawForViewer(state)
		}
	}
	if scope.Shards.IsEmpty() || len(viewer.ID) > 0 && scope.Limit == 0 {
		return nil
	}
	return s.GetStore().Search(&state.plan, scope, &reply.Hits)
}

func getRetentionChangedAt(catalog *schema.Catalog, id schema.CollectionID) int64 {
	if collection := catalog.Collection(id); collection != nil {
		return collection.Retention.GetChangedAt()
	}
	return 0
}

// isSparse reports whether the node is catching up on at least half of the requested shards. A search of the others passes over
// much of the index, so only half of the cores may run one. More would stop the catch-up, and so stay expensive.
func isSparse(serving, requested shard.Set) bool {
	return serving != requested && 2*serving.Len() <= requested.Len()
}

func (s *Service) readLists(state *readState, source Store) (err error) {
	viewer := &state.request.Viewer
	state.reply.ViewerLists, err = source.ReadLists(viewer.Collection, viewer.ID, viewer.Fields, state.reply.ViewerLists, state.beforeListLoad)
	if state.isLoadingLists {
		state.isLoadingLists = false
		s.listLoadCount.Add(-1)
	}
	if errors.Is(err, query.ErrViewerNotFound) {
		state.reply.IsViewerUnknown = true
		return nil
	}
	return err
}

func (s *Service) handleEntity(c call, yield yieldFunc) {
	request := c.request
	var entity storageapi.EntityRequest
	if err := entity.Decode(request.Body); err != nil {
		request.ReplyError(err)
		return
	}
	state := readStates.Get().(*readState)
	defer state.release()
	entity.ReserveBytes = func(sizeBytes int) error { return s.reserveReply(state, sizeBytes) }
	isAnswered := s.serveRead(&c, state, entity.TimeLeft, shard.SetOf(shard.ForEntity(entity.ID, s.ShardCount)), func() error {
		if s.GetStore().Catalog().HasOtherCollection(entity.Collection, entity.ClearedVersion) {
			return query.ErrSchemaUnknown
		}
		state.reply.RetentionChangedAt = getRetentionChangedAt(s.GetStore().Catalog(), entity.Collection)
		fieldsJSON, found, err := s.GetStore().AppendEntity(state.buffer[:0], &entity.EntityRead, func() error {
			if !yield() || time.Since(request.Received) >= entity.TimeLeft {
				return query.ErrDeadlineExceeded
			}
			return nil
		})
		if found {
			state.reply.Hits.Append(query.Hit{ID: entity.ID, JSON: fieldsJSON})
		}
		return err
	})
	if !isAnswered {
		go s.resumeWithMemory(s.entityReads, c, state.neededBytes, entity.TimeLeft)
	}
}

// serveRead answers request with the node's coverage of the requested shards and with what read adds to state.reply.
// If there is no memory for that, it instead prepares c for resumeWithMemory.
func (s *Service) serveRead(c *call, state *readState, timeLeft time.Duration, requested shard.Set, read func() error) (isAnswered bool) {
	request, reply, err := c.request, &state.reply, c.refusal
	if c.startedAt.IsZero() { // The wait for memory counts as execution, because queue time makes routers refuse other reads.
		c.startedAt = time.Now()
		err = s.admitRead(c.startedAt, c.startedAt.Sub(request.Received), timeLeft)
	}
	state.reservation, c.reservation = c.reservation, memorybudget.Reservation{}
	defer state.reservation.Release()
	for err == nil {
		state.resetReply()
		reply.Coverage = s.getCoverage(requested)
		if reply.Coverage.Serving.IsEmpty() {
			break
		}
		err = read()
		if s.isStillServing(reply.Coverage.Serving) {
			break
		}
	}
	if err == nil {
		err = s.reserveReply(state, len(reply.Hits.Data))
	}
	if err != nil && cap(reply.Hits.Data) > maxPooledHitsBytes {
		reply.Hits = query.Hits{}
	}
	if errors.Is(err, errNoReplyMemory) {
		if c.frame != nil && c.isInline {
			c.run.shareFrame()
		}
		c.isInline = false
		return false
	}
	if errors.Is(err, errTooLargeForFrame) {
		c.sendAnswer(nil, nil)
		return true
	}
	if err != nil {
		state.resetReply()
		reply.Refusal = s.recordRefusal(err)
	}
	reply.QueueTime, reply.ExecutionTime = c.startedAt.Sub(request.Received), time.Since(c.startedAt)
	if state.yieldTime > 0 && s.GetStore().Catalog().HasOpFormat4() {
		reply.YieldTime = state.yieldTime
	}
	if len(reply.Hits.Data) > maxPooledHitsBytes { // Copying them would keep a worker, or the turn of a long task.
		go sendLargeReply(request, *reply, state.reservation)
		*reply, state.reservation = storageapi.QueryReply{}, memorybudget.Reservation{}
		return true
	}
	state.buffer = c.sendReply(reply, state.buffer)
	return true
}

// admitRead records the time that a request was queued, and fails if it has expired or must be shed.
func (s *Service) admitRead(now time.Time, queueTime, timeLeft time.Duration) error {
	s.queueDelay.Observe(queueTime.Seconds())
	s.Replica.ReportQueryDelay(queueTime)
	switch isStanding := s.standingQueue.recordRead(now, queueTime); {
	case queueTime >= timeLeft:
		return query.ErrDeadlineExceeded
	case isStanding && queueTime > timeLeft/3:
		return errOverloaded
	default:
		return nil
	}
}

// getCoverage restricts the node's coverage to the requested shards. It is called before the
// store is read, so the state that is read is at least as current as the coverage says.
func (s *Service) getCoverage(requested shard.Set) stream.Coverage {
	if s.isClosed.Load() {
		return stream.Coverage{}
	}
	coverage := s.Replica.Coverage()
	coverage.Serving = coverage.Serving.Intersect(requested)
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
	case errors.Is(err, errInProgress):
		refusal, reason = storageapi.RefusalInProgress, "in_progress"
	case errors.Is(err, query.ErrAnswerTooLarge):
		refusal, reason = storageapi.RefusalTooLarge, "too_large"
	case errors.Is(err, errOverloaded) || errors.Is(err, store.ErrTooManyLargeReads):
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
