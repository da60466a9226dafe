package meta

import (
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A cluster is created by the first leader that knows no State. Its id comes from the random secret in that State and not
// from the configuration, so a cluster that is emptied gets a new one. Nodes with different ids never talk to each other.

func newInitialState(layout *shardmap.Map) *State {
	return &State{Catalog: &schema.Catalog{OpFormat: schema.LatestOpFormat, Secret: shard.NewSecret()}, Map: layout}
}

// mayCreateCluster reports whether most storage and voter machines of the configuration have polled this node without a State.
// Otherwise the founders may only have lost their disks, and a new id would separate them from the nodes that hold the data.
func (s *Service) mayCreateCluster() bool {
	configured, empty := s.Cache().options.InitialNodes, []shardmap.Node{}
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	for _, node := range configured {
		if last, found := s.contacts.contacts[node.ID]; node.ID == s.options.Self.ID || found && last.stateVersion == 0 {
			empty = append(empty, node)
		}
	}
	return 2*countPersistentMachines(empty) > countPersistentMachines(configured)
}
