// Package shardmap describes the nodes of a cluster and the replicas of each shard.
package shardmap

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// NodeID names a node, such as "a-storage-0".
type NodeID string

// Role is one of the jobs that a node performs.
type Role string

// The roles of a node.
const (
	RoleRouter  Role = "router"
	RoleStorage Role = "storage"
	RoleMeta    Role = "meta"
	// RoleReader serves queries from a read-only copy of one storage node. It excludes RoleStorage.
	RoleReader Role = "reader"
)

// Node is one process of the cluster.
type Node struct {
	ID      NodeID `json:"id"`
	Region  string `json:"region"`
	Machine string `json:"machine"`
	Roles   []Role `json:"roles"`
	// Address is the host and port on which other nodes reach this node.
	Address string `json:"address"`
	// URL is the base URL of the node's HTTP interface.
	URL string `json:"url"`

	// Source is the storage node that a reader copies.
	Source NodeID `json:"source,omitempty" yaml:"-"`
	// IsDraining marks a node that hands over its replicas and then leaves the map.
	IsDraining bool `json:"is_draining,omitempty"`
	// IsDead marks a node that is unreachable, and whose replicas are rebuilt elsewhere. Its disk may still
	// hold the only copy of a write. IsDead and Loss are cleared if the node returns.
	IsDead bool `json:"is_dead,omitempty"`
	// Loss is set on a dead, draining node whose disk an operator has given up.
	Loss *AcceptedLoss `json:"loss,omitempty" yaml:"-"`
	// Successor, if set, receives the replicas and the meta role of this draining node.
	Successor NodeID `json:"successor,omitempty"`
}

// ServesReads reports whether the node answers routers' queries.
func (n Node) ServesReads() bool { return n.HasRole(RoleStorage) || n.HasRole(RoleReader) }

// IsActive reports whether the node may be given replicas.
func (n Node) IsActive() bool { return !n.IsDraining && !n.IsDead }

// HasRole reports whether the node performs role.
func (n Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// WithoutRole returns a copy of the node that does not perform role.
func (n Node) WithoutRole(role Role) Node {
	n.Roles = slices.DeleteFunc(slices.Clone(n.Roles), func(candidate Role) bool { return candidate == role })
	return n
}

// Map is one immutable version of the cluster's layout.
type Map struct {
	Epoch   uint64     `json:"epoch"`
	Regions []string   `json:"regions"`
	Nodes   []Node     `json:"nodes"`  // Sorted by ID.
	Shards  []Replicas `json:"shards"` // Indexed by shard.ID.
}

// FindNode returns the node with the given id.
func (m *Map) FindNode(id NodeID) (Node, bool) {
	index, found := slices.BinarySearchFunc(m.Nodes, id, func(node Node, id NodeID) int { return cmp.Compare(node.ID, id) })
	if !found {
		return Node{}, false
	}
	return m.Nodes[index], true
}

// ListReaders returns the readers that copy the storage node source.
func (m *Map) ListReaders(source NodeID) (readers []NodeID) {
	for _, node := range m.Nodes {
		if node.Source == source {
			readers = append(readers, node.ID)
		}
	}
	return readers
}

// ListReadableShards returns the shards of which a node, or a reader's source, is an active full replica.
func (m *Map) ListReadableShards(id NodeID) (shards shard.Set) {
	node, _ := m.FindNode(id)
	for index, replicas := range m.Shards {
		if slices.Contains(replicas.Full, cmp.Or(node.Source, id)) {
			shards.Add(shard.ID(index))
		}
	}
	return shards
}

// ListViewerCopyShards returns the shards of whose viewers a node keeps the second copy: those of its active log replicas.
// A node without a full replica keeps none, because routers do not call it.
func (m *Map) ListViewerCopyShards(id NodeID) (shards shard.Set) {
	if m.ListReadableShards(id).IsEmpty() {
		return shards
	}
	for index, replicas := range m.Shards {
		if slices.Contains(replicas.Log, id) {
			shards.Add(shard.ID(index))
		}
	}
	return shards
}
