package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

// A node on an old disk copies the promise without the proofs on which it rests.
func TestPromiseOfDefaultRetryWindowPrecedesEveryAdmittedCopy(t *testing.T) {
	machine := New(Options{RetryWindow: 24 * time.Hour, WallClock: time.Now, Random: func() uint64 { return 1 }})
	machine.promise.minIdentityTime = time.Now().Add(-24 * time.Hour).UnixMilli()
	if lagMillis := machine.promise.minIdentityTime - machine.computeMaxRejectBefore(); lagMillis <= api.MaxOpIDAhead.Milliseconds() {
		t.Errorf("rejectBefore trails minIdentityTime by %d ms, expected over %v", lagMillis, api.MaxOpIDAhead)
	}
}
