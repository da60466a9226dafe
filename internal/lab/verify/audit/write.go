package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	outcomeAcknowledged api.Outcome = "acknowledged"

	// clockDisagreement bounds the difference between two nodes' stamps: each is within 2 s of the median clock.
	clockDisagreement = 4 * time.Second
	// writeTimeLimit is how long a write may stay unacknowledged in a writable region.
	writeTimeLimit = 3 * time.Second
	// maxResendRefusals allows each of an op's three origins to refuse it with resend_required, and again after a restart.
	maxResendRefusals = 6
)

// faultCodes are the errors that a fault or a delay can give a valid write.
var faultCodes = []api.Code{api.CodeTimeout, api.CodeRequestTimeout, api.CodeOutcomeUnknown, api.CodeReplicasUnavailable, api.CodeNotReady,
	api.CodeOverloaded, api.CodeMemoryFull, api.CodeDiskFull, api.CodeResendRequired, api.CodeOpIDExpired}

// A cell is a last-writer-wins value of an entity: the register, the deletion flag or one set element.
// The empty value is that of a cell that is unwritten, cleared, restored or removed.
const (
	cellDeleted      = "deleted"
	cellMemberPrefix = "member "
	valueTrue        = "true"
)

type entity struct {
	id     string
	shard  int
	group  string
	serial int64
	ops    []*op
	// finalStates maps a region to the entity's fields in its final read.
	finalStates map[string]string
}

// op is all attempts with one op_id on one entity.
type op struct {
	api.Op
	amount       int64
	cells        map[string]string
	attempts     []attempt // In the order sent. Never empty.
	isLateWinner bool

	resendRefusals []*history.Event
}

type attempt struct {
	*history.Event
	batchIndex   int
	outcome      api.Outcome
	after, token string
	isEventual   bool
}

func (a *auditor) computeShard(id string) int {
	return int(xxhash.Sum64String(id) % uint64(a.ShardCount))
}

func (a *auditor) getEntity(id string) *entity {
	if a.entities[id] == nil {
		a.entities[id] = &entity{id: id, shard: a.computeShard(id), finalStates: map[string]string{}}
	}
	return a.entities[id]
}

func (a *auditor) getOp(sent api.Op) *op {
	target := a.getEntity(sent.ID)
	if index := slices.IndexFunc(target.ops, func(known *op) bool { return known.OpID == sent.OpID }); index >= 0 {
		return target.ops[index]
	}
	if group, ok := sent.Set[history.FieldGroup].(string); ok && target.group == "" {
		serial, _ := sent.Set[history.FieldSerial].(float64)
		target.group, target.serial = group, int64(serial)
		a.groupedEntities = append(a.groupedEntities, target)
		a.groups[group] = append(a.groups[group], target)
	}
	created := &op{Op: sent, amount: sent.Increment[history.FieldTotal], cells: listWrittenCells(sent)}
	target.ops = append(target.ops, created)
	return created
}

func listWrittenCells(sent api.Op) map[string]string {
	cells := map[string]string{}
	if value, ok := sent.Set[history.FieldRegister]; ok {
		cells[history.FieldRegister], _ = value.(string)
	}
	for _, element := range sent.Add[history.FieldMembers] {
		cells[cellMemberPrefix+element] = valueTrue
	}
	for _, element := range sent.Remove[history.FieldMembers] {
		cells[cellMemberPrefix+element] = ""
	}
	if sent.Delete {
		cells[cellDeleted] = valueTrue
	} else if sent.Restore {
		cells[cellDeleted] = ""
	}
	return cells
}

func (a *auditor) addWrite(event *history.Event) {
	var request api.WriteRequest
	var response api.WriteResponse
	exchange := event.Exchange
	if !a.decodeBody(event, exchange.Request, &request) {
		return
	}
	status := exchange.Status
	if status != 0 && !a.decodeBody(event, exchange.Response, &response) {
		status = 0
	}
	acknowledgedCount, isResend := 0, false
	for index, sent := range request.Ops {
		target, outcome := a.getOp(sent), classifyOutcome(status, &response, index)
		if len(target.attempts) > 0 {
			isResend = true
			a.report.RepeatedAttempts++
		}
		target.attempts = append(target.attempts, attempt{event, index, outcome, request.After, response.Token, request.Visibility == api.VisibilityEventual})
		switch outcome {
		case outcomeAcknowledged:
			acknowledgedCount++
		case api.OutcomeRefused:
			a.report.RefusedAttempts++
		default:
			a.report.UnknownAttempts++
		}
	}
	a.report.AcknowledgedAttempts += acknowledgedCount
	if request.Visibility == api.VisibilityEventual {
		a.report.EventualAttempts += acknowledgedCount
	}
	a.assert(AnswerFormat, response.Acknowledged == acknowledgedCount && (acknowledgedCount == 0 || response.Token != ""), event,
		"expected a token and \"acknowledged\": %d in %s", acknowledgedCount, exchange.Response)
	a.checkRefusalCause(event, &response)

	expectation := a.getExpectation(event.Start-detectionTime, min(event.End, event.Start+writeTimeLimit))
	mayHaveExpired := isResend && slices.ContainsFunc(response.Failures, func(failure api.WriteFailure) bool { return failure.Code == api.CodeOpIDExpired })
	isPastExpiry := exchange.ExpiresAt != 0 && status == http.StatusServiceUnavailable
	needsOnlyResend := a.recordResendRefusals(event, request.Ops, response.Failures)
	if slices.Contains(expectation.Writable, exchange.Region) && !mayHaveExpired && !isPastExpiry {
		a.assert(WriteAvailability, (status == http.StatusOK || needsOnlyResend) && event.End-event.Start <= writeTimeLimit, event,
			"expected an acknowledgement within %s; status %d %.400s%s", writeTimeLimit, status, exchange.Response, exchange.Error)
	}
}

func (a *auditor) checkRefusalCause(event *history.Event, response *api.WriteResponse) {
	hasCause := response.Error == nil || slices.Contains(faultCodes, response.Error.Code)
	for _, failure := range response.Failures {
		hasCause = hasCause && slices.Contains(faultCodes, failure.Code)
	}
	a.assert(RefusalCause, hasCause, event, "no fault explains the response %.400s", event.Exchange.Response)
}

// recordResendRefusals reports whether there are failures, and each is the first resend_required that its op's origin can have given.
func (a *auditor) recordResendRefusals(event *history.Event, sent []api.Op, failures []api.WriteFailure) bool {
	permittedCount := 0
	for _, failure := range failures {
		if failure.Code != api.CodeResendRequired || failure.Index < 0 || failure.Index >= len(sent) {
			continue
		}
		refused := a.getOp(sent[failure.Index])
		isRepeated := slices.ContainsFunc(refused.resendRefusals, func(earlier *history.Event) bool {
			return earlier.End <= event.Start && earlier.Exchange.Region == event.Exchange.Region &&
				slices.Contains(a.getExpectation(earlier.Start-detectionTime, event.End).Writable, event.Exchange.Region)
		})
		refused.resendRefusals = append(refused.resendRefusals, event)
		if !isRepeated && len(refused.resendRefusals) <= maxResendRefusals {
			permittedCount++
		}
	}
	return permittedCount > 0 && permittedCount == len(failures)
}

// classifyOutcome returns what a response says about the op at index of its batch.
func classifyOutcome(status int, response *api.WriteResponse, index int) api.Outcome {
	switch {
	case status == http.StatusOK:
		return outcomeAcknowledged
	case status/100 == 4, status == http.StatusServiceUnavailable && len(response.Failures) == 0:
		return api.OutcomeRefused
	case status != http.StatusServiceUnavailable:
		return api.OutcomeUnknown
	}
	for _, failure := range response.Failures {
		if failure.Index == index {
			return failure.Outcome
		}
	}
	return outcomeAcknowledged
}

func (o *op) makesVisible() bool { return len(o.Set) > 0 || len(o.Add) > 0 }

// listEffectiveAttempts returns the attempts that may have taken effect by instant.
func (o *op) listEffectiveAttempts(instant time.Duration) (effective []attempt) {
	for _, candidate := range o.attempts {
		if candidate.outcome != api.OutcomeRefused && candidate.Start <= instant {
			effective = append(effective, candidate)
		}
	}
	return effective
}

func (o *op) mayBeApplied(instant time.Duration) bool {
	return len(o.listEffectiveAttempts(instant)) > 0
}

// precedes reports whether a read must show o before later. An op takes effect with its earliest attempt, so one
// attempt that the read reflects decides. Otherwise the read may have any other, and isOrdered must hold for all.
func (o *op) precedes(later *op, view readView, isOrdered func(first, second attempt) bool) bool {
	firsts, seconds := o.listEffectiveAttempts(view.instant), later.listEffectiveAttempts(view.instant)
	isUnordered := func(first attempt) bool {
		return slices.ContainsFunc(seconds, func(second attempt) bool { return !isOrdered(first, second) })
	}
	isDecisive := func(first attempt) bool {
		return view.reflects(first) && !slices.ContainsFunc(seconds, func(second attempt) bool {
			isInSameBatch := slices.ContainsFunc(firsts, func(other attempt) bool { return other.Event == second.Event && isOrdered(other, second) })
			return !isInSameBatch && (second.Start < first.End || !isOrdered(first, second))
		})
	}
	return o != later && (slices.ContainsFunc(firsts, isDecisive) || !slices.ContainsFunc(firsts, isUnordered))
}

// hasLowerStamp reports whether the promises give first a lower stamp than second.
func hasLowerStamp(first, second attempt) bool {
	if expiresAt := first.Exchange.ExpiresAt; expiresAt != 0 && second.after >= api.FormatTokenAt(time.UnixMilli(expiresAt)) {
		return true
	}
	if first.outcome != outcomeAcknowledged {
		return false
	}
	if first.Event == second.Event {
		return first.batchIndex < second.batchIndex
	}
	return second.after >= first.token || endedLongBefore(first, second)
}

func endedLongBefore(first, second attempt) bool { return first.End+clockDisagreement < second.Start }

func (o *op) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "op %s on %s (increment %#o, cells %v, purge %t;", o.OpID, o.ID, o.amount, o.cells, o.Purge)
	for _, sent := range o.attempts {
		fmt.Fprintf(&text, " %s with status %d via %s %s-%s after=%q token=%q;", sent.outcome, sent.Exchange.Status,
			sent.Exchange.Router, formatTime(sent.Start), formatTime(sent.End), sent.after, sent.token)
	}
	return strings.TrimSuffix(text.String(), ";") + ")"
}
