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
