// Package concurrency has the channel operations that the standard library lacks.
package concurrency

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx is done, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// TrySend sends on a signal or semaphore channel unless that would block, and reports whether it sent.
func TrySend(channel chan<- struct{}) bool {
	select {
	case channel <- struct{}{}:
		return true
	default:
		return false
	}
}

// UntilNextTick returns the time until the process's age is next a multiple of interval.
// Periodic tasks that wait for it wake an idle process together; journal/idle-cpu.md has the measurements.
func UntilNextTick(interval time.Duration) time.Duration {
	return interval - time.Since(processStart)%interval
}

// WaitForTick sleeps for UntilNextTick(interval), and reports whether ctx is still active.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, UntilNextTick(interval))
}
