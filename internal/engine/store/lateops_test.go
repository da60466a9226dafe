package store

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestLateOpIsRefusedOnceIfItWouldOverwriteANewerWrite(t *testing.T) {
	caption, add := *newOp(0, newCaptionChange("a")), *newOp(0, newAdd(crdttest.FieldFollows, "a"))
	remove := *newOp(0, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte("a")})
	initial := *newOp(0, operation.Change{Kind: operation.KindInitial, Field: crdttest.FieldViews, Integer: 1})
	increment := operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 1}
	deletion, restoration := *newOp(0), *newOp(0)
	deletion.Lifecycle, restoration.Lifecycle = operation.LifecycleDelete, operation.LifecycleRestore
	for name, testCase := range map[string]struct {
		late, stored                                                                operation.Op
		hasToken, isStoredOlder, isApplied, isTimedOut, isRestarted, isDisconnected bool
		expected                                                                    bool
	}{
		"register":               {late: caption, stored: caption, expected: true},
		"counter":                {late: *newOp(0, increment, operation.Change{Kind: operation.KindSetCounter}), stored: initial, expected: true},
		"remove":                 {late: remove, stored: add, expected: true},
		"add":                    {late: add, stored: remove, expected: true},
		"restore":                {late: restoration, stored: deletion, expected: true},
		"past the deadline":      {late: remove, stored: caption, isTimedOut: true, expected: true},
		"add that needs no read": {late: add, stored: add, isTimedOut: true},
		"add after a restart":    {late: add, stored: remove, isRestarted: true, expected: true},
		"other field":            {late: *newOp(0, increment, newCaptionChange("a")), stored: initial},
		"other element":          {late: *newOp(0, newAdd(crdttest.FieldFollows, "b")), stored: remove},
		"same add":               {late: add, stored: add},
		"token of that write":    {late: caption, stored: caption, hasToken: true},
		"lagging consumer":       {late: remove, stored: add, isStoredOlder: true, expected: true},
		"set after an increment": {late: *newOp(0, operation.Change{Kind: operation.KindSetCounter}), stored: *newOp(0, increment), expected: true},
		"in a split":             {late: caption, stored: add, isDisconnected: true, expected: true},
		"duplicate in a split":   {late: caption, stored: add, isDisconnected: true, isApplied: true},
		"duplicate":              {late: caption, stored: caption, isApplied: true},
	} {
		h, deadline := newHarness(t, 1, Options{}), time.Now().Add(time.Hour)
		older, newer := &testCase.late, &testCase.stored
		if testCase.isStoredOlder {
			older, newer = newer, older
		}
		for _, op := range []*operation.Op{older, newer} {
			op.WindowMillis = 1
			h.AssignIdentity(op)
			h.Now = h.Now.Add(time.Second)
		}
		if testCase.isApplied {
			assertion.RequireNoError(t, h.store.Apply(h.logLater(0, &testCase.late)))
		}
		if testCase.isStoredOlder && h.store.NeedsResend(testCase.stored.AppendTo(nil), 1, deadline, false) {
			t.Errorf("%s: the first op of an entity needs a resend", name)
		}
		entries := h.logLater(0, &testCase.stored)
		assertion.RequireNoError(t, h.store.Apply(entries))
		h.runCheckpoint()
		if testCase.isRestarted {
			h.clock.Add(-time.Minute.Milliseconds()) // The clock is slow until the peers correct it.
			assertion.RequireNoError(t, h.reopenStore(h.store.options.FS))
			h.clock.Add(time.Minute.Milliseconds())
		}
		sentAfter := entries[0].Timestamp
		if !testCase.hasToken {
			sentAfter--
		}
		if testCase.isTimedOut {
			deadline = time.Time{}
		}
		for attempt, expected := range []bool{testCase.expected, false} {
			if actual := h.store.NeedsResend(testCase.late.AppendTo(nil), sentAfter, deadline, testCase.isDisconnected); actual != expected {
				t.Errorf("%s, attempt %d: NeedsResend = %t, expected %t", name, attempt, actual, expected)
			}
		}
	}
}

func TestKnownIssueAbandonedAttemptAppliesAtItsSecondDelivery(t *testing.T) {
	h, deadline := newHarness(t, 1, Options{}), time.Now().Add(time.Hour)
	abandoned := newOp(0, newCaptionChange("abandoned"))
	abandoned.WindowMillis = 1
	h.AssignIdentity(abandoned)
	h.Now = h.Now.Add(time.Second)
	assertion.RequireNoError(t, h.store.Apply(h.logLater(0, newOp(0, newCaptionChange("newer")))))
	if !h.store.NeedsResend(abandoned.AppendTo(nil), 1, deadline, false) {
		t.Fatal("the first delivery is admitted")
	}
	var violation error
	if !h.store.NeedsResend(abandoned.AppendTo(nil), 1, deadline, false) {
		violation = errors.New("the second delivery of an abandoned attempt is admitted, and overwrites a newer write")
	}
	assertion.ExpectFailure(t, violation)
}
