package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const forwardTimeout = 3 * time.Second

// routerCut separates a router from one node of its region, which every other node still reaches.
type routerCut struct {
	node      *node
	until     time.Duration
	isRefused bool // New connections fail at once. Otherwise packets are dropped.
}

func (w *world) cutRouterLink() {
	r := drawFrom(w, w.routers...)
	if w.now < r.cut.until+lossMemoryTime {
		return
	}
	neighbors := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other.region != r.host.region })
	r.cut = routerCut{drawFrom(w, neighbors...), w.getOutageEnd(w.drawOutage()), w.drawBool(0.3)}
	w.record("router cut", r.host.Region, r.cut.node.ID, "until", r.cut.until)
}

// isCutOffWithoutWitness reports whether r lacks its own link to peer while packets between nodes are lost too.
func (r *router) isCutOffWithoutWitness(peer *node) bool {
	w := r.world
	if r.cut.node != peer || w.now > r.cut.until+lossMemoryTime {
		return false
	}
	for from := range w.lastLossAt {
		if lossAt := slices.Max(w.lastLossAt[from][:]); lossAt > 0 && w.now < lossAt+lossMemoryTime {
			return true
		}
	}
	return false
}

func (r *router) sendIndirectProbe(probe routing.IndirectProbe) {
	request := storageapi.ForwardRequest{Target: probe.Target.ID, Method: storageapi.MethodFenceProbe}
	r.callNode(probe.Witness, func(witness *process, reply func(func())) {
		witness.forwardCall(&request, func(outcome storageapi.WriteReply) {
			if len(outcome.Failures) == 0 {
				reply(func() { r.tracker.ObserveIndirectReply(probe, r.readClock()) })
			}
		})
	})
}

// serveFenceCall passes reply an encoded storageapi.WriteReply.
func (p *process) serveFenceCall(method uint8, body []byte, reply func([]byte)) {
	switch method {
	case storageapi.MethodFenceProbe:
		reply(nil)
	case storageapi.MethodFence:
		p.beginFence(body, reply)
	case storageapi.MethodCopyFence:
		p.viewers.beginFence(body, reply)
	default:
		var request storageapi.ForwardRequest
		if err := request.Decode(body); err != nil {
			p.world.failf("protocol", "%s: %v", p.ID, err)
		}
		p.forwardCall(&request, func(outcome storageapi.WriteReply) {
			if len(outcome.Failures) == 0 {
				p.world.record("forwarded fence", p.ID, "to", request.Target)
			}
			reply(outcome.AppendTo(nil))
		})
	}
}

// forwardCall is storagenode's handleForward.
func (p *process) forwardCall(request *storageapi.ForwardRequest, reply func(storageapi.WriteReply)) {
	w, target, hasEnded := p.world, p.world.findNode(request.Target), false
	finish := func(failures ...storageapi.WriteFailure) {
		if !hasEnded {
			hasEnded = true
			reply(storageapi.WriteReply{Failures: failures})
		}
	}
	server := target.process
	if server == nil {
		finish(storageapi.FailureTargetDown)
		return
	}
	p.scheduleStep(forwardTimeout, func() { finish(storageapi.FailureTargetSilent) })
	w.transmitOnConnection(p.endpoint, target.endpoint, func() {
		server.run(func() {
			server.serveFenceCall(request.Method, request.Body, func([]byte) {
				w.transmitOnConnection(target.endpoint, p.endpoint, func() { p.run(func() { finish() }) })
			})
		})
	})
}
