package api

import "time"

// DecayedValue is the value that a decayed counter has, or had, at a time. Op.Set and Op.InitialDecayed take it.
type DecayedValue struct {
	Value float64 `json:"value"`
	// At is the time from which Value decays, to the millisecond. Zero means the time of the write.
	At time.Time `json:"at,omitzero"`
}
