package storagenode

import (
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// checkUnmarkedLog refuses the log of another cluster if it has no owner file, as versions 0.1.0 and 0.2.0 leave it.
func (n *Node) checkUnmarkedLog(directory string, machine *replication.Machine) error {
	if meta.HasOwnerFile(directory) {
		return nil
	}
	var applied []stream.Vector
	for id := range n.options.Meta.Current().Map.Shards {
		applied = append(applied, n.store.Applied(shard.ID(id)))
	}
	return machine.CheckLogMatchesStore(applied, n.store.FindLatestLoadedWrite())
}
