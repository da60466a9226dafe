package httpapi

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/feeddb/feeddb/api"
)

// A parsed body takes 25 to 250 bytes for each JSON value, so one of many short values needs far more memory than its size.
const (
	// maxParsedValues bounds the values of the bodies that are being handled. A body with more is handled alone.
	maxParsedValues = 2 << 20
	// A body with fewer than minLimitedValues does not count, so that usual batches never wait.
	minLimitedValues = 128 << 10
	valueWaitTimeout = 5 * time.Second
)

var errValueOverload = api.Errorf(api.CodeOverloaded, "the router is handling large bodies with %d JSON values in all", maxParsedValues)

// valueLimiter makes bodies with many values wait for each other, in the order of their arrival.
type valueLimiter struct {
	values  *semaphore.Weighted
	timeout time.Duration
}

func newValueLimiter(timeout time.Duration) valueLimiter {
	return valueLimiter{semaphore.NewWeighted(maxParsedValues), timeout}
}

// runHandler blocks until the values of body are within the limit, and then calls handle.
func (l valueLimiter) runHandler(body []byte, handle func() *api.Error) *api.Error {
	valueCount := int64(min(bytes.Count(body, []byte(","))+bytes.Count(body, []byte("["))+bytes.Count(body, []byte("{")), maxParsedValues))
	if valueCount < minLimitedValues {
		return handle()
	}
	ctx, cancel := context.WithTimeout(context.Background(), l.timeout)
	defer cancel()
	if l.values.Acquire(ctx, valueCount) != nil {
		return errValueOverload
	}
	defer l.values.Release(valueCount)
	return handle()
}

// limitValues wraps a handler that runs outside the event loop.
func limitValues(handle handlerFunc) handlerFunc {
	return func(s *Server, e exchange) *api.Error {
		return s.valueLimiter.runHandler(e.PostBody(), func() *api.Error { return handle(s, e) })
	}
}
