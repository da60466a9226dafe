package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestDelayedCopyGetsFewerReads(t *testing.T) {
	const drawCount = 10_000
	for delay, expectedShare := range map[time.Duration]float64{minCopyDelayGap: 1.0 / 4, 2 * minCopyDelayGap: 1.0 / 16} {
		copies := []*Peer{{}, {}, {meanDelay: delay}, {}}
		copies[0].copies = copies
		random, share := rand.New(rand.NewPCG(1, 0)), 0.0
		for range drawCount {
			if copies[0].rotateCopy(random.Float64()) == copies[2] {
				share += 1.0 / drawCount
			}
		}
		if math.Abs(share-expectedShare) > 0.02 {
			t.Errorf("a copy with a delay of %v gets %.3f of the reads, expected %.3f", delay, share, expectedShare)
		}
	}
}
