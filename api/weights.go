package api

import "time"

// Limits of weights.
const (
	// MaxWeightKeys bounds the keys of one map in an op.
	MaxWeightKeys = 100_000
	// MaxSourceWeights is the number of weights of largest magnitude that a weighted source uses.
	MaxSourceWeights = 100
)

// Weights is the map that a weights field has, or had, at a time. Op.Set and Op.InitialWeights take it.
type Weights struct {
	Value map[string]float64 `json:"value"`
	// At is the time from which Value decays, to the millisecond. Zero means the time of the write.
	At time.Time `json:"at,omitzero"`
}
