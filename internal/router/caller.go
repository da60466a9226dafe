package router

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

var (
	errCallerClosed = api.Errorf(api.CodeTimeout, "the request was not applied, because the client closed its side of the connection before the response")
	errRouterPaused = api.Errorf(api.CodeTimeout, "the request was not applied, because it waited over %v for a paused router", storageapi.MaxWriteDelay)
)

// Caller is the client that waits for the response to a request.
type Caller struct {
	Task       *eventloop.Task // Runs the request.
	Socket     eventloop.Conn
	ReceivedAt time.Time // When the request reached this machine.
	RequestID  []byte    // Optional. Valid until the response.
}

// CheckCaller returns an error if the client may have given up on its request by now.
// A schema change, or a write without api.HeaderExpires, could then overwrite its newer changes through another router.
func (r *Router) CheckCaller(caller Caller, now time.Time) *api.Error {
	switch {
	case r.pauses.hasPausedSince(caller.ReceivedAt, now):
		return errRouterPaused
	case caller.Socket.IsClosedByPeer():
		return errCallerClosed
	}
	return nil
}

// pauseDetector finds the intervals of over storageapi.MaxWriteDelay in which the router's ticker did not run.
type pauseDetector struct {
	origin time.Time
	// Both are durations since origin, or 0 before the first event. lastResume is stored first and loaded last.
	lastTick, lastResume atomic.Int64
}

func (d *pauseDetector) recordTick(now time.Time) {
	d.lastResume.Store(int64(d.getLastResume(now)))
	d.lastTick.Store(int64(now.Sub(d.origin)))
}

// getLastResume returns the end of the latest pause, which is now if the ticker has not run since.
func (d *pauseDetector) getLastResume(now time.Time) time.Duration {
	elapsed := now.Sub(d.origin)
	if lastTick := time.Duration(d.lastTick.Load()); lastTick != 0 && elapsed-lastTick > storageapi.MaxWriteDelay {
		return elapsed
	}
	return time.Duration(d.lastResume.Load())
}

// hasPausedSince reports whether over storageapi.MaxWriteDelay of one pause lie between start and now.
func (d *pauseDetector) hasPausedSince(start, now time.Time) bool {
	return d.getLastResume(now)-start.Sub(d.origin) > storageapi.MaxWriteDelay
}
