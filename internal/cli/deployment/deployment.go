// Package deployment generates the certificates, tokens and configuration files of a secured cluster.
package deployment

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

const (
	// ConfigFileName is the file in a node's directory that 'feeddb server --config' takes.
	ConfigFileName   = "feeddb.yaml"
	topologyFileName = "initial-topology.yaml"
	seedsFileName    = "seeds.yaml"
)

// Deployment is a directory of generated files.
type Deployment struct {
	Directory string
	// DataRoot is the absolute path, on the nodes' machines, under which each node has its data directory.
	// If it is empty, an existing deployment keeps its own, and a new one gets DefaultDataRoot.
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
// A node whose directory was deleted gets the settings that it had at the previous call.
func (d Deployment) Generate(topology config.Topology) (generated []shardmap.Node, err error) {
	if d.DataRoot != "" && !path.IsAbs(d.DataRoot) {
		return nil, fmt.Errorf("--data-root %q is not an absolute path", d.DataRoot)
	}
	if _, err := os.Stat(filepath.Join(d.Directory, topologyFileName)); errors.Is(err, fs.ErrNotExist) {
		d.DataRoot = cmp.Or(d.DataRoot, DefaultDataRoot)
	}
	initial, err := d.loadInitialTopology(topology)
	if err != nil {
		return nil, err
	}
	known, absent, err := d.collectSettings(topology.Nodes)
	if err != nil {
		return nil, err
	}
	for _, node := range absent {
		if err := d.writeNodeFiles(node, initial, topology, known); err != nil {
			return nil, fmt.Errorf("node %s: %w", node.ID, err)
		}
	}
	return absent, nil
}

// loadInitialTopology returns the stored topology, which requested may only extend or shorten.
// In a new deployment it creates the secrets and the id, and stores requested.
func (d Deployment) loadInitialTopology(requested config.Topology) (config.Topology, error) {
	storedPath := filepath.Join(d.Directory, topologyFileName)
	initial, err := config.ReadTopology(storedPath, true)
	if errors.Is(err, fs.ErrNotExist) {
		if err := d.Issuer().CreateSecrets(requested.Cluster); err != nil {
			return requested, err
		}
		if err := config.WriteDeploymentID(d.Directory, rand.Text()); err != nil {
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
		if !slices.ContainsFunc(initial.Nodes, func(stored shardmap.Node) bool { return stored.Region == node.Region }) {
			return initial, fmt.Errorf("node %q is in region %q, which %s lacks; a cluster's regions are fixed at its creation, so restore a backup into a new cluster, "+
				"or delete %s if the cluster has never run", node.ID, node.Region, storedPath, d.Directory)
		}
		stored, found := initial.FindNode(node.ID)
		// A topology assigns RoleMeta by default, and after the first start the cluster moves it itself.
		if found && (node.Region != stored.Region || !slices.Equal(node.WithoutRole(shardmap.RoleMeta).Roles, stored.WithoutRole(shardmap.RoleMeta).Roles)) {
			return initial, fmt.Errorf("node %q differs from its entry in %s; give the changed node a new id, "+
				"or delete %s if the cluster has never run", node.ID, storedPath, d.Directory)
		}
		settings, err := readSettings(d.getConfigPath(node.ID))
		hasMoved := func() bool {
			return !hasSameLocation(node, stored) && !hasSameLocation(node, settings.applyLocation(stored))
		}
		if err == nil && found && hasMoved() {
			return initial, fmt.Errorf("node %q differs from its generated settings in machine, address or url; delete %s to generate it again, "+
				"or delete %s if the cluster has never run", node.ID, d.GetNodeDirectory(node.ID), d.Directory)
		}
	}
	return initial, nil
}

// writeNodeFiles writes the configuration file last, so that its presence marks a complete directory.
func (d Deployment) writeNodeFiles(node shardmap.Node, initial, current config.Topology, known map[shardmap.NodeID]nodeSettings) error {
	dataDirectory, err := d.chooseDataDirectory(node.ID, known)
	if err != nil {
		return err
	}
	outputDirectory := d.GetNodeDirectory(node.ID)
	paths, err := d.Issuer().WriteNodeCredentials(node, outputDirectory)
	if err != nil {
		return err
	}
	if err := config.WriteTopology(filepath.Join(outputDirectory, topologyFileName), initial); err != nil {
		return err
	}
	deploymentID, err := config.ReadDeploymentID(d.Directory)
	if err := errors.Join(err, config.WriteDeploymentID(outputDirectory, deploymentID)); err != nil {
		return err
	}
	paths["data-dir"] = dataDirectory
	if !reflect.DeepEqual(current, initial) || known[node.ID].getText("seeds") == seedsFileName {
		paths["seeds"] = seedsFileName
		if err := config.WriteTopology(filepath.Join(outputDirectory, seedsFileName), current); err != nil {
			return err
		}
	}
	settings := buildSettings(node, initial, paths, known[node.ID])
	if err := writeSettings(d.getSavedSettingsPath(node.ID), settings); err != nil {
		return err
	}
	return writeSettings(d.getConfigPath(node.ID), settings)
}

// RenewCertificate replaces the certificate and key in the directory of node, and no other file.
func (d Deployment) RenewCertificate(node shardmap.Node) error {
	if _, err := os.Stat(d.getConfigPath(node.ID)); err != nil {
		return fmt.Errorf("node %s has not been generated in --output %q: %w", node.ID, d.Directory, err)
	}
	stagingDirectory, err := os.MkdirTemp(d.Directory, "renewal")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stagingDirectory)
	names, err := d.Issuer().WriteNodeCredentials(node, stagingDirectory)
	for _, flag := range []string{"tls-key", "tls-cert"} {
		if err == nil {
			err = os.Rename(filepath.Join(stagingDirectory, names[flag]), filepath.Join(d.GetNodeDirectory(node.ID), names[flag]))
		}
	}
	return err
}
