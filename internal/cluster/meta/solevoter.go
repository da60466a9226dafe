package meta

import (
	"os"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func isOriginalFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil && !isCopiedFile(path)
}

// listAwaitedWitnesses implements voter.Options.ListAwaitedWitnesses, and polls the nodes that it returns. A node has answered once its State is installed.
//
// A group of one grows only within its region, by at least two storage nodes on other machines, so those must answer.
// A voter on an empty or restored disk may have missed any change, so it also needs a majority of the storage nodes,
// and all of them if the cluster exists and its record is known to be lost or restored.
func (s *Service) listAwaitedWitnesses() []shardmap.NodeID {
	self := s.options.Self
	var candidates, storageNodes []shardmap.NodeID
	for _, node := range s.Cache().listNodes() {
		if node.HasRole(shardmap.RoleStorage) {
			storageNodes = append(storageNodes, node.ID)
			if node.Region == self.Region && node.Machine != self.Machine {
				candidates = append(candidates, node.ID)
			}
		}
	}
	removeAnswered := func(ids []shardmap.NodeID) []shardmap.NodeID {
		return slices.DeleteFunc(slices.Clone(ids), s.hasAnswered)
	}
	var awaited []shardmap.NodeID
	if silent := removeAnswered(storageNodes); 2*len(silent) >= len(storageNodes) || !s.hasOriginalRecord && s.Cache().Current() != nil {
		awaited = silent
	} else if len(candidates) >= 2 {
		awaited = removeAnswered(candidates)
	}
	for _, id := range awaited {
		s.Cache().Refresh(id)
	}
	return awaited
}

// HasOutdatedWitness reports whether a storage node of the map has not shown the current State in a poll of this node.
func (s *Service) HasOutdatedWitness() bool {
	state := s.Cache().Current()
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	return slices.ContainsFunc(state.Map.Nodes, func(node shardmap.Node) bool {
		return node.HasRole(shardmap.RoleStorage) && node.ID != s.options.Self.ID && s.contacts.contacts[node.ID].stateVersion < state.Version
	})
}
