package backup

import (
	"context"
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

var smallLayout = localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4, Network: "none"}

func TestPartlyRestoredClusterServesNoData(t *testing.T) {
	const entityCount = 40
	original, target := clustertest.Start(t, smallLayout), clustertest.Start(t, smallLayout)
	router := clustertest.NewClient(t, original, "a")
	_, err := router.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"title": {Type: "keyword"}}})
	assertion.RequireNoError(t, err)
	var ops []api.Op
	for index := range entityCount {
		ops = append(ops, api.Op{Collection: "videos", ID: fmt.Sprint("v", index), Set: map[string]any{"title": "t"}})
	}
	assertion.RequireNoError(t, router.Write(t.Context(), ops...))
	waitForDigests(t, router)
	options := Options{Location: t.TempDir(), Client: original.GetClientOptions("a"), Parallelism: 1, Timeout: time.Minute}
	_, err = Create(t.Context(), options)
	assertion.RequireNoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	router, options.Client = clustertest.NewClient(t, target, "a"), target.GetClientOptions("a")
	options.ReportProgress = func(phase string, _ int) {
		if phase == "Uploading" {
			cancel()
		}
	}
	_, err = Restore(ctx, options)
	expectError(t, err, context.Canceled.Error())
	query := api.QueryRequest{Collection: "videos", Limit: 100, DeadlineMS: 10_000}
	if answer, err := router.Query(t.Context(), query); client.GetCode(err) != api.CodeNotReady {
		t.Errorf("query = %+v, %v, expected %s", answer, err, api.CodeNotReady)
	}
	if status, err := router.GetStatus(t.Context()); err != nil || status.Healthy {
		t.Errorf("status = %+v, %v, expected an unhealthy cluster", status, err)
	}
	_, err = Create(t.Context(), Options{Location: t.TempDir(), Client: options.Client, Parallelism: 1})
	expectError(t, err, "restore")

	_, err = Restore(t.Context(), options)
	assertion.RequireNoError(t, err)
	var answer *api.QueryResponse
	assertion.WaitUntil(t, time.Minute, "the router has seen that every shard serves", func() bool {
		answer, err = router.Query(t.Context(), query)
		return err == nil && !answer.Degraded
	})
	if len(answer.Hits) != entityCount {
		t.Errorf("query after the restore = %+v, expected %d hits", answer, entityCount)
	}
}

func TestBackupOfLocalClusterOnNewPorts(t *testing.T) {
	const portCount = 20
	basePort, releasePorts, err := localcluster.PickFreePorts(2 * portCount)
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	layout := smallLayout
	layout.Directory, layout.BasePort = t.TempDir(), basePort
	assertion.RequireNoError(t, clustertest.Start(t, layout).Stop())
	layout.BasePort += portCount
	_, err = Create(t.Context(), Options{Location: t.TempDir(), Client: clustertest.Start(t, layout).GetClientOptions("a"), Parallelism: 4, Timeout: 20 * time.Second})
	assertion.RequireNoError(t, err)
}

func TestBackupWithoutARegionNamesAllowStale(t *testing.T) {
	t.Parallel()
	layout := smallLayout
	layout.NodesPerRegion = 2 // A region then acknowledges writes by itself, so the others are stale without it.
	source := clustertest.Start(t, layout)
	for _, node := range source.Nodes() {
		if node.Region == "c" {
			assertion.RequireNoError(t, source.Kill(node.ID))
		}
	}
	options := Options{Client: source.GetClientOptions("a"), Parallelism: 1}
	var err error
	assertion.WaitUntil(t, time.Minute, "the replicas are stale", func() bool {
		options.Location = t.TempDir()
		_, err = Create(t.Context(), options)
		return err != nil
	})
	expectError(t, err, "is stale; --allow-stale")
	if strings.Contains(err.Error(), "connection refused") {
		t.Errorf("error = %v, expected only the refusals of the replicas that answered", err)
	}
	options.AllowStale = true
	_, err = Create(t.Context(), options)
	assertion.RequireNoError(t, err)
}
