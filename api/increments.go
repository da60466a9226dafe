package api

import "time"

// MaxIncrementsIDs is the most ids in an IncrementsRequest.
const MaxIncrementsIDs = 2000

// IncrementsRequest is the body of POST /v1/increments.
type IncrementsRequest struct {
	Collection string   `json:"collection"`
	IDs        []string `json:"ids"`
}

// IncrementsResponse lists the counters of the requested entities whose increments do not sum to 0, by id and field.
type IncrementsResponse struct {
	Counters []IncrementedCounter `json:"counters"`
	// MaxLagMS bounds the age of the acknowledged writes that the response may lack. It is nil only from a cluster with nodes before 0.3.0.
	MaxLagMS *int64 `json:"max_lag_ms,omitzero"`
	// IsStale is set if a stale replica answered. UnincrementedCounters then has the other stored counters, as the same replicas hold them.
	IsStale               bool                 `json:"stale,omitzero"`
	UnincrementedCounters []IncrementedCounter `json:"unincremented_counters,omitzero"`
	// RetentionCutoff is the earliest time of a visible entity. It is zero without retention, and from routers before 0.3.0.
	RetentionCutoff time.Time `json:"retention_cutoff,omitzero"`
}

// IncrementedCounter gives the two parts of a counter's value. Its entity need not be visible.
type IncrementedCounter struct {
	ID         string `json:"id"`
	Field      string `json:"field"`
	Initial    int64  `json:"initial"`
	Increments int64  `json:"increments"` // Their sum, clamped to 64 bits.
	// Decayed is set for a decayed counter, whose Initial and Increments are 0.
	Decayed DecayedParts `json:"decayed,omitzero"`
}

// DecayedParts gives the two parts of a decayed counter's value at one time.
type DecayedParts struct {
	Initial    float64   `json:"initial"`
	Increments float64   `json:"increments"`
	At         time.Time `json:"at"`
}
