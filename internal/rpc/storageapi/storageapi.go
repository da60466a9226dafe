// Package storageapi defines the calls that routers make to storage nodes.
// Decode methods reuse the receiver's slices, and their results alias the input.
package storageapi

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The transport methods.
const (
	MethodQuery    = 1  // QueryRequest, QueryReply
	MethodEntity   = 2  // EntityRequest, QueryReply
	MethodWrite    = 3  // WriteRequest, WriteReply
	MethodHealth   = 4  // HealthRequest; HealthReply
	MethodDigest   = 5  // DigestRequest, DigestReply, both as JSON
	MethodStatus   = 6  // Empty request; StatusReply as JSON
	MethodTraffic  = 7  // To another router. Empty request; api.Traffic as JSON
	MethodPing     = 8  // To a node of any role. Empty request and reply
	MethodRelay    = 9  // To a router of another region. QueryRequest with a viewer, QueryReply
	MethodPollTier = 16 // A poll and an update of package tier

	MethodCheckSchema = 15 // schema.Collection, CheckSchemaReply, both as JSON
)

// Refusal says why a node served none of a read.
type Refusal uint8

// The refusals.
const (
	RefusalNone Refusal = iota
	RefusalExpired
	RefusalOverloaded
	RefusalProfileNotReady
	RefusalSchemaUnknown
	RefusalInternal
	RefusalInProgress // A hedge reached a node that is still running the same query.
	RefusalTooLarge   // The hits exceed api.MaxAnswerBytes.
)

// appendCoverage encodes coverage.
func appendCoverage(buffer []byte, coverage *stream.Coverage) []byte {
	return codec.AppendVarint(coverage.Stale.AppendTo(coverage.Serving.AppendTo(buffer)), coverage.MaxLag)
}

// readCoverage decodes the output of appendCoverage.
func readCoverage(reader *codec.Reader) stream.Coverage {
	return stream.Coverage{Serving: shard.ReadSet(reader), Stale: shard.ReadSet(reader), MaxLag: time.Duration(reader.Varint())}
}

// SelectReadable returns the shards of coverage that a read uses.
func SelectReadable(coverage *stream.Coverage, excludeStale bool) shard.Set {
	if excludeStale {
		return coverage.Serving.Subtract(coverage.Stale)
	}
	return coverage.Serving
}

// HealthRequest is the body of a probe. A node of 0.3.0 omits HealthReply.Reading for an empty one.
var HealthRequest = []byte{1}

// HealthReply answers a router's probe.
type HealthReply struct {
	Coverage stream.Coverage
	Now      time.Time   // The node's wall clock, in whole microseconds.
	Reading  hlc.Reading // The node's estimate of the cluster's time, or zero.
}

// AppendTo encodes the reply.
func (r *HealthReply) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendVarint(appendCoverage(buffer, &r.Coverage), r.Now.UnixMicro())
	if !r.Reading.Time.IsZero() {
		buffer = r.Reading.AppendTo(buffer, r.Now)
	}
	return buffer
}

// Decode replaces the reply with the encoded one.
func (r *HealthReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	*r = HealthReply{Coverage: readCoverage(reader), Now: time.UnixMicro(reader.Varint())}
	if reader.Len() > 0 {
		r.Reading = hlc.DecodeReading(reader, r.Now)
	}
	return reader.Finish()
}

// DigestRequest asks for the digests of all shards that the node serves.
type DigestRequest struct {
	AsOf time.Time `json:"as_of"` // Set elements that have expired by then are left out.
}

// DigestReply holds hexadecimal digests.
type DigestReply struct {
	Digests map[shard.ID]string `json:"digests"`
}

// PeerStatus describes the link to one replication peer.
type PeerStatus struct {
	Node      string        `json:"node"`
	Reachable bool          `json:"reachable"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// ReplicationStatus describes a node's replication progress.
type ReplicationStatus struct {
	// BacklogEntries counts entries that peers are known to hold and this node has not applied.
	BacklogEntries uint64 `json:"backlog_entries"`
	// AppliedEntries counts entries applied since the process started.
	AppliedEntries uint64       `json:"applied_entries"`
	LogBytes       int64        `json:"log_bytes"`
	Peers          []PeerStatus `json:"peers"`
}

// StatusReply describes one storage node.
type StatusReply struct {
	Serving     []shard.ID        `json:"serving"`
	Stale       []shard.ID        `json:"stale"`
	MaxLag      time.Duration     `json:"max_lag_ns"`
	Replication ReplicationStatus `json:"replication"`
}
