// Package api defines the JSON bodies, error codes and limits of feeddb's HTTP interface.
package api

import "time"

// Schema is the body of PUT and GET /v1/collections/{name}.
type Schema struct {
	// Version is set in responses. A request with a nonzero Version below the collection's cannot change the schema.
	Version uint64           `json:"version,omitzero"`
	Fields  map[string]Field `json:"fields"`
	// RankProfiles may be nil only if the collection has none. An empty map removes them all.
	RankProfiles map[string]RankProfile `json:"rank_profiles,omitzero"`
	// DefaultRankProfile is used by queries that name no profile. If it is empty, the previous default
	// stays as long as that profile exists. A collection's only profile is always its default.
	DefaultRankProfile string `json:"default_rank_profile,omitzero"`
	// Retention may be nil only if the collection has none.
	Retention *Retention `json:"retention,omitzero"`
}

// Retention hides, and later frees, the entities whose Field is absent or older than MaxAge.
// The cutoff never moves back, so raising MaxAge shows no expired entity again.
type Retention struct {
	// Field names a timestamp field. It cannot be changed later.
	Field string `json:"field"`
	// MaxAge is a duration such as "720h".
	MaxAge string `json:"max_age"`
	// MinCutoff raises the cutoff to a time in the past, whatever MaxAge is. Responses omit it.
	MinCutoff time.Time `json:"min_cutoff,omitzero"`
}

// DeletedCollection is the response to DELETE /v1/collections/{name}.
type DeletedCollection struct {
	Collection string `json:"collection"`
	Deleted    bool   `json:"deleted"`
}

// Field declares one field of a collection.
type Field struct {
	// Type is counter, set, weights, keyword, keywords, text, number, boolean, timestamp, json or vector.
	Type string `json:"type"`
	// TTL is the lifetime of a set's elements, such as "168h". It cannot be changed later.
	TTL string `json:"ttl,omitempty"`
	// HalfLife, such as "1h", makes a counter decay, and is required for weights. It cannot be changed later.
	HalfLife string `json:"half_life,omitempty"`
	// Dimensions, from 1 to MaxDimensions, is required for a vector. It cannot be changed later.
	Dimensions int `json:"dimensions,omitzero"`
	// Fuzzy lets the prefixes and typos of a TextMatch match a text field. It can be changed at any time.
	Fuzzy bool `json:"fuzzy,omitzero"`
}

// RankProfile defines the base score
// log2(1 + max(0, sum of weight * value)) + unix_ms(TimeField) / half_life_ms.
// TimeField counts as at most 10 minutes after the write that set it.
// If Weights names decayed counters, the base score is log2(sum of weight * value at T) + unix_ms(T) / half_life_ms
// for any time T, or 0 if the sum is not positive.
type RankProfile struct {
	Weights   map[string]float64 `json:"weights,omitempty"`
	TimeField string             `json:"time_field,omitempty"`
	HalfLife  string             `json:"half_life,omitempty"`
	DivideBy  *Divisor           `json:"divide_by,omitempty"`
}

// Divisor subtracts log2(Prior + max(0, sum of weight * value)) from a base score. Prior is positive.
type Divisor struct {
	Weights map[string]float64 `json:"weights"`
	Prior   float64            `json:"prior"`
}
