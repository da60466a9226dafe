// Package backup copies the shards of a running cluster to a directory or an S3 bucket, and restores them into an
// empty cluster. Service is the storage node's side; Create and Restore are the operator's.
// docs/backup.md describes the files and the calls.
package backup

import (
	"encoding/json"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// The endpoints of a storage node. Each takes a POST with a request.
const (
	downloadPath = "/v1/backup/download"
	uploadPath   = "/v1/backup/upload"
	digestPath   = "/v1/backup/digest"
	statePath    = "/v1/backup/state"
)

const chunkSize = 2 << 20

// chunk is a part of a snapshot.
type chunk struct {
	Data   []byte `json:"data,omitzero"`
	IsLast bool   `json:"is_last,omitzero"`
}

type request struct {
	Shard shard.ID `json:"shard"`
	// TransferID is chosen by the caller. Offset 0 starts a transfer; each later call continues it.
	TransferID  string    `json:"transfer_id,omitzero"`
	Offset      int64     `json:"offset,omitzero"`
	AllowStale  bool      `json:"allow_stale,omitzero"`  // Downloads only.
	Chunk       chunk     `json:"chunk,omitzero"`        // Uploads only.
	AsOf        time.Time `json:"as_of,omitzero"`        // Digests only.
	WithCatalog bool      `json:"with_catalog,omitzero"` // States only.
	// RestoreStage makes an upload record this stage for the whole cluster, in place of sending a chunk.
	RestoreStage meta.RestoreStage `json:"restore_stage,omitzero"`
}

type digestReply struct {
	Digest string `json:"digest"`
}

// stateReply holds what a restore checks before it changes anything.
type stateReply struct {
	Applied []byte          `json:"applied"` // The shard's encoded stream.Vector.
	Time    time.Time       `json:"time"`
	Catalog *schema.Catalog `json:"catalog,omitzero"`
}

// UnmarshalJSON uses encoding/json, because the client's decoder has no representation for the catalog's durations.
func (r *stateReply) UnmarshalJSON(data []byte) error {
	type plainReply stateReply
	return json.Unmarshal(data, (*plainReply)(r))
}
