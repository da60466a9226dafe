package simulation

import "time"

const maxEndpoints = 16

// endpoint is a node or the controller on the network.
type endpoint struct{ index, region int }

type network struct {
	latencies [regionCount][regionCount]time.Duration // One way.
	// blockCounts holds, for each direction, the number of partitions that drop it.
	blockCounts [maxEndpoints][maxEndpoints]int
	lastArrival [maxEndpoints][maxEndpoints]time.Duration
	// faultRate is the probability of each of loss, duplication and a long delay.
	faultRate float64
}

func (w *world) createNetwork() {
	roundTrips := drawFrom(w, [...]time.Duration{12, 22, 30}, [...]time.Duration{75, 85, 150}, [...]time.Duration{1, 1, 1})
	for region, roundTrip := range roundTrips {
		next := (region + 1) % regionCount
		w.network.latencies[region][next], w.network.latencies[next][region] = roundTrip*time.Millisecond/2, roundTrip*time.Millisecond/2
	}
}

func (n *network) isBlocked(from, to endpoint) bool { return n.blockCounts[from.index][to.index] > 0 }

func (n *network) isConnected(a, b endpoint) bool { return !n.isBlocked(a, b) && !n.isBlocked(b, a) }

// transmit runs deliver in whichever process the receiver has on arrival: never, once or twice.
func (w *world) transmit(from endpoint, to *node, deliver func(*process)) {
	network := &w.network
	if network.isBlocked(from, to.endpoint) || w.drawBool(network.faultRate) {
		return
	}
	arrive := func() {
		if receiver := to.process; receiver != nil {
			receiver.run(func() { deliver(receiver) })
		}
	}
	if w.drawBool(2 * network.faultRate) {
		w.schedule(w.drawDuration(drawFrom(w, 300*time.Millisecond, 5*time.Second)), arrive)
		if w.drawBool(0.5) {
			return
		}
	}
	arrival := &network.lastArrival[from.index][to.index]
	*arrival = max(*arrival, w.now+network.latencies[from.region][to.region]+w.drawDuration(time.Millisecond))
	w.schedule(*arrival-w.now, arrive)
}

// call runs serve on a peer, then finish in the caller exactly once, with a zero reply after a timeout.
func call[T any](caller *process, to *node, timeout time.Duration, serve func(*process) T, finish func(T)) {
	isFinished := false
	finishOnce := func(reply T) {
		if !isFinished {
			isFinished = true
			finish(reply)
		}
	}
	caller.scheduleStep(timeout, func() { finishOnce(*new(T)) })
	caller.world.transmit(caller.endpoint, to, func(server *process) {
		reply := serve(server)
		caller.world.transmit(to.endpoint, caller.node, func(receiver *process) {
			if receiver == caller && caller.world.now >= caller.callsStalledUntil {
				finishOnce(reply)
			}
		})
	})
}
