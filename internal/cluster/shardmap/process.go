package shardmap

import "time"

// Process describes one run of a node.
type Process struct {
	// Incarnation is random for each start, and not 0.
	Incarnation uint64 `json:"incarnation"`
	// Uptime is the time since the node opened its data, or 0 before that.
	Uptime time.Duration `json:"uptime_ns"`
}
