// Package assertion has the assertions that the tests of several packages share.
package assertion

import (
	"testing"
	"time"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// WaitUntil polls condition at growing intervals, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	const maxInterval = 50 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for interval := time.Millisecond; !condition(); interval = min(2*interval, maxInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
		time.Sleep(interval)
	}
}
