package localcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/server/config"
)

const (
	layoutVersion     = 1
	maxNodesPerRegion = 256
	maxReadersPerNode = 32
)

// layout is what a cluster's directory remembers between starts.
type layout struct {
	Version int `json:"version"`
	// Cluster is random, so that the nodes of two directories never join each other through reused ports.
	Cluster          string `json:"cluster"`
	NodesPerRegion   int    `json:"nodes_per_region"`
	RoutersPerRegion int    `json:"routers_per_region"`
	ReadersPerNode   int    `json:"readers_per_node,omitempty"`
	ShardCount       int    `json:"shards"`
	// AddedNodes were started by AddNode. They keep their ports, which the cluster's shard map holds.
	AddedNodes []shardmap.Node `json:"added_nodes,omitempty"`
}

// loadLayout returns the layout stored in the directory, which options must not contradict, or a new one.
func loadLayout(options *Options) (*layout, error) {
	loaded := &layout{
		Version:          layoutVersion,
		Cluster:          "local-" + strings.ToLower(rand.Text()[:10]),
		NodesPerRegion:   cmp.Or(options.NodesPerRegion, DefaultNodesPerRegion),
		RoutersPerRegion: cmp.Or(options.RoutersPerRegion, DefaultRoutersPerRegion),
		ReadersPerNode:   options.ReadersPerNode,
		ShardCount:       cmp.Or(options.ShardCount, config.DefaultShardCount),
	}
	if err := directory(options.Directory).readJSON(layoutFileName, loaded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if loaded.Version != layoutVersion {
		return nil, fmt.Errorf("%s in %s has version %d, expected %d", layoutFileName, options.Directory, loaded.Version, layoutVersion)
	}
	checkSize := func(flag string, requested, actual, minimum, maximum int) error {
		if requested != 0 && requested != actual {
			return fmt.Errorf("--%s %d differs from the %d of the cluster in %s; leave the flag out, or use another directory",
				flag, requested, actual, options.Directory)
		}
		if actual < minimum || actual > maximum {
			return fmt.Errorf("--%s %d is outside %d to %d", flag, actual, minimum, maximum)
		}
		return nil
	}
	return loaded, errors.Join(
		checkSize("nodes-per-region", options.NodesPerRegion, loaded.NodesPerRegion, 1, maxNodesPerRegion),
		checkSize("routers-per-region", options.RoutersPerRegion, loaded.RoutersPerRegion, 1, maxNodesPerRegion),
		checkSize("readers-per-node", options.ReadersPerNode, loaded.ReadersPerNode, 0, maxReadersPerNode),
		checkSize("shards", options.ShardCount, loaded.ShardCount, 1, shard.MaxCount))
}

func (l *layout) countInitialNodes() int {
	return len(Regions) * (l.NodesPerRegion*(1+l.ReadersPerNode) + l.RoutersPerRegion)
}

// buildTopology lists the initial nodes region by region, routers first.
func (l *layout) buildTopology(basePort int, useTLS bool) config.Topology {
	topology := config.Topology{Cluster: l.Cluster, ShardCount: l.ShardCount}
	appendNodes := func(region string, role shardmap.Role, count int) {
		for index := range count {
			node := describeNode(region, role, index, basePort+portsPerNode*len(topology.Nodes), useTLS)
			if role == shardmap.RoleStorage && index == 0 {
				node.Roles = append(node.Roles, shardmap.RoleMeta)
			}
			topology.Nodes = append(topology.Nodes, node)
		}
	}
	for _, region := range Regions {
		appendNodes(region, shardmap.RoleRouter, l.RoutersPerRegion)
		appendNodes(region, shardmap.RoleStorage, l.NodesPerRegion)
		appendNodes(region, shardmap.RoleReader, l.NodesPerRegion*l.ReadersPerNode)
	}
	return topology
}

// describeNode gives each node a machine label of its own: locally, the process is the failure domain.
func describeNode(region string, role shardmap.Role, index, firstPort int, useTLS bool) shardmap.Node {
	id, scheme := fmt.Sprintf("%s-%s-%d", region, role, index), "http://"
	if useTLS {
		scheme = "https://"
	}
	return shardmap.Node{
		ID: shardmap.NodeID(id), Region: region, Machine: id, Roles: []shardmap.Role{role},
		URL: scheme + formatLoopbackAddress(firstPort), Address: formatLoopbackAddress(firstPort + 1),
	}
}
