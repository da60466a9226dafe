package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
)

const (
	// DefaultDataRoot is the DataRoot of a new deployment that names none.
	DefaultDataRoot = "/var/lib/feeddb"
	// savedSettingsDirectory holds ID.yaml for each node: its settings as of the latest run, which outlive its directory.
	savedSettingsDirectory = "saved-settings"
)

// nodeSettings is the content of a ConfigFileName, by flag name.
type nodeSettings map[string]*yaml.Node

func (s nodeSettings) getText(flag string) string {
	if s[flag] == nil {
		return ""
	}
	return s[flag].Value
}

func (s nodeSettings) setTexts(texts map[string]string) {
	for flag, text := range texts {
		s[flag] = &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
	}
}

// applyLocation returns node with the machine, address and URL that the settings override.
func (s nodeSettings) applyLocation(node shardmap.Node) shardmap.Node {
	node.Machine, node.Address, node.URL = cmp.Or(s.getText("machine"), node.Machine), cmp.Or(s.getText("address"), node.Address), cmp.Or(s.getText("url"), node.URL)
	return node
}

func hasSameLocation(left, right shardmap.Node) bool {
	return left.Machine == right.Machine && left.Address == right.Address && left.URL == right.URL
}

func readSettings(path string) (nodeSettings, error) {
	settings := nodeSettings{}
	return settings, config.ReadYAML(path, func(root *yaml.Node) error {
		var values map[string]yaml.Node
		err := root.Decode(&values)
		for key, value := range values {
			settings[config.NormalizeKey(key)] = &value
		}
		return err
	})
}

func writeSettings(path string, settings nodeSettings) error {
	encoded, err := yaml.Marshal(settings)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o600)
}

func (d Deployment) getConfigPath(id shardmap.NodeID) string {
	return filepath.Join(d.GetNodeDirectory(id), ConfigFileName)
}

func (d Deployment) getSavedSettingsPath(id shardmap.NodeID) string {
	return filepath.Join(d.Directory, savedSettingsDirectory, string(id)+".yaml")
}

// collectSettings returns the settings of each node that has been generated before, and the nodes without
// a configuration file. It saves the settings of the others, with any edits.
func (d Deployment) collectSettings(nodes []shardmap.Node) (known map[shardmap.NodeID]nodeSettings, absent []shardmap.Node, err error) {
	known = map[shardmap.NodeID]nodeSettings{}
	for _, node := range nodes {
		settings, err := readSettings(d.getConfigPath(node.ID))
		if err == nil {
			err = writeSettings(d.getSavedSettingsPath(node.ID), settings)
		} else if errors.Is(err, fs.ErrNotExist) {
			absent = append(absent, node)
			settings, err = readSettings(d.getSavedSettingsPath(node.ID))
		}
		if err == nil {
			known[node.ID] = settings
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
	}
	return known, absent, nil
}

// chooseDataDirectory keeps a known node's data directory. A new node gets one under DataRoot, or else beside those of the others.
func (d Deployment) chooseDataDirectory(id shardmap.NodeID, known map[shardmap.NodeID]nodeSettings) (string, error) {
	saved, requested := known[id].getText("data-dir"), path.Join(d.DataRoot, string(id))
	switch {
	case saved != "" && d.DataRoot != "" && path.Clean(saved) != requested:
		return "", fmt.Errorf("its data-dir is %q, which --data-root %q would change; omit the flag, or delete %s to move the node's data",
			saved, d.DataRoot, d.getSavedSettingsPath(id))
	case saved != "":
		return saved, nil
	case d.DataRoot != "":
		return requested, nil
	}
	var roots []string
	for _, settings := range known {
		roots = append(roots, path.Dir(path.Clean(settings.getText("data-dir"))))
	}
	slices.Sort(roots)
	roots = slices.Compact(roots)
	if len(roots) != 1 || !path.IsAbs(roots[0]) {
		return "", fmt.Errorf("--data-root is required, because the node has no saved data-dir and the data roots of the other nodes are %q", roots)
	}
	return path.Join(roots[0], string(id)), nil
}

// buildSettings returns the generated settings of node, overridden by saved. Only the topology
// entry of a node that joins or moves, and the listen addresses that follow from a changed one, override saved.
func buildSettings(node shardmap.Node, initial config.Topology, paths map[string]string, saved nodeSettings) nodeSettings {
	settings := nodeSettings{}
	peerListen := map[string]string{"peer-listen": chooseListenAddress(node.Address)}
	httpListen := map[string]string{"http-listen": chooseListenAddress(config.GetHTTPAddress(node))}
	for _, texts := range []map[string]string{{"id": string(node.ID), "topology": topologyFileName}, paths, peerListen, httpListen} {
		settings.setTexts(texts)
	}
	maps.Copy(settings, saved)
	listed, isInitial := initial.FindNode(node.ID)
	previous := saved.applyLocation(listed)
	if isInitial && hasSameLocation(node, previous) {
		return settings
	}
	if previous.Address != node.Address {
		settings.setTexts(peerListen)
	}
	if previous.URL != node.URL {
		settings.setTexts(httpListen)
	}
	settings.setTexts(map[string]string{"machine": node.Machine, "address": node.Address, "url": node.URL})
	if isInitial {
		return settings
	}
	if len(node.Roles) > 1 {
		node = node.WithoutRole(shardmap.RoleMeta)
	}
	var roles []string
	for _, role := range node.Roles {
		roles = append(roles, string(role))
	}
	settings.setTexts(map[string]string{"region": node.Region, "roles": strings.Join(roles, ",")})
	return settings
}

// chooseListenAddress returns all interfaces unless the host is loopback. Behind NAT, the advertised host cannot be bound.
func chooseListenAddress(advertised string) string {
	if host, port, _ := net.SplitHostPort(advertised); !config.IsLoopbackHost(host) {
		return ":" + port
	}
	return advertised
}
