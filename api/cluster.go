package api

// HeaderReady is "false" in every response of a router that is starting or stopping. Clients then prefer other routers.
const HeaderReady = "Feeddb-Ready"

// The kinds of replica.
const (
	ReplicaFull = "full"
	ReplicaLog  = "log"
)

// ShardList is the body of GET /v1/shards.
type ShardList struct {
	Shards []Shard `json:"shards"`
}

// Shard lists the replicas of one shard, full replicas first.
type Shard struct {
	Shard    int       `json:"shard"`
	Replicas []Replica `json:"replicas"`
}

// Replica is one copy of a shard. With ?digest=true a full replica has either Digest or Error.
type Replica struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	Kind   string `json:"kind"`
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// HasConverged reports whether all full replicas returned a digest, and the same one.
func (s *Shard) HasConverged() bool {
	digest := ""
	for _, replica := range s.Replicas {
		if replica.Kind != ReplicaFull {
			continue
		}
		if replica.Digest == "" || (digest != "" && replica.Digest != digest) {
			return false
		}
		digest = replica.Digest
	}
	return digest != ""
}

// FindDivergent returns the shards that have not converged.
func (l *ShardList) FindDivergent() (shards []int) {
	for index := range l.Shards {
		if !l.Shards[index].HasConverged() {
			shards = append(shards, l.Shards[index].Shard)
		}
	}
	return shards
}

// Status is the body of GET /v1/status: the cluster as one router observes it.
type Status struct {
	Router string `json:"router"`
	Region string `json:"region"`
	// Healthy is true if every node is reachable and no region has a missing or stale shard.
	Healthy     bool           `json:"healthy"`
	ShardCount  int            `json:"shard_count"`
	MapEpoch    uint64         `json:"map_epoch"`
	Collections []string       `json:"collections"`
	Regions     []RegionStatus `json:"regions"`
	Nodes       []NodeStatus   `json:"nodes"`
}

// RegionStatus gives the state of one region's full replicas. A shard in neither list is current.
type RegionStatus struct {
	Region string `json:"region"`
	// MissingShards are on a node that is catching up or that the router cannot reach.
	MissingShards []int `json:"missing_shards"`
	StaleShards   []int `json:"stale_shards"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	ID          string   `json:"id"`
	Region      string   `json:"region"`
	Machine     string   `json:"machine"`
	Roles       []string `json:"roles"`
	URL         string   `json:"url"`
	Reachable   bool     `json:"reachable"`
	Error       string   `json:"error,omitempty"`
	RoundTripMS float64  `json:"round_trip_ms"`
	// Slow marks a reachable node that answers much more slowly than the others of its region.
	Slow bool `json:"slow,omitzero"`
	// Breaker is the router's circuit breaker for a storage node: closed, open or recovering.
	Breaker string         `json:"breaker,omitempty"`
	Storage *StorageStatus `json:"storage,omitempty"` // Set for a reachable storage node.
	Traffic *Traffic       `json:"traffic,omitempty"` // Set for a reachable router.
}

// StorageStatus describes the replication progress of a storage node.
type StorageStatus struct {
	AssignedShards int   `json:"assigned_shards"`
	ServingShards  int   `json:"serving_shards"`
	StaleShards    int   `json:"stale_shards"`
	MaxLagMS       int64 `json:"max_lag_ms"`
	// BacklogEntries counts the log entries that peers hold and the node has yet to merge.
	BacklogEntries uint64 `json:"backlog_entries"`
	AppliedEntries uint64 `json:"applied_entries"`
	LogBytes       int64  `json:"log_bytes"`
	Links          []Link `json:"links"`
}

// Link is a storage node's connection to one replication peer.
type Link struct {
	Node        string  `json:"node"`
	Reachable   bool    `json:"reachable"`
	RoundTripMS float64 `json:"round_trip_ms"`
}

// Traffic holds a router's counters since it started. Rates are differences between two samples.
type Traffic struct {
	Queries         uint64 `json:"queries"` // Including entity reads.
	DegradedQueries uint64 `json:"degraded_queries"`
	RefusedRequests uint64 `json:"refused_requests"`
	AcknowledgedOps uint64 `json:"acknowledged_ops"`
	FailedOps       uint64 `json:"failed_ops"`
	Calls           uint64 `json:"calls"`
	Hedges          uint64 `json:"hedges"`
	// QueryLatency is a cumulative histogram in ascending order.
	QueryLatency []LatencyBucket `json:"query_latency"`
}

// LatencyBucket counts the queries that took at most UpperBoundMS.
type LatencyBucket struct {
	UpperBoundMS float64 `json:"upper_bound_ms"`
	Count        uint64  `json:"count"`
}

// CallTrace describes one call to a storage node. An answer lists them under "explain"
// if its query has "explain": true.
type CallTrace struct {
	Node string `json:"node"`
	// Purpose is primary, failover, hedge or refetch.
	Purpose string `json:"purpose"`
	// Outcome is ok, unanswered, or one of the reasons of a degraded answer.
	Outcome      string  `json:"outcome"`
	ViewerLookup bool    `json:"viewer_lookup"`
	Shards       int     `json:"shards"`
	MergedShards int     `json:"merged_shards"`
	Hits         int     `json:"hits"`
	Candidates   int     `json:"candidates"` // Entities that the node examined.
	SentMS       float64 `json:"sent_ms"`    // Since the query arrived.
	TookMS       float64 `json:"took_ms"`    // From sending to the reply.
	NodeMS       float64 `json:"node_ms"`    // Spent on the node, queueing included.
}
