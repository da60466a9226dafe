package audit

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const entityID = "e1"

var fixtureRegions = []string{"a", "b"}

// fixture builds the history of a cluster with one shard. Each event starts 1 ms after the previous one has ended.
type fixture struct {
	events []*history.Event
	now    time.Duration
}

func encodeJSON(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (f *fixture) addEvent(event history.Event) *history.Event {
	event.Start, event.End = f.now, f.now+time.Millisecond
	f.now += 2 * time.Millisecond
	f.events = append(f.events, &event)
	return &event
}

func (f *fixture) advanceSeconds(seconds int) { f.now += time.Duration(seconds) * time.Second }

func (f *fixture) addCondition(expectation history.Expectation) {
	f.addEvent(history.Event{Condition: &history.Condition{Expectation: expectation}})
	f.now += detectionTime
}

func (f *fixture) addExchange(kind history.Kind, request any, status int, response any) *history.Event {
	return f.addEvent(history.Event{Exchange: &history.Exchange{Kind: kind, Region: "a", Path: "/" + entityID,
		Request: encodeJSON(request), Status: status, Response: encodeJSON(response)}})
}

// newUpdate returns the op that increments digit and assigns "v" followed by digit.
func newUpdate(digit int) api.Op {
	return api.Op{ID: entityID, OpID: strconv.Itoa(digit), Increment: map[string]int64{history.FieldTotal: 1 << (digit * history.DigitBits)},
		Set: map[string]any{history.FieldGroup: "g", history.FieldRegister: "v" + strconv.Itoa(digit)}}
}

// newAddition returns newUpdate(1), which also adds "x" to a set.
func newAddition(field string) api.Op {
	update := newUpdate(1)
	update.Add = map[string][]string{field: {"x"}}
	return update
}

// addWrite returns the token, which is greater than all earlier ones.
func (f *fixture) addWrite(after string, ops ...api.Op) string {
	token := strconv.Itoa(1000 + len(f.events))
	f.addExchange(history.KindWrite, api.WriteRequest{After: after, Ops: ops}, http.StatusOK, api.WriteResponse{Acknowledged: len(ops), Token: token})
	return token
}

func (f *fixture) addEventualWrite(sent api.Op) {
	request := api.WriteRequest{Visibility: api.VisibilityEventual, Ops: []api.Op{sent}}
	f.addExchange(history.KindWrite, request, http.StatusOK, api.WriteResponse{Acknowledged: 1, Token: strconv.Itoa(1000 + len(f.events))})
}

func (f *fixture) addFailedWrite(outcome api.Outcome, sent api.Op) {
	f.addExchange(history.KindWrite, api.WriteRequest{Ops: []api.Op{sent}}, http.StatusServiceUnavailable,
		api.WriteResponse{Failures: []api.WriteFailure{{Outcome: outcome, Code: api.CodeTimeout}}})
}

func (f *fixture) addResendRefusal(sent api.Op) *history.Event {
	return f.addExchange(history.KindWrite, api.WriteRequest{Ops: []api.Op{sent}}, http.StatusServiceUnavailable,
		api.WriteResponse{Failures: []api.WriteFailure{{Outcome: api.OutcomeRefused, Code: api.CodeResendRequired}}})
}

// newAnswer returns a complete answer with an uninformative max_lag_ms. It has no hit if total is 0.
func newAnswer(total int64, register string) api.QueryResponse {
	answer := api.QueryResponse{Coverage: api.Coverage{MissingShards: []int{}, StaleShards: []int{}, MaxLagMS: 60_000}}
	if total > 0 {
		fields := api.Fields{history.FieldTotal: encodeJSON(total), history.FieldRegister: encodeJSON(register)}
		answer.Hits = []api.Hit{{ID: entityID, Score: computeScore(1, total), Fields: fields}}
	}
	return answer
}

func markStale(answer api.QueryResponse) api.QueryResponse {
	answer.Degraded, answer.StaleShards, answer.Reasons = true, []int{0}, []string{api.ReasonReplicationLag}
	return answer
}

func markMissing(answer api.QueryResponse) api.QueryResponse {
	answer.Degraded, answer.MissingShards, answer.Reasons = true, []int{0}, []string{api.ReasonTimeout}
	return answer
}

func (f *fixture) addQuery(answer api.QueryResponse) *history.Event {
	request := api.QueryRequest{Sources: []api.Source{{In: api.Values("g")}}, Limit: 1, DeadlineMS: 1000}
	return f.addExchange(history.KindQuery, request, http.StatusOK, answer)
}

// addSerialQuery writes the entities with serials 2 to 5, and 6 s later shows some as the page of two that follows the last.
func (f *fixture) addSerialQuery(shownSerials ...int) {
	for serial := 2; serial <= 5; serial++ {
		update := newUpdate(0)
		update.ID, update.Set[history.FieldSerial] = "e"+strconv.Itoa(serial), serial
		f.addWrite("", update)
	}
	f.advanceSeconds(6)
	answer := newAnswer(0, "")
	for _, serial := range shownSerials {
		answer.Hits = append(answer.Hits, api.Hit{ID: "e" + strconv.Itoa(serial), Score: computeScore(1, int64(serial)), Fields: newAnswer(0o1, "v0").Hits[0].Fields})
	}
	request := api.QueryRequest{RankProfile: history.ProfileNewest, Limit: 2, PageAfter: &api.PageAfter{Score: computeScore(0.5, 9)}}
	f.addExchange(history.KindQuery, request, http.StatusOK, answer)
}

func (f *fixture) addEntityRead(answer api.QueryResponse) *history.Event {
	return f.addExchange(history.KindGetEntity, nil, http.StatusOK, api.EntityResponse{ID: entityID, Fields: answer.Hits[0].Fields, Coverage: answer.Coverage})
}

func (f *fixture) addFinalRead(region string, total int64, register string) {
	exchange := f.addEntityRead(newAnswer(total, register)).Exchange
	exchange.Region, exchange.Final = region, true
}

func newSchema(version uint64, fields ...string) api.Schema {
	definition := api.Schema{Version: version, Fields: map[string]api.Field{}}
	for _, field := range fields {
		definition.Fields[field] = api.Field{Type: "json"}
	}
	return definition
}

func (f *fixture) addSchemaChange(definition api.Schema) {
	f.addExchange(history.KindPutSchema, definition, http.StatusOK, definition)
}

// addProfileChanges accepts and reads one schema version for each weight.
func (f *fixture) addProfileChanges(weights ...float64) {
	f.addCondition(history.Expectation{Complete: fixtureRegions})
	var fields []string
	for index, weight := range weights {
		fields = append(fields, strconv.Itoa(index))
		definition := newSchema(uint64(1+index), fields...)
		definition.RankProfiles = map[string]api.RankProfile{"top": {Weights: map[string]float64{history.FieldTotal: weight}}}
		f.addSchemaChange(definition)
		f.addSchemaRead(definition)
	}
}

// addWeightedQuery queries the collection of the fixture's schema changes, which is named like its entity.
func (f *fixture) addWeightedQuery(weight float64) {
	answer := newAnswer(0o1, "v0")
	answer.Hits[0].Score = computeScore(weight, 0o1)
	f.addQuery(answer).Exchange.Request = encodeJSON(api.QueryRequest{Collection: entityID, IDs: []string{entityID}})
}

func (f *fixture) addFailedSchemaChange(code api.Code, fields ...string) *history.Event {
	return f.addExchange(history.KindPutSchema, newSchema(0, fields...), code.HTTPStatus(), map[string]any{"error": api.Error{Code: code}})
}

func (f *fixture) addSchemaRead(definition api.Schema) *history.Event {
	return f.addExchange(history.KindGetSchema, nil, http.StatusOK, definition)
}

// findViolated leaves out Agreement if the history has neither a final read nor a convergence.
func (f *fixture) findViolated() ([]Check, *Report) {
	recorded, isFinished := &history.History{Header: history.Header{ShardCount: 1, Regions: fixtureRegions}}, false
	for _, event := range f.events {
		recorded.Events = append(recorded.Events, *event)
		isFinished = isFinished || event.Convergence != nil || event.Exchange != nil && event.Exchange.Final && event.Exchange.Kind == history.KindGetEntity
	}
	report := CheckHistory(recorded)
	violated := report.FindViolated(slices.Concat(SafetyChecks, TimingChecks))
	return slices.DeleteFunc(violated, func(check Check) bool { return check == Agreement && !isFinished }), report
}
