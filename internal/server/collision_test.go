package server_test

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestStringsWithEqualFingerprintsStayDistinct(t *testing.T) {
	const first, second = "collision0000000", "00017583Y3gPuWC4"
	if shard.Fingerprint([]byte(first)) != shard.Fingerprint([]byte(second)) {
		t.Fatalf("%q and %q have different fingerprints, expected a collision", first, second)
	}
	cluster := clustertest.Start(t, localcluster.Options{})
	regionClient := clustertest.NewClient(t, cluster, "a")
	for name, fields := range map[string]map[string]api.Field{
		"videos": {"creator": {Type: "keyword"}, "caption": {Type: "text"}},
		"users":  {"listed": {Type: "set"}},
	} {
		_, err := regionClient.PutSchema(t.Context(), name, api.Schema{Fields: fields})
		assertion.RequireNoError(t, err)
	}
	assertion.RequireNoError(t, regionClient.Write(t.Context(),
		api.Op{Collection: "videos", ID: first, Set: map[string]any{"creator": first, "caption": first}},
		api.Op{Collection: "videos", ID: second, Set: map[string]any{"creator": second, "caption": second}},
		api.Op{Collection: "users", ID: "u", Add: map[string][]string{"listed": {first, second}}},
		api.Op{Collection: "users", ID: "u", Remove: map[string][]string{"listed": {second}}}))

	checkQueries := func(stage string) {
		for name, testCase := range map[string]struct {
			request    api.QueryRequest
			expectedID string
		}{
			"in":            {api.QueryRequest{Filters: []api.Filter{{Field: "creator", In: api.Values(first)}}}, first},
			"not_in":        {api.QueryRequest{Filters: []api.Filter{{Field: "creator", NotIn: api.Values(first)}}}, second},
			"in_viewer":     {api.QueryRequest{Sources: []api.Source{{Field: "creator", InViewer: "listed"}}}, first},
			"not_in_viewer": {api.QueryRequest{Filters: []api.Filter{{Field: "creator", NotInViewer: "listed"}}}, second},
			"text":          {api.QueryRequest{Text: first}, first},
			"ids":           {api.QueryRequest{IDs: []string{first}}, first},
			"exclude.ids":   {api.QueryRequest{Exclude: &api.Exclude{IDs: []string{first}}}, second},
			"viewer_fields": {api.QueryRequest{Exclude: &api.Exclude{ViewerFields: []string{"listed"}}}, second},
		} {
			request := testCase.request
			request.Collection, request.DeadlineMS, request.Viewer = "videos", 10_000, &api.Viewer{Collection: "users", ID: "u"}
			answer, err := regionClient.Query(t.Context(), request)
			assertion.RequireNoError(t, err)
			var ids []string
			for _, hit := range answer.Hits {
				ids = append(ids, hit.ID)
			}
			if !slices.Equal(ids, []string{testCase.expectedID}) {
				t.Errorf("%s %s: hits = %q, missing shards = %v, expected only %q", name, stage, ids, answer.MissingShards, testCase.expectedID)
			}
		}
	}
	checkQueries("with cached lists")
	for _, node := range cluster.Nodes() {
		if node.Region == "a" {
			assertion.RequireNoError(t, cluster.Restart(node.ID))
		}
	}
	assertion.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	checkQueries("after a restart")
}
