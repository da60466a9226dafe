package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
)

// ErrAbandoned means that the store could not shut down because its disk is full. Its files are as after a crash.
// It holds its directory and memory until the process ends.
var ErrAbandoned = fmt.Errorf("the store's last changes were not saved, and the next start recovers them: %w", syscall.ENOSPC)

// shutdown ends a store whose manifest waits for disk space.
//
// Pebble panics if a write of its manifest returns an error, and the checkpoints and Close wait for that write.
// So the write neither fails nor continues: its goroutine blocks for good, and the caller of the shutdown stops waiting.
type shutdown struct {
	isRequested atomic.Bool
	abandoned   chan struct{} // Closed by abandon.
	abandonOnce sync.Once
}

// abandon never returns.
func (s *shutdown) abandon() {
	s.abandonOnce.Do(func() { close(s.abandoned) })
	select {}
}

// RunShutdown calls steps, which may wait for calls of the store, checkpoint it and close it. It returns their result,
// or ErrAbandoned, without waiting for them, once the disk turns out to be full.
func (l *lifetime) RunShutdown(steps func() error) error {
	l.shutdown.isRequested.Store(true)
	results := make(chan error, 1)
	go func() { results <- steps() }()
	select {
	case err := <-results:
		return err
	case <-l.shutdown.abandoned:
		l.failure.CompareAndSwap(nil, &ErrClosed)
		l.stopBackground()
		return ErrAbandoned
	}
}
