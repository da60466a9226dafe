package meta

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A cluster is created by the first leader that knows no State. Its id comes from the random secret in that State and not
// from the configuration, so a cluster that is emptied gets a new one. Nodes with different ids never talk to each other.

func newInitialState(layout *shardmap.Map) *State {
	return &State{Catalog: &schema.Catalog{OpFormat: schema.LatestOpFormat, Secret: shard.NewSecret()}, Map: layout}
}

// creationWarningInterval is how long a leader waits for machines before it logs them, and how often it repeats that.
const creationWarningInterval = 5 * time.Second

// mayCreateCluster reports whether the leader may propose the first State, and otherwise logs what it waits for.
func (d *driver) mayCreateCluster() bool {
	awaited := d.service.listAwaitedForCreation()
	if len(awaited) == 0 {
		return true
	}
	if now := time.Now(); d.creationWarningAt.IsZero() {
		d.creationWarningAt = now.Add(creationWarningInterval)
	} else if now.After(d.creationWarningAt) {
		d.creationWarningAt = now.Add(creationWarningInterval)
		d.service.options.Logger.Warn("the cluster is created once most of its storage and voter machines run; start more of them", "awaited_nodes", awaited)
	}
	return false
}

// listAwaitedForCreation returns nil once most storage and voter machines of the configuration have polled this node without a State.
// Until then the founders may only have lost their disks, and a new id would separate them from the nodes that hold the data.
func (s *Service) listAwaitedForCreation() (awaited []shardmap.NodeID) {
	configured, empty := s.Cache().options.InitialNodes, []shardmap.Node{}
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	for _, node := range configured {
		if last, found := s.contacts.contacts[node.ID]; node.ID == s.options.Self.ID || found && last.stateVersion == 0 {
			empty = append(empty, node)
		} else if hasPersistentDisk(node) {
			awaited = append(awaited, node.ID)
		}
	}
	if 2*countPersistentMachines(empty) > countPersistentMachines(configured) {
		return nil
	}
	return awaited
}
