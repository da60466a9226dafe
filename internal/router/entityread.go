package router

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// RunEntityRead reads one entity. If it is found, the answer has the hit that storageapi.EntityRequest describes.
// The caller must release the answer.
func (r *Router) RunEntityRead(entity query.EntityRead, deadline time.Duration, caller Caller) *Answer {
	arrival := caller.ReceivedAt
	r.bulk.recordRead(deadline, arrival)
	read := r.describeRead(arrival, deadline)
	read.Limit, read.Shards = 1, shard.SetOf(shard.ForEntity(entity.ID, read.ShardCount))
	answer := answers.Get().(*Answer)
	answer.router, answer.mailbox.task, answer.entity = r, caller.Task, storageapi.EntityRequest{EntityRead: entity}
	answer.run(&read, false)
	answer.finish(arrival)
	return answer
}
