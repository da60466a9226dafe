package transport

import (
	"testing"
	"time"
)

func TestPacerCombinesFramesOnlyOnBusyConnections(t *testing.T) {
	for _, testCase := range []struct {
		interval, frameGap, expectedMaxDelay time.Duration
		expectedWriteCount                   int
	}{
		{time.Millisecond, 800 * time.Microsecond, 0, 1250},
		{time.Millisecond, 100 * time.Microsecond, 900 * time.Microsecond, 200 + 980},
		{0, 100 * time.Microsecond, 0, 10000},
	} {
		pacer, writeTimes, maxDelay := pacer{interval: testCase.interval}, map[time.Duration]bool{}, time.Duration(0)
		for now := time.Duration(0); now < time.Second; now += testCase.frameGap {
			writeTime := pacer.scheduleFrame(now)
			writeTimes[writeTime], maxDelay = true, max(maxDelay, writeTime-now)
		}
		if len(writeTimes) != testCase.expectedWriteCount || maxDelay != testCase.expectedMaxDelay {
			t.Errorf("%+v: %d writes, delayed by up to %v", testCase, len(writeTimes), maxDelay)
		}
	}
}
