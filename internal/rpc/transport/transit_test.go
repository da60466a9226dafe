package transport

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func TestTransitEstimatorSeparatesPausesFromRouteChanges(t *testing.T) {
	const senderClockOffset = 7 * time.Hour
	var estimator transitEstimator
	for _, step := range []struct{ send, arrival, expected time.Duration }{ // In milliseconds.
		{0, 10, 0},
		{100, 115, 5},
		{200, 3000, 2789}, {300, 6000, 5687}, // Two pauses of the receiver.
		{6000, 6010, 0},
		{7000, 7050, 39}, {7500, 7550, 39}, {8000, 8050, 39}, {8500, 8550, 39}, {9000, 9050, 0}, // A slower route.
		{3_600_000, 3_601_000, 0}, // An hour of drift.
	} {
		excess := estimator.recordFrame(senderClockOffset+step.send*time.Millisecond, step.arrival*time.Millisecond)
		if expected := step.expected * time.Millisecond; excess.Round(time.Millisecond) != expected {
			t.Errorf("frame sent at %d ms: excess = %v, expected %v", step.send, excess, expected)
		}
	}
}

func TestRequestHeldByAPartitionIsBackdated(t *testing.T) {
	network := newTestNetwork(t)
	caller, ages := network.startNode("a"), make(chan time.Duration, 1)
	network.startNode("b").Handle(methodCustom, func(request *Request) { ages <- time.Since(request.Received) })
	startTime := time.Now()
	assertion.RequireNoError(t, callEcho(caller, "b"))
	maxUsualTransit := time.Since(startTime)
	network.setFaults(func(state *fault.State) { state.Partitions = []fault.Partition{{From: "b"}} })
	startTestCall(caller, "b", methodCustom, testTimeout)
	time.Sleep(maxUsualTransit + 100*time.Millisecond)
	network.setFaults((*fault.State).Heal)
	if age := <-ages; age < 90*time.Millisecond {
		t.Errorf("age = %v, expected at least 90ms", age)
	}
}
