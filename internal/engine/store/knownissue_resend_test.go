package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The replica counts as current throughout, because the earliest copy of the first op is under 5 s old.
func TestKnownIssueSecondCopyHidesALaterWriteUntilTheFirstArrives(t *testing.T) {
	h, first := newHarness(t, 1, Options{}), newOp(0, newCaptionChange("first"))
	first.WindowMillis = 4000
	h.AssignIdentity(first)
	logOp := func(originIndex int, op *operation.Op) []stream.Entry {
		h.Now = h.Now.Add(200 * time.Millisecond)
		return h.appendToLog(h.LogOp(originIndex, op))
	}
	checkCaption := func() error {
		fields, _, err := h.store.AppendEntity(nil, &query.EntityRead{ID: first.ID}, nil)
		assertion.RequireNoError(t, err)
		if !bytes.Contains(fields, []byte(`"later"`)) {
			return fmt.Errorf("fields = %s, expected the caption of the later write", fields)
		}
		return nil
	}
	earliestCopy := logOp(0, first)
	assertion.RequireNoError(t, h.store.Apply(logOp(1, newOp(0, newCaptionChange("later")))))
	assertion.RequireNoError(t, h.store.Apply(logOp(1, first)))
	violation := checkCaption()
	assertion.RequireNoError(t, h.store.Apply(earliestCopy))
	assertion.RequireNoError(t, checkCaption())
	assertion.ExpectFailure(t, violation)
}
