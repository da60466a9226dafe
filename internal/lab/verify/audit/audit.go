// Package audit checks a recorded history against the promises in docs/guarantees.md.
//
// It works from the bytes that clients sent and received, and shares no code with the server except the JSON
// types of package api.
package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const convergenceLimit = 30 * time.Second

type auditor struct {
	history.Header
	timeline
	report      *Report
	entities    map[string]*entity
	groups      map[string][]*entity
	collections map[string]*collectionHistory
	// groupedEntities holds the entities of all groups.
	groupedEntities []*entity
	cursors         map[string][]string // The ids that each next_cursor stands for.
}

// CheckHistory checks every event of recorded.
func CheckHistory(recorded *history.History) *Report {
	a := &auditor{
		Header:      recorded.Header,
		report:      &Report{Results: map[Check]*Result{}},
		entities:    map[string]*entity{},
		groups:      map[string][]*entity{},
		cursors:     map[string][]string{},
		collections: map[string]*collectionHistory{},
	}
	for _, check := range slices.Concat(SafetyChecks, TimingChecks) {
		a.report.Results[check] = &Result{countByCondition: map[int]int{}}
	}
	exchanges := map[history.Kind][]*history.Event{}
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Exchange != nil {
			exchanges[event.Exchange.Kind] = append(exchanges[event.Exchange.Kind], event)
		} else {
			a.addClusterEvent(event)
		}
	}
	for _, event := range exchanges[history.KindWrite] {
		a.addWrite(event)
	}
	a.checkSchemas(exchanges[history.KindPutSchema], exchanges[history.KindGetSchema])
	for _, event := range slices.Concat(exchanges[history.KindQuery], exchanges[history.KindGetEntity]) {
		a.checkRead(event)
	}
	a.checkLifecycle(exchanges)
	a.checkHides(exchanges, a.checkWeights(exchanges))
	a.checkSimilarity(exchanges)
	if a.report.Results[Recovery].ViolationCount == 0 { // A run ends at such a failure, without final reads.
		a.checkFinalStates()
	}
	return a.report
}

func (a *auditor) addClusterEvent(event *history.Event) {
	duration := event.End - event.Start
	switch {
	case event.Condition != nil:
		a.conditions = append(a.conditions, event)
		if len(event.Condition.Healthy) > 0 {
			a.countCase(Recovery)
		}
	case event.Steal > 0:
		a.steals = append(a.steals, event)
		a.report.Steal += event.Steal
	case event.Pause:
		a.pauses = append(a.pauses, event)
		a.report.Pauses++
		a.report.MaxPause = max(a.report.MaxPause, duration)
	case event.Convergence != nil:
		a.report.MaxConvergence = max(a.report.MaxConvergence, duration)
		disagreement := event.Convergence.Disagreement
		a.assert(Agreement, disagreement == "", event, "the digests differ: %s", disagreement)
		a.assert(ConvergenceTime, duration <= convergenceLimit, event, "the digests did not agree within %s", convergenceLimit)
	case event.Failure != "":
		a.assert(Recovery, false, event, "%s", event.Failure)
	}
}

func (a *auditor) countCase(check Check) { a.report.Results[check].CaseCount++ }

// assert counts a case of check, reports a violation unless holds, and returns holds.
func (a *auditor) assert(check Check, holds bool, event *history.Event, format string, arguments ...any) bool {
	a.countCase(check)
	if holds {
		return true
	}
	result, conditionIndex := a.report.Results[check], a.findCondition(event.End)
	result.ViolationCount++
	result.countByCondition[conditionIndex]++
	if len(result.Examples) < maxExamples && result.countByCondition[conditionIndex] <= maxExamplesPerCondition {
		result.Examples = append(result.Examples, a.describeEvent(event)+": "+fmt.Sprintf(format, arguments...))
	}
	return false
}

// decodeBody reports whether body is valid JSON for target.
func (a *auditor) decodeBody(event *history.Event, body json.RawMessage, target any) bool {
	err := json.Unmarshal(body, target)
	return a.assert(AnswerFormat, err == nil, event, "body %.200q: %v", []byte(body), err)
}
