package resume

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// buildIncrements returns one increment for each character of ids.
func buildIncrements(ids string) (ops []api.Op) {
	for _, id := range ids {
		ops = append(ops, api.Op{Collection: "videos", ID: string(id), Increment: map[string]int64{"views": 1, "likes": 2}})
	}
	return ops
}

func TestSecondRunReusesOnlyTheOpIDsOfAnUnfinishedRun(t *testing.T) {
	finishWith := func(failures ...client.WriteFailure) func(*Run) error {
		return func(run *Run) (err error) {
			if failures != nil {
				err = &client.WriteError{Failures: failures}
			}
			_, err = run.Finish(err)
			return err
		}
	}
	refuseLast := finishWith(
		client.WriteFailure{Index: 2, OpError: &client.OpError{Outcome: api.OutcomeUnknown}},
		client.WriteFailure{Index: 3, OpError: &client.OpError{Outcome: api.OutcomeRefused}})
	kill := func(run *Run) error { return run.lock.Unlock() }
	for name, testCase := range map[string]struct {
		endFirstRun func(*Run) error
		source, ids string
		policy      Policy
		expected    string // For each op, the index of the first run's op with its op id, or "-". Or a part of the error.
	}{
		"after a success":      {finishWith(), "ops", "aabc", PolicyDetect, "----"},
		"after a failure":      {refuseLast, "ops", "aabc", PolicyDetect, "012-"},
		"after a kill":         {kill, "ops", "aabc", PolicyDetect, "0123"},
		"corrected op":         {refuseLast, "ops", "aabd", PolicyDetect, "012-"},
		"longer file":          {refuseLast, "ops", "xaabad", PolicyDetect, "not the same input"},
		"longer file, resumed": {refuseLast, "ops", "xaabad", PolicyResume, "-012--"},
		"reordered file":       {refuseLast, "ops", "xabaad", PolicyResume, "-021--"},
		"ambiguous order":      {refuseLast, "ops", "xabaad", PolicyDetect, "not the same input"},
		"in progress":          {func(*Run) error { return nil }, "ops", "aabc", PolicyDetect, "----"},
		"other file":           {refuseLast, "other", "aabc", PolicyDetect, "----"},
		"other ops":            {refuseLast, "ops", "xyc", PolicyDetect, "---"},
		"some ops":             {refuseLast, "ops", "bx", PolicyDetect, "has 1 of the 3 ops"},
		"some ops, resumed":    {refuseLast, "ops", "bx", PolicyResume, "2-"},
		"discarded":            {refuseLast, "ops", "aabc", PolicyDiscard, "----"},
	} {
		directory, firstOps, secondOps := t.TempDir(), buildIncrements("aabc"), buildIncrements(testCase.ids)
		first, err := Begin(directory, Invocation{Source: "ops", StartedAt: time.Now()}, firstOps, PolicyDetect)
		assertion.RequireNoError(t, err)
		assertion.RequireNoError(t, testCase.endFirstRun(first))
		second, err := Begin(directory, Invocation{Source: testCase.source, StartedAt: time.Now()}, secondOps, testCase.policy)
		assertion.RequireNoError(t, first.lock.Unlock())
		if err != nil {
			if !strings.Contains(testCase.expected, " ") || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("%s: error = %v, expected %q", name, err, testCase.expected)
			}
			continue
		}
		actual := []byte(strings.Repeat("-", len(secondOps)))
		for secondIndex := range secondOps {
			for firstIndex := range firstOps {
				if firstOps[firstIndex].OpID == secondOps[secondIndex].OpID {
					actual[secondIndex] = '0' + byte(firstIndex)
				}
			}
		}
		if string(actual) != testCase.expected {
			t.Errorf("%s: reused op ids = %s, expected %s", name, actual, testCase.expected)
		}
		assertion.RequireNoError(t, finishWith()(second))
		if files, _ := os.ReadDir(directory); !second.ResumedStart.IsZero() && len(files) > 0 {
			t.Errorf("%s: files after a successful run = %v, expected none", name, files)
		}
	}
}
