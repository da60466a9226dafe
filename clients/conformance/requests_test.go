package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func checkExactValues(s session) {
	const id = "a/../b c?%猫"
	s.writeOps(
		api.Op{ID: id, Set: map[string]any{"caption": "\":9007199254740993, 🐈\u2028", "extra": []int64{math.MinInt64}}, Initial: map[string]int64{"views": 1<<53 + 1}},
		api.Op{ID: id, Increment: map[string]int64{"views": math.MaxInt64 - 1<<53 - 2}})
	const fields = `"caption": "\":9007199254740993, 🐈\u2028", "extra": [-9223372036854775808], "views": 9223372036854775806`
	query := api.QueryRequest{Filters: []api.Filter{{Field: "views", GTE: int64(math.MaxInt64 - 1), LT: int64(math.MaxInt64)}}, Fields: []string{"caption", "extra", "views"}}
	s.expectResult(call{Method: "query", AllowDegraded: true, Query: &query}, fmt.Sprintf(`[{"id": %q, "fields": {%s}}]`, id, fields))
	s.expectResult(call{Method: "get_fields", AllowDegraded: true, ID: id}, `{"heat": 0, `+fields+`}`)
	s.expectResult(call{Method: "get_fields", AllowDegraded: true, ID: "absent"}, `null`)
	if exported := s.runCall(call{Method: "export", AllowDegraded: true}); !bytes.Contains(exported.Result, []byte("9223372036854775806")) {
		s.Errorf("export = %s with the error %q, expected the exact counter", exported.Result, exported.Message)
	}

	s.writeOps(newCaption("a"), api.Op{ID: "v1", IncrementDecayed: map[string]api.DecayedValue{"heat": {Value: 8, At: time.Now().Add(-2 * time.Hour)}}})
	var decayed struct{ Heat float64 }
	assertion.RequireNoError(s.T, json.Unmarshal(s.runCall(call{Method: "get_fields", AllowDegraded: true, ID: "v1"}).Result, &decayed))
	if math.Abs(decayed.Heat-2) > 0.1 {
		s.Errorf("heat = %g two half-lives after an increment of 8, expected 2", decayed.Heat)
	}
}

func checkScrolling(s session) {
	var ops []api.Op
	for index := range 5 {
		ops = append(ops, api.Op{ID: fmt.Sprint("v", index), Set: map[string]any{"caption": "cat", "views": index}})
	}
	s.writeOps(ops...)
	s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &api.QueryRequest{Limit: 2}}, `[["v4", "v3"], ["v2", "v1"], ["v0"]]`)
	capped := api.QueryRequest{Sources: []api.Source{{Field: "caption", Text: "cat", MaxHits: new(3)}}}
	s.expectResult(call{Method: "scroll", AllowDegraded: true, Query: &capped}, `[["v4", "v3", "v2"], ["v1", "v0"], []]`)
	s.expectError(call{Method: "scroll", Query: &api.QueryRequest{RankProfile: "absent"}}, "unknown_rank_profile")
}

func newInvalidOp() api.Op { return api.Op{ID: "v1", Increment: map[string]int64{"absent": 1}} }

func checkInvalidAndHiddenOps(s session) {
	s.writeOps(newCaption("a"), api.Op{ID: "v2", Purge: true}, api.Op{ID: "v3", Delete: true})
	s.expectError(call{Method: "write", Ops: []api.Op{newView(), newInvalidOp()}}, "0:refused 1:refused unknown_field")
	edit := map[string]any{"caption": "b"}
	s.expectResult(call{Method: "write", Ops: []api.Op{{ID: "v1", Set: edit}, {ID: "v2", Set: edit}, {ID: "v3", Set: edit}}}, `[{"index": 1, "entity": "purged"}, {"index": 2, "entity": "deleted"}]`)
	s.expectVideo("b", 0)
}

func checkCredentials(s session) {
	anonymous, distrustful := s.getConnection("a"), s.getConnection("a")
	anonymous.Token, distrustful.CAFile, distrustful.RetryTimeoutMS = "", "", 3_600_000
	s.connect(anonymous).expectError(call{Method: "query", Query: &api.QueryRequest{}}, "unauthorized")
	s.connect(anonymous).expectError(call{Method: "write", Ops: []api.Op{newView()}}, "0:refused unauthorized")
	s.connect(distrustful).expectError(call{Method: "write", Ops: []api.Op{newView()}}, "0:refused transport")
}

func checkVisibility(s session) {
	s, proxy := s.connectThroughProxy(true)
	s.writeOps(newCaption("a"))
	for _, visibility := range []api.Visibility{"", api.VisibilityImmediate, api.VisibilityEventual} {
		saved := s.getText(call{Method: "create_batch", Ops: []api.Op{newView()}, Visibility: visibility})
		for _, sent := range []call{{Method: "write", Ops: []api.Op{newView()}, Visibility: visibility}, {Method: "write_batch", Text: saved}} {
			s.expectResult(sent, `[]`)
			var request api.WriteRequest
			body := proxy.getLastBody()
			if json.Unmarshal(body, &request) != nil || request.Visibility != visibility || bytes.Contains(body, []byte(`"visibility":`)) != (visibility != "") {
				s.Errorf("%s sent %s, expected the visibility %q", sent.Method, body, visibility)
			}
		}
	}
	s.expectVideo("a", 6)
}

func checkWriter(s session) {
	s, _ = s.connectThroughProxy(true, faultLoseResponse, faultNone, faultLoseResponse)
	ops := slices.Concat([]api.Op{newCaption("first")}, slices.Repeat([]api.Op{newView()}, 2500), []api.Op{newInvalidOp(), newCaption("last")})
	s.expectResult(call{Method: "write_each", Ops: ops, Visibility: api.VisibilityEventual}, `[2501]`)
	s.expectVideo("last", 2500)
}
