package assertion

import "testing"

// ExpectFailure ends the test of a bug in docs/known-issues.md. violation describes how the bug has shown.
// The test is skipped while it shows, and fails once violation is nil, so that the entry and this call are removed.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue is gone: make this an ordinary test, and remove its entry from docs/known-issues.md")
	}
	t.Skipf("expected failure: %v", violation)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on timing. It only logs a run without the bug.
func ExpectIntermittentFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Log("the known issue did not show in this run; if it is gone, make this an ordinary test")
		return
	}
	ExpectFailure(t, violation)
}
