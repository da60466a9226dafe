package server

import (
	"context"
	"runtime"

	"github.com/feeddb/feeddb/internal/shardmap"
)

const (
	// routerBallastBytes is allocated and never touched, so it is not resident. It makes garbage collections
	// rare: a router's heap is small, but each collection scans a stack for every connection.
	routerBallastBytes = 128 << 20
	// hugeHeapBytes is the part of the heap's address space that may use huge pages.
	hugeHeapBytes = 512 << 20
)

// prepareHeap tunes the Go heap. journal/event-loop.md has the measurements.
func (n *node) prepareHeap(context.Context) error {
	if n.config.Self.HasRole(shardmap.RoleRouter) {
		ballast := make([]byte, routerBallastBytes)
		n.addCloser(func() error { runtime.KeepAlive(ballast); return nil })
	}
	// The runtime never unmaps the block, and allocates from it again once it has been collected.
	requestHugePages(make([]byte, hugeHeapBytes))
	runtime.GC()
	return nil
}
