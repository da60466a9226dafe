package audit

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const digitMask = 1<<history.DigitBits - 1

// requirement is a promise that a read reflects certain acknowledged attempts.
type requirement struct {
	check Check
	// deletionCheck is violated if the read shows an entity that a covered attempt deleted or purged.
	deletionCheck Check
	covers        func(attempt) bool
}

// listRequirements returns the promises that apply to one shard of a read, the weakest first.
func (a *auditor) listRequirements(r *read, shard int) (requirements []requirement) {
	isPastBound := func(sent attempt) bool { return sent.End < r.Start-history.StalenessBound }
	switch isStale := slices.Contains(r.StaleShards, shard); {
	case !isStale && r.Exchange.Final:
		requirements = []requirement{{Durability, Deletion, isPastBound}}
	case !isStale:
		requirements = []requirement{{Freshness, Deletion, isPastBound}}
	case slices.Contains(a.getExpectation(r.Start, r.End).CaughtUp, r.Exchange.Region):
		requirements = []requirement{{CatchUp, CatchUp, isPastBound}}
	}
	return append(requirements,
		requirement{LagBound, Deletion, func(sent attempt) bool { return (r.Start - sent.End).Milliseconds() > r.MaxLagMS }},
		requirement{ReadYourWrites, ReadYourWrites, func(sent attempt) bool {
			isPromised := !sent.isEventual && sent.End < r.Start && sent.Exchange.Region == r.Exchange.Region
			return isPromised && a.isHealthy(r.Exchange.Region, sent.Start, r.End)
		}})
}

func (q requirement) selectOps(target *entity) []*op {
	return filterOps(target.ops, func(candidate *op) bool {
		return slices.ContainsFunc(candidate.attempts, func(sent attempt) bool { return sent.outcome == outcomeAcknowledged && q.covers(sent) })
	})
}

func filterOps(ops []*op, isSelected func(*op) bool) []*op {
	return slices.DeleteFunc(slices.Clone(ops), func(candidate *op) bool { return !isSelected(candidate) })
}

// countApplications returns how often total includes the op's increment.
func (o *op) countApplications(total int64) int64 {
	if o.amount <= 0 {
		return 0
	}
	return total / o.amount & digitMask
}

// checkEntity checks what a read shows, or omits, of an entity whose shard is not missing.
func (a *auditor) checkEntity(r *read, target *entity) {
	possible := filterOps(target.ops, func(candidate *op) bool { return candidate.mayBeApplied(r.End) })
	hitIndex := slices.IndexFunc(r.Hits, func(hit api.Hit) bool { return hit.ID == target.id })
	var fields api.Fields
	if hitIndex >= 0 {
		fields = r.Hits[hitIndex].Fields
		a.checkCells(r, target, fields, a.checkTotal(r, target, fields.Int64(history.FieldTotal)))
	}
	for _, promise := range a.listRequirements(r, target.shard) {
		required := promise.selectOps(target)
		if len(required) == 0 {
			continue
		}
		isWronglyPresent := hitIndex >= 0 && !a.checkPresence(r, target, promise, possible, required, fields.Int64(history.FieldTotal))
		if isWronglyPresent ||
			hitIndex < 0 && !a.checkAbsence(r, target, promise, possible, required) {
			break // The stronger promises would report the same defect.
		}
	}
	if r.Exchange.Final && r.Exchange.Kind == history.KindGetEntity && !r.Degraded {
		delete(fields, history.FieldRecent) // Its elements can expire between two reads.
		delete(fields, history.FieldHeat)   // It decays. The digests cover its bits.
		state, _ := json.Marshal(fields)    // The values were decoded from JSON.
		target.finalStates[r.Exchange.Region] = string(state)
	}
}

// checkTotal checks each digit of an entity's counter, and returns the ops that it includes.
func (a *auditor) checkTotal(r *read, target *entity, total int64) (applied []*op) {
	remainder := total
	for _, candidate := range target.ops {
		count := candidate.countApplications(total)
		remainder -= count * candidate.amount
		if !candidate.mayBeApplied(r.End) {
			if count > 0 || candidate.attempts[0].End < r.Start {
				a.assert(RefusedOps, count == 0, r.Event, "total %#o includes the refused or unsent %s", total, candidate)
			}
		} else if count > 0 {
			a.assert(ExactlyOnce, count == 1, r.Event, "total %#o includes %d times the %s", total, count, candidate)
			applied = append(applied, candidate)
		}
	}
	a.assert(ExactlyOnce, remainder == 0, r.Event, "total %#o of %s includes %#o, which no op added", total, target.id, remainder)
	return applied
}

// checkCells checks that the register and the set elements are the result of exactly the applied ops.
func (a *auditor) checkCells(r *read, target *entity, fields api.Fields, applied []*op) {
	a.assert(Atomicity, slices.ContainsFunc(applied, (*op).makesVisible), r.Event, "%s is visible after only %v", target.id, applied)
	observed, view := map[string]string{}, a.createView(r, target)
	if r.Exchange.Kind == history.KindGetEntity { // Hits of queries have no sets.
		a.checkExpiry(r, view, fields.Strings(history.FieldRecent), applied)
		for _, writer := range applied {
			for cell := range writer.cells {
				observed[cell] = ""
			}
		}
		for _, element := range fields.Strings(history.FieldMembers) {
			observed[cellMemberPrefix+element] = valueTrue
		}
	}
	observed[history.FieldRegister] = fields.String(history.FieldRegister)
	for _, cell := range slices.Sorted(maps.Keys(observed)) {
		value := cellValue{cell, observed[cell], view}
		writers := value.selectWriters(applied)
		const format = "%s of %s is %q, and the counter shows that its writers are %v"
		if a.assert(Atomicity, value.canResult(writers, writers, isNeverOrdered), r.Event, format, cell, target.id, value.value, writers) &&
			a.assert(WriteOrder, value.canResult(writers, writers, hasLowerStamp), r.Event, format, cell, target.id, value.value, writers) &&
			!value.canResult(writers, writers, endedLongBefore) {
			a.recordLateWinner(r, filterOps(writers, value.isWrittenBy))
		}
	}
}

func (a *auditor) recordLateWinner(r *read, winners []*op) {
	for _, winner := range winners {
		isUnknown := slices.ContainsFunc(winner.attempts, func(sent attempt) bool { return sent.outcome == api.OutcomeUnknown })
		if isUnknown && !winner.isLateWinner {
			winner.isLateWinner = true
			a.report.LateUnknownOps = append(a.report.LateUnknownOps, a.describeEvent(r.Event)+": "+winner.String())
		}
	}
}

func (a *auditor) checkPresence(r *read, target *entity, promise requirement, possible, required []*op, total int64) bool {
	absent := filterOps(required, func(candidate *op) bool { return candidate.amount > 0 && candidate.countApplications(total) == 0 })
	if !a.assert(promise.check, len(absent) == 0, r.Event, "shard %d with max_lag_ms %d: total %#o lacks %v", target.shard, r.MaxLagMS, total, absent) {
		return false
	}
	removals := filterOps(required, func(candidate *op) bool { return candidate.Delete || candidate.Purge })
	if len(removals) == 0 {
		return true
	}
	mayBeVisible := !containsPurge(required) && cellValue{cellDeleted, "", a.createView(r, target)}.canResult(possible, required, hasLowerStamp)
	return a.assert(promise.deletionCheck, mayBeVisible, r.Event, "shard %d with max_lag_ms %d: visible despite %v", target.shard, r.MaxLagMS, removals)
}

func (a *auditor) checkAbsence(r *read, target *entity, promise requirement, possible, required []*op) bool {
	if containsPurge(possible) || (cellValue{cellDeleted, valueTrue, a.createView(r, target)}).canResult(possible, required, hasLowerStamp) {
		a.countCase(promise.deletionCheck)
		return true
	}
	hitCount := len(r.Hits)
	isPageFull := hitCount > 0 && hitCount == r.request.Limit
	mayRankLower := !r.isRankedBySerial() && isPageFull &&
		r.mayRankBelow(r.Hits[hitCount-1].Score, required, possible)
	return a.assert(promise.check, mayRankLower || !slices.ContainsFunc(required, (*op).makesVisible), r.Event,
		"shard %d with max_lag_ms %d is not listed as missing, yet %s is absent despite %d ops, the last being %v",
		target.shard, r.MaxLagMS, target.id, len(required), required[len(required)-1])
}

func containsPurge(ops []*op) bool {
	return slices.ContainsFunc(ops, func(candidate *op) bool { return candidate.Purge })
}

// checkFinalStates checks that every region returned the same final state of every entity.
func (a *auditor) checkFinalStates() {
	a.assert(Durability, a.report.AcknowledgedAttempts > 0, &history.Event{}, "the history has no acknowledged write")
	for _, id := range slices.Sorted(maps.Keys(a.entities)) {
		target := a.entities[id]
		if len(target.ops) == 0 {
			continue
		}
		distinctStates := slices.Compact(slices.Sorted(maps.Values(target.finalStates)))
		a.assert(Agreement, len(target.finalStates) == len(a.Regions) && len(distinctStates) == 1, target.ops[0].attempts[0].Event,
			"expected one final state of %s (shard %d) in regions %v; found %v", id, target.shard, a.Regions, target.finalStates)
	}
}
