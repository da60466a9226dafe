package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// The defaults of Options.
const (
	DefaultNodesPerRegion   = 3
	DefaultRoutersPerRegion = 2
	DefaultBasePort         = 7100
	DefaultNetwork          = "near"
)

// Regions lists the regions of every local cluster.
var Regions = []string{"a", "b", "c"}

// networks holds the round trips a-b, a-c and b-c of each network, in milliseconds.
var networks = map[string][3]time.Duration{"none": {}, "near": {12, 22, 30}, "far": {75, 85, 150}}

// Options configures a local cluster. Only Directory is required.
type Options struct {
	Binary    string // The feeddb executable. The default is the running one.
	Directory string
	// A size of 0 means that of the cluster already in Directory, or the default for a new one.
	NodesPerRegion   int // Storage nodes.
	RoutersPerRegion int
	ReadersPerNode   int // Read-only copies of each storage node.
	ShardCount       int
	Network          string // "none", "near" or "far".
	BasePort         int
	// AnyPorts picks a free range of ports instead of starting at BasePort.
	AnyPorts bool
	// TLS secures the cluster like a deployment. Cluster.GetClientOptions returns the credentials.
	TLS bool
	// ServerArguments are added to every 'feeddb server' command, such as "--retry-window=1m".
	ServerArguments []string
	// Environment holds "NAME=value" pairs that are added to every node's environment.
	Environment []string
	// ReservedCores are cores that the nodes do not use, from ListCores. Only Linux has this setting.
	ReservedCores []int
	// CoresPerStorageNode, if positive, runs each storage node and reader as on a machine with that many cores.
	CoresPerStorageNode int
	// Logger receives unexpected exits of nodes. It is optional.
	Logger *slog.Logger
}

func (o *Options) setDefaults() (err error) {
	if o.Directory == "" {
		return errors.New("the cluster's directory is required")
	}
	o.Directory, err = filepath.Abs(o.Directory)
	if err != nil {
		return err
	}
	o.BasePort = cmp.Or(o.BasePort, DefaultBasePort)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.Network = cmp.Or(o.Network, DefaultNetwork)
	if _, isKnown := networks[o.Network]; !isKnown {
		return fmt.Errorf("--network %q is not none, near or far", o.Network)
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	return err
}

func listRoundTrips(network string) (roundTrips []fault.RoundTrip) {
	for index, regions := range [][2]string{{"a", "b"}, {"a", "c"}, {"b", "c"}} {
		roundTrips = append(roundTrips, fault.RoundTrip{Regions: regions, Duration: networks[network][index] * time.Millisecond})
	}
	return roundTrips
}
