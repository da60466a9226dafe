package httpapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	// maxReservedBytes bounds the large bodies of all requests in progress, which are read before any other admission.
	maxReservedBytes = 512 << 20
	// A small router reserves one part in memoryLimitDivisor of its memory, since a write takes about four times its body.
	memoryLimitDivisor = 8
	minReservedBytes   = 2 * api.MaxBodyBytes
	// A body of up to unreservedBytes does not count, so that large requests cannot exclude usual ones.
	unreservedBytes = 64 << 10
	// An upload is stalled once minProgressBytes have taken longer than stallTimeout.
	minProgressBytes = 256 << 10
	stallTimeout     = time.Second
)

// upload is the memory of the body that one connection receives.
type upload struct {
	socket        net.Conn
	reservedBytes int          // Written by the connection's task, under bodyBudget.mutex.
	progressBytes int          // Received since progressAt.
	progressAt    atomic.Int64 // A time.Duration since processStart.
	isEvicted     atomic.Bool  // The reservation has ended, and every further read of the connection fails.
}

var processStart = time.Now()

func (u *upload) recordProgress(byteCount int) {
	u.progressBytes += byteCount
	if u.progressBytes >= minProgressBytes {
		u.resetProgress()
	}
}

func (u *upload) resetProgress() {
	u.progressBytes = 0
	u.progressAt.Store(int64(time.Since(processStart)))
}

// bodyBudget shares limitBytes among large bodies. Once that is used up, stalled uploads lose their share.
type bodyBudget struct {
	limitBytes int

	mutex         sync.Mutex
	reservedBytes int
	incomplete    map[*upload]struct{}
}

// computeBodyLimit returns the limitBytes for a node with memoryLimitBytes. 0 means no limit.
func computeBodyLimit(memoryLimitBytes int64) int {
	if memoryLimitBytes == 0 {
		return maxReservedBytes
	}
	return int(min(max(memoryLimitBytes/memoryLimitDivisor, minReservedBytes), maxReservedBytes))
}

// reserveMemory raises the reservation of u to size bytes, and reports whether that was possible.
func (b *bodyBudget) reserveMemory(u *upload, size int) bool {
	if size <= unreservedBytes {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	u.resetProgress()
	addedBytes := size - u.reservedBytes
	for other := range b.incomplete {
		if b.reservedBytes+addedBytes <= b.limitBytes {
			break
		}
		if time.Since(processStart)-time.Duration(other.progressAt.Load()) > stallTimeout {
			b.evictUpload(other)
		}
	}
	if b.reservedBytes+addedBytes > b.limitBytes || u.isEvicted.Load() {
		return false
	}
	b.reservedBytes, u.reservedBytes, b.incomplete[u] = b.reservedBytes+addedBytes, size, struct{}{}
	return true
}

func (b *bodyBudget) evictUpload(u *upload) {
	delete(b.incomplete, u)
	b.reservedBytes -= u.reservedBytes
	u.isEvicted.Store(true)
	_ = u.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
}

// completeUpload ends the time in which u can be evicted.
func (b *bodyBudget) completeUpload(u *upload) {
	if u.reservedBytes == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.incomplete, u)
}

// releaseMemory follows completeUpload.
func (b *bodyBudget) releaseMemory(u *upload) {
	if u.reservedBytes == 0 || u.isEvicted.Load() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedBytes, u.reservedBytes = b.reservedBytes-u.reservedBytes, 0
}
