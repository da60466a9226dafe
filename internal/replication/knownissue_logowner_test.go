package replication

import (
	"errors"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// Versions 0.1.0 and 0.2.0 wrote no owner files, so only CheckLogOwner could refuse such a log.
func TestKnownIssueOldLogWithTheSameReplicasIsAccepted(t *testing.T) {
	writer, reader := newTestMachine("a"), newTestMachine("b")
	writer.Configure(twoNodeMap, 0)
	assertion.RequireNoError(t, reader.Recover(1, writer.pipelines[PipelineLive].next.Record))
	var violation error
	if len(reader.replicas.all) > 0 && reader.CheckLogOwner(twoNodeMap) == nil {
		violation = errors.New("node b accepts a log that node a wrote")
	}
	assertion.ExpectFailure(t, violation)
}
