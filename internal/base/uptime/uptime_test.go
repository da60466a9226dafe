package uptime

import (
	"testing"
	"time"
)

func TestSuspensionsCountAndWallClockStepsDoNot(t *testing.T) {
	var boot time.Duration
	readCount := 0
	clock := &Clock{readBootClock: func() time.Duration {
		readCount++
		return boot
	}}
	for _, step := range []struct {
		name                  string
		monotonic, wall, boot time.Duration // In seconds.
		expectedReadCount     int
	}{
		{"running", 1, 1, 1, 0},
		{"suspended for 60 s", 2, 62, 62, 1},
		{"running again", 3, 63, 63, 1},
		{"wall clock stepped forward", 4, 9000, 64, 2},
		{"wall clock stepped back", 5, -9000, 65, 3},
		{"suspended for 10 s", 6, -8989, 76, 4},
	} {
		boot = step.boot * time.Second
		if elapsed := clock.addSuspendedTime(step.monotonic*time.Second, step.wall*time.Second); elapsed != boot || readCount != step.expectedReadCount {
			t.Errorf("%s: elapsed = %v after %d reads of the boot clock, expected %v after %d", step.name, elapsed, readCount, boot, step.expectedReadCount)
		}
	}
}

func TestClockFollowsTheSystemClocks(t *testing.T) {
	const delay = 20 * time.Millisecond
	clock := Start()
	time.Sleep(delay)
	if elapsed, boot := clock.Elapsed(), clock.readBootClock(); elapsed < delay || boot < elapsed-maxWallDrift {
		t.Errorf("Elapsed() = %v and then the boot clock = %v, expected ascending values of at least %v", elapsed, boot, delay)
	}
}

func BenchmarkClocks(b *testing.B) {
	clock := Start()
	for name, read := range map[string]func() time.Duration{
		"monotonic": func() time.Duration { return time.Since(clock.startedAt) }, "boot": readBootClock, "elapsed": clock.Elapsed,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
