package api

import (
	"encoding/json"
	"time"
)

// Coverage says which of the needed shards are absent from an answer or may be behind.
type Coverage struct {
	// Degraded is true exactly when MissingShards or StaleShards is not empty.
	Degraded bool `json:"degraded"`
	// MissingShards contributed nothing. The list is sorted and disjoint from StaleShards.
	MissingShards []int `json:"missing_shards"`
	// StaleShards contributed, but are not proven to be within 5 s of every acknowledged write.
	StaleShards []int `json:"stale_shards"`
	// RemoteShards were read from another region, and so may lack the latest immediate writes of this one. They do not make an answer degraded.
	RemoteShards []int    `json:"remote_shards,omitempty"`
	MaxLagMS     int64    `json:"max_lag_ms"`
	Reasons      []string `json:"reasons"`
}

// QueryResponse is the response to POST /v1/query.
type QueryResponse struct {
	// Hits is ordered by score descending, then by id ascending by bytes, except for explored hits and a Diversity.MinGap.
	Hits []Hit `json:"hits"`
	Coverage
	// ViewerMissing is true if the query ran with empty lists because the viewer's shard is missing.
	ViewerMissing bool `json:"viewer_missing"`
	// ViewerFound is nil for a query without a viewer. It is false if the viewer is unknown or purged, or its shard is missing.
	ViewerFound *bool `json:"viewer_found,omitzero"`
	// Approximate and SimilarityUsed are nil for a query without a Similarity. Approximate is false only if no better hit exists.
	Approximate *bool `json:"approximate,omitzero"`
	// SimilarityUsed is false if every cosine is 0, because the viewer has no vector or is missing.
	SimilarityUsed *bool `json:"similarity_used,omitzero"`
	// NextCursor continues a query that had a Cursor.
	NextCursor string  `json:"next_cursor,omitzero"`
	TookMS     float64 `json:"took_ms"`
	// Count is the number of matches, if the query asked for it.
	Count *Count `json:"count,omitzero"`
	// Omitted has the reason for each of the IDs of a query with Explain that is no hit, in their order.
	Omitted []Omission `json:"omitted,omitzero"`
	// Explain lists the calls to storage nodes, if the query asked for it.
	Explain []CallTrace `json:"explain,omitzero"`
}

// PurposeTopTier is the CallTrace.Purpose of a search of the router's top tier, which is no call.
const PurposeTopTier = "top_tier"

// PurposeExplore is the CallTrace.Purpose of a call that only draws explored hits.
const PurposeExplore = "explore"

// Hit is one entity in the answer to a query.
type Hit struct {
	ID      string  `json:"id"`
	Shard   int     `json:"shard"`
	Score   float64 `json:"score"`
	Fields  Fields  `json:"fields"`
	Deleted bool    `json:"deleted,omitzero"`
	// Source is the name of the source that the hit belongs to, if that has one.
	Source string `json:"source,omitzero"`
	// Explored marks a random hit at one of Explore.Positions.
	Explored bool `json:"explored,omitzero"`
}

// EntityResponse is the response to GET /v1/collections/{name}/entities/{id}.
// With status 404 or 503 it has Error and Coverage, and no Fields.
type EntityResponse struct {
	Error   *Error `json:"error,omitzero"`
	ID      string `json:"id"`
	Shard   int    `json:"shard"`
	Fields  Fields `json:"fields,omitzero"`
	Deleted bool   `json:"deleted,omitzero"`
	Coverage
	TookMS float64 `json:"took_ms"`
}

// Fields holds an entity's values as JSON text, so that counters keep all 64 bits.
// Each accessor returns the zero value if the field is absent or has another type.
type Fields map[string]json.RawMessage

// Int64 returns a counter field.
func (f Fields) Int64(name string) int64 { return decodeField[int64](f[name]) }

// Float64 returns a number field or a decayed counter.
func (f Fields) Float64(name string) float64 { return decodeField[float64](f[name]) }

// String returns a keyword or text field.
func (f Fields) String(name string) string { return decodeField[string](f[name]) }

// Strings returns a keywords or set field.
func (f Fields) Strings(name string) []string { return decodeField[[]string](f[name]) }

// Weights returns a weights field.
func (f Fields) Weights(name string) map[string]float64 {
	return decodeField[map[string]float64](f[name])
}

// Bool returns a boolean field.
func (f Fields) Bool(name string) bool { return decodeField[bool](f[name]) }

// Time returns a timestamp field.
func (f Fields) Time(name string) time.Time { return decodeField[time.Time](f[name]) }

func decodeField[T any](text json.RawMessage) T {
	var value, zero T
	if json.Unmarshal(text, &value) != nil {
		return zero
	}
	return value
}
