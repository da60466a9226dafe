package replication

import (
	"bytes"
	"cmp"
	"slices"
)

// earlyApplier lets a fence end while the node's log is slow.
//
// An entry is normally applied after its commit, and that waits for the commit in progress. So a write that was sent to another
// region to avoid a slow disk would still wait for it twice. But the fence needs only that queries see the entry:
//
//	live pipeline          ── commit in progress ──►── the entry's commit ──► apply, which the store skips
//	maintenance pipeline        └─► apply a copy ──► the fence ends
//
// Only entries that another full replica has committed are applied early, so a query sees none that this node's crash can remove.
// If a checkpoint saves one that the log then lacks, the store is ahead of the log, as after the loss of the log's last record.
// Confirmations and proofs still follow committed and applied.
//
// A counter set is not applied early, because its increments may be in other streams. And a replica is the origin of no
// set and no clearing op meanwhile: they would subtract increments that its positions omit, so that no peer would wait for those.
type earlyApplier struct {
	*nodeState
}

// earlyProgress is the part of a stream that is applied ahead of its commit. Only earlyApplier changes its fields.
// Invariant: applied <= taken <= requested <= streamState.appended. Each counts only above streamState.applied.
type earlyProgress struct {
	requested, taken, applied uint64
}

// isVisible reports whether the store has the entries up to the target.
func (t probeTarget) isVisible() bool {
	return max(t.stream.applied, t.stream.early.applied) >= t.sequence
}

// isStoreAheadOfLog reports whether the store may have an entry that is not committed.
func (r *replica) isStoreAheadOfLog() bool {
	return slices.ContainsFunc(r.streams, func(s *streamState) bool { return s.early.taken > s.committed })
}

// requestEarlyApply takes positions that another full replica has reported as committed.
func (a *earlyApplier) requestEarlyApply(targets []probeTarget) {
	for _, target := range targets {
		stream := target.stream
		if through := min(target.sequence, stream.appended); through > max(stream.committed, stream.early.requested) {
			stream.early.requested = through
			a.pipelines.scheduleTasks()
		}
	}
}

// collectEarlyRuns adds copies of the requested entries of the live pipeline to a maintenance batch.
func (a *earlyApplier) collectEarlyRuns(batch *Batch) {
	for live := range a.pipelines.listUnfinished(PipelineLive) {
		for index := range live.appends {
			stream := live.appends[index].stream
			if run, found := selectEarlyRun(stream, live.getRun(&live.appends[index])); found {
				run.data, stream.early.taken = bytes.Clone(run.data), run.lastSequence()
				batch.Runs, batch.earlyEnds = append(batch.Runs, run), append(batch.earlyEnds, probeTarget{stream, run.lastSequence()})
			}
		}
	}
	slices.SortStableFunc(batch.Runs, func(a, b Run) int { return cmp.Compare(a.slot, b.slot) })
}

// selectEarlyRun returns the requested part of run, if that continues what the store has of stream.
func selectEarlyRun(stream *streamState, run Run) (_ Run, found bool) {
	after, through := max(stream.applied, stream.early.taken), min(run.lastSequence(), stream.early.requested)
	isNext := run.after <= after && after < through
	if !isNext || run.isPacked || !stream.replica.canFetch() {
		return Run{}, false
	}
	run.trim(after, through)
	return run, !run.mayHaveCounterSet()
}

func (a *earlyApplier) finishEarlyRuns(batch *Batch) {
	for _, end := range batch.earlyEnds {
		end.stream.early.applied = end.sequence
	}
}
