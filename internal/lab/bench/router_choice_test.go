package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// newTwoRouterCluster returns one region whose routers are servers. It sends no probes.
func newTwoRouterCluster(servers ...*httptest.Server) *Cluster {
	cluster := &Cluster{topology: Topology{Endpoints: []Endpoint{{Region: "a"}, {Region: "a"}}}, routers: make([]routerState, 2)}
	for index := range cluster.routers {
		cluster.routers[index].isProbed.Store(true)
	}
	for index, server := range servers {
		cluster.routers[index].address = server.Listener.Addr().(*net.TCPAddr)
		cluster.routerURLs = append(cluster.routerURLs, &url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
	}
	return cluster
}

func TestFailedRouterGetsNoRequestsAndReturnsGradually(t *testing.T) {
	cluster := newTwoRouterCluster()
	tested := &trial{session: &session{cluster: cluster}, clients: newRegionClients(&cluster.topology)}
	random, now := new(workload.Random), time.Now()
	for _, step := range []struct {
		isAvoided          bool
		minCount, maxCount int
	}{{false, 500, 500}, {true, 0, 0}, {false, 1, 40}} {
		cluster.routers[0].isAvoided.Store(step.isAvoided)
		count := 0
		for range 1000 {
			count += 1 - tested.selectEndpoint(random, now)
		}
		if count < step.minCount || count > step.maxCount {
			t.Errorf("step %+v: router 0 gets %d of 1,000 requests", step, count)
		}
	}
}

func TestRequestLeavesARouterThatResetsNewSockets(t *testing.T) {
	resetting := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer resetting.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer healthy.Close()
	connection := newTwoRouterCluster(resetting, healthy).connectWith(dialBlockingSocket, nil, 0)
	defer connection.Close()
	if err := connection.sendRequest("GET /healthz", appendNoBody); err != nil {
		t.Errorf("error = %v, expected the response of the second router", err)
	}
}
