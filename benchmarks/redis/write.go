package main

import (
	_ "embed"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

//go:embed write.lua
var writeSource string

var writeScript = redis.NewScript(0, writeSource)

// WriteOps applies a batch on the primary in one script call. With replicas, it returns once
// the primary and one replica have fsynced it.
func (c *connection) WriteOps(ops []workload.Op, _ workload.Visibility) error {
	primary, err := c.connectTo(0)
	if err != nil {
		return err
	}
	if _, err := writeScript.Do(primary, c.encodeBatch(ops)...); err != nil || len(c.system.servers) == 1 {
		return err
	}
	_, err = primary.Do("WAITAOF", 1, 1, 0)
	return err
}

// encodeBatch returns the arguments of write.lua. It sums the increments of each item.
// A resent batch is identical to its original, so one op id deduplicates all of it.
func (c *connection) encodeBatch(ops []workload.Op) []any {
	arguments, increments := []any{""}, map[uint32]workload.Counters{}
	for _, op := range ops {
		switch op.Kind {
		case workload.OpView, workload.OpLike, workload.OpHideCount:
			counters := increments[op.Entity]
			counters[op.Kind]++
			arguments[0], increments[op.Entity] = op.ID[:], counters
		case workload.OpUpload:
			arguments = append(arguments, "upload", op.Entity, []byte(packItem(c.generator, op.Entity)))
		case workload.OpEdit:
			arguments = append(arguments, "edit", op.Entity, appendTopics(nil, c.generator.Topics(op.Entity, workload.Edited)))
		case workload.OpDelete:
			arguments = append(arguments, "delete", op.Entity, "")
		case workload.OpAddSeen, workload.OpAddHidden:
			arguments = append(arguments, "exclude", op.Entity, appendIndexes(nil, op.Element))
		case workload.OpFollow:
			arguments = append(arguments, "follow", op.Entity, appendIndexes(nil, op.Element))
		case workload.OpUnfollow:
			arguments = append(arguments, "unfollow", op.Entity, appendIndexes(nil, op.Element))
		case workload.OpCreateViewer:
			arguments = append(arguments, "follow", op.Entity, appendIndexes(nil, op.Lists.Follows...))
			arguments = append(arguments, "exclude", op.Entity, appendIndexes(appendIndexes(nil, op.Lists.Hidden...), op.Lists.Seen...))
		}
	}
	for item, counters := range increments {
		arguments = append(arguments, "increment", item, appendCounters(nil, counters))
	}
	return arguments
}
