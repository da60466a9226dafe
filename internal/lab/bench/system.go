// Package bench drives a database with the workload in an open loop, checks every answer, and
// evaluates the benchmark's gates.
package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// System is the database under test.
type System interface {
	// Describe is called once, before any other method.
	Describe(ctx context.Context) (Topology, error)
	CreateCollections(ctx context.Context, generator *workload.Workload) error
	// Connect returns a connection to Topology.Endpoints[endpoint]. A connection that has
	// failed, or could not be opened, reconnects on its next use.
	Connect(generator *workload.Workload, endpoint int) Connection
	// ReadUsage returns the usage of each server process.
	ReadUsage(ctx context.Context) []NodeUsage
	// CountDivergentShards returns the number of shards whose replicas are not known to be equal.
	CountDivergentShards(ctx context.Context) (int, error)
}

// Connection carries one request at a time.
type Connection interface {
	// SendQuery returns when the last byte of the answer has arrived.
	SendQuery(query *workload.Query) error
	// DecodeAnswer decodes the answer to the last query. Its time is not part of the latency,
	// and its error is a wrong answer.
	DecodeAnswer(query *workload.Query, answer *checker.Answer) error
	// WriteOps returns nil if every op is acknowledged. Otherwise the same ops are sent again,
	// unless the error wraps ErrInvalidRequest.
	WriteOps(ops []workload.Op, visibility workload.Visibility) error
	Close()
}

// ErrInvalidRequest marks a request that would fail again if it were repeated.
var ErrInvalidRequest = errors.New("invalid request")

// Profiler is a System that can record its servers' profiles.
type Profiler interface {
	SaveProfiles(ctx context.Context, directory string, duration time.Duration) error
}

// LagReporter is a System that can prove sooner than stalenessLimit that a write is visible everywhere.
type LagReporter interface {
	// ReadLag returns a bound on the age of the acknowledged writes that a replica lacks, or false if it has none.
	ReadLag(ctx context.Context) (time.Duration, bool)
}

// Exchanger is a System through which several load generators coordinate.
type Exchanger interface {
	// Exchange publishes this generator's value under key, waits for the other generators to do
	// the same, and returns all values in the order of their partitions.
	Exchange(ctx context.Context, key string, partition workload.Partition, value []byte) ([][]byte, error)
}

// Topology describes where clients connect.
type Topology struct {
	Endpoints []Endpoint `json:"endpoints"`
	// ShardCount is 0 if answers name no shards.
	ShardCount int `json:"shard_count"`
	// StorageNodesPerRegion is the mean over the regions, or 0 for a system that is not a feeddb cluster.
	StorageNodesPerRegion float64 `json:"storage_nodes_per_region,omitempty"`
	TLS                   bool    `json:"tls"`
	// LacksVisibility is true if a router refuses the key "visibility". Requests then omit it, so all writes are immediate.
	LacksVisibility bool `json:"lacks_visibility,omitempty"`
}

// Endpoint is a server that takes an equal share of the traffic.
type Endpoint struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// NearestRoundTrip is the round trip to the nearest other region.
	NearestRoundTrip time.Duration `json:"nearest_round_trip_ns"`
}

// listRegionEndpoints returns the index of one endpoint in each region.
func (t *Topology) listRegionEndpoints() (indexes []int) {
	for index, endpoint := range t.Endpoints {
		if index == slices.IndexFunc(t.Endpoints, func(other Endpoint) bool { return other.Region == endpoint.Region }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findRemoteEndpoint returns a random endpoint of another region, or endpoint if there is one region.
func (t *Topology) findRemoteEndpoint(endpoint int, random *workload.Random) int {
	start := int(random.Uint32N(uint32(len(t.Endpoints))))
	for offset := range t.Endpoints {
		if other := (start + offset) % len(t.Endpoints); t.Endpoints[other].Region != t.Endpoints[endpoint].Region {
			return other
		}
	}
	return endpoint
}

// NodeUsage is one reading of a server process. The counters are totals since it started.
type NodeUsage struct {
	Node          string
	Role          string
	Time          time.Time // Zero if the process could not be read.
	CPUSeconds    float64
	ResidentBytes float64
	OpenFiles     float64
	Activity      resourceusage.Activity
	RouterCounts
}
