package client

import (
	"bytes"
	"runtime"
	"strconv"
)

// maxTrackedGoroutines bounds the failures that a Writer keeps for goroutines that never flush.
const maxTrackedGoroutines = 1 << 16

// getGoroutineID reads the id from the stack trace's first line, "goroutine 7 [running]:". Ids are never reused.
// Nothing else tells the callers of Add and Flush apart.
func getGoroutineID() uint64 {
	var buffer [32]byte
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(buffer[:runtime.Stack(buffer[:], false)], []byte("goroutine ")), []byte(" "))
	id, _ := strconv.ParseUint(string(digits), 10, 64)
	return id
}

// goroutineFailures keeps an op's failure until it is reported to the goroutine that added the op.
type goroutineFailures struct {
	byID map[uint64]error // The first unreported failure, or nil.
	// evictedFailure stands for the entry of each goroutine up to maxEvictedID that has none in byID.
	evictedFailure error
	maxEvictedID   uint64
}

func (f *goroutineFailures) recordFailure(id uint64, err error) {
	if len(f.byID) >= maxTrackedGoroutines {
		for evictedID := range f.byID {
			f.maxEvictedID = max(f.maxEvictedID, evictedID)
		}
		f.evictedFailure = err
		clear(f.byID)
	}
	if f.byID[id] == nil {
		f.byID[id] = err
	}
}

func (f *goroutineFailures) takeFailure(id uint64) error {
	err, exists := f.byID[id]
	if id > f.maxEvictedID {
		delete(f.byID, id)
		return err
	}
	if f.byID[id] = nil; !exists {
		return f.evictedFailure
	}
	return err
}
