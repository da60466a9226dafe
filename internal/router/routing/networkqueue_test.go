package routing

import (
	"testing"
	"time"
)

func TestOverloadIsRefusedAlthoughSomeCallsPassQueue(t *testing.T) {
	const capacity, duration = 850, 3
	for _, nodeCount := range []int{1, 3} {
		for _, factor := range []float64{1.2, 2} {
			for _, passingProbability := range []float64{0, 0.1, 0.4} {
				m := newModel(t, 1, []int{nodeCount, nodeCount, nodeCount}, []time.Duration{2 * ms, 12 * ms, 22 * ms})
				m.serviceTime, m.hasNetworkQueue, m.passingProbability = time.Second/capacity, true, passingProbability
				result := m.runQueries(factor*capacity, duration*time.Second)
				t.Log(nodeCount, factor, passingProbability, result)
				if result.complete < 0.8*capacity*duration || result.blank > result.queries/50 {
					t.Errorf("%d nodes, %.1f times the capacity, %v pass: %v", nodeCount, factor, passingProbability, result)
				}
			}
		}
	}
}

func TestRefusalsEndAfterOverloadAlthoughCallsStall(t *testing.T) {
	const capacity = 2000
	for _, nodeCount := range []int{1, 3} {
		m := newModel(t, 1, []int{nodeCount, nodeCount, nodeCount}, nearRoundTrips)
		m.serviceTime, m.stallProbability = time.Second/capacity, 0.3
		m.runQueries(2*capacity, time.Second)
		m.runQueries(0.4*capacity, 2*time.Second)
		if result := m.runQueries(0.4*capacity, time.Second); result.refused > 0 || m.tracker.Admission.isSaturated() {
			t.Errorf("%d nodes: %v; expected no refusal and no overload", nodeCount, result)
		}
	}
}
