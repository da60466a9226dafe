package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"time"
)

// blockedWriteTimeout is how long a write may block after the command was cancelled.
const blockedWriteTimeout = time.Second

// callUntilCancelled abandons call, which blocks in a system call, once ctx has been done for timeout.
func callUntilCancelled[T any](ctx context.Context, timeout time.Duration, call func() (T, error)) (T, error) {
	var result, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	var expired <-chan time.Time
	for cancelled := ctx.Done(); ; {
		select {
		case err := <-done:
			return result, err
		case <-cancelled:
			cancelled, expired = nil, time.After(timeout)
		case <-expired:
			return zero, context.Cause(ctx)
		}
	}
}

// openUntilCancelled is os.OpenFile, which blocks for a named pipe that has no other end.
func openUntilCancelled(ctx context.Context, path string, flag int) (*os.File, error) {
	return callUntilCancelled(ctx, 0, func() (*os.File, error) { return os.OpenFile(path, flag, 0) })
}

// cancellableReader fails once ctx is done, even while its source is an idle pipe or terminal.
type cancellableReader struct {
	io.ReadCloser
	ctx    context.Context
	buffer [64 << 10]byte // An abandoned read must not write to the caller's.
}

func (r *cancellableReader) Read(destination []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	buffer := r.buffer[:min(len(destination), len(r.buffer))]
	count, err := callUntilCancelled(r.ctx, 0, func() (int, error) { return r.ReadCloser.Read(buffer) })
	return copy(destination, buffer[:count]), err
}

// cancellableWriter fails once ctx is done and a write has blocked for blockedWriteTimeout.
type cancellableWriter struct {
	io.Writer
	ctx context.Context
}

func (w cancellableWriter) Write(text []byte) (int, error) {
	text = bytes.Clone(text) // An abandoned write must not read the caller's buffer.
	return callUntilCancelled(w.ctx, blockedWriteTimeout, func() (int, error) { return w.Writer.Write(text) })
}
