package audit

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const noViolation Check = ""

var (
	deleteOp  = api.Op{ID: entityID, OpID: "delete", Delete: true}
	restoreOp = api.Op{ID: entityID, OpID: "restore", Restore: true}
	purgeOp   = api.Op{ID: entityID, OpID: "purge", Purge: true}
)

// Each history starts with an acknowledged newUpdate(0), whose token is "1000".
var testCases = []struct {
	name     string
	expected Check
	build    func(*fixture)
}{
	{"all regions end with every op", noViolation, func(f *fixture) {
		f.addWrite("", newUpdate(1))
		f.addWrite("", newUpdate(1))
		f.advanceSeconds(6)
		f.addFinalRead("a", 0o11, "v0")
		f.addFinalRead("b", 0o11, "v0")
	}},
	{"a count is right", noViolation, func(f *fixture) { f.addCountedQuery(api.Count{Value: 1, Exact: true}) }},
	{"a count is a lower bound", noViolation, func(f *fixture) { f.addCountedQuery(api.Count{AtLeast: true}) }},
	{"a count is too low", Counts, func(f *fixture) { f.addCountedQuery(api.Count{Exact: true}) }},
	{"a lower bound is too high", Counts, func(f *fixture) { f.addCountedQuery(api.Count{Value: 2, AtLeast: true}) }},
	{"a small count is an estimate", Counts, func(f *fixture) { f.addCountedQuery(api.Count{Value: 1}) }},
	{"a reason is right", noViolation, func(f *fixture) { f.addExplainedQuery(api.Omission{ID: "unwritten", Reason: api.OmittedNotFound}) }},
	{"a reason is wrong", Omissions, func(f *fixture) { f.addExplainedQuery(api.Omission{ID: "unwritten", Reason: api.OmittedLimit}) }},
	{"a reason is absent", Omissions, func(f *fixture) { f.addExplainedQuery() }},
	{"the next query lacks an eventual write", noViolation, func(f *fixture) {
		f.addCondition(history.Expectation{Healthy: fixtureRegions})
		f.addEventualWrite(newUpdate(1))
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a generation has its entities", noViolation, func(f *fixture) {
		f.addGeneration()
		f.addGenerationQuery(false, visiblePost)
		f.addGenerationQuery(true, visiblePost, deletedPost)
	}},
	{"weights and their page are right", noViolation, func(f *fixture) {
		f.addWeightsOps().addWeightsRead(map[string]float64{"b": 2, "c": 1})
		f.addWeightedPage(api.Hit{ID: "i1", Score: 2}, api.Hit{ID: "i2", Score: 1})
	}},
	{"a similar page is right", noViolation, func(f *fixture) { f.addSimilarPage(api.Hit{ID: "b"}, api.Hit{ID: "c", Score: -2}) }},
	{"a similar page uses a replaced vector", Similarity, func(f *fixture) { f.addSimilarPage(api.Hit{ID: "c", Score: 2}, api.Hit{ID: "b"}) }},
	{"a similar page lacks a hit", Similarity, func(f *fixture) { f.addSimilarPage(api.Hit{ID: "b"}) }},
	{"a similar page shows its target", Similarity, func(f *fixture) {
		f.addSimilarPage(api.Hit{ID: "a", Score: 2}, api.Hit{ID: "b"}, api.Hit{ID: "c", Score: -2})
	}},
	{"a resend undoes a set of weights", Weights, func(f *fixture) { f.addWeightsOps().addWeightsRead(map[string]float64{"a": 1, "b": 2, "c": 1}) }},
	{"an increment of weights counts twice", Weights, func(f *fixture) { f.addWeightsOps().addWeightsRead(map[string]float64{"b": 2, "c": 2}) }},
	{"a sum of weights is not clamped", Ranking, func(f *fixture) {
		f.addWeightsOps().addWeightedPage(api.Hit{ID: "i1", Score: 3}, api.Hit{ID: "i2", Score: 1})
	}},
	{"a weighted page lacks a hit", Ranking, func(f *fixture) { f.addWeightsOps().addWeightedPage(api.Hit{ID: "i1", Score: 2}) }},
	{"the cutoff moves back", Retention, func(f *fixture) {
		f.addGeneration().addGenerationQuery(false, visiblePost, newPost("g1-c", 2*history.InitialMaxAge, false))
	}},
	{"an entity expires early", Retention, func(f *fixture) { f.addGeneration().addGenerationQuery(false) }},
	{"an entity survives the deletion of its collection", CollectionDeletion, func(f *fixture) {
		f.addGeneration().addGenerationQuery(false, visiblePost, newPost("g0-a", 0, false))
	}},
	{"a deleted entity is a hit without include_deleted", Deletion, func(f *fixture) { f.addGeneration().addGenerationQuery(false, visiblePost, deletedPost) }},
	{"a deleted hit is not marked", Deletion, func(f *fixture) {
		f.addGeneration().addGenerationQuery(true, visiblePost, newPost(deletedPost.ID, 0, false))
	}},
	{"a deleted collection answers", SchemaVisibility, func(f *fixture) {
		f.addCondition(history.Expectation{Healthy: fixtureRegions})
		f.addGeneration().addExchange(history.KindDeleteGeneration, nil, http.StatusOK, api.DeletedCollection{})
		f.addGenerationQuery(false, visiblePost)
	}},
	{"an acknowledged op is lost", Durability, func(f *fixture) {
		f.addWrite("", newUpdate(1))
		f.advanceSeconds(6)
		f.addFinalRead("a", 0o1, "v0")
		f.addFinalRead("b", 0o1, "v0")
	}},
	{"registers end differently", Agreement, func(f *fixture) {
		f.addWrite("", newUpdate(1))
		f.addFinalRead("a", 0o11, "v0")
		f.addFinalRead("b", 0o11, "v1")
	}},
	{"a region has no final read", Agreement, func(f *fixture) { f.addFinalRead("a", 0o1, "v0") }},
	{"digests differ", Agreement, func(f *fixture) {
		f.addEvent(history.Event{Convergence: &history.Convergence{Disagreement: "shard 0"}})
		f.addFinalRead("a", 0o1, "v0")
		f.addFinalRead("b", 0o1, "v0")
	}},
	{"digests agree after 31 s", ConvergenceTime, func(f *fixture) {
		f.addEvent(history.Event{Convergence: &history.Convergence{}}).End += 31 * time.Second
		f.addFinalRead("a", 0o1, "v0")
		f.addFinalRead("b", 0o1, "v0")
	}},
	{"a shard is 4 s behind", noViolation, func(f *fixture) {
		f.advanceSeconds(4)
		f.addQuery(newAnswer(0, ""))
	}},
	{"a shard is 6 s behind and named", noViolation, func(f *fixture) {
		f.advanceSeconds(6)
		f.addQuery(markStale(newAnswer(0, "")))
		f.addQuery(markMissing(newAnswer(0, "")))
	}},
	{"a shard is absent and not named", Freshness, func(f *fixture) {
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0, ""))
	}},
	{"the top hit is absent from a full page", Freshness, func(f *fixture) {
		higher := newUpdate(1)
		higher.ID = "e2"
		f.addWrite("", higher)
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a page by serial is complete", noViolation, func(f *fixture) { f.addSerialQuery(4, 3) }},
	{"a page by serial skips an entity", Freshness, func(f *fixture) { f.addSerialQuery(4, 2) }},
	{"a page by serial ends early", Freshness, func(f *fixture) { f.addSerialQuery(4) }},
	{"a page by serial starts before page_after", Ranking, func(f *fixture) { f.addSerialQuery(5, 4) }},
	{"a stale shard is further behind than max_lag_ms", LagBound, func(f *fixture) {
		f.advanceSeconds(61)
		f.addQuery(markStale(newAnswer(0, "")))
	}},
	{"one op counts twice and another not yet", ExactlyOnce, func(f *fixture) {
		f.addWrite("", newUpdate(1))
		f.addQuery(newAnswer(0o2, "v0"))
	}},
	{"the total has an increment that no op made", ExactlyOnce, func(f *fixture) { f.addQuery(newAnswer(0o101, "v0")) }},
	{"an unknown op applies", noViolation, func(f *fixture) {
		f.addFailedWrite(api.OutcomeUnknown, newUpdate(1))
		f.addQuery(newAnswer(0o11, "v1"))
	}},
	{"a refused op applies", RefusedOps, func(f *fixture) {
		f.addFailedWrite(api.OutcomeRefused, newUpdate(1))
		f.addQuery(newAnswer(0o11, "v0"))
	}},
	{"an op's register applies without its increment", Atomicity, func(f *fixture) {
		f.addWrite("", newUpdate(1))
		f.addQuery(newAnswer(0o1, "v1"))
	}},
	{"an op's increment applies without its set element", Atomicity, func(f *fixture) {
		f.addWrite("", newAddition(history.FieldMembers))
		f.addEntityRead(newAnswer(0o11, "v1"))
	}},
	{"after is ignored", WriteOrder, func(f *fixture) {
		f.addWrite("1000", newUpdate(1))
		f.addQuery(newAnswer(0o11, "v0"))
	}},
	{"a resend undoes a later write", WriteOrder, func(f *fixture) {
		f.addWrite(f.addWrite("1000", newUpdate(1)), newUpdate(0))
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o11, "v0"))
	}},
	{"a stale shard has only the resend", noViolation, func(f *fixture) {
		f.addWrite(f.addWrite("1000", newUpdate(1)), newUpdate(0))
		f.advanceSeconds(6)
		f.addQuery(markStale(newAnswer(0o11, "v0")))
	}},
	{"a resend with an unknown outcome undoes a later write", WriteOrder, func(f *fixture) {
		f.addWrite("1000", newUpdate(1))
		f.addFailedWrite(api.OutcomeUnknown, newUpdate(0))
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o11, "v0"))
	}},
	{"a resent batch applies out of order", WriteOrder, func(f *fixture) {
		f.addWrite("", newUpdate(1), newUpdate(2))
		f.addWrite("", newUpdate(1), newUpdate(2))
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o111, "v1"))
	}},
	{"an attempt takes effect after its expiry", WriteOrder, func(f *fixture) {
		f.addWrite(api.FormatTokenAt(time.UnixMilli(5)), newUpdate(1))
		f.addFailedWrite(api.OutcomeUnknown, newUpdate(2))
		f.events[len(f.events)-1].Exchange.ExpiresAt = 5
		f.addQuery(newAnswer(0o111, "v2"))
	}},
	{"a batch applies out of order", WriteOrder, func(f *fixture) {
		f.addWrite("", newUpdate(1), newUpdate(2))
		f.addQuery(newAnswer(0o111, "v1"))
	}},
	{"a register ignores a write made 5 s later", WriteOrder, func(f *fixture) {
		f.advanceSeconds(5)
		f.addWrite("", newUpdate(1))
		f.addQuery(newAnswer(0o11, "v0"))
	}},
	{"an entity is deleted and restored", noViolation, func(f *fixture) {
		token := f.addWrite("", deleteOp)
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0, ""))
		f.addWrite(token, restoreOp)
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a deleted entity returns", Deletion, func(f *fixture) {
		f.addWrite(f.addWrite("", restoreOp), deleteOp)
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a purged entity is restored", Deletion, func(f *fixture) {
		f.addWrite(f.addWrite("", purgeOp), restoreOp)
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a hit is from a missing shard", MissingHits, func(f *fixture) { f.addQuery(markMissing(newAnswer(0o1, "v0"))) }},
	{"a shard is both missing and stale", AnswerFormat, func(f *fixture) { f.addQuery(markMissing(markStale(newAnswer(0, "")))) }},
	{"a shard is named without degraded", AnswerFormat, func(f *fixture) {
		answer := newAnswer(0, "")
		answer.MissingShards = []int{0}
		f.addQuery(answer)
	}},
	{"a score disagrees with its fields", Ranking, func(f *fixture) {
		answer := newAnswer(0o1, "v0")
		answer.Hits[0].Score += 0.1
		f.addQuery(answer)
	}},
	{"no schema change defined the weight", Ranking, func(f *fixture) {
		f.addProfileChanges(1, 2)
		f.addWeightedQuery(3)
	}},
	{"the previous rank profile serves until the new one is indexed", noViolation, func(f *fixture) {
		f.addProfileChanges(1, 2)
		f.addWeightedQuery(1)
		f.advanceSeconds(3)
		f.addWeightedQuery(2)
	}},
	{"a replaced rank profile keeps serving", OutdatedProfile, func(f *fixture) {
		f.addProfileChanges(1, 2)
		f.advanceSeconds(3)
		f.addWeightedQuery(1)
	}},
	{"an answer mixes two rank profiles", Ranking, func(f *fixture) {
		other := newUpdate(0)
		other.ID = "e2"
		f.addWrite("", other)
		answer := newAnswer(0o1, "v0")
		answer.Hits = []api.Hit{{ID: other.ID, Score: computeScore(2, 1), Fields: answer.Hits[0].Fields}, answer.Hits[0]}
		f.addQuery(answer).Exchange.Request = encodeJSON(api.QueryRequest{IDs: []string{entityID, other.ID}})
	}},
	{"an element expires early", Expiry, func(f *fixture) {
		f.addWrite("", newAddition(history.FieldRecent))
		f.addEntityRead(newAnswer(0o11, "v1"))
	}},
	{"an element outlasts its ttl", Expiry, func(f *fixture) {
		f.addWrite("", newAddition(history.FieldRecent))
		f.advanceSeconds(13)
		answer := newAnswer(0o11, "v1")
		answer.Hits[0].Fields[history.FieldRecent] = encodeJSON([]string{"x"})
		f.addEntityRead(answer)
	}},
	{"one version has two definitions", SchemaFork, func(f *fixture) {
		f.addSchemaChange(newSchema(1, "x"))
		f.addSchemaChange(newSchema(1, "y"))
	}},
	{"an accepted change is absent at the end", SchemaFork, func(f *fixture) {
		f.addSchemaChange(newSchema(1, "x"))
		f.addSchemaChange(newSchema(2, "x", "y"))
		f.addSchemaRead(newSchema(1, "x")).Exchange.Final = true
	}},
	{"a change with an unknown outcome takes effect", noViolation, func(f *fixture) {
		f.addFailedSchemaChange(api.CodeOutcomeUnknown, "x")
		f.addSchemaRead(newSchema(1, "x"))
	}},
	{"a refused change takes effect", SchemaRefusal, func(f *fixture) {
		f.addFailedSchemaChange(api.CodeSchemaLeaderUnreachable, "x")
		f.addSchemaRead(newSchema(1, "x"))
	}},
	{"a cut-off region accepts a change", SchemaRefusal, func(f *fixture) {
		f.addCondition(history.Expectation{NoLeader: fixtureRegions})
		f.addSchemaChange(newSchema(1, "x"))
	}},
	{"a refusal takes over 3 s", SchemaRefusalTime, func(f *fixture) {
		f.addCondition(history.Expectation{Answering: fixtureRegions})
		f.addFailedSchemaChange(api.CodeSchemaLeaderUnreachable, "x").End += 3 * time.Second
	}},
	{"a router lacks an accepted change", SchemaVisibility, func(f *fixture) {
		f.addSchemaChange(newSchema(1, "x"))
		f.addCondition(history.Expectation{Healthy: fixtureRegions})
		f.addSchemaChange(newSchema(2, "x", "y"))
		f.addSchemaRead(newSchema(1, "x"))
	}},
	{"a node exits", Recovery, func(f *fixture) { f.addEvent(history.Event{Failure: "panic"}) }},
	{"an answer is 11 ms past its deadline", Deadline, func(f *fixture) {
		f.addCondition(history.Expectation{Answering: fixtureRegions})
		f.addQuery(newAnswer(0o1, "v0")).End += 1010 * time.Millisecond
	}},
	{"the verifier's pause makes an answer late", noViolation, func(f *fixture) {
		f.addCondition(history.Expectation{Answering: fixtureRegions})
		f.addQuery(newAnswer(0o1, "v0")).End += 1010 * time.Millisecond
		f.addEvent(history.Event{Pause: true})
	}},
	{"a reachable shard is missing", FalseMissing, func(f *fixture) {
		f.addCondition(history.Expectation{Complete: fixtureRegions})
		f.addQuery(markMissing(newAnswer(0, "")))
	}},
	{"a shard is stale without a split", FalseStale, func(f *fixture) {
		f.addCondition(history.Expectation{Current: fixtureRegions})
		f.addQuery(markStale(newAnswer(0o1, "v0")))
	}},
	{"a node serves an old disk as stale", CatchUp, func(f *fixture) {
		f.advanceSeconds(6)
		f.addCondition(history.Expectation{CaughtUp: fixtureRegions})
		f.addQuery(markStale(newAnswer(0, "")))
	}},
	{"a writable region refuses", WriteAvailability, func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		f.addFailedWrite(api.OutcomeRefused, newUpdate(1))
	}},
	{"a late op must be resent", noViolation, func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		f.addResendRefusal(newUpdate(1))
	}},
	{"a valid op is refused as early", RefusalCause, func(f *fixture) {
		f.addExchange(history.KindWrite, api.WriteRequest{Ops: []api.Op{newUpdate(1)}}, http.StatusServiceUnavailable,
			api.WriteResponse{Failures: []api.WriteFailure{{Outcome: api.OutcomeRefused, Code: api.CodeOpIDEarly}}})
	}},
	{"a valid batch is refused as invalid", RefusalCause, func(f *fixture) {
		f.addExchange(history.KindWrite, api.WriteRequest{Ops: []api.Op{newUpdate(1)}}, http.StatusBadRequest,
			api.WriteResponse{Error: &api.Error{Code: api.CodeInvalidToken}})
	}},
	{"another region refuses the resend", noViolation, func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		f.addResendRefusal(newUpdate(1))
		f.addResendRefusal(newUpdate(1)).Exchange.Region = fixtureRegions[1]
	}},
	{"every resend is refused while the faults change", WriteAvailability, func(f *fixture) {
		for range maxResendRefusals + 1 {
			f.addCondition(history.Expectation{Writable: fixtureRegions})
			f.addResendRefusal(newUpdate(1))
		}
	}},
	{"the resend is refused too", WriteAvailability, func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		for range 2 {
			f.addResendRefusal(newUpdate(1))
		}
	}},
	{"resend_required arrives after the time limit", WriteAvailability, func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		f.addResendRefusal(newUpdate(1)).End += 2 * writeTimeLimit
	}},
	{"the next query lacks an eventual write that was sent again as immediate", ReadYourWrites, func(f *fixture) {
		f.addCondition(history.Expectation{Healthy: fixtureRegions})
		f.addEventualWrite(newUpdate(1))
		f.addWrite("", newUpdate(1))
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"a query lacks an eventual write after 6 s", Freshness, func(f *fixture) {
		f.addEventualWrite(newUpdate(1))
		f.advanceSeconds(6)
		f.addQuery(newAnswer(0o1, "v0"))
	}},
	{"the next query lacks a write", ReadYourWrites, func(f *fixture) {
		f.addCondition(history.Expectation{Healthy: fixtureRegions})
		f.addWrite("", newUpdate(1))
		f.addQuery(newAnswer(0o1, "v0"))
	}},
}

func buildFixture(build func(*fixture)) *fixture {
	f := &fixture{}
	f.addWrite("", newUpdate(0))
	build(f)
	return f
}

func TestEachHistoryViolatesExactlyItsCheck(t *testing.T) {
	canFail := map[Check]bool{}
	for _, testCase := range testCases {
		canFail[testCase.expected] = true
		violated, report := buildFixture(testCase.build).findViolated()
		if len(violated) == 0 {
			violated = []Check{noViolation}
		}
		if !slices.Equal(violated, []Check{testCase.expected}) {
			t.Errorf("%s: violated %q, expected %q\n%s", testCase.name, violated, testCase.expected, report)
		}
	}
	for _, check := range slices.Concat(SafetyChecks, TimingChecks) {
		if !canFail[check] {
			t.Errorf("no test case violates %s", check)
		}
	}
}

func TestEmptyHistoryFails(t *testing.T) {
	if violated, _ := (&fixture{}).findViolated(); len(violated) == 0 {
		t.Error("a history with no acknowledged write has no violation")
	}
}

func TestLateUnknownOpIsReportedAndAllowed(t *testing.T) {
	violated, report := buildFixture(func(f *fixture) {
		f.addFailedWrite(api.OutcomeUnknown, newUpdate(1))
		f.advanceSeconds(5)
		f.addWrite("", newUpdate(2))
		f.addQuery(newAnswer(0o111, "v1"))
	}).findViolated()
	if len(violated) > 0 || len(report.LateUnknownOps) != 1 {
		t.Errorf("expected one late op and no violation:\n%s", report)
	}
}

// FuzzCheckHistory checks that no saved history makes the checker panic.
func FuzzCheckHistory(f *testing.F) {
	for _, testCase := range testCases {
		f.Add([]byte(encodeJSON(buildFixture(testCase.build).events)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		recorded := &history.History{Header: history.Header{ShardCount: 1}}
		if json.Unmarshal(encoded, &recorded.Events) == nil && CheckHistory(recorded).String() == "" {
			t.Error("the report is empty")
		}
	})
}
