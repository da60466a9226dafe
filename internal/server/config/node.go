// Package config reads a node's settings from flags and YAML files.
//
// Every setting is a flag. A configuration file sets the same flags by name, and the command line overrides it.
package config

import (
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Node holds the settings of one node. AddFlags gives the unit, default and effect of each.
type Node struct {
	// Self is this node's identity. Load completes it from the node's entry in Topology.
	Self shardmap.Node
	// Topology is the cluster's initial layout. A node that is absent from it joins through its meta nodes.
	Topology Topology
	// DeploymentID is the random id that 'feeddb init' wrote beside the topology file, or "".
	DeploymentID string
	// Seeds are further nodes from which a node without current metadata can learn it.
	Seeds         []shardmap.Node
	DataDirectory string
	HTTPListen    string
	PeerListen    string
	Security      Security
	Tuning
	// FaultDirectory is set only in a local cluster. It enables fault injection.
	FaultDirectory string

	configFile   string
	topologyFile string
	seedsFile    string
	roleNames    []string
}

// Security holds the paths of a node's credentials.
type Security struct {
	CAFile              string
	CertificateFile     string
	KeyFile             string
	TokensFile          string
	HTTPCertificateFile string
	HTTPKeyFile         string
}

// IsEnabled reports whether the node uses TLS and tokens.
func (s Security) IsEnabled() bool { return s != Security{} }

// Tuning holds the settings that a local cluster passes to all of its nodes.
type Tuning struct {
	RetryWindow        time.Duration
	RebuildTimeout     time.Duration
	RebuildMaxGrowth   float64
	SlowQueryThreshold time.Duration
	BatchInterval      time.Duration
	DrainTime          time.Duration
	MemoryLimitMiB     int64
	DiskLimitMiB       int64
	BlockCacheMiB      int64
	TopTierMiB         int
	ListCacheMiB       int64
	LogLevel           slog.Level
	LogFormat          string
}

// AddFlags defines the flags that set t.
func (t *Tuning) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&t.RetryWindow, "retry-window", 24*time.Hour, "age up to which an op_id is accepted and deduplicated; the same on every node")
	flags.DurationVar(&t.RebuildTimeout, "rebuild-timeout", 10*time.Minute, "time after which a dead node's shards are rebuilt in its region; 0 disables rebuilding")
	flags.Float64Var(&t.RebuildMaxGrowth, "rebuild-max-growth", 1.5, "`factor` by which rebuilds may raise the shard count of a region's remaining nodes")
	flags.DurationVar(&t.SlowQueryThreshold, "slow-query-threshold", 40*time.Millisecond, "duration from which a router logs a query; 0 disables the log")
	flags.DurationVar(&t.BatchInterval, "batch-interval", 750*time.Microsecond, "time between two polls of the sockets of a busy router; 0 lowers latency and costs CPU")
	flags.DurationVar(&t.DrainTime, "drain-time", 8*time.Second, "least time for which a router behind a load balancer fails /readyz before it stops; 0 does not wait")
	flags.Int64Var(&t.MemoryLimitMiB, "memory-limit-mib", 0, "memory of a node, in MiB; from 75% of it new data is refused (default: that of the cgroup or the machine)")
	flags.Int64Var(&t.DiskLimitMiB, "disk-limit-mib", 0, "disk space of a storage node, in MiB; from 75% of it new data is refused (default: what the file system has)")
	flags.Int64Var(&t.BlockCacheMiB, "block-cache-mib", 0, "size of a storage node's disk block cache, in MiB (default: 1/32 of the memory limit, up to 64)")
	flags.IntVar(&t.TopTierMiB, "top-tier-mib", 80, "size of a router's top tier, in MiB; 0 makes every query call every storage node")
	flags.Int64Var(&t.ListCacheMiB, "list-cache-mib", 0, "size of a storage node's cache of viewers' lists, in MiB (default: 1/8 of the memory limit, up to 512)")
	flags.TextVar(&t.LogLevel, "log-level", slog.LevelInfo, "lowest `level` logged: debug, info, warn or error")
	flags.StringVar(&t.LogFormat, "log-format", "text", "`format` of the log on standard error: text or json")
}

// AddFlags defines the flags that set n. Call Load after they are parsed.
func (n *Node) AddFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	addPath := func(path *string, name, usage string) { flags.Var((*pathValue)(path), name, usage) }
	addPath(&n.configFile, configFlagName, "YAML file that sets any of these flags by name")
	flags.StringVar((*string)(&n.Self.ID), "id", "", "name of this node (required)")
	addPath(&n.topologyFile, "topology", "YAML file with the cluster's name, shard count and initial nodes (required)")
	addPath(&n.seedsFile, "seeds", "topology file with later nodes, which this node asks if the initial ones are gone")
	addPath(&n.DataDirectory, "data-dir", "directory of this node's data (required)")
	flags.StringVar(&n.Self.Region, "region", "", "region of this node (default: from the topology)")
	flags.StringVar(&n.Self.Machine, "machine", "", "failure domain inside the region (default: from the topology, or the host of --address)")
	flags.StringSliceVar(&n.roleNames, "roles", nil, "any of router, storage, reader and meta (default: from the topology, or router,storage)")
	flags.StringVar(&n.Self.Address, "address", "", "`host:port` at which other nodes reach this node (default: from the topology)")
	flags.StringVar(&n.Self.URL, "url", "", "`URL` at which clients reach this node (default: from the topology, or the port below that of --address)")
	flags.StringVar(&n.PeerListen, "peer-listen", "", "`host:port` to listen on for other nodes (default: loopback, on the port of --address)")
	flags.StringVar(&n.HTTPListen, "http-listen", "", "`host:port` to listen on for clients (default: loopback, on the port of --url)")
	addPath(&n.Security.CAFile, "tls-ca", "PEM certificate of the cluster's certificate authority")
	addPath(&n.Security.CertificateFile, "tls-cert", "PEM certificate of this node")
	addPath(&n.Security.KeyFile, "tls-key", "PEM private key of this node")
	addPath(&n.Security.TokensFile, "token-hashes", "YAML file with the SHA-256 hashes of the accepted client tokens")
	addPath(&n.Security.HTTPCertificateFile, "http-tls-cert", "PEM certificate shown to clients (default: --tls-cert)")
	addPath(&n.Security.HTTPKeyFile, "http-tls-key", "PEM private key of --http-tls-cert")
	n.Tuning.AddFlags(flags)
	addPath(&n.FaultDirectory, "fault-dir", "directory of a local cluster's injected faults")
	flags.Lookup("fault-dir").Hidden = true
}

// pathValue is a flag that a configuration file sets relative to its own directory.
type pathValue string

func (p *pathValue) String() string { return string(*p) }
func (p *pathValue) Type() string   { return "path" }

func (p *pathValue) Set(value string) error {
	*p = pathValue(value)
	return nil
}
