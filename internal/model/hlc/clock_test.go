package hlc

import (
	"fmt"
	"testing"
	"time"
)

var trueTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newClockWithPeers(peerErrors []time.Duration) *Clock {
	clock := &Clock{}
	for index, peerError := range peerErrors {
		clock.RecordPeer(fmt.Sprint(index), 0, trueTime.Add(peerError))
	}
	return clock
}

func TestPhysicalFollowsTheMedianOnlyBeyondMaxSkew(t *testing.T) {
	const skew = 500 * time.Millisecond
	for _, testCase := range []struct {
		localError    time.Duration
		peerErrors    []time.Duration
		expectedError time.Duration
	}{
		{time.Hour, nil, time.Hour},
		{skew, []time.Duration{-skew, 0}, skew},
		{time.Hour, []time.Duration{0}, 0},
		{0, []time.Duration{time.Hour}, 0},
		{time.Hour, []time.Duration{0, skew}, skew},
		{-time.Hour, []time.Duration{0, skew}, 0},
		{0, []time.Duration{time.Hour, 0, -time.Hour, time.Hour}, 0},
	} {
		// A minute has passed since the peers' clocks were read.
		now := trueTime.Add(time.Minute)
		actual := newClockWithPeers(testCase.peerErrors).Physical(time.Minute, now.Add(testCase.localError)).Sub(now)
		if actual != testCase.expectedError {
			t.Errorf("local error %v, peer errors %v: error = %v, expected %v", testCase.localError, testCase.peerErrors, actual, testCase.expectedError)
		}
	}
}

func TestNextIncreasesWhenTheWallClockJumpsBack(t *testing.T) {
	var clock Clock
	first := clock.Next(FromTime(trueTime))
	if second := clock.Next(FromTime(trueTime.Add(-time.Hour))); second != first+1 {
		t.Errorf("Next = %x, expected %x", second, first+1)
	}
}

func TestObserveTokenRefusesOnlyForgedTokens(t *testing.T) {
	for _, testCase := range []struct {
		lead       time.Duration
		peerErrors []time.Duration
		isAccepted bool
	}{
		{time.Second, []time.Duration{0, 0}, true},
		{time.Second, []time.Duration{-time.Hour}, true},
		{time.Minute, []time.Duration{0, time.Hour}, false},
	} {
		clock, token := newClockWithPeers(testCase.peerErrors), FromTime(trueTime.Add(testCase.lead))
		isAccepted := clock.ObserveToken(token, 0, trueTime)
		if isOrdered := clock.Next(FromTime(trueTime)) > token; isAccepted != testCase.isAccepted || isOrdered != isAccepted {
			t.Errorf("lead %v, peer errors %v: accepted %t, ordered %t, expected %t", testCase.lead, testCase.peerErrors, isAccepted, isOrdered, testCase.isAccepted)
		}
	}
}
