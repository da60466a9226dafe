package storagenode

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// The log and the store erase purged content by themselves. This file covers the copies that a node keeps for its operator.

const (
	erasureInterval    = time.Minute
	purgeLookupTimeout = 5 * time.Second
	// quarantineRetention is the least uptime after which corrupt data is deleted.
	quarantineRetention = time.Hour
)

func (n *Node) runErasures() {
	// A collection may have been recreated while the node was down, so the current catalog could name its successor.
	if catalog := n.options.Meta.GetCatalogAtStart(); catalog != nil {
		if err := n.storage.IdentifyUnmergedOps(catalog); err != nil {
			n.options.Logger.Warn("adding collection ids to unmerged ops failed; the node will try again", "error", err)
		}
	}
	for concurrency.Sleep(n.ctx, erasureInterval) {
		if err := n.eraseOperatorCopies(n.uptime.Elapsed()); err != nil {
			n.options.Logger.Warn("erasing purged content failed; the node will try again", "error", err)
		}
	}
}

func (n *Node) eraseOperatorCopies(uptime time.Duration) error {
	if n.options.Meta.IsUnconfirmedCopy() { // The catalog may be older than the collection of an op.
		return nil
	}
	err := n.storage.EraseUnmergedOps(n.options.Meta.Current().Catalog, n.findPurged)
	if uptime >= quarantineRetention && n.isSynchronized() {
		err = errors.Join(err, n.storage.RemoveQuarantinedData())
	}
	return err
}

// isSynchronized reports whether the node serves all its shards as current, and reaches every peer.
func (n *Node) isSynchronized() bool {
	coverage := n.Coverage()
	return n.Ready() == nil && coverage.Stale.IsEmpty() && !slices.ContainsFunc(n.Status().Peers, func(peer storageapi.PeerStatus) bool { return !peer.Reachable })
}

// findPurged asks the shard's full replicas, since a node with unmerged ops has left the shard.
func (n *Node) findPurged(id shard.ID, keys [][]byte) (isPurged []bool, err error) {
	body := codec.AppendUvarint(codec.AppendUvarint(nil, id), len(keys))
	for _, key := range keys {
		body = codec.AppendBytes(body, key)
	}
	for _, replica := range n.options.Meta.Current().Map.Shards[id].Full {
		isPurged, err = n.callPurgeLookup(replica, body, len(keys))
		if err == nil {
			break
		}
	}
	return isPurged, err
}

func (n *Node) callPurgeLookup(replica shardmap.NodeID, body []byte, keyCount int) (isPurged []bool, _ error) {
	ctx, cancel := context.WithTimeout(n.ctx, purgeLookupTimeout)
	defer cancel()
	reply, err := n.options.Transport.Call(ctx, replica, transport.ClassBulk, methodPurgeLookup, body)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(reply)
	for range keyCount {
		isPurged = append(isPurged, reader.Bool())
	}
	return isPurged, reader.Finish()
}

func (n *Node) handlePurgeLookup(request *transport.Request) {
	n.serveInBackground(request, func(request *transport.Request) error {
		reply, err := answerPurgeLookup(request.Body, len(n.options.Meta.Current().Map.Shards), n.store.GetLifecycle)
		if err == nil {
			request.Reply(reply)
		}
		return err
	})
}

func answerPurgeLookup(body []byte, shardCount int, getLifecycle func(shard.ID, []byte) operation.Lifecycle) (reply []byte, _ error) {
	reader := codec.NewReader(body)
	id := reader.Uvarint()
	if id >= uint64(shardCount) {
		reader.Failf("shard %d is not below the shard count %d", id, shardCount)
	}
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		reply = codec.AppendBool(reply, getLifecycle(shard.ID(id), reader.Bytes()) == operation.LifecyclePurge)
	}
	return reply, reader.Finish()
}
