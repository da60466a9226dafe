package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// submitCounterReset submits reset with a set of the counter to 0 as its only change.
func (p *process) submitCounterReset(t *testing.T, reset *op) {
	var decoded operation.Op
	assertion.RequireNoError(t, decoded.Decode(reset.encode(p.disk.metadata.catalogVersion)))
	decoded.Changes = []operation.Change{{Kind: operation.KindSetCounter, Field: counterField}}
	request := storageapi.WriteRequest{TimeLeft: writeTimeout, After: reset.after, Ops: [][]byte{decoded.AppendTo(nil)}}
	p.run(func() { p.submitRequest(&request, &attempt{ops: []*op{reset}}, p.world.now, 0) })
}

func TestCounterSetCancelsIncrementThatPrecedesItsToken(t *testing.T) {
	const latency = 75 * time.Millisecond
	for _, isPartnerDown := range []bool{false, true} {
		_, err := runWorld(1, nil, func(w *world) {
			origin, _, _, _ := w.startOneShard(time.Hour)
			w.network.latencies = [regionCount][regionCount]time.Duration{{0, 0, latency}, {0, 0, latency}, {latency, latency, 0}}
			remote, target := w.findNode("c0"), w.history.entities[0]
			w.runUntil(settlingTime)
			if isPartnerDown {
				w.stopNode(w.findNode("b0"), true, time.Hour)
				w.runUntil(w.now + time.Second)
			}
			increment := w.createOp(target, 0)
			w.submitAndRequireAcknowledgement(origin, 0, increment)
			reset := w.createOp(target, increment.token)
			remote.process.submitCounterReset(t, reset)
			w.runUntil(w.now + promisedLag)
			if total := origin.getTotal(target); total != 0 || reset.token == 0 {
				w.failf("counter", "total = %d and token = %d after one attempt of a set to 0", total, reset.token)
			}
		})
		assertion.RequireNoError(t, err)
	}
}

func TestShardIsDisconnectedOnlyInASplit(t *testing.T) {
	runScript(t, func(w *world) {
		isolated, _, _, _ := w.startOneShard(time.Hour)
		w.runUntil(settlingTime)
		requireDisconnected := func(expected bool) {
			w.runUntil(w.now + 1100*time.Millisecond)
			for _, node := range []*node{isolated, w.findNode("b0")} {
				if actual := node.process.freshness.Disconnected.Contains(0); actual != expected {
					w.failf("freshness", "%s has Disconnected = %t, expected %t", node.ID, actual, expected)
				}
			}
		}
		w.isolateNode(w.findNode("c0"))
		requireDisconnected(false)
		w.isolateRegion(isolated.region)
		requireDisconnected(true)
	})
}

func TestLateOpAwaitsAWriteOfAnotherRegion(t *testing.T) {
	runScript(t, func(w *world) {
		origin, _, _, _ := w.startOneShard(time.Hour)
		const latency = 75 * time.Millisecond
		w.network.latencies = [regionCount][regionCount]time.Duration{{0, 0, latency}, {0, 0, latency}, {latency, latency, 0}}
		w.runUntil(settlingTime)
		remote, sentAfter := w.findNode("c0").process, hlc.FromTime(wallClockStart.Add(w.now))
		late, newer := w.createOp(w.history.entities[0], 0), w.createOp(w.history.entities[0], 0)
		w.runUntil(w.now + time.Second)
		w.submitAndRequireAcknowledgement(origin, 0, newer)
		for _, expected := range [][]storageapi.WriteFailure{{{Code: api.CodeResendRequired}}, nil} { // The second attempt is the resend.
			request := storageapi.WriteRequest{TimeLeft: writeTimeout, SentAfter: sentAfter, Ops: [][]byte{late.encode(0)}}
			var reply *storageapi.WriteReply
			sent := &attempt{replyToRouter: func(finished storageapi.WriteReply) { reply = &finished }}
			late.admittedCount++
			remote.run(func() { remote.submitRequest(&request, sent, w.now, 0) })
			w.runUntil(w.now + time.Second)
			if reply == nil || !slices.Equal(reply.Failures, expected) || !sent.write.HasPassedBarriers() {
				w.failf("write order", "%s replies %+v to a late op that precedes op %d, expected the failures %+v", remote.ID, reply, newer.index, expected)
			}
		}
	})
}
