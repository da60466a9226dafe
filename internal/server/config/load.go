package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	maxCacheMiB       = 1 << 22
	minMemoryLimitMiB = 64
	maxLimitMiB       = 1 << 32
	maxBatchInterval  = 10 * time.Millisecond
)

// Load reads the files that the parsed flags name, applies the defaults and validates the result.
func (n *Node) Load(flags *pflag.FlagSet) (err error) {
	if n.configFile != "" {
		if err := applyConfigFile(flags, n.configFile); err != nil {
			return err
		}
	}
	if missing := findEmptyFlags(flags, "id", "topology", "data-dir"); missing != "" {
		return fmt.Errorf("missing %s. A node belongs to a cluster, because a write needs two replicas: "+
			"'feeddb local start --dir DIR' runs a cluster on this machine, and "+
			"'feeddb init TOPOLOGY' writes a file for --config for each node of a deployment", missing)
	}
	n.Topology, err = ReadTopology(n.topologyFile, n.Security.IsEnabled())
	if err != nil {
		return err
	}
	n.DeploymentID, err = ReadDeploymentID(filepath.Dir(n.topologyFile))
	if err != nil {
		return err
	}
	if n.seedsFile != "" {
		seeds, err := ReadTopology(n.seedsFile, n.Security.IsEnabled())
		if err != nil {
			return err
		}
		n.Seeds = seeds.Nodes
	}
	if err := n.resolveIdentity(); err != nil {
		return err
	}
	n.PeerListen = cmp.Or(n.PeerListen, getLoopbackAddress(n.Self.Address))
	n.HTTPListen = cmp.Or(n.HTTPListen, getLoopbackAddress(GetHTTPAddress(n.Self)))
	return errors.Join(n.Tuning.Validate(), n.validateSecurity(flags))
}

func findEmptyFlags(flags *pflag.FlagSet, names ...string) string {
	var empty []string
	for _, name := range names {
		if flags.Lookup(name).Value.String() == "" {
			empty = append(empty, "--"+name)
		}
	}
	return strings.Join(empty, ", ")
}

// resolveIdentity sets Self from the topology, or from the flags for a node that joins later or has moved.
func (n *Node) resolveIdentity() error {
	given := nodeEntry{ID: string(n.Self.ID), Region: n.Self.Region, Machine: n.Self.Machine, Roles: n.roleNames, Address: n.Self.Address, URL: n.Self.URL}
	listed, isListed := n.Topology.FindNode(n.Self.ID)
	if isListed {
		given.setDefaults(listed)
	}
	var err error
	n.Self, err = given.resolve(n.Security.IsEnabled())
	if err != nil && !isListed {
		return fmt.Errorf("node %q is not in %s, so its own settings must describe it: %w", given.ID, n.topologyFile, err)
	}
	isComparable := err == nil && isListed
	if isComparable && (n.Self.Region != listed.Region || !slices.Equal(n.Self.Roles, listed.Roles)) {
		return fmt.Errorf("the settings describe the node as %+v, but %s has %+v; its region and roles cannot change", n.Self, n.topologyFile, listed)
	}
	return err
}

// GetHTTPAddress returns the host and port of a validated node's URL.
func GetHTTPAddress(node shardmap.Node) string {
	parsed, _ := url.Parse(node.URL)
	schemePorts := map[string]string{"http": "80", "https": "443"}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), schemePorts[parsed.Scheme]))
}

// getLoopbackAddress returns a validated address if its host is loopback, or else its port on 127.0.0.1.
func getLoopbackAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if !IsLoopbackHost(host) {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address. It resolves no names.
func IsLoopbackHost(host string) bool {
	if strings.EqualFold(host, "localhost") {
		return true
	}
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback()
}

// Validate checks the range of each setting.
func (t *Tuning) Validate() error {
	switch {
	case t.RetryWindow < time.Second:
		return fmt.Errorf("--retry-window %v is below the minimum of 1s", t.RetryWindow)
	case t.DrainTime < 0:
		return fmt.Errorf("--drain-time %v is negative", t.DrainTime)
	case t.RebuildTimeout < 0:
		return fmt.Errorf("--rebuild-timeout %v is negative", t.RebuildTimeout)
	case !(t.RebuildMaxGrowth >= 1):
		return fmt.Errorf("--rebuild-max-growth %v must be at least 1", t.RebuildMaxGrowth)
	case t.SlowQueryThreshold < 0:
		return fmt.Errorf("--slow-query-threshold %v is negative", t.SlowQueryThreshold)
	case t.BatchInterval < 0 || t.BatchInterval > maxBatchInterval:
		return fmt.Errorf("--batch-interval %v is outside 0 to %v", t.BatchInterval, maxBatchInterval)
	case t.MemoryLimitMiB != 0 && (t.MemoryLimitMiB < minMemoryLimitMiB || t.MemoryLimitMiB > maxLimitMiB):
		return fmt.Errorf("--memory-limit-mib %d is outside %d to %d", t.MemoryLimitMiB, minMemoryLimitMiB, maxLimitMiB)
	case t.DiskLimitMiB < 0 || t.DiskLimitMiB > maxLimitMiB:
		return fmt.Errorf("--disk-limit-mib %d is outside 1 to %d", t.DiskLimitMiB, maxLimitMiB)
	case t.BlockCacheMiB < 0 || t.BlockCacheMiB > maxCacheMiB:
		return fmt.Errorf("--block-cache-mib %d is outside 1 to %d", t.BlockCacheMiB, maxCacheMiB)
	case t.TopTierMiB < 0 || t.TopTierMiB > math.MaxInt32>>20:
		return fmt.Errorf("--top-tier-mib %d is outside 0 to %d", t.TopTierMiB, math.MaxInt32>>20)
	case t.ListCacheMiB < 0 || t.ListCacheMiB > maxCacheMiB:
		return fmt.Errorf("--list-cache-mib %d is outside 1 to %d", t.ListCacheMiB, maxCacheMiB)
	case t.LogFormat != "text" && t.LogFormat != "json":
		return fmt.Errorf("--log-format %q is not text or json", t.LogFormat)
	}
	return nil
}

func (n *Node) validateSecurity(flags *pflag.FlagSet) error {
	missing := findEmptyFlags(flags, "tls-ca", "tls-cert", "tls-key", "token-hashes")
	if n.Security.IsEnabled() && missing != "" {
		return fmt.Errorf("the credentials are incomplete: missing %s", missing)
	}
	if (n.Security.HTTPCertificateFile == "") != (n.Security.HTTPKeyFile == "") {
		return errors.New("--http-tls-cert and --http-tls-key must be set together")
	}
	for _, name := range []string{"http-listen", "peer-listen", "address"} {
		address := flags.Lookup(name).Value.String()
		host, _, err := splitAddress(address)
		switch {
		case err != nil:
			return fmt.Errorf("--%s: %w", name, err)
		case IsLoopbackHost(host):
		case n.FaultDirectory != "":
			return fmt.Errorf("--fault-dir enables fault injection and profiling, so --%s %q must be a loopback address", name, address)
		case missing != "":
			return fmt.Errorf("--%s %q is not a loopback address, so the node needs %s; 'feeddb init TOPOLOGY' generates them", name, address, missing)
		}
	}
	return nil
}
