package storageapi

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// MethodFence takes a FenceRequest and returns an empty WriteReply. A node of 0.3.0 does not know it.
const MethodFence = 23

// ServingLease is how long a storage node that is paused, or a reader that has lost its source, still counts its shards as current.
// So a router need not wait for a fence at a node that has been silent for longer.
const ServingLease = 750 * time.Millisecond

// FenceRequest tells a replica that Origin, in another region, has acknowledged immediate writes of the replica's region.
// After the reply, no copy in that region answers for Shards without those writes, unless it names the shard stale.
type FenceRequest struct {
	Origin shardmap.NodeID
	Shards shard.Set
}

// AppendTo encodes the request.
func (r *FenceRequest) AppendTo(buffer []byte) []byte {
	return r.Shards.AppendTo(codec.AppendBytes(buffer, r.Origin))
}

// Decode replaces the request with the encoded one.
func (r *FenceRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Origin, r.Shards = shardmap.NodeID(reader.Text()), shard.ReadSet(reader)
	return reader.Finish()
}
