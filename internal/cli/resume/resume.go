// Package resume keeps the op ids of a file of ops on disk until the run has succeeded, so that sending the file
// again after a failure repeats no increment and keeps the ops' order. docs/formats/resume.md gives the format.
package resume

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gofrs/flock"
)

// StandardInput is the Source of a run that reads no file.
const StandardInput = "standard input"

// Policy says what Begin does with an unfinished run of the same source that shares ops with the new one.
type Policy string

// The policies. The last two are the values of --unfinished.
const (
	PolicyDetect  Policy = ""        // Resume it if the new run reads the same file, in which only refused ops have changed. Fail otherwise.
	PolicyResume  Policy = "resume"  // Equal ops are the same events.
	PolicyDiscard Policy = "discard" // Equal ops are new events.
)

// Invocation says where the ops of a run come from and where they go.
type Invocation struct {
	Source         string    `json:"source"`                   // An absolute path, or StandardInput.
	RedirectedPath string    `json:"redirected_path,omitzero"` // The regular file that StandardInput reads, if any.
	ClusterID      string    `json:"cluster_id"`               // Empty if it is unknown.
	URLs           []string  `json:"urls"`
	StartedAt      time.Time `json:"started_at"` // By the cluster's clock.
}

// IsPipe reports whether the input has no path, by which a rerun could be told from another run with equal ops.
func (i Invocation) IsPipe() bool { return i.Source == StandardInput && i.RedirectedPath == "" }

// Run is one attempt to send the ops of a source. It holds the lock of its record until Finish.
type Run struct {
	// ResumedStart is the start of the unfinished run that this one continues, or zero.
	ResumedStart time.Time

	invocation Invocation
	policy     Policy
	inputOps   []recordedOp // One for each op of the input.
	saved      record
	// resumedCount is the number of leading saved.Ops that an earlier run may have applied.
	resumedCount int
	path         string
	lock         *flock.Flock
}

// Begin gives an op id to each element of ops that has none, and saves the ids in directory. An op gets the id
// that an equal op had in an unfinished run of the same source and cluster. Runs in progress are not resumed.
func Begin(directory string, invocation Invocation, ops []api.Op, policy Policy) (*Run, error) {
	prefix := formatPrefix(invocation.Source)
	invocation.Source = strings.ToValidUTF8(invocation.Source, "?")
	invocation.RedirectedPath = strings.ToValidUTF8(invocation.RedirectedPath, "?")
	run := &Run{invocation: invocation, policy: policy, saved: record{Invocation: invocation, OpCount: len(ops)}}
	for index, op := range ops {
		encoded, err := json.Marshal(op, json.Deterministic(true), jsontext.ReorderRawObjects(true))
		if err != nil {
			return nil, fmt.Errorf("encode op %d: %w", index, err)
		}
		recorded := recordedOp{
			Hash: computeHash(encoded), EntityHash: computeHash([]byte(op.Collection + "/" + op.ID)), Index: index,
			OpID: op.OpID, HasIncrement: op.HasIncrement(), HasCallerOpID: op.OpID != "",
		}
		if canonical := jsontext.Value(encoded); canonical.Format(jsontext.CanonicalizeRawFloats(true)) == nil && computeHash(canonical) != recorded.Hash {
			recorded.CanonicalHash = computeHash(canonical)
		}
		if op.OpID == "" {
			recorded.OpID = client.DeriveOpID(invocation.StartedAt, rand.Text())
		}
		run.inputOps = append(run.inputOps, recorded)
	}
	earlier, err := run.acquireRecord(directory, prefix)
	if err == nil && run.lock == nil {
		run.path = filepath.Join(directory, prefix+rand.Text()+recordSuffix)
		run.lock = flock.New(run.path + lockSuffix)
		err = run.lock.Lock()
	}
	if err == nil {
		err = run.mergeOps(earlier, ops)
	}
	if err == nil {
		err = saveRecord(run.path, run.saved)
	}
	if err != nil {
		if run.lock != nil {
			err = errors.Join(err, run.lock.Unlock())
		}
		return nil, err
	}
	for index, op := range run.inputOps {
		ops[index].OpID = op.OpID
	}
	return run, nil
}

// mergeOps gives the input the op ids of earlier, and lists the ops of both in the run's record.
func (r *Run) mergeOps(earlier record, ops []api.Op) error {
	if len(earlier.Ops) > 0 {
		r.ResumedStart, r.saved.StartedAt = earlier.StartedAt, earlier.StartedAt
	}
	positions, order := r.matchOps(earlier), orderCheck{}
	isOverwritten := findOverwrittenOps(earlier, positions)
	for position := range earlier.Ops {
		earlier.Ops[position].Index = -1
	}
	var newOps []recordedOp
	for index, position := range positions {
		op := &r.inputOps[index]
		// In a json field, another spelling of a number makes another op, which would not keep the position.
		isRespelled := position != newPosition && !op.HasIncrement && op.Hash != earlier.Ops[position].Hash
		if isOverwritten[position] || isRespelled {
			earlier.Ops[position], position = recordedOp{}, newPosition
		}
		if precedingIndex, isReversed := order.findReversedOp(ops[index], position); isReversed {
			if op.hasFixedID() {
				return fmt.Errorf("%s: op %d is new, changed or moved, and would take effect after op %d on the id %.80q, which the unfinished run of %s may have applied; "+
					"keep the ops of that run as they were and append the corrections, or pass --unfinished discard to count its increments again",
					r.invocation.Source, precedingIndex, index, ops[index].ID, earlier.StartedAt.Format(time.RFC3339))
			}
			earlier.Ops[position], position = recordedOp{}, newPosition // The op is applied again, after the preceding one.
		}
		if earlier.Version != 1 || !op.HasCallerOpID { // Version 1 lacks these ops, so they need not be new.
			order.addOp(ops[index], index, position)
		}
		if position == newPosition {
			newOps = append(newOps, *op)
		} else {
			op.OpID = earlier.Ops[position].OpID
			earlier.Ops[position] = *op
		}
	}
	resumedOps := slices.DeleteFunc(earlier.Ops, func(op recordedOp) bool { return op == recordedOp{} })
	r.resumedCount, r.saved.Ops = len(resumedOps), append(resumedOps, newOps...)
	return nil
}

// findOverwrittenOps returns the positions of the assignments that the last run of earlier lacked, and that
// a later op on their entity may have overwritten, which the input lacks. positions is the result of matchOps.
func findOverwrittenOps(earlier record, positions []int) map[int]bool {
	isInInput, hasLaterOp, isOverwritten := map[int]bool{}, map[string]bool{}, map[int]bool{}
	for _, position := range positions {
		isInInput[position] = true
	}
	for position, op := range slices.Backward(earlier.Ops) {
		isOverwritten[position] = op.Index < 0 && !op.hasFixedID() && hasLaterOp[op.EntityHash]
		hasLaterOp[op.EntityHash] = hasLaterOp[op.EntityHash] || !isInInput[position]
	}
	return isOverwritten
}

// Finish ends the run with the command's result. After a failure, it keeps the ids of the ops that may have
// taken effect, which are all except those that a *client.WriteError refuses, and reports whether there are any.
// In that error, it changes the outcome of the ops that an earlier run may have applied to unknown.
func (r *Run) Finish(failure error) (isUnfinished bool, err error) {
	isRefused := map[int]bool{}
	if failed, ok := errors.AsType[*client.WriteError](failure); ok {
		isResumed := map[int]bool{}
		for _, op := range r.saved.Ops[:r.resumedCount] {
			isResumed[op.Index] = true
		}
		for _, op := range failed.Failures {
			if isResumed[op.Index] {
				op.Outcome = api.OutcomeUnknown
			}
			isRefused[op.Index] = op.Outcome == api.OutcomeRefused
		}
	}
	newOps := slices.DeleteFunc(r.saved.Ops[r.resumedCount:], func(op recordedOp) bool { return isRefused[op.Index] })
	r.saved.Ops = r.saved.Ops[:r.resumedCount+len(newOps)]
	if failure == nil || !slices.ContainsFunc(r.saved.Ops, func(op recordedOp) bool { return !op.HasCallerOpID }) {
		return false, removeRecord(r.path, r.lock)
	}
	return true, errors.Join(saveRecord(r.path, r.saved), r.lock.Unlock())
}

// DiscardNewOps precedes Finish if the run has sent nothing.
func (r *Run) DiscardNewOps() { r.saved.Ops = r.saved.Ops[:r.resumedCount] }
