package resume

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueResumedPipeTakesAnotherPipelinesRecord(t *testing.T) {
	directory := t.TempDir()
	runPipe := func(text string, failure error) []api.Op {
		ops := parseOps(text)
		run, err := Begin(directory, Invocation{Source: StandardInput, StartedAt: time.Now()}, ops, PolicyResume)
		assertion.RequireNoError(t, err)
		_, err = run.Finish(failure)
		assertion.RequireNoError(t, err)
		return ops
	}
	var violation error
	if failed, other := runPipe("+a +b", context.Canceled), runPipe("+a", nil); other[0].OpID == failed[0].OpID {
		violation = errors.New("another pipeline's increment has the op id of the failed one")
	}
	assertion.ExpectFailure(t, violation)
}
