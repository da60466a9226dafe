package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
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

// WriteTopology writes a file that ReadTopology reads as t.
func WriteTopology(path string, t Topology) error {
	entries := make([]nodeEntry, len(t.Nodes))
	for index, node := range t.Nodes {
		entries[index].ID = string(node.ID)
		entries[index].setDefaults(node)
	}
	encoded, err := yaml.Marshal(map[string]any{"cluster": t.Cluster, "shards": t.ShardCount, "nodes": entries})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o600)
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
	t.ShardCount, err = strconv.Atoi(value.Value)
	if err != nil || t.ShardCount < 1 || t.ShardCount > shard.MaxCount {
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

// ListNodes returns the nodes that have role.
func (t *Topology) ListNodes(role shardmap.Role) []shardmap.Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node shardmap.Node) bool { return !node.HasRole(role) })
}

// groupStorageMachines returns, for each region, the set of machines with a storage node.
func (t *Topology) groupStorageMachines() map[string]map[string]bool {
	regions := map[string]map[string]bool{}
	for _, node := range t.ListNodes(shardmap.RoleStorage) {
		if regions[node.Region] == nil {
			regions[node.Region] = map[string]bool{}
		}
		regions[node.Region][node.Machine] = true
	}
	return regions
}

// ListWeaknesses describes each way in which a valid topology survives less than three regions of two machines do.
func (t *Topology) ListWeaknesses() (weaknesses []string) {
	regions := t.groupStorageMachines()
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		if len(regions[region]) < 2 {
			weaknesses = append(weaknesses, fmt.Sprintf("region %q has one storage machine, so it refuses writes while it is cut off", region))
		}
	}
	if count := len(t.ListNodes(shardmap.RoleMeta)); count < 3 {
		weaknesses = append(weaknesses, fmt.Sprintf("the meta role is on %d of the nodes, so losing one stops schema and membership changes", count))
	}
	return weaknesses
}

// assignVoters gives the meta role to the first storage node of each region, unless some node has it.
func (t *Topology) assignVoters() {
	if len(t.ListNodes(shardmap.RoleMeta)) > 0 {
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
		for _, endpoint := range []string{node.Address, GetHTTPAddress(node)} {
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
	storageRegions := t.groupStorageMachines()
	if len(storageRegions) < 2 {
		return fmt.Errorf("nodes: storage nodes are in %d regions; a shard has one full replica in each region and needs at least 2", len(storageRegions))
	}
	if len(t.ListNodes(shardmap.RoleRouter)) == 0 {
		return errors.New("nodes: no node has the router role")
	}
	for _, node := range t.Nodes {
		if storageRegions[node.Region] == nil {
			return fmt.Errorf("region %q of node %q has no storage node", node.Region, node.ID)
		}
	}
	return nil
}
