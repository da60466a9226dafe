package server

import (
	"context"
	"runtime"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// routerBallastBytes is allocated and never touched, so it is not resident. It makes garbage collections
	// rare: a router's heap is small, but each collection scans a stack for every connection.
	routerBallastBytes = 128 << 20
	// ballastBlockBytes bounds what the runtime clears: all of a block that overlaps memory used before.
	ballastBlockBytes = 1 << 20
)

// prepareHeap tunes the Go heap. journal/event-loop.md has the measurements.
func (n *node) prepareHeap(context.Context) error {
	if n.config.Self.HasRole(shardmap.RoleRouter) {
		ballast := make([][]byte, routerBallastBytes/ballastBlockBytes)
		for index := range ballast {
			ballast[index] = make([]byte, ballastBlockBytes)
		}
		n.addCloser(func() error { runtime.KeepAlive(ballast); return nil })
	}
	return nil
}
