package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// storeState is what all parts of a Store share. Open sets its fields, and each of them synchronizes its own changes.
type storeState struct {
	lifetime
	options        Options
	shards         []*shardState // Indexed by shard.ID. A shard that the node does not hold is empty.
	lists          *listcache.Cache
	identityBudget identity.Budget
	metrics        metrics
	throttle       *concurrency.Throttle
	writeTimes     writeTimes
	removeTimes    removeTimes
	postponement   postponement
	hiddenFilter   hiddenFilter
	entityHasher   entityHasher
	savedIndexes   savedIndexes
	setSizes       *setSizes
}

// beginShardCall is beginCall for a call on one shard.
func (s *storeState) beginShardCall(id shard.ID) (*shardState, error) {
	if err := s.checkShard(id); err != nil {
		return nil, err
	}
	return s.shards[id], s.beginCall()
}

func (s *storeState) checkShard(id shard.ID) error {
	if int(id) >= len(s.shards) {
		return fmt.Errorf("shard %d is not below the shard count %d", id, len(s.shards))
	}
	return nil
}

func (s *storeState) joinPath(names ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, names...)...)
}

// selectScratchDirectory returns the directory for the indexes' temporary files. They need the real
// file system, so with another one they use their default.
func (s *storeState) selectScratchDirectory() string {
	if vfs.Root(s.options.FS) != vfs.Default {
		return ""
	}
	return s.joinPath(stagingDirectory)
}
