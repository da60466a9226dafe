package concurrency

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleComputesPauses(t *testing.T) {
	throttle := Throttle{SliceTime: time.Millisecond, MaxChargedTime: 5 * time.Millisecond}
	expectPause := func(busyTime, expected time.Duration) {
		t.Helper()
		if actual := throttle.ComputePause(busyTime); actual != expected {
			t.Errorf("share %.2f: pause after %v = %v, expected %v", throttle.Share(), busyTime, actual, expected)
		}
	}
	expectPause(time.Millisecond, 0)
	throttle.SetShare(0.25)
	expectPause(2*time.Millisecond, 6*time.Millisecond)
	expectPause(time.Second, 15*time.Millisecond)
	resume := throttle.Suspend()
	expectPause(time.Millisecond, 0)
	resume()
	expectPause(time.Millisecond, 3*time.Millisecond)
	throttle.SuspendFor(time.Hour)
	throttle.SuspendFor(0)
	expectPause(time.Millisecond, 0)
}

func TestThrottlePausesAfterEachSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sliceCount, stepTime, pause = 10, 100 * time.Microsecond, time.Millisecond
		throttle, start := NewThrottle(3*stepTime, pause), time.Now()
		var slice Slice
		slice.Restart()
		for range 3 * sliceCount {
			time.Sleep(stepTime)
			throttle.EndSlice(&slice)
		}
		if elapsed, expected := time.Since(start), sliceCount*(3*stepTime+pause); elapsed != expected {
			t.Errorf("the work took %v, expected %v", elapsed, expected)
		}
	})
}

func TestThrottlePausesLongerOnABusyProcessor(t *testing.T) {
	const sliceTime, pause, contendedPause = time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond
	throttle := NewThrottle(sliceTime, pause)
	throttle.ContendedPause = contendedPause
	expectPause := func(isContended bool, expected time.Duration) {
		t.Helper()
		if actual := throttle.choosePause(sliceTime, isContended); actual != expected {
			t.Errorf("isContended %v: pause = %v, expected %v", isContended, actual, expected)
		}
	}
	expectPause(false, pause)
	expectPause(true, pause+contendedPause)
	defer throttle.Suspend()()
	expectPause(true, 0)
}
