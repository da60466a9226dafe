package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// Close must not release Pebble under a running call or task, and after a failed read the state in memory is not trusted.
// So lifetime counts the calls, runs the background tasks, and holds the first failure, which refuses every later call.
type lifetime struct {
	logger            *slog.Logger
	failure           atomic.Pointer[error]
	activeCallCount   atomic.Int64
	backgroundContext context.Context
	stopBackground    context.CancelFunc
	background        sync.WaitGroup
	shutdown          shutdown
}

// Err returns the failure that has stopped the store, or nil. After a failed read the state in
// memory is not trusted, so every later call returns the same error.
func (l *lifetime) Err() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure stops the store because of err, unless that is nil, and returns Err.
func (l *lifetime) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	failure := err
	if pebble.IsCorruptionError(err) || errors.Is(err, codec.ErrMalformed) {
		failure = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if l.failure.CompareAndSwap(nil, &failure) {
		l.logger.Error("store failed", "error", failure)
	}
	return l.Err()
}

// beginCall keeps the store open until endCall. Unlike a read lock, it may be nested.
func (l *lifetime) beginCall() error {
	l.activeCallCount.Add(1)
	err := l.Err()
	if err != nil {
		l.endCall()
	}
	return err
}

func (l *lifetime) endCall() { l.activeCallCount.Add(-1) }

// runPeriodically runs task every second, until Close.
func (l *lifetime) runPeriodically(name string, task func() error) {
	for concurrency.WaitForTick(l.backgroundContext, time.Second) {
		if err := task(); err != nil && l.Err() == nil {
			l.logger.Error("store task failed", "task", name, "error", err)
		}
	}
}

// runOnSignal runs task after each signal, until Close.
func (l *lifetime) runOnSignal(signal <-chan struct{}, name string, task func() error) {
	const retryDelay = time.Second
	for {
		select {
		case <-l.backgroundContext.Done():
			return
		case <-signal:
		}
		if err := task(); err != nil && l.Err() == nil {
			l.logger.Error("store task failed", "task", name, "error", err)
			concurrency.Sleep(l.backgroundContext, retryDelay)
		}
	}
}
