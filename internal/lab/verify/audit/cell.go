package audit

import (
	"slices"
	"time"
)

// readView is what is known of one shard in a read that ended at instant.
type readView struct {
	instant      time.Duration
	requirements []requirement
}

func (a *auditor) createView(r *read, target *entity) readView {
	return readView{r.End, a.listRequirements(r, target.shard)}
}

// reflects reports whether sent was acknowledged, and a promise makes the read include it.
func (v readView) reflects(sent attempt) bool {
	// A promise that depends on timing must not decide a safety check.
	covers := func(promise requirement) bool {
		return !slices.Contains(TimingChecks, promise.check) && promise.covers(sent)
	}
	return sent.outcome == outcomeAcknowledged && slices.ContainsFunc(v.requirements, covers)
}

// cellValue is the value that a read shows for a cell.
type cellValue struct {
	cell, value string
	view        readView
}

// selectWriters returns those of ops that write the cell, with any value.
func (v cellValue) selectWriters(ops []*op) []*op {
	return filterOps(ops, func(candidate *op) bool {
		_, isWriter := candidate.cells[v.cell]
		return isWriter
	})
}

func (v cellValue) isWrittenBy(candidate *op) bool {
	value, isWriter := candidate.cells[v.cell]
	return isWriter && value == v.value
}

// canResult reports whether the last writer wins with this value, given that all of certain and any subset of
// possible are applied, and that stamps respect isOrdered.
func (v cellValue) canResult(possible, certain []*op, isOrdered func(first, second attempt) bool) bool {
	certain = v.selectWriters(certain)
	if v.value == "" && len(certain) == 0 {
		return true
	}
	return slices.ContainsFunc(possible, func(winner *op) bool {
		return v.isWrittenBy(winner) && !slices.ContainsFunc(certain, func(other *op) bool { return winner.precedes(other, v.view, isOrdered) })
	})
}

func isNeverOrdered(_, _ attempt) bool { return false }
