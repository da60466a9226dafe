package server_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestExistsAndAnyFilters(t *testing.T) {
	t.Parallel()
	cluster := startLimitedCluster(t, api.Schema{Fields: map[string]api.Field{
		"age": {Type: "number"}, "public": {Type: "boolean"}, "owner": {Type: "keyword"}, "tags": {Type: "keywords"},
		"title": {Type: "text"}, "extra": {Type: "json"}, "views": {Type: "counter"}, "friends": {Type: "set"},
	}})
	router := clustertest.NewClient(t, cluster, "a")
	assertion.RequireNoError(t, router.Write(t.Context(),
		api.Op{Collection: "items", ID: "zero", Set: map[string]any{"age": 0, "public": false, "owner": "", "tags": []string{""}, "title": "", "extra": map[string]any{}}},
		api.Op{Collection: "items", ID: "null", Set: map[string]any{"age": nil, "owner": nil, "tags": []string{}, "extra": []int{}}, Add: map[string][]string{"friends": {"ann", "full"}}},
		api.Op{Collection: "items", ID: "full", Set: map[string]any{"age": 18, "public": true, "owner": "bob", "tags": []string{"x"}, "title": "x", "extra": []int{0}}},
		api.Op{Collection: "items", ID: "ann", Set: map[string]any{"age": 12, "owner": "ann"}},
	))
	manyFilters := strings.Repeat(`{"field": "age", "lt": 1},`, 998) + `{"field": "age", "gt": 17}`
	for filter, expected := range map[string]string{
		`{"field": "age", "exists": true}`:                                                   "ann full zero",
		`{"field": "age", "exists": false}`:                                                  "null",
		`{"field": "public", "exists": true}`:                                                "full zero",
		`{"field": "public", "exists": false}`:                                               "ann null",
		`{"field": "owner", "exists": false}`:                                                "null",
		`{"field": "tags", "exists": true}`:                                                  "full zero",
		`{"field": "title", "exists": false}`:                                                "ann null",
		`{"field": "extra", "exists": true}`:                                                 "full zero",
		`{"any": [{"field": "age", "exists": false}, {"field": "age", "gt": 0, "lte": 16}]}`: "ann null",
		`{"any": [{"field": "public", "in": [true]}, {"any": [{"field": "owner", "in_viewer": "friends"}]}]}`: "ann full",
		`{"any": [{"field": "owner", "not_in_viewer": "friends", "exists": true}]}`:                           "full zero",
		`{"any": []}`:                               "",
		`{"any": [` + manyFilters + `]}`:            "full zero",
		`{"any": [{"any": [` + manyFilters + `]}]}`: "limit_exceeded: filters[0].any[0].any brings the filters, nested ones included, to 1001",
		`{"any": [], "field": "age"}`:               `invalid_value: filters[0] has "any" beside other keys`,
		`{"any": [{"exists": true}]}`:               `missing_key: filters[0].any[0] lacks the key "field"`,
		`{"field": "views", "exists": true}`:        `invalid_value: filters[0].field is "views"; a counter always has a value`,
		`{"field": "friends", "exists": true}`:      `invalid_value: filters[0].field is "friends"; "exists" cannot test a set field`,
		`{"field": "age", "exists": "yes"}`:         `invalid_value: filters[0].exists is "yes"`,
	} {
		body := fmt.Sprintf(`{"collection": "items", "deadline_ms": 10000, "viewer": {"collection": "items", "id": "null"}, "exclude": {"ids": ["none"]}, "filters": [%s]}`, filter)
		var answer api.QueryResponse
		var ids []string
		if err := router.Call(t.Context(), "POST", "/v1/query", json.RawMessage(body), &answer); err != nil {
			if !strings.Contains(expected, ":") || !strings.HasPrefix(err.Error(), expected) {
				t.Errorf("%.100s: error %v, expected %s", filter, err, expected)
			}
			continue
		}
		for _, hit := range answer.Hits {
			ids = append(ids, hit.ID)
		}
		if actual := strings.Join(ids, " "); actual != expected || answer.Degraded {
			t.Errorf("%.100s: hits %q, expected %q", filter, actual, expected)
		}
	}
}
