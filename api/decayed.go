package api

import "time"

// DecayedValue is the value that a decayed counter has, or had, at a time. Op.Set, Op.InitialDecayed and Op.IncrementDecayed take it.
type DecayedValue struct {
	Value float64 `json:"value"`
	// At is the time from which Value decays, to the millisecond. Zero means the time of the write.
	At time.Time `json:"at,omitzero"`
}

// HasIncrement reports whether the op increments a counter or weights, and so requires an OpID.
func (o *Op) HasIncrement() bool {
	return len(o.Increment)+len(o.IncrementDecayed)+len(o.IncrementWeights) > 0
}
