package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/shardmap"
)

// DefaultShardCount is the shard count of a topology that names none.
const DefaultShardCount = 256

// Topology is the layout with which a cluster is created. It is the same on every node and never changes:
// later membership changes are kept by the meta group.
type Topology struct {
	Cluster    string
	ShardCount int
	Nodes      []shardmap.Node // Sorted by ID after ReadTopology.
}

// FindNode returns the node with the given id.
func (t *Topology) FindNode(id shardmap.NodeID) (shardmap.Node, bool) {
	return (&shardmap.Map{Nodes: t.Nodes}).FindNode(id)
}

// MarshalYAML returns the keys that ReadTopology reads.
func (t Topology) MarshalYAML() (any, error) {
	entries := make([]nodeEntry, len(t.Nodes))
	for index, node := range t.Nodes {
		entries[index].ID = string(node.ID)
		entries[index].setDefaults(node)
	}
	return struct {
		Cluster string
		Shards  int
		Nodes   []nodeEntry
	}{t.Cluster, t.ShardCount, entries}, nil
}

// ReadTopology reads and validates a topology file. useTLS selects the scheme of the default URLs.
func ReadTopology(path string, useTLS bool) (topology Topology, err error) {
	err = ReadYAML(path, func(root *yaml.Node) error { return topology.decode(root, useTLS) })
	return topology, err
}

func (t *Topology) decode(root *yaml.Node, useTLS bool) error {
	*t = Topology{Cluster: "feeddb", ShardCount: DefaultShardCount}
	err := Decoders{
		"cluster": decodeText(&t.Cluster),
		"shards":  t.decodeShardCount,
		"nodes":   func(list *yaml.Node) error { return t.decodeNodes(list, useTLS) },
	}.Decode(root)
	if err != nil {
		return err
	}
	slices.SortFunc(t.Nodes, func(left, right shardmap.Node) int { return cmp.Compare(left.ID, right.ID) })
	t.assignVoters()
	return errors.Join(validateName("cluster", t.Cluster), t.validateUniqueness(), t.validateRoles())
}

func (t *Topology) decodeShardCount(value *yaml.Node) (err error) {
	if t.ShardCount, err = strconv.Atoi(value.Value); err != nil || t.ShardCount < 1 || t.ShardCount > shard.MaxCount {
		return fmt.Errorf("%q is not an integer from 1 to %d", value.Value, shard.MaxCount)
	}
	return nil
}

func (t *Topology) decodeNodes(list *yaml.Node, useTLS bool) error {
	if list.Kind != yaml.SequenceNode {
		return errors.New("expected a list")
	}
	for _, element := range list.Content {
		var entry nodeEntry
		if err := entry.decode(element); err != nil {
			return err
		}
		node, err := entry.resolve(useTLS)
		if err != nil {
			return fmt.Errorf("line %d: %w", element.Line, err)
		}
		t.Nodes = append(t.Nodes, node)
	}
	return nil
}

func (t *Topology) countRole(role shardmap.Role) (count int) {
	for _, node := range t.Nodes {
		if node.HasRole(role) {
			count++
		}
	}
	return count
}

// assignVoters gives the meta role to the first storage node of each region, unless some node has it.
func (t *Topology) assignVoters() {
	if t.countRole(shardmap.RoleMeta) > 0 {
		return
	}
	hasVoter := map[string]bool{}
	for index, node := range t.Nodes {
		if node.HasRole(shardmap.RoleStorage) && !hasVoter[node.Region] {
			hasVoter[node.Region] = true
			t.Nodes[index].Roles = append(node.Roles, shardmap.RoleMeta)
		}
	}
}

func (t *Topology) validateUniqueness() error {
	owners := map[string]shardmap.NodeID{}
	for index, node := range t.Nodes {
		if index > 0 && t.Nodes[index-1].ID == node.ID {
			return fmt.Errorf("two nodes have the id %q", node.ID)
		}
		for _, endpoint := range []string{node.Address, trimScheme(node.URL)} {
			if owner, isTaken := owners[endpoint]; isTaken {
				return fmt.Errorf("%s is used by node %q and by node %q; a node has two ports, "+
					"and that of its url defaults to the one below that of its address", endpoint, owner, node.ID)
			}
			owners[endpoint] = node.ID
		}
	}
	return nil
}

func (t *Topology) validateRoles() error {
	storageRegions := map[string]bool{}
	for _, node := range t.Nodes {
		if node.HasRole(shardmap.RoleStorage) {
			storageRegions[node.Region] = true
		}
	}
	if len(storageRegions) < 2 {
		return fmt.Errorf("nodes: storage nodes are in %d regions; a shard has one full replica in each region and needs at least 2", len(storageRegions))
	}
	if t.countRole(shardmap.RoleRouter) == 0 {
		return errors.New("nodes: no node has the router role")
	}
	for _, node := range t.Nodes {
		if !storageRegions[node.Region] {
			return fmt.Errorf("region %q of node %q has no storage node", node.Region, node.ID)
		}
	}
	return nil
}
