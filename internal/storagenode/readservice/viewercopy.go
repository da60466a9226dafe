package readservice

import (
	"time"

	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// ViewerCopy is the second copy of viewers that a storage node keeps for other nodes of its region.
type ViewerCopy interface {
	// FindViewers returns the store that serves the viewers of a collection in a shard, or nil, and the age of its proof.
	FindViewers(schema.CollectionID, shard.ID) (*store.Store, time.Duration)
}

// handleCopyLookup answers storageapi.MethodCopyLookup.
func (s *Service) handleCopyLookup(c call, _ yieldFunc) {
	state := readStates.Get().(*readState)
	defer state.release()
	if err := state.decodeQuery(&c); err != nil {
		c.request.ReplyError(err)
		return
	}
	state.service, state.call = s, c
	state.resetReply()
	reply, startedAt := &state.reply, time.Now()
	queueTime := startedAt.Sub(c.request.Received)
	err := s.admitRead(startedAt, queueTime, state.request.TimeLeft)
	if err == nil {
		err = s.readCopiedLists(state)
	}
	if err != nil {
		state.resetReply()
		reply.Refusal = s.recordRefusal(err)
	}
	reply.QueueTime, reply.ExecutionTime = queueTime, time.Since(startedAt)
	state.buffer = c.sendReply(reply, state.buffer)
}

// readCopiedLists leaves the reply without coverage unless the copy is current both before and after the read.
func (s *Service) readCopiedLists(state *readState) error {
	viewer := &state.request.Viewer
	id := shard.ForEntity(viewer.ID, s.ShardCount)
	copied, lag := s.ViewerCopy.FindViewers(viewer.Collection, id)
	if copied == nil {
		return nil
	}
	if copied.Catalog().HasOtherCollection(viewer.Collection, state.plan.ViewerClearedVersion) {
		return query.ErrSchemaUnknown
	}
	err := s.readLists(state, copied)
	if current, _ := s.ViewerCopy.FindViewers(viewer.Collection, id); current != copied {
		state.resetReply()
		return nil
	}
	s.copyLookups.Inc()
	state.reply.Coverage = stream.Coverage{Serving: shard.SetOf(id), MaxLag: lag}
	state.reply.RetentionChangedAt = getRetentionChangedAt(copied.Catalog(), state.plan.Collection)
	return err
}
