package tier

import "testing"

func TestSlowFailuresStopSearchesOnlyWhileTheyLast(t *testing.T) {
	const nodeCount = 2
	var rate proofRate
	for range 200 {
		rate.recordOutcome(false, maxYields)
	}
	if rate.isWorthSearching(nodeCount, true) || rate.hasShortFailures() {
		t.Error("after 200 slow failures a search is worthwhile, or failures count as short")
	}
	for range 300 {
		rate.recordOutcome(true, 1)
	}
	if rate.recordOutcome(false, 1); !rate.isWorthSearching(nodeCount, true) || !rate.hasShortFailures() {
		t.Error("after 300 successes and one short failure a search is not worthwhile, or failures count as long")
	}
}
