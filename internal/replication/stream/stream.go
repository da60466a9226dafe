// Package stream defines the entries of a shard's log and the version vectors that summarize them.
package stream

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Origin is the random id of one incarnation of one node. A stream is a (shard, Origin) pair.
type Origin uint64

// Entry is one record of a stream.
type Entry struct {
	Shard    shard.ID
	Origin   Origin
	Sequence uint64 // Dense within the stream, starting at 1.
	// Timestamp is unique within the stream. Writes are ordered by (Timestamp, Origin).
	Timestamp hlc.Timestamp
	// Payload is an encoded operation.Op. An empty payload only advances the version vector.
	Payload []byte
}

// UnknownLag is the least lag reported for a replica that has had no proof since it started: its disk may be of any age.
const UnknownLag = 365 * 24 * time.Hour

// StaleAfter is the age of a freshness proof beyond which a shard is stale.
const StaleAfter = 5 * time.Second

// Coverage states what a node can serve at one instant.
type Coverage struct {
	// Serving holds the shards whose full replica on this node has caught up since it started.
	Serving shard.Set
	// Stale is the subset of Serving that is not proven current as of 5 s ago.
	Stale shard.Set
	// MaxLag is the age of the oldest proof among Serving.
	MaxLag time.Duration
}
