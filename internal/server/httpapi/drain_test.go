package httpapi

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestDrainLastsUntilLoadBalancersHaveMovedAway(t *testing.T) {
	const start, second = time.Hour, time.Second
	for name, testCase := range map[string]struct{ drainTime, checkInterval, requestDuration, expected time.Duration }{
		"no health checks":          {8 * second, 0, time.Hour, 0},
		"default HAProxy":           {8 * second, 2 * second, 6 * second, 8 * second},
		"no requests":               {8 * second, 2 * second, 0, 8 * second},
		"three checks 10 s apart":   {8 * second, 10 * second, 30 * second, 32 * second},
		"one manual check":          {8 * second, time.Hour, time.Hour, 16 * second},
		"requests that never stop":  {8 * second, 2 * second, time.Hour, maxDrainTime},
		"drain time above the rest": {70 * second, 30 * second, 60 * second, 70 * second},
		"drain time of 0":           {0, 2 * second, time.Hour, 0},
	} {
		var state drainState
		var elapsed time.Duration
		for ; elapsed < time.Hour; elapsed += second {
			if testCase.checkInterval > 0 && elapsed%testCase.checkInterval == 0 {
				state.lastHealthCheck.Store(int64(start + elapsed))
			}
			if elapsed <= testCase.requestDuration {
				state.lastRequest.Store(int64(start + elapsed))
			}
			if state.isComplete(start, start+elapsed, testCase.drainTime) {
				break
			}
		}
		if elapsed != testCase.expected {
			t.Errorf("%s: the drain took %v, expected %v", name, elapsed, testCase.expected)
		}
	}
}

func TestOnlyHealthChecksProlongTheDrain(t *testing.T) {
	c := startEchoServer(t, func(*Server) {})
	for _, headers := range []string{"Content-Type: application/json\r\n", ""} {
		c.sendRaw("GET /readyz", headers+"\r\n").checkSuccess(t, `{"status":"ok"}`)
		now := time.Since(processStart)
		if isComplete := c.server.drain.isComplete(now, now, time.Hour); isComplete != (headers != "") {
			t.Errorf("after /readyz with headers %q: isComplete = %t", headers, isComplete)
		}
	}
}

func TestConnectionsStayOpenDuringTheDrainTime(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*shutdownPollInterval)
	defer cancel()
	c.server.WaitForLoadBalancers(ctx, time.Hour)
	if response := c.send("GET", "/readyz", "", new(any)); response.StatusCode != http.StatusServiceUnavailable || response.Close || response.Header.Get(api.HeaderReady) != "false" {
		t.Errorf("status %d, close %t, headers %v; expected 503, an open connection and %s", response.StatusCode, response.Close, response.Header, api.HeaderReady)
	}
}
