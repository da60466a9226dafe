package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrEarlierFailure is the error of Writer.Flush and Writer.Close if no op of Add has failed since the previous report,
// but a reported one is still unacknowledged. It wraps the cause and no *OpError, because the op may be another caller's.
// The ops that were added after that report are acknowledged, so adding them again counts them twice.
var ErrEarlierFailure = errors.New("no new failure, but an op that an earlier Flush reported is still unacknowledged")

// maxResendableFailures bounds the memory of a Writer's addFailures, to about 10 MB.
const maxResendableFailures = 1 << 16

// addFailures holds the failed ops of Writer.Add. It is safe for concurrent use.
//
// A Writer cannot tell its callers apart, so it never knows that a failure has reached the one that added the op.
// It therefore reports the failure for as long as the op is unacknowledged, in two forms. A failure is recent, and reported
// as an *OpError, until an op is added after its first report. From then on it is reported as ErrEarlierFailure,
// so that a caller does not take it for the failure of a later op, and resend that one under another id.
type addFailures struct {
	mutex sync.Mutex
	// A Flush has reported the first reportedCount failures, and an op was added after the report of the first earlierCount.
	// Invariant: earlierCount <= reportedCount <= failureCount.
	failureCount, reportedCount, earlierCount int
	firstRecent                               *OpError // The first failure after the previous report.

	unacknowledged map[opIdentity]bool
	overflowCount  int // Failures beyond maxResendableFailures, which no resend ends.
	lastCause      error
}

// opIdentity is equal for two ops only if the cluster applies them once.
type opIdentity struct {
	opID        string
	contentHash [sha256.Size]byte
}

func (p *pendingOp) computeIdentity() opIdentity {
	var members map[string]jsontext.Value
	_ = json.Unmarshal(p.encoded, &members) // It is the encoding of an api.Op.
	delete(members, "op_id")
	content, _ := json.Marshal(members, json.Deterministic(true), jsontext.ReorderRawObjects(true))
	return opIdentity{p.opID, sha256.Sum256(content)}
}

func (f *addFailures) recordAdd() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.earlierCount = f.reportedCount
}

func (f *addFailures) recordFailure(op *pendingOp) {
	identity, failure := op.computeIdentity(), op.getError()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failureCount == f.reportedCount {
		f.firstRecent = failure
	}
	f.failureCount++
	f.lastCause = failure.Cause
	if len(f.unacknowledged) < maxResendableFailures {
		f.unacknowledged[identity] = true
	} else if !f.unacknowledged[identity] {
		f.overflowCount++
	}
}

// recordAcknowledgement ends the failure of which op is a resend.
func (f *addFailures) recordAcknowledgement(op *pendingOp) {
	if !op.hasCallerOpID && op.event == nil {
		return
	}
	f.mutex.Lock()
	hasFailures := len(f.unacknowledged) > 0
	f.mutex.Unlock()
	if hasFailures {
		identity := op.computeIdentity()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.unacknowledged, identity)
	}
}

// reportAfter calls wait, and returns the error of Flush. A failure that is recent before wait counts as recent after it.
func (f *addFailures) reportAfter(wait func()) error {
	f.mutex.Lock()
	earlierCount := f.earlierCount
	f.mutex.Unlock()
	wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.reportedCount = f.failureCount
	if f.failureCount > earlierCount {
		return fmt.Errorf("%w (unacknowledged ops: %d)", f.firstRecent, f.failureCount-earlierCount)
	}
	if opCount := len(f.unacknowledged) + f.overflowCount; opCount > 0 {
		return fmt.Errorf("%w: %w (unacknowledged ops: %d)", ErrEarlierFailure, f.lastCause, opCount)
	}
	return nil
}
