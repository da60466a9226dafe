package storagenode

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// MethodHandoff is the method by which a removed replica hands off its entries. A drained node of any version must be able to call it.
const MethodHandoff = methodHandoff

func (n *Node) runHandoff(handoff *replication.Handoff) {
	reply, err := n.sendHandoff(handoff)
	if err != nil {
		n.options.Logger.Debug("handoff failed", "peer", handoff.To, "error", err)
	}
	n.update(func(now time.Duration) { n.machine.FinishHandoff(now, handoff, reply) })
}

func (n *Node) sendHandoff(handoff *replication.Handoff) ([]byte, error) {
	runs, err := n.readLog(&handoff.Plan)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, replication.HandoffTimeout)
	defer cancel()
	return n.options.Transport.Call(ctx, handoff.To, transport.ClassBulk, methodHandoff, handoff.Encode(runs))
}

func (n *Node) runSalvage(salvage *replication.Salvage) {
	if err := n.storage.Salvage(salvage, n.options.Meta.Current().Catalog); err != nil {
		n.fail(err)
		return
	}
	n.update(func(now time.Duration) { n.machine.FinishSalvage(now, salvage) })
}

func (n *Node) handleHandoff(request *transport.Request) {
	var reply []byte
	err := errClosed
	n.update(func(time.Duration) { reply, err = n.machine.ReceiveHandoff(request.From, request.Body) })
	if err != nil {
		request.ReplyError(err)
		return
	}
	request.Reply(reply)
}
