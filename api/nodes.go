package api

// The states of a node.
const (
	NodeActive   = "active"
	NodeDraining = "draining" // Hands over its replicas, then leaves the cluster.
	NodeDead     = "dead"     // Unreachable past the rebuild timeout; other nodes take its replicas.
	NodeUnlisted = "unlisted" // Running, but not a member of the cluster.
)

// NodeList is the body of GET /v1/nodes.
type NodeList struct {
	MapEpoch uint64 `json:"map_epoch"`
	// Leader is the schema leader, or "" if no reachable node is.
	Leader string `json:"leader"`
	// MovingShards counts the shards whose change of replicas has not finished.
	MovingShards int `json:"moving_shards"`
	// Settled is true if no change of replicas or voters is in progress or due.
	Settled bool     `json:"settled"`
	Nodes   []Member `json:"nodes"`
}

// Member describes one node's part in the cluster.
type Member struct {
	ID        string   `json:"id"`
	Region    string   `json:"region"`
	Machine   string   `json:"machine"`
	Roles     []string `json:"roles"`
	Address   string   `json:"address"`
	State     string   `json:"state"`
	Reachable bool     `json:"reachable"`
	// FullShards and LogShards count active replicas; JoiningShards counts full replicas being copied.
	FullShards    int `json:"full_shards"`
	LogShards     int `json:"log_shards"`
	JoiningShards int `json:"joining_shards"`
	// AwaitedVoters is set for a fenced voter: the voters from which it has not heard since it started.
	AwaitedVoters []string `json:"awaited_voters,omitempty"`
	// BlockedBy holds the unreachable nodes that must return or be replaced before this node's replicas finish moving.
	BlockedBy []string `json:"blocked_by,omitempty"`
	// FullTargets holds the nodes that need more memory or disk before this node's replicas finish moving.
	FullTargets []string `json:"full_targets,omitempty"`
}

// DrainRequest is the optional body of POST /v1/nodes/{id}/drain.
type DrainRequest struct {
	// Successor names a running, unlisted node that joins and takes over the drained node's replicas.
	Successor string `json:"successor,omitempty"`
	// Force accepts the loss of a region's log replicas, or of writes that only unreachable nodes hold.
	Force bool `json:"force,omitempty"`
}

// MembershipChange is the response to a change of nodes. Replicas move afterwards.
type MembershipChange struct {
	MapEpoch uint64 `json:"map_epoch"`
}

// StopCheck is the body of GET /v1/nodes/{id}/safe-to-stop.
type StopCheck struct {
	Safe    bool     `json:"safe"`
	Reasons []string `json:"reasons"` // Why it is not safe.
}
