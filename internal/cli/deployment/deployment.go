// Package deployment generates the certificates, tokens and configuration files of a secured cluster.
package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

const (
	// ConfigFileName is the file in a node's directory that 'feeddb server --config' takes.
	ConfigFileName   = "feeddb.yaml"
	topologyFileName = "initial-topology.yaml"
)

// Deployment is a directory of generated files.
type Deployment struct {
	Directory string
	// DataRoot is the absolute path, on the nodes' machines, under which each node has its data directory.
	DataRoot string
}

// Issuer returns the location of the deployment's secrets.
func (d Deployment) Issuer() security.Issuer {
	return security.Issuer{Directory: filepath.Join(d.Directory, "secrets")}
}

// GetNodeDirectory returns the directory that holds everything one node needs.
func (d Deployment) GetNodeDirectory(id shardmap.NodeID) string {
	return filepath.Join(d.Directory, "nodes", string(id))
}

// Generate writes a directory for each node of topology that has none, and returns those nodes. It replaces
// nothing. The first call fixes the initial topology; nodes that later calls add are configured to join.
func (d Deployment) Generate(topology config.Topology) (generated []shardmap.Node, err error) {
	if !path.IsAbs(d.DataRoot) {
		return nil, fmt.Errorf("--data-root %q is not an absolute path", d.DataRoot)
	}
	initial, err := d.loadInitialTopology(topology)
	if err != nil {
		return nil, err
	}
	for _, node := range topology.Nodes {
		_, err := os.Stat(filepath.Join(d.GetNodeDirectory(node.ID), ConfigFileName))
		if errors.Is(err, fs.ErrNotExist) {
			generated, err = append(generated, node), d.writeNodeFiles(node, initial)
		}
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", node.ID, err)
		}
	}
	return generated, nil
}

// loadInitialTopology returns the stored topology, which requested may only extend or shorten.
// In a new deployment it creates the secrets and stores requested.
func (d Deployment) loadInitialTopology(requested config.Topology) (config.Topology, error) {
	storedPath := filepath.Join(d.Directory, topologyFileName)
	initial, err := config.ReadTopology(storedPath, true)
	if errors.Is(err, fs.ErrNotExist) {
		if err := d.Issuer().CreateSecrets(requested.Cluster); err != nil {
			return requested, err
		}
		return requested, config.WriteTopology(storedPath, requested)
	}
	if err != nil {
		return initial, err
	}
	if requested.Cluster != initial.Cluster || requested.ShardCount != initial.ShardCount {
		return initial, fmt.Errorf("%s describes cluster %q with %d shards, not %q with %d; use another --output for a new cluster",
			storedPath, initial.Cluster, initial.ShardCount, requested.Cluster, requested.ShardCount)
	}
	for _, node := range requested.Nodes {
		stored, found := initial.FindNode(node.ID)
		// A topology assigns RoleMeta by default, and after the first start the cluster moves it itself.
		if found && !reflect.DeepEqual(node.WithoutRole(shardmap.RoleMeta), stored.WithoutRole(shardmap.RoleMeta)) {
			return initial, fmt.Errorf("node %q differs from its entry in %s; give the changed node a new id, "+
				"or delete %s if the cluster has never run", node.ID, storedPath, d.Directory)
		}
	}
	return initial, nil
}

// writeNodeFiles writes the configuration file last, so that its presence marks a complete directory.
func (d Deployment) writeNodeFiles(node shardmap.Node, initial config.Topology) error {
	outputDirectory := d.GetNodeDirectory(node.ID)
	credentialFiles, err := d.Issuer().WriteNodeCredentials(node, outputDirectory)
	if err != nil {
		return err
	}
	if err := config.WriteTopology(filepath.Join(outputDirectory, topologyFileName), initial); err != nil {
		return err
	}
	settings := map[string]any{
		"id": node.ID, "topology": topologyFileName, "data-dir": path.Join(d.DataRoot, string(node.ID)),
		"peer-listen": chooseListenAddress(node.Address), "http-listen": chooseListenAddress(config.GetHTTPAddress(node)),
	}
	for flag, name := range credentialFiles {
		settings[flag] = name
	}
	if _, isInitial := initial.FindNode(node.ID); !isInitial {
		if len(node.Roles) > 1 {
			node = node.WithoutRole(shardmap.RoleMeta)
		}
		maps.Copy(settings, map[string]any{"region": node.Region, "machine": node.Machine, "roles": node.Roles, "address": node.Address, "url": node.URL})
	}
	encoded, err := yaml.Marshal(settings)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(outputDirectory, ConfigFileName), encoded, 0o600)
}

// chooseListenAddress returns all interfaces unless the host is loopback. Behind NAT, the advertised host cannot be bound.
func chooseListenAddress(advertised string) string {
	if host, port, _ := net.SplitHostPort(advertised); !config.IsLoopbackHost(host) {
		return ":" + port
	}
	return advertised
}
