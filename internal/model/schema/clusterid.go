package schema

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ComputeClusterID returns the id of the cluster that drew Secret, or "" if an earlier version created it and it has had no collection.
// The id does not reveal Secret. c may be nil.
func (c *Catalog) ComputeClusterID() string {
	if c == nil || c.Secret == (shard.Secret{}) {
		return ""
	}
	digest := sha256.Sum256(codec.AppendUint64(codec.AppendUint64([]byte("cluster id"), c.Secret[0]), c.Secret[1]))
	return hex.EncodeToString(digest[:8])
}
