package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestLoadedCopyGetsFewerReads(t *testing.T) {
	const drawCount = 10_000
	for _, testCase := range []struct {
		isReader          bool
		delay, otherDelay time.Duration
		expectedShare     float64
	}{
		{true, minCopyDelayGap, 0, 1.0 / 4},
		{true, 2 * minCopyDelayGap, 0, 1.0 / 64},
		{false, 0, 0, 1.0 / 64},
		{false, 0, sourcePenalty, 1.0 / 4},
		{false, 0, 2 * sourcePenalty, 1 - 27.0/64},
	} {
		other := &Peer{isReader: true, meanDelay: testCase.otherDelay}
		other.copies = []*Peer{other, other, {isReader: testCase.isReader, meanDelay: testCase.delay}, other}
		random, share := rand.New(rand.NewPCG(1, 0)), 0.0
		for range drawCount {
			if other.rotateCopy(random.Float64()) != other {
				share += 1.0 / drawCount
			}
		}
		if math.Abs(share-testCase.expectedShare) > 0.01 {
			t.Errorf("%+v: the copy gets %.3f of the reads", testCase, share)
		}
	}
}

func TestCopyDrawIsSharedUntilItExpires(t *testing.T) {
	var draw copyDraw
	start := time.Unix(1e9, 0)
	draws := [...]float64{draw.shareDraw(0.1, start), draw.shareDraw(0.2, start.Add(copyDrawLifetime-1)), draw.shareDraw(0.3, start.Add(copyDrawLifetime))}
	if expected := [...]float64{0.1, 0.1, 0.3}; draws != expected {
		t.Errorf("draws = %v, expected %v", draws, expected)
	}
}
