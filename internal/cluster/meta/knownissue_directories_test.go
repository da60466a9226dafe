package meta

import (
	"errors"
	"os"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// The new cluster has the deployment id of the old one.
func TestKnownIssueNewClusterAdoptsTwoOldDirectoriesThatStartFirst(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("all nodes have the schema", func() bool { return c.countHolders("first") == len(c.nodes) })
	c.stopAll()
	c.startNode("a-voter")
	c.startNode("b-voter")
	assertion.RequireNoError(t, c.services["b-voter"].WaitForSurvey(t.Context()))
	assertion.RequireNoError(t, os.RemoveAll(c.getDirectory("c-voter")))
	c.startNode("c-voter")
	var violation error
	if c.services["c-voter"].pollNode(t.Context(), "b-voter").isReceived {
		violation = errors.New("an empty node polls the State of a cluster of which two directories were not erased")
	}
	assertion.ExpectIntermittentFailure(t, violation)
}
