package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestFloorPrecedesEveryPossibleAcknowledgement(t *testing.T) {
	physical, proof := time.UnixMilli(1e12), NewFreshness(1)
	proof.completeAsOf = []time.Duration{time.Hour}
	for name, testCase := range map[string]struct {
		freshness                         *Freshness
		proofAge, horizonAge, expectedAge time.Duration
	}{
		"short split":  {proof, time.Minute, 24 * time.Hour, time.Minute + maxClockDifference},
		"long split":   {proof, 2 * time.Hour, 24 * time.Hour, api.MaxOpIDAhead + maxClockDifference},
		"no proof":     {&Freshness{}, 0, 24 * time.Hour, api.MaxOpIDAhead + maxClockDifference},
		"near horizon": {proof, time.Minute, 20 * time.Second, 20 * time.Second},
	} {
		machine := New(Options{Random: rand.Uint64})
		machine.now, machine.promise = time.Hour+testCase.proofAge, promise{rejectBefore: physical.Add(-testCase.horizonAge).UnixMilli()}
		floor := machine.computeFloor(&Op{IdentityTime: physical.UnixMilli()}, physical, testCase.freshness)
		if age := physical.Sub(time.UnixMilli(floor)); age != testCase.expectedAge {
			t.Errorf("%s: the floor is %v old, expected %v", name, age, testCase.expectedAge)
		}
	}
}
