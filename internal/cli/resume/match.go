package resume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
)

const (
	// newPosition is the position of an op that no earlier run has sent. It takes effect after all others.
	newPosition = math.MaxInt
	// defaultRetryWindow limits how long a record applies if it is another cluster's, or if it protects no increment.
	defaultRetryWindow = 24 * time.Hour
	// maxDiscardedAge is how long a record that a later run has discarded awaits its own pipeline.
	maxDiscardedAge = 30 * defaultRetryWindow
)

// relation is what the record of an unfinished run means for a new run.
type relation int

const (
	relationNone       relation = iota
	relationRepeated            // The new run repeats it.
	relationAmbiguous           // Only --unfinished can tell.
	relationSuperseded          // The new run overwrites it, and no op of it can count twice. Or it has expired.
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

// mayBeOtherPipeline reports whether earlier read a different standard input, which has no name to tell by.
func (r *Run) mayBeOtherPipeline(earlier record) bool {
	return r.invocation.Source == StandardInput && !filepath.IsAbs(earlier.Source) && (!r.hasSameLayout(earlier) || earlier.WorkingDirectory != r.invocation.WorkingDirectory ||
		earlier.RedirectedPath != r.invocation.RedirectedPath)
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

// keepsIncrements reports whether the input has the increments of earlier in their order, with no further copy
// between them, and no fewer copies than before. Otherwise its equal increments may be other events.
func (r *Run) keepsIncrements(earlier record) bool {
	remaining := slices.DeleteFunc(slices.Clone(earlier.Ops), func(op recordedOp) bool { return !op.isCountedBySavedID() })
	isRecorded := map[string]bool{}
	for _, op := range remaining {
		isRecorded[op.Hash] = true
	}
	for _, op := range r.inputOps {
		if len(remaining) > 0 && isRecorded[op.Hash] {
			if op.Hash != remaining[0].Hash || op.CopyCount < remaining[0].CopyCount {
				return false
			}
			remaining = remaining[1:]
		}
	}
	return true
}

func (r *Run) countSharedIncrements(earlier record) (count int) {
	for _, position := range r.matchOps(earlier) {
		if position != newPosition && earlier.Ops[position].isCountedBySavedID() {
			count++
		}
	}
	return count
}

// isPartialPipe reports whether the input is a pipe with only some increments of earlier. It may be another pipeline,
// whose success would lose those increments and delete the op ids of the others.
func (r *Run) isPartialPipe(earlier record) bool {
	sharedCount := r.countSharedIncrements(earlier)
	return r.invocation.IsPipe() && earlier.Version > 1 && sharedCount > 0 && sharedCount < countIncrements(earlier.Ops)
}

// joinsRuns reports whether the ops of the input that resumed lacks include all increments of other.
func (r *Run) joinsRuns(resumed, other record) bool {
	var remainder Run
	for index, position := range r.matchOps(resumed) {
		if position == newPosition {
			remainder.inputOps = append(remainder.inputOps, r.inputOps[index])
		}
	}
	sharedCount := remainder.countSharedIncrements(other)
	return !r.hasSameLayout(resumed) && !other.IsDiscarded && !r.isOtherCluster(other) && sharedCount > 0 && sharedCount == countIncrements(other.Ops)
}

// isDeclaredOtherInput reports whether an earlier --unfinished discard covers this input, which has sharedCount increments of earlier.
// An input with all of them may be the rerun of earlier.
func (r *Run) isDeclaredOtherInput(earlier record, sharedCount int) bool {
	mayBeRerun := sharedCount == countIncrements(earlier.Ops) && (r.policy == PolicyResume || earlier.IsDiscarded || len(r.inputOps) < earlier.OpCount)
	return earlier.IsOtherInput && r.mayBeOtherPipeline(earlier) && sharedCount <= earlier.DiscardedCount && !mayBeRerun
}

// classifyRecord also describes an ambiguous relation.
func (r *Run) classifyRecord(earlier record) (_ relation, ambiguity string) {
	var sharedOps []recordedOp
	hasRespelledIncrement := false
	for index, position := range r.matchOps(earlier) {
		if position != newPosition {
			hasRespelledIncrement = hasRespelledIncrement || earlier.Ops[position].HasIncrement && earlier.Ops[position].Hash != r.inputOps[index].Hash
			sharedOps = append(sharedOps, earlier.Ops[position])
		}
	}
	isRecent, start := r.isRecent(earlier), earlier.StartedAt.Format(time.RFC3339)
	sharesFixedID := slices.ContainsFunc(sharedOps, recordedOp.hasFixedID)
	sharedCount, recordedCount := countIncrements(sharedOps), countIncrements(earlier.Ops)
	switch {
	case (earlier.IsOtherInput || earlier.IsDiscarded) && r.invocation.StartedAt.Sub(earlier.StartedAt) > maxDiscardedAge:
		return relationSuperseded, ""
	case r.isOtherCluster(earlier):
		// A cluster that is restored from a backup has a new id, and knows the op ids of the old one.
		if sharesFixedID && isRecent && slices.ContainsFunc(earlier.URLs, func(url string) bool { return slices.Contains(r.invocation.URLs, url) }) {
			return relationAmbiguous, fmt.Sprintf("has ops that its unfinished run of %s sent to another cluster at this URL, of which this one may be a restored backup", start)
		}
		return relationNone, ""
	case !slices.ContainsFunc(earlier.Ops, recordedOp.hasFixedID):
		if !r.sharesEntity(earlier) {
			return relationNone, ""
		}
		if !isRecent || len(sharedOps) < len(earlier.Ops) || r.mayBeOtherPipeline(earlier) || r.invocation.IsPipe() && r.policy != PolicyResume {
			return relationSuperseded, ""
		}
	case !sharesFixedID, r.isDeclaredOtherInput(earlier, sharedCount), earlier.IsDiscarded && !isRecent && r.policy == PolicyDetect:
		return relationNone, ""
	case sharedCount < recordedCount || r.mayBeOtherPipeline(earlier):
		return relationAmbiguous, fmt.Sprintf("has %d of the %d increments that its unfinished run of %s may have applied, but is not the same input", sharedCount, recordedCount, start)
	case hasRespelledIncrement:
		return relationAmbiguous, fmt.Sprintf("has increments of its unfinished run of %s with numbers in another spelling, which in a json field makes an op count again", start)
	case !r.hasSameLayout(earlier) && !r.keepsIncrements(earlier):
		return relationAmbiguous, fmt.Sprintf("has the increments that its unfinished run of %s may have applied, but in another order or number", start)
	case r.invocation.IsPipe() && sharedCount > 0 && r.policy == PolicyDetect:
		return relationAmbiguous, fmt.Sprintf("has the increments that the unfinished run of %s may have applied, which may have been another pipeline", start)
	}
	return relationRepeated, ""
}

// sortPathsByMatch puts the record first that shares the most increments with the input, and among equals the one with the fewest others.
// After that, a pipeline prefers its own record to one that it has discarded.
func (r *Run) sortPathsByMatch(records map[string]record) []string {
	keys := map[string][]int{}
	for path, earlier := range records {
		keys[path] = []int{-r.countSharedIncrements(earlier), countIncrements(earlier.Ops), earlier.DiscardedCount}
	}
	return slices.SortedFunc(maps.Keys(records), func(a, b string) int { return cmp.Or(slices.Compare(keys[a], keys[b]), cmp.Compare(a, b)) })
}

// acquireRecord applies r.policy to the records of the source. If the run resumes one, it returns it, and sets r.path and r.lock.
func (r *Run) acquireRecord(directory, prefix string) (resumed record, err error) {
	records, err := r.readSourceRecords(directory, prefix)
	if err != nil {
		return record{}, err
	}
	// An unrelated record is not locked, because the run that resumes it would take it for one in progress.
	pathsByRelation := map[relation][]string{}
	for _, path := range r.sortPathsByMatch(records) {
		kind, _ := r.classifyRecord(records[path])
		pathsByRelation[kind] = append(pathsByRelation[kind], path)
	}
	for _, path := range slices.Concat(pathsByRelation[relationRepeated], pathsByRelation[relationAmbiguous], pathsByRelation[relationSuperseded]) {
		lock := flock.New(path + lockSuffix)
		isLocked, err := lock.TryLock()
		if isLocked {
			err = r.applyPolicy(path, lock, &resumed)
		}
		if err != nil {
			return record{}, err
		}
	}
	return resumed, nil
}

// applyPolicy releases lock, unless the run takes over the record at path, which it then stores in resumed.
func (r *Run) applyPolicy(path string, lock *flock.Flock, resumed *record) error {
	earlier, err := readRecord(path) // Its run may have finished before the lock was free.
	kind, ambiguity := r.classifyRecord(earlier)
	switch {
	case err != nil || kind == relationNone || r.policy == PolicyDiscard && r.isOtherCluster(earlier):
	case kind == relationRepeated && r.policy == PolicyDiscard && r.invocation.IsPipe() && r.isRecent(earlier):
		earlier.IsOtherInput, earlier.IsDiscarded, earlier.DiscardedCount = true, true, countIncrements(earlier.Ops)
		err = saveRecord(path, earlier)
	case kind == relationSuperseded || r.policy == PolicyDiscard && !r.mayBeOtherPipeline(earlier):
		return removeRecord(path, lock)
	case r.policy == PolicyDiscard:
		earlier.IsOtherInput, earlier.DiscardedCount = true, max(earlier.DiscardedCount, r.countSharedIncrements(earlier))
		err = saveRecord(path, earlier)
	case r.lock != nil:
		if r.joinsRuns(*resumed, earlier) {
			err = fmt.Errorf("%s has the increments of two unfinished runs, of %s and %s; send the input of each run separately",
				r.invocation.Source, resumed.StartedAt.Format(time.RFC3339), earlier.StartedAt.Format(time.RFC3339))
		}
	case r.isPartialPipe(earlier):
		err = fmt.Errorf("%s %s, and a pipe cannot resume a part of a run; pass --unfinished discard if they are new events, "+
			"or else --unfinished resume with that run's whole input, or with this part as --file - < FILE", r.invocation.Source, ambiguity)
	case kind == relationAmbiguous && r.policy == PolicyDetect:
		err = fmt.Errorf("%s %s; pass --unfinished resume if they are the same events, or --unfinished discard if they are new ones", r.invocation.Source, ambiguity)
	default:
		r.path, r.lock, *resumed = path, lock, earlier
		return nil
	}
	return errors.Join(err, lock.Unlock())
}
