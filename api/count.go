package api

// MaxExactCount is the highest number of matches that is always counted exactly, if time allows.
const MaxExactCount = 10_000

// PurposeCount is the CallTrace.Purpose of a call that only counts matches.
const PurposeCount = "count"

// Count is the number of matches on the shards that are not missing, whatever the caps, the limit and the cursor.
type Count struct {
	Value int64 `json:"value"`
	// Exact is false for an estimate, which is typically within 3%, and for a lower bound.
	Exact bool `json:"exact"`
	// AtLeast means that the count did not finish, so Value is a lower bound.
	AtLeast bool `json:"at_least,omitzero"`
}

// Omission says why one of QueryRequest.IDs is no hit.
type Omission struct {
	ID string `json:"id"`
	// Reason is "filters[N]" for the first filter that the entity fails, counted from 0, or one of the Omitted constants.
	Reason string `json:"reason"`
}

// The values of Omission.Reason. The first that applies is reported, and the filters follow OmittedExcluded.
const (
	OmittedShardMissing = "shard_missing"
	OmittedNotFound     = "not_found" // Never visible, purged or expired. Without the write token, also deleted.
	OmittedDeleted      = "deleted"
	OmittedExcluded     = "excluded" // By Exclude, Cursor or PageAfter.
	OmittedText         = "text"
	OmittedSources      = "sources"
	OmittedSimilarity   = "similarity" // It has no vector.
	OmittedRerank       = "rerank"     // It is no candidate, or its value is not finite.
	OmittedCap          = "cap"
	OmittedLimit        = "limit"
)
