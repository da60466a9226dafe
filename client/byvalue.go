package client

import (
	"crypto/sha256"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/feeddb/feeddb/api"
)

// defaultRetryWindow is the age after which a cluster with default settings refuses an op id.
const defaultRetryWindow = 24 * time.Hour

// byValueGuard refuses the second Write(ctx, op) after a failed first one. It is safe for concurrent use.
//
// That form passes a copy, so the failure leaves no mark in op, and the second call looks like a new event that would
// count beside the first. But the copy shares op's map of increments. The guard therefore knows each failed call by that map
// and by its content, until the call is complete. An op that is built anew has another map, and is a new event.
type byValueGuard struct {
	mutex sync.Mutex
	calls map[weak.Pointer[byte]]map[[sha256.Size]byte]guardedCall // An entry ends when its map is garbage.
}

type guardedCall struct {
	call     *failedCall
	opID     string // Of the first increment.
	failedAt time.Time
}

// findIncrement returns the index of the first op with an increment and the address of its map, or -1.
func findIncrement(ops []api.Op) (index int, address *byte) {
	index = slices.IndexFunc(ops, func(op api.Op) bool { return op.HasIncrement() })
	if index < 0 {
		return -1, nil
	}
	amounts := reflect.ValueOf(ops[index].Increment)
	if amounts.Len() == 0 {
		amounts = reflect.ValueOf(ops[index].IncrementDecayed)
	}
	if amounts.Len() == 0 {
		amounts = reflect.ValueOf(ops[index].IncrementWeights)
	}
	return index, (*byte)(amounts.UnsafePointer())
}

func hashCall(ops []api.Op) [sha256.Size]byte {
	hashes := make([]byte, 0, sha256.Size*len(ops))
	for _, op := range ops {
		hash := hashContent(op)
		hashes = append(hashes, hash[:]...)
	}
	return sha256.Sum256(hashes)
}

// recordFailure takes the ops of call as they were passed.
func (g *byValueGuard) recordFailure(ops []api.Op, pending []pendingOp, call *failedCall) {
	index, address := findIncrement(ops)
	if index < 0 {
		return
	}
	key, hash := weak.Make(address), hashCall(ops)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.calls == nil {
		g.calls = map[weak.Pointer[byte]]map[[sha256.Size]byte]guardedCall{}
	}
	if g.calls[key] == nil {
		g.calls[key] = map[[sha256.Size]byte]guardedCall{}
		runtime.AddCleanup(address, g.removeCalls, key)
	}
	g.calls[key][hash] = guardedCall{call: call, opID: pending[index].opID, failedAt: time.Now()}
}

func (g *byValueGuard) removeCalls(key weak.Pointer[byte]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.calls, key)
}

// checkCall refuses ops if they are those of an incomplete failed call, without its ids. ops were copied after copiedAt,
// so they could not have the marks of a later failure.
func (g *byValueGuard) checkCall(ops []api.Op, copiedAt time.Time) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.calls) == 0 {
		return nil
	}
	index, address := findIncrement(ops)
	if index < 0 {
		return nil
	}
	calls := g.calls[weak.Make(address)]
	if len(calls) == 0 {
		return nil
	}
	hash := hashCall(ops)
	guarded, exists := calls[hash]
	if !exists || !guarded.failedAt.Before(copiedAt) {
		return nil
	}
	failedCallMutex.Lock()
	isComplete := guarded.call.isComplete()
	failedCallMutex.Unlock()
	isResentByID := ops[index].OpID == guarded.opID && getFailureMark(ops[index]) == nil
	if isComplete || isResentByID || time.Since(guarded.failedAt) > defaultRetryWindow {
		delete(calls, hash)
		return nil
	}
	if slices.ContainsFunc(ops, func(op api.Op) bool { return op.RetryState != nil }) || ops[index].OpID != "" {
		return nil
	}
	return newAmbiguousReuseError(index, ops[index].ID, "was passed by value to a Write that failed, and may have taken effect. "+
		"Repeat that Write with its WriteError.Ops, or build a new op for a new event. A Batch can be sent any number of times")
}
