package bench

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/client/balancer"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// regionClient chooses among one region's routers as one client of an application would.
type regionClient struct {
	*balancer.Balancer
	endpoints    []int // Of the region.
	alternatives []int // Those other than the one that this value is for.
	// isExcluded is set while that one gets no requests, because it is not ready.
	isExcluded *atomic.Bool
}

// newRegionClients returns a value for each endpoint. Those of one region share a Balancer.
func newRegionClients(topology *Topology) []regionClient {
	clients := make([]regionClient, len(topology.Endpoints))
	for _, first := range topology.listRegionEndpoints() {
		shared := regionClient{Balancer: balancer.New(len(clients))}
		for index, endpoint := range topology.Endpoints {
			if endpoint.Region == topology.Endpoints[first].Region {
				shared.endpoints = append(shared.endpoints, index)
			}
		}
		for position, index := range shared.endpoints {
			shared.alternatives = slices.Concat(shared.endpoints[:position], shared.endpoints[position+1:])
			shared.isExcluded = new(atomic.Bool)
			clients[index] = shared
		}
	}
	return clients
}

// selectEndpoint gives each region a share of the requests in proportion to its routers.
func (t *trial) selectEndpoint(random *workload.Random, now time.Time) int {
	region := &t.clients[random.Uint32N(uint32(len(t.clients)))]
	if ready := t.listReadyEndpoints(region.endpoints, now); len(ready) > 0 {
		return region.SelectRouter(ready, now)
	}
	return region.SelectRouter(region.endpoints, now)
}

// listReadyEndpoints leaves out the routers that failed and are not ready again, as the clients do. Their requests then use the
// open connections to other routers. It also tells the Balancer of each router that has returned.
func (t *trial) listReadyEndpoints(endpoints []int, now time.Time) []int {
	isUnready := func(endpoint int) bool {
		client, isUnready := &t.clients[endpoint], t.cluster != nil && !t.cluster.isRouterReady(endpoint)
		if client.isExcluded.Load() != isUnready && client.isExcluded.CompareAndSwap(!isUnready, isUnready) && !isUnready {
			client.RecordReturn(endpoint, now)
		}
		return isUnready
	}
	if !slices.ContainsFunc(endpoints, isUnready) {
		return endpoints
	}
	return slices.DeleteFunc(slices.Clone(endpoints), isUnready)
}

// hedgedQuery is shared by the two attempts of a query, which run on one thread.
type hedgedQuery struct {
	drawn        drawnQuery
	pendingCount int
	isRecorded   bool
}

// isOutcome ends an attempt, and reports whether an application would get its result: the first answer, or else the last failure.
func (h *hedgedQuery) isOutcome(attempt *queryAttempt) bool {
	h.pendingCount--
	isOutcome := !h.isRecorded && (attempt.sendErr == nil || h.pendingCount == 0)
	h.isRecorded = h.isRecorded || isOutcome
	return isOutcome
}

// planHedge makes the worker's connection call sendHedge if its next response is overdue.
func (t *trial) planHedge(w *worker, attempt *queryAttempt) {
	connection, isHTTP := w.connection.(*httpConnection)
	region, now := &t.clients[w.endpoint], time.Now()
	if alternatives := t.listReadyEndpoints(region.alternatives, now); isHTTP && len(alternatives) > 0 {
		connection.hedgeTime = now.Add(region.PlanHedge(alternatives, attempt.query.Deadline, now))
		connection.sendHedge = func() { t.sendHedge(w, attempt, alternatives) }
	}
}

func (t *trial) sendHedge(w *worker, attempt *queryAttempt, alternatives []int) {
	endpoint, isAllowed := t.clients[w.endpoint].SelectHedge(alternatives, time.Now())
	if !isAllowed {
		return
	}
	hedge := w.request
	hedge.hedged = &hedgedQuery{drawn: attempt.drawnQuery, pendingCount: 2}
	if w.sender.pools[endpoint].trySubmitRequest(&hedge) {
		w.request.hedged = hedge.hedged
		hedge.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) { m.ClientHedges++ })
	}
}

func (t *trial) recordReadLatency(endpoint int, attempt *queryAttempt) {
	latency := attempt.received.Sub(attempt.sent)
	if attempt.sendErr != nil {
		latency = attempt.query.Deadline
	}
	t.clients[endpoint].RecordRead(endpoint, latency, attempt.query.Deadline, attempt.received)
}
