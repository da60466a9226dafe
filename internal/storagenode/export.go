package storagenode

import (
	"fmt"
	"sync"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const exportPageBytes = 1 << 20

// exportBuffers holds a page and its encoded reply.
type exportBuffers struct{ lines, reply []byte }

// newExportHandler returns the handler of storageapi.MethodExport. It renders one page at a time, so exports take at most
// one core. Further calls block their connections, which are of transport.ClassBulk.
func (n *Node) newExportHandler() func(*transport.Request) {
	var rendering sync.Mutex
	pool := sync.Pool{New: func() any { return new(exportBuffers) }}
	return func(call *transport.Request) {
		rendering.Lock()
		defer rendering.Unlock()
		buffers := pool.Get().(*exportBuffers)
		defer pool.Put(buffers)
		reply, err := n.readExportPage(buffers.lines[:0], call.Body)
		if err != nil {
			call.ReplyError(err)
			return
		}
		buffers.lines, buffers.reply = reply.Lines, reply.AppendTo(buffers.reply[:0])
		call.Reply(buffers.reply)
	}
}

func (n *Node) readExportPage(buffer, body []byte) (reply storageapi.ExportReply, err error) {
	var request storageapi.ExportRequest
	if err := request.Decode(body); err != nil {
		return reply, err
	}
	if n.store.Catalog().HasOtherCollection(request.Collection, request.ClearedVersion) {
		return reply, fmt.Errorf("collection %d was deleted during the export, or the node still has its predecessor", request.Collection)
	}
	reply.IsStale, err = n.checkServing(request.Position.Shard)
	if err != nil || reply.IsStale && request.ExcludeStale {
		return reply, err
	}
	reply.Lines, reply.Next, err = n.store.AppendExportPage(buffer, request.Collection, request.Position, exportPageBytes)
	if err == nil {
		_, err = n.checkServing(request.Position.Shard) // The shard may have been dropped before the page began.
	}
	return reply, err
}

// checkServing returns an error unless the node serves the shard.
func (n *Node) checkServing(id shard.ID) (isStale bool, err error) {
	coverage := n.Coverage()
	if !coverage.Serving.Contains(id) {
		return false, fmt.Errorf("the node does not serve shard %d", id)
	}
	return coverage.Stale.Contains(id), nil
}
