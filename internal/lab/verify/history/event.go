// Package history defines the record of a verification run: every HTTP exchange, every change of the faults in
// force, and every pause of the recording process. docs/formats/history.md describes the file.
package history

import (
	"encoding/json"
	"time"
)

// Event is one line of a history. Exactly one of the fields after End is set.
type Event struct {
	// Start and End are on the recorder's monotonic clock, counted from the creation of the history.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`

	Exchange  *Exchange  `json:"exchange,omitempty"`
	Condition *Condition `json:"condition,omitempty"`
	// Pause means that the recording process was runnable and did not run.
	Pause bool `json:"pause,omitempty"`
	// Steal is the time for which the hypervisor did not run this machine's processors, summed over them.
	Steal time.Duration `json:"steal_ns,omitempty"`
	// Convergence starts with no fault in force and writes paused, and ends when the digests agree or polling stops.
	Convergence *Convergence `json:"convergence,omitempty"`
	// Failure describes a node that exited without a cause, or a cluster that did not recover.
	Failure string `json:"failure,omitempty"`
}

// Kind is the purpose of an Exchange.
type Kind string

// The kinds.
const (
	KindWrite     Kind = "write"
	KindQuery     Kind = "query"
	KindGetEntity Kind = "get_entity"
	KindPutSchema Kind = "put_schema"
	KindGetSchema Kind = "get_schema"
)

// Exchange is one HTTP request, sent once, and its response.
type Exchange struct {
	Kind     Kind            `json:"kind"`
	Router   string          `json:"router"`
	Region   string          `json:"region"`
	Method   string          `json:"method"`
	Path     string          `json:"path"`
	Query    string          `json:"query,omitempty"`
	Request  json.RawMessage `json:"request,omitempty"`
	Status   int             `json:"status"` // 0 if no complete response arrived; Error then has the cause.
	Response json.RawMessage `json:"response,omitempty"`
	Error    string          `json:"error,omitempty"`
	// ExpiresAt is the api.HeaderExpires of a write, or 0.
	ExpiresAt int64 `json:"expires_at,omitempty"`
	// Final marks a read made after the last write, once the cluster has recovered.
	Final bool `json:"final,omitempty"`
}

// Condition is a change of the faults in force, made between the event's Start and End.
// Its Expectation holds until the next Condition starts.
type Condition struct {
	Description string `json:"description"`
	Expectation
}

// Expectation lists the regions in which each promise that depends on the faults in force applies.
type Expectation struct {
	Answering []string `json:"answering,omitempty"` // The routers run.
	Complete  []string `json:"complete,omitempty"`  // Every shard has a reachable replica that serves.
	Current   []string `json:"current,omitempty"`   // No shard has a cause to be stale.
	CaughtUp  []string `json:"caught_up,omitempty"` // Every replica, even one that has just started, reaches its peers.
	Writable  []string `json:"writable,omitempty"`  // Every shard has a reachable acknowledging pair.
	NoLeader  []string `json:"no_leader,omitempty"` // No schema leader with a quorum is reachable.
	Healthy   []string `json:"healthy,omitempty"`   // There is no fault except clock skew.
	// OneNodeAway means that the only fault is one storage node that is dead or paused, so that its viewers are read from their copy.
	OneNodeAway []string `json:"one_node_away,omitempty"`
}

// Convergence is the result of polling the replicas' digests.
type Convergence struct {
	// Disagreement describes the last poll, and is empty if all replicas agreed.
	Disagreement string `json:"disagreement,omitempty"`
}
