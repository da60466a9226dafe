package server_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func startLimitedCluster(t *testing.T, definition api.Schema, arguments ...string) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4, Network: "none", ServerArguments: arguments})
	_, err := clustertest.NewClient(t, cluster, "a").PutSchema(t.Context(), "items", definition)
	assertion.RequireNoError(t, err)
	return cluster
}

// postOps makes one attempt, where a client would retry.
func postOps(t *testing.T, cluster *localcluster.Cluster, region string, ops ...api.Op) (response api.WriteResponse) {
	t.Helper()
	for index := range ops {
		ops[index].Collection = "items"
	}
	body, err := json.Marshal(api.WriteRequest{Ops: ops})
	assertion.RequireNoError(t, err)
	httpResponse, err := http.Post(cluster.GetClientOptions(region).URLs[0]+"/v1/write", "application/json", bytes.NewReader(body))
	assertion.RequireNoError(t, err)
	defer httpResponse.Body.Close()
	assertion.RequireNoError(t, json.NewDecoder(httpResponse.Body).Decode(&response))
	return response
}

func TestEntityBeyondItsLimitIsRefusedAlone(t *testing.T) {
	definition := api.Schema{Fields: map[string]api.Field{}}
	for number := range 94 {
		definition.Fields[fmt.Sprint("f", number)] = api.Field{Type: "json"}
	}
	cluster := startLimitedCluster(t, definition)
	var ops []api.Op
	for number := range 18 {
		ops = append(ops, api.Op{ID: "large", Set: map[string]any{fmt.Sprint("f", number): strings.Repeat("x", 1_000_000)}})
	}
	if response := postOps(t, cluster, "a", ops[:9]...); response.Error != nil {
		t.Fatal(response.Error)
	}
	response := postOps(t, cluster, "a", append(ops[9:], api.Op{ID: "small", Set: map[string]any{"f0": 1}})...)
	if response.Acknowledged != 8 || len(response.Failures) != 2 {
		t.Fatalf("response = %+v, expected 8 acknowledged ops and 2 failures", response)
	}
	for offset, failure := range response.Failures {
		if failure.Index != 7+offset || failure.Code != api.CodeLimitExceeded || failure.Retryable || !strings.Contains(failure.Message, "16 MiB") {
			t.Errorf("failure = %+v, expected a final limit_exceeded for op %d that names 16 MiB", failure, 7+offset)
		}
	}
	if response := postOps(t, cluster, "a", api.Op{ID: "large", Set: map[string]any{"f0": nil}}, ops[17]); response.Error != nil {
		t.Errorf("after a field was cleared: %v", response.Error)
	}
}

func TestFullReplicasRefuseOnlyGrowth(t *testing.T) {
	for code, argument := range map[api.Code]string{api.CodeMemoryFull: "--memory-limit-mib=128", api.CodeDiskFull: "--disk-limit-mib=64"} {
		t.Run(string(code), func(t *testing.T) {
			definition := api.Schema{Fields: map[string]api.Field{"data": {Type: "json"}, "views": {Type: "counter"}, "seen": {Type: "set"}}}
			cluster := startLimitedCluster(t, definition, argument)
			var response api.WriteResponse
			for batchIndex := 0; batchIndex < 100 && (response.Error == nil || response.Error.Code != code); batchIndex++ {
				ops := make([]api.Op, 2000)
				for index := range ops {
					ops[index] = api.Op{ID: fmt.Sprint(batchIndex*len(ops) + index), Set: map[string]any{"data": strings.Repeat("x", 900)}}
				}
				response = postOps(t, cluster, "a", ops...)
			}
			if response.Error == nil || response.Error.Code != code || !strings.Contains(response.Error.Message, " limit") {
				t.Fatalf("error after 180 MB = %v, expected %s with a message that names the limit", response.Error, code)
			}

			signal := api.Op{ID: "1", OpID: uuid.Must(uuid.NewV7()).String(), Increment: map[string]int64{"views": 5}, Add: map[string][]string{"seen": {"v"}}}
			if response := postOps(t, cluster, "b", signal, api.Op{ID: "2", Delete: true}, api.Op{ID: "3", Purge: true}, api.Op{ID: "1", Set: map[string]any{"data": 0}}); response.Error != nil {
				t.Fatalf("ops without growth: %v", response.Error)
			}
			regionClient := clustertest.NewClient(t, cluster, "c")
			assertion.WaitUntil(t, time.Minute, "region c shows those ops", func() bool {
				answer, err := regionClient.Query(t.Context(), api.QueryRequest{Collection: "items", IDs: []string{"1", "2", "3"}, DeadlineMS: 5000})
				return err == nil && !answer.Degraded && len(answer.Hits) == 1 && answer.Hits[0].ID == "1"
			})
			if code != api.CodeMemoryFull {
				return
			}
			definition.RankProfiles = map[string]api.RankProfile{}
			for number := range 16 {
				definition.RankProfiles[fmt.Sprint("p", number)] = api.RankProfile{Weights: map[string]float64{"views": 1}}
			}
			for number := range 200 {
				definition.Fields[fmt.Sprint("n", number)] = api.Field{Type: "number"}
			}
			body, _ := json.Marshal(definition)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, cluster.GetClientOptions("a").URLs[0]+"/v1/collections/items", bytes.NewReader(body))
			httpResponse, err := http.DefaultClient.Do(request)
			assertion.RequireNoError(t, err)
			defer httpResponse.Body.Close()
			var refusal api.WriteResponse
			if err := json.NewDecoder(httpResponse.Body).Decode(&refusal); err != nil || refusal.Error == nil || refusal.Error.Code != code {
				t.Errorf("a larger schema gave %v (decoding error: %v), expected %s", refusal.Error, err, code)
			}
		})
	}
}
