package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueClusterWithLastingFastClocksRefusesOpIDs(t *testing.T) {
	nodes := startClockedNodes(t, [2]time.Duration{48 * time.Hour, 48 * time.Hour})
	nodes.now += nodes.machines[0].options.RetryWindow
	nodes.runTicks(100)
	nodes.clockErrors = [2]time.Duration{}
	nodes.runTicks(20)
	var violation error
	if lead := time.UnixMilli(nodes.machines[0].promise.rejectBefore).Sub(nodes.getTime(0)); lead > 0 {
		violation = fmt.Errorf("rejectBefore is %v ahead of the corrected time", lead)
	}
	assertion.ExpectFailure(t, violation)
}
