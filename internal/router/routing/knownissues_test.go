package routing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// lateFaultName is the case whose latency TestFaultsAtSeventyPercentOfCapacity leaves to TestKnownIssuePausedRouterAnswersLate.
const lateFaultName = "router-pauses"

// getFaultOutcomes returns the outcomes during the element of faultCases that has name.
func getFaultOutcomes(t *testing.T, name string) outcomes {
	if _, isCached := faultOutcomes[name]; !isCached {
		faultCases[slices.IndexFunc(faultCases, func(c faultCase) bool { return c.name == name })].runPhases(t)
	}
	return faultOutcomes[name][0]
}

func TestKnownIssuePausedRouterAnswersLate(t *testing.T) {
	assertion.ExpectFailure(t, getFaultOutcomes(t, lateFaultName).checkLatency())
}

func TestKnownIssueFaultsDegradeAnswersBelowCapacity(t *testing.T) {
	for name, minShare := range map[string]float64{
		"node-stalls": 0.99, "packet-loss": 0.99,
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if during := getFaultOutcomes(t, name); min(during.getCompleteShare(), during.getCompleteFeedShare()) < minShare {
				violation = fmt.Errorf("%d of %d answers and %d of %d feeds are complete, and %d refused; expected shares of %v",
					during.complete, during.queries, during.completeFeeds, during.feeds, during.refused, minShare)
			}
			assertion.ExpectFailure(t, violation)
		})
	}
}

func TestKnownIssuePacingOutlastsReads(t *testing.T) {
	assertion.ExpectFailure(t, checkPacing(t, 100*ms))
}

func TestKnownIssueUnfairQueuesLeaveAnswersIncomplete(t *testing.T) {
	var violation error
	if completeCount, incompleteCount := checkUnfairQueues(t); incompleteCount > completeCount/100 {
		violation = fmt.Errorf("%d incomplete answers beside %d complete ones, expected at most 1%%", incompleteCount, completeCount)
	}
	assertion.ExpectFailure(t, violation)
}
