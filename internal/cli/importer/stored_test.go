package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestImportConsidersTheStoredState(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 2, Network: "none"})
	database, err := client.New(cluster.GetClientOptions("a"))
	assertion.RequireNoError(t, err)
	t.Cleanup(database.Close)
	schema := api.Schema{
		Fields:    map[string]api.Field{"created_at": {Type: "timestamp"}, "caption": {Type: "text"}},
		Retention: &api.Retention{Field: "created_at", MaxAge: "720h", MinCutoff: time.Now().Add(-time.Hour)},
	}
	const valueBytes = 1_000_000
	var values []string
	for index := range api.MaxEntityBytes/valueBytes + 1 {
		schema.Fields[fmt.Sprint("part", index)] = api.Field{Type: "json"}
		values = append(values, fmt.Sprintf(`"part%d": ["%s"]`, index, strings.Repeat("x", valueBytes)))
	}
	clustertest.WaitUntilNoError(t, func() error {
		_, err := database.PutSchema(t.Context(), "videos", schema)
		return err
	})
	checkImport := func(expected Result, format string, arguments ...any) {
		t.Helper()
		options := Options{Collection: "videos", OnRefusedRow: func(RefusedRow) {}}
		if result, err := Import(t.Context(), database, strings.NewReader(fmt.Sprintf(format, arguments...)), options); result != expected || err != nil {
			t.Errorf("result %+v and error %v, expected %+v", result, err, expected)
		}
	}
	checkImport(Result{ImportedRows: 1, ExpiredRows: 1}, `{"id": "old", "created_at": %d}`, time.Now().Add(-2*time.Hour).Unix())
	checkImport(Result{ImportedRows: 2}, `{"id": "v1", "created_at": %d, %s}`+"\n"+`{"id": "v1", "created_at": %[1]d, "caption": "a"}`, time.Now().Unix(), strings.Join(values[:8], ","))
	assertion.WaitUntil(t, time.Minute, "a query finds both rows", func() bool {
		answer, err := database.Query(t.Context(), api.QueryRequest{Collection: "videos", IDs: []string{"v1"}, Text: "a", Fields: []string{}})
		return err == nil && len(answer.Hits) == 1
	})
	checkImport(Result{ImportedRows: 2, ExpiredRows: 1}, "id,caption\nv1,a\nold,a")
	checkImport(Result{RefusedRows: 1}, `{"id": "v1", %s}`, strings.Join(values[8:], ","))
}
