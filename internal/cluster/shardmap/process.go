package shardmap

import "time"

// Process describes one run of a node. It is the zero value for a node of version 0.1.0 or 0.2.0.
type Process struct {
	// Incarnation is random for each start, and not 0.
	Incarnation uint64 `json:"incarnation"`
	// Uptime is the time since the node opened its data, or 0 before that.
	Uptime time.Duration `json:"uptime_ns"`
}
