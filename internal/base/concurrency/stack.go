package concurrency

import "runtime"

// grownStackBytes makes the runtime allocate twice as much, which holds a search or the application of log entries.
const grownStackBytes = 16 << 10

// needsFrameMemory is never set. It keeps the compiler from removing the frame of GrowStack.
var needsFrameMemory bool

// GrowStack is the first call of a short-lived goroutine that makes deep calls. The runtime would otherwise
// double its stack several times, and adjust every frame each time, which costs more than a search.
//
//go:noinline
func GrowStack() {
	if needsFrameMemory {
		var frame [grownStackBytes]byte
		runtime.KeepAlive(&frame)
	}
}
