package resume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gofrs/flock"
)

const (
	// newPosition is the position of an op that no earlier run has sent. It takes effect after all others.
	newPosition = math.MaxInt
	// defaultRetryWindow limits how long a record applies if it is another cluster's, is discarded, or protects no increment.
	defaultRetryWindow = 24 * time.Hour
	// maxDiscardedAge is how long a record that a later run has discarded awaits its own pipeline.
	maxDiscardedAge = 30 * defaultRetryWindow
)

// relation is what the record of an unfinished run means for a new run.
type relation int

const (
	relationNone       relation = iota // They share no op that could count twice.
	relationRepeated                   // The new run reads the same file, in which only refused ops have changed.
	relationAmbiguous                  // They share ops otherwise. Only --unfinished can say whether those are the same events.
	relationSuperseded                 // The new run overwrites it, and no op of it can count twice. Or it has expired.
)

// hasSameLayout reports whether the input differs from that of earlier only in ops that took no effect.
func (r *Run) hasSameLayout(earlier record) bool {
	return earlier.OpCount == len(r.inputOps) && !slices.ContainsFunc(earlier.Ops, func(op recordedOp) bool {
		return op.Index < 0 || op.Index >= len(r.inputOps) || r.inputOps[op.Index].Hash != op.Hash
	})
}

// matchOps returns for each op of the input its position in earlier.Ops, or newPosition.
// Unless the layout is the same, it pairs the nth occurrences of equal ops.
func (r *Run) matchOps(earlier record) []int {
	positions, hasSameLayout := slices.Repeat([]int{newPosition}, len(r.inputOps)), r.hasSameLayout(earlier)
	positionsByHash := map[string][]int{}
	for position, op := range earlier.Ops {
		if hasSameLayout {
			positions[op.Index] = position
		} else {
			positionsByHash[op.getCanonicalHash()] = append(positionsByHash[op.getCanonicalHash()], position)
		}
	}
	for index, op := range r.inputOps {
		hash := op.getCanonicalHash()
		if earlier.Version == 1 {
			hash = op.Hash
		}
		if remaining := positionsByHash[hash]; len(remaining) > 0 {
			positions[index], positionsByHash[hash] = remaining[0], remaining[1:]
		}
	}
	return positions
}

func (r *Run) isOtherCluster(earlier record) bool {
	return earlier.ClusterID != "" && r.invocation.ClusterID != "" && earlier.ClusterID != r.invocation.ClusterID
}

// hasSamePath is false for a pipe, which has no name by which its rerun could be told from another pipeline.
func (r *Run) hasSamePath(earlier record) bool {
	return !r.invocation.IsPipe() && earlier.resolvePath() == r.invocation.resolvePath()
}

func (r *Run) isRecent(earlier record) bool {
	return r.invocation.StartedAt.Sub(earlier.StartedAt) < defaultRetryWindow
}

func (r *Run) sharesEntity(earlier record) bool {
	isRecorded := map[string]bool{}
	for _, op := range earlier.Ops {
		isRecorded[op.EntityHash] = true
	}
	return slices.ContainsFunc(r.inputOps, func(op recordedOp) bool { return isRecorded[op.EntityHash] })
}

func countIncrements(ops []recordedOp) (count int) {
	for _, op := range ops {
		if op.isCountedBySavedID() {
			count++
		}
	}
	return count
}

// listSharedOps returns the ops of earlier that the input has.
func (r *Run) listSharedOps(earlier record) (shared []recordedOp) {
	for _, position := range r.matchOps(earlier) {
		if position != newPosition {
			shared = append(shared, earlier.Ops[position])
		}
	}
	return shared
}

func (r *Run) hasAllIncrements(earlier record) bool {
	return countIncrements(r.listSharedOps(earlier)) == countIncrements(earlier.Ops)
}

func (r *Run) classifyRecord(earlier record) relation {
	shared := r.listSharedOps(earlier)
	sharesFixedID := slices.ContainsFunc(shared, recordedOp.hasFixedID)
	switch {
	case earlier.IsDiscarded && r.invocation.StartedAt.Sub(earlier.StartedAt) > maxDiscardedAge:
		return relationSuperseded
	case r.isOtherCluster(earlier):
		// A cluster that is restored from a backup has a new id, and knows the op ids of the old one.
		sharesURL := slices.ContainsFunc(earlier.URLs, func(url string) bool { return slices.Contains(r.invocation.URLs, url) })
		if sharesFixedID && sharesURL && r.isRecent(earlier) {
			return relationAmbiguous
		}
		return relationNone
	case !slices.ContainsFunc(earlier.Ops, recordedOp.hasFixedID):
		if !r.sharesEntity(earlier) {
			return relationNone
		}
		mayBeRerun := r.hasSamePath(earlier) || r.policy == PolicyResume && r.hasSameLayout(earlier)
		if !mayBeRerun || !r.isRecent(earlier) || len(shared) < len(earlier.Ops) {
			return relationSuperseded
		}
	case !sharesFixedID, earlier.IsDiscarded && !r.isRecent(earlier) && r.policy == PolicyDetect:
		return relationNone
	}
	if r.hasSamePath(earlier) && r.hasSameLayout(earlier) {
		return relationRepeated
	}
	return relationAmbiguous
}

// lockedRecord is the record of a run that is not in progress.
type lockedRecord struct {
	record
	path     string
	lock     *flock.Flock
	relation relation
}

// acquireRecord applies r.policy to the records of the source. If the run resumes one, it returns it, and sets r.path and r.lock.
func (r *Run) acquireRecord(directory, prefix string) (resumed record, err error) {
	related, err := r.lockRelatedRecords(directory, prefix)
	defer func() {
		for _, earlier := range related {
			if earlier.lock != r.lock {
				err = errors.Join(err, earlier.lock.Unlock())
			}
		}
	}()
	if err != nil {
		return record{}, err
	}
	candidates := slices.DeleteFunc(slices.Clone(related), func(earlier lockedRecord) bool { return earlier.relation == relationSuperseded })
	if len(candidates) > 0 && r.policy != PolicyDiscard {
		selected, err := r.selectRecord(candidates)
		if err != nil {
			return record{}, err
		}
		r.path, r.lock, resumed = selected.path, selected.lock, selected.record
	}
	for _, earlier := range related {
		if earlier.relation == relationSuperseded {
			err = errors.Join(err, removeRecord(earlier.path, earlier.lock))
		} else if r.policy == PolicyDiscard {
			err = errors.Join(err, r.discardRecord(earlier))
		}
	}
	return resumed, err
}

// lockRelatedRecords returns the longest record first, also with an error.
// An unrelated record is not locked, because the run that resumes it would take it for one in progress.
func (r *Run) lockRelatedRecords(directory, prefix string) (related []lockedRecord, err error) {
	records, err := r.readSourceRecords(directory, prefix)
	if err != nil {
		return nil, err
	}
	compareLengths := func(a, b string) int { return cmp.Or(len(records[b].Ops)-len(records[a].Ops), cmp.Compare(a, b)) }
	for _, path := range slices.SortedFunc(maps.Keys(records), compareLengths) {
		if r.classifyRecord(records[path]) == relationNone {
			continue
		}
		earlier := lockedRecord{path: path, lock: flock.New(path + lockSuffix)}
		isLocked, err := earlier.lock.TryLock()
		if isLocked {
			earlier.record, err = readRecord(path) // Its run may have finished before the lock was free.
			if earlier.relation = r.classifyRecord(earlier.record); earlier.relation == relationNone {
				err = errors.Join(err, earlier.lock.Unlock())
			} else {
				related = append(related, earlier)
			}
		}
		if err != nil {
			return related, err
		}
	}
	return related, nil
}

// selectRecord returns the one record that the run resumes, or an error that says what the user has to decide.
func (r *Run) selectRecord(candidates []lockedRecord) (lockedRecord, error) {
	if index := slices.IndexFunc(candidates, func(earlier lockedRecord) bool { return earlier.relation == relationRepeated }); index >= 0 {
		return candidates[index], nil
	}
	if r.policy == PolicyDetect {
		return lockedRecord{}, fmt.Errorf("%s; pass --unfinished resume if they are the same events, or --unfinished discard if they are new ones", r.describeAmbiguity(candidates[0].record))
	}
	if index := slices.IndexFunc(candidates, func(earlier lockedRecord) bool { return r.hasSameLayout(earlier.record) }); index >= 0 {
		return candidates[index], nil
	}
	whole := slices.DeleteFunc(slices.Clone(candidates), func(earlier lockedRecord) bool { return !r.hasAllIncrements(earlier.record) })
	if len(whole) > 0 {
		candidates = whole
	} else if r.invocation.IsPipe() { // It may be another pipeline, whose success would lose the shared increments and delete the other op ids.
		return lockedRecord{}, fmt.Errorf("%s, and a pipe cannot resume a part of a run; pass --unfinished discard if they are new events, "+
			"or else --unfinished resume with that run's whole input, or with this part as --file - < FILE", r.describeAmbiguity(candidates[0].record))
	}
	if len(candidates) > 1 {
		return lockedRecord{}, fmt.Errorf("%s has ops of two unfinished runs; send the input of each run separately, or delete the record that does not apply: %s or %s",
			r.invocation.Source, candidates[0].path, candidates[1].path)
	}
	return candidates[0], nil
}

func (r *Run) describeAmbiguity(earlier record) string {
	cause := "is not the same input"
	if r.isOtherCluster(earlier) {
		cause = "that run went to another cluster at this URL, of which this one may be a restored backup"
	} else if r.hasSameLayout(earlier) {
		cause = "that run may have been another pipeline"
	}
	return fmt.Sprintf("%s has %d of the %d ops that the unfinished run of %s may have applied, but %s",
		r.invocation.Source, len(r.listSharedOps(earlier)), len(earlier.Ops), earlier.StartedAt.Format(time.RFC3339), cause)
}

// discardRecord keeps the record of another cluster, and that of what may be another pipeline, for its own next run.
func (r *Run) discardRecord(earlier lockedRecord) error {
	switch {
	case r.isOtherCluster(earlier.record):
		return nil
	case r.hasSamePath(earlier.record), r.hasSameLayout(earlier.record) && !r.isRecent(earlier.record):
		return removeRecord(earlier.path, earlier.lock)
	}
	earlier.IsDiscarded = true
	return saveRecord(earlier.path, earlier.record)
}
