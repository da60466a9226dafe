package resume

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// parseOps reads ops on one entity: FIELD=VALUE sets, +FIELD increments, +:NUMBER does both, and #FIELD increments with an op id.
// A leading ! marks an op that its run refuses.
func parseOps(text string) (ops []api.Op) {
	for word := range strings.FieldsSeq(strings.ReplaceAll(text, "!", "")) {
		op := api.Op{Collection: "videos", ID: "v1"}
		if field, value, isSet := strings.Cut(word, "="); isSet {
			op.Set = map[string]any{field: jsontext.Value(value)}
		} else {
			op.Increment = map[string]int64{word[1:]: 1}
		}
		if _, number, hasNumber := strings.Cut(word, ":"); hasNumber {
			op.Increment, op.Set = map[string]int64{"views": 1}, map[string]any{"ratio": jsontext.Value(number)}
		}
		if word[0] == '#' {
			op.OpID = client.DeriveOpID(time.Unix(0, 0), word)
		}
		ops = append(ops, op)
	}
	return ops
}

func TestRunsOfOneSource(t *testing.T) {
	type step struct {
		ops       string
		expected  string // For each op, the index of the first run's op with its op id, or "-". Or a part of the error.
		policy    Policy
		hasFailed bool
		cluster   string // Its first character stands for the URL.
		age       time.Duration

		redirectedPath string
	}
	for name, testCase := range map[string]struct {
		source, failedOps string
		steps             []step
	}{
		"only the increments have op ids":    {"ops", "views=0 #views", []step{{ops: "views=0 #views", expected: "01"}}},
		"no increment":                       {"ops", "views=0", []step{{ops: "views=0", expected: "0"}, {ops: "views=0", expected: "-"}}},
		"no increment, a day later":          {"ops", "a=1", []step{{ops: "a=1", age: 25 * time.Hour, expected: "-"}}},
		"no increment, overwritten":          {"ops", "a=1", []step{{ops: "a=2", expected: "-"}, {ops: "a=1", expected: "-"}}},
		"corrected set before a set":         {"ops", "a=1 a=2 b=1 +views", []step{{ops: "a=3 a=2 b=1 +views", expected: "not the same input"}, {ops: "a=3 a=2 b=1 +views", policy: PolicyResume, expected: "--23"}}},
		"swapped sets":                       {"ops", "a=1 a=2 +views", []step{{ops: "a=2 a=1 +views", policy: PolicyResume, expected: "1-2"}}},
		"corrected set before an increment":  {"ops", "views=1 +views", []step{{ops: "views=2 +views", policy: PolicyResume, expected: "after op 1"}, {ops: "views=1 +views", expected: "01"}}},
		"failed resumption of a part":        {"ops", "+a +b", []step{{ops: "+a", policy: PolicyResume, hasFailed: true, expected: "0"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"respelled number":                   {"ops", "+:1.0", []step{{ops: "+:1", expected: "not the same input"}, {ops: "+:1", policy: PolicyResume, expected: "0"}}},
		"respelled assignment":               {"ops", "a=1.0 a=2 b=1 +views", []step{{ops: "a=1 a=2 b=1 +views", policy: PolicyResume, expected: "--23"}}},
		"applied lines removed":              {"ops", "+a +b !+a !+b !+c", []step{{ops: "+a +b", expected: "not the same input"}, {ops: "+a +b +a +b +a", expected: "01---"}}},
		"other events at the same path":      {"ops", "+a +b", []step{{ops: "+b +a", expected: "not the same input"}, {ops: "+a +a +b", expected: "not the same input"}}},
		"reverted correction":                {"ops", "a=1 +views", []step{{ops: "a=2 +views", policy: PolicyResume, hasFailed: true, expected: "-1"}, {ops: "a=1 +views", policy: PolicyResume, expected: "-1"}}},
		"corrected pipeline after a discard": {StandardInput, "+a !+c", []step{{ops: "+b +a", policy: PolicyDiscard, expected: "--"}, {ops: "+a", policy: PolicyResume, expected: "0"}}},
		"other cluster":                      {"ops", "+a", []step{{ops: "+a", cluster: "staging", expected: "-"}, {ops: "+a", expected: "0"}}},
		"other cluster at the same URL": {"ops", "+a", []step{
			{ops: "+a", cluster: "preview", expected: "another cluster"}, {ops: "+a", cluster: "preview", policy: PolicyDiscard, expected: "-"}, {ops: "+a", expected: "0"}}},
		"other pipeline": {StandardInput, "+a", []step{
			{ops: "+a +b", expected: "not the same input"}, {ops: "+a +b", policy: PolicyDiscard, expected: "--"}, {ops: "+a +c", expected: "not the same input"},
			{ops: "+a", expected: "another pipeline"}, {ops: "+a", policy: PolicyResume, expected: "0"}}},
		"identical pipeline": {StandardInput, "+a", []step{
			{ops: "+a", expected: "another pipeline"}, {ops: "+a", policy: PolicyDiscard, expected: "-"}, {ops: "+a", expected: "another pipeline"},
			{ops: "+a", age: 25 * time.Hour, expected: "-"}, {ops: "+a", policy: PolicyResume, expected: "0"}}},
		"part of a discarded pipeline": {StandardInput, "+a +a !+c", []step{
			{ops: "+a +a +c", policy: PolicyDiscard, expected: "---"}, {ops: "+a", policy: PolicyResume, expected: "cannot resume a part"},
			{ops: "+a +a", expected: "not the same input"}, {ops: "+a +a", policy: PolicyResume, expected: "01"}}},
		"two failed pipelines": {StandardInput, "+a +b !+c", []step{
			{ops: "+a +d !+c", policy: PolicyDiscard, expected: "---"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"other pipeline without a record": {StandardInput, "+a +b !+c", []step{
			{ops: "!+a !+c", policy: PolicyDiscard, expected: "--"}, {ops: "+a", policy: PolicyResume, expected: "cannot resume a part"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"unrelated pipeline with one equal increment": {StandardInput, "+a +b", []step{
			{ops: "+a +d", policy: PolicyResume, expected: "cannot resume a part"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"other pipeline with only some increments": {StandardInput, "+a +b", []step{
			{ops: "+a", policy: PolicyResume, expected: "cannot resume a part"}, {ops: "+a", policy: PolicyDiscard, expected: "-"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"new events after a resumed part": {StandardInput, "+a +b", []step{
			{ops: "+b", redirectedPath: "/part", policy: PolicyResume, expected: "1"}, {ops: "+a +c", policy: PolicyResume, expected: "--"}}},
		"shortened pipeline after a discard": {StandardInput, "+a !+c", []step{
			{ops: "+b +a", policy: PolicyDiscard, expected: "--"}, {ops: "+a", expected: "not the same input"}}},
		"joined pipelines": {StandardInput, "+a +b", []step{
			{ops: "+c", hasFailed: true, expected: "-"}, {ops: "+a +b +c", policy: PolicyResume, expected: "each run separately"}, {ops: "+a +b", policy: PolicyResume, expected: "01"}}},
		"refused op that another pipeline has": {StandardInput, "+a +b !+c", []step{
			{ops: "+c", hasFailed: true, expected: "-"}, {ops: "+a +b +c", policy: PolicyResume, expected: "01-"}}},
		"expired discarded record": {StandardInput, "+a", []step{
			{ops: "+a", policy: PolicyDiscard, expected: "-"}, {ops: "+b", age: 31 * 24 * time.Hour, expected: "-"}, {ops: "+a", policy: PolicyResume, expected: "-"}}},
		"old record that nobody has discarded": {StandardInput, "+a", []step{{ops: "+a", age: 31 * 24 * time.Hour, policy: PolicyResume, expected: "0"}}},
		"identical pipeline, a day later": {StandardInput, "+a", []step{
			{ops: "+a", age: 25 * time.Hour, policy: PolicyDiscard, expected: "-"}, {ops: "+a", policy: PolicyResume, expected: "-"}}},
		"identical pipeline without increment": {StandardInput, "a=1", []step{{ops: "a=1", policy: PolicyResume, hasFailed: true, expected: "0"}, {ops: "a=1", expected: "-"}}},
		"identical pipeline with op ids":       {StandardInput, "views=0 #views", []step{{ops: "views=0 #views", expected: "another pipeline"}, {ops: "views=0 #views", policy: PolicyResume, expected: "01"}}},
	} {
		directory, start := t.TempDir(), time.Unix(1e9, 0)
		var firstOps []api.Op
		for index, step := range append([]step{{ops: testCase.failedOps, hasFailed: true}}, testCase.steps...) {
			ops, cluster := parseOps(step.ops), step.cluster+"production"
			run, err := Begin(directory, Invocation{Source: testCase.source, RedirectedPath: step.redirectedPath, ClusterID: cluster, URLs: []string{cluster[:1]}, StartedAt: start.Add(step.age)}, ops, step.policy)
			if err != nil {
				if !strings.Contains(step.expected, " ") || !strings.Contains(err.Error(), step.expected) {
					t.Errorf("%s, run %d: error = %v, expected %q", name, index, err, step.expected)
				}
				continue
			}
			actual := ""
			for _, op := range ops {
				actual += string("-0123"[1+slices.IndexFunc(firstOps, func(first api.Op) bool { return first.OpID == op.OpID })])
			}
			if index == 0 {
				firstOps = ops
			} else if actual != step.expected {
				t.Errorf("%s, run %d: reused op ids = %s, expected %s", name, index, actual, step.expected)
			}
			if step.hasFailed {
				err = context.Canceled
			}
			refusal := &client.WriteError{}
			for opIndex, word := range strings.Fields(step.ops) {
				if word[0] == '!' {
					err, refusal.Failures = refusal, append(refusal.Failures, client.WriteFailure{Index: opIndex, OpError: &client.OpError{Outcome: api.OutcomeRefused}})
				}
			}
			_, err = run.Finish(err)
			assertion.RequireNoError(t, err)
		}
		if prefix := client.DeriveOpID(start, "")[:13]; !strings.HasPrefix(firstOps[0].OpID, prefix) {
			t.Errorf("%s: op id = %s, expected the cluster's time %s", name, firstOps[0].OpID, prefix)
		}
	}
}

func TestRedirectedFileIsTheSourceOfItsPath(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	path, linkPath := filepath.Join(directory, "ops"), filepath.Join(directory, "link")
	assertion.RequireNoError(t, errors.Join(err, os.WriteFile(path, nil, 0o600), os.Symlink(path, linkPath)))
	redirected, linked := Invocation{Source: StandardInput, RedirectedPath: path}, Invocation{Source: linkPath}
	for _, invocations := range [][]Invocation{{{Source: path}, redirected, {Source: path}}, {redirected, linked, redirected}, {{Source: path}, linked, {Source: path}}} {
		directory, firstID := t.TempDir(), ""
		for index, invocation := range append(invocations, Invocation{Source: path + "2"}) {
			ops := parseOps("+a")
			run, err := Begin(directory, invocation, ops, PolicyDetect)
			assertion.RequireNoError(t, err)
			assertion.RequireNoError(t, run.lock.Unlock())
			if index == 0 {
				firstID = ops[0].OpID
			}
			if isResumed := ops[0].OpID == firstID; isResumed != (index < len(invocations)) {
				t.Errorf("run %d of %+v: reuses the op id = %v", index, invocation, isResumed)
			}
		}
	}
}

func TestRecordOfVersion1KeepsASetAfterAnOpWithItsOwnID(t *testing.T) {
	directory, invocation := t.TempDir(), Invocation{Source: "ops", StartedAt: time.Now()}
	firstOps, secondOps := parseOps("#views views=0 +views"), parseOps("#views views=0 +views")
	run, err := Begin(directory, invocation, firstOps, PolicyDetect)
	assertion.RequireNoError(t, err)
	encoded, err := json.Marshal(record{Version: 1, Invocation: invocation, Ops: run.saved.Ops[1:]})
	assertion.RequireNoError(t, errors.Join(err, os.WriteFile(run.path, encoded, 0o600), run.lock.Unlock()))
	if _, err = Begin(directory, invocation, secondOps, PolicyResume); err != nil || secondOps[1].OpID != firstOps[1].OpID {
		t.Errorf("op id = %q and error = %v, expected %q", secondOps[1].OpID, err, firstOps[1].OpID)
	}
}
