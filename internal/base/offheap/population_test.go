package offheap

import (
	"testing"
	"time"
)

func TestHugePagesUnderLoadNeedALargeIndexAndPauseAfterASlowOne(t *testing.T) {
	var policy pagePolicy
	now := time.Unix(1, 0)
	check := func(description string, expected bool) {
		t.Helper()
		if actual := policy.allowsHugePage(now); actual != expected {
			t.Errorf("%s: allowsHugePage = %t, expected %t", description, actual, expected)
		}
	}
	check("without searches", true)
	policy.reportSearches(false, now)
	check("with searches of a small index", false)
	policy.reportSearches(true, now)
	policy.recordHugePage(now.Add(-time.Millisecond/10), now)
	check("with searches of a large index, after a fast page", true)
	policy.recordHugePage(now.Add(-5*time.Millisecond), now)
	now = now.Add(4 * time.Second)
	check("4 s after a page of 5 ms", false)
	now = now.Add(2 * time.Second)
	check("6 s after it", true)
}
