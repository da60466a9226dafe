package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/storagenode/backup"
)

// previousRelease is the commit of 0.3.0, the oldest version that can run in one cluster with this one.
const previousRelease = "88cf0e3"

// archiveNames lists 0.1.0, 0.2.0, 0.3.0, and 0.3.0 beside a router of 0.1.0.
var archiveNames = []string{"9d24a50", "5e376a5", previousRelease, previousRelease + "-beside-9d24a50"}

func TestDataDirectoriesOfReleasesOpen(t *testing.T) {
	for _, name := range archiveNames {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, extractArchive(t, name))
			checkCluster(t, cluster)
			waitForLatestOpFormat(t, cluster)
		})
	}
}

func TestBackupsOfReleasesRestore(t *testing.T) {
	for _, name := range archiveNames {
		t.Run(name, func(t *testing.T) {
			cluster, directory := startCluster(t, t.TempDir()), filepath.Join(extractArchive(t, name), "backup")
			_, err := backup.Restore(t.Context(), backup.Options{Location: directory, Client: cluster.GetClientOptions("a"), Parallelism: shardCount, Timeout: time.Minute})
			assertion.RequireNoError(t, err)
			checkCluster(t, cluster)
		})
	}
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

func extractArchive(t *testing.T, name string) (directory string) {
	directory = t.TempDir()
	runCommand(t, "tar", "-xzf", filepath.Join("testdata", name+".tar.gz"), "-C", directory)
	return directory
}

// startCluster uses a retry window that still covers the op_ids of the archives.
func startCluster(t *testing.T, directory string) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Options{
		Binary: *releaseBinary, Directory: directory, NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: shardCount,
		Network: "none", ServerArguments: []string{"--retry-window=438000h"},
	})
}

// checkCluster checks the data as it was read, and again after this version has saved it.
func checkCluster(t *testing.T, cluster *localcluster.Cluster) {
	router := clustertest.NewClient(t, cluster, "b")
	waitForConvergence(t, router)
	for _, region := range localcluster.Regions {
		checkData(t, clustertest.NewClient(t, cluster, region))
	}
	var restarts errgroup.Group
	for _, node := range cluster.Nodes() {
		restarts.Go(func() error { return errors.Join(cluster.ShutDown(node.ID), cluster.Restart(node.ID)) })
	}
	assertion.RequireNoError(t, restarts.Wait())
	waitForConvergence(t, router)
	for p := range phaseCount {
		writeOps(t, router, p.listIncrements())
	}
	waitForConvergence(t, router)
	checkData(t, router)
	checkLaterWrites(t, router)
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "videos", ID: "shared-0", Set: map[string]any{"views": 7}}))
	waitForConvergence(t, router)
	checkEntity(t, router, "videos/entities/shared-0", `{"quality": 9, "views": 7, "large": 0}`)
	// A node that discards its data gets it back from its peers, which the answers do not show.
	if paths, err := filepath.Glob(filepath.Join(cluster.Directory(), "data", "*", "corrupt*")); err != nil || len(paths) > 0 {
		t.Errorf("quarantine directories = %v, %v, expected none", paths, err)
	}
}

func checkData(t *testing.T, router *client.Client) {
	t.Helper()
	for _, change := range schemaChanges[1:] {
		var expected api.Schema
		assertion.RequireNoError(t, json.Unmarshal([]byte(change.body), &expected))
		actual, err := router.GetSchema(t.Context(), change.collection)
		if err != nil || !reflect.DeepEqual(actual.Fields, expected.Fields) || fmt.Sprint(actual.RankProfiles) != fmt.Sprint(expected.RankProfiles) {
			t.Errorf("schema of %s = %+v, %v, expected %+v", change.collection, actual, err, expected)
		}
	}
	for path, expectedFields := range listExpectedEntities() {
		checkEntity(t, router, path, expectedFields)
	}
	for keys, expectedIDs := range listExpectedHits() {
		var answer api.QueryResponse
		err := router.Call(t.Context(), http.MethodPost, "/v1/query", json.RawMessage(`{"collection": "videos", "deadline_ms": 5000, `+keys+`}`), &answer)
		var ids []string
		for _, hit := range answer.Hits {
			ids = append(ids, hit.ID)
		}
		if err != nil || !slices.Equal(ids, expectedIDs) {
			t.Errorf("query %s: hits = %v, %+v, %v, expected %v", keys, ids, answer.Coverage, err, expectedIDs)
		}
	}
}

// checkLaterWrites covers what reads do not show: stamps, the content of deleted entities, and purges.
func checkLaterWrites(t *testing.T, router *client.Client) {
	ops := []string{formatOp("videos", "shared-0", `"set": {"quality": 9}`)}
	for p := range phaseCount {
		ops = append(ops, formatOp("videos", p.formatID("deleted", 0), `"restore": true`),
			formatOp("videos", (p-1).formatID("purged", 0), `"restore": true`), formatOp("videos", (p-1).formatID("purged", 0), `"set": {"quality": 9}`))
	}
	writeOps(t, router, ops)
	waitForConvergence(t, router)
	checkEntity(t, router, "videos/entities/shared-0", `{"quality": 9, "views": 1031, "large": 0}`)
	for p := range phaseCount {
		checkEntity(t, router, "videos/entities/"+p.formatID("deleted", 0), `{`+p.formatRegisters(0)+`, "views": 0, "large": 0}`)
		checkEntity(t, router, "videos/entities/"+(p-1).formatID("purged", 0), "null")
	}
}

func checkEntity(t *testing.T, router *client.Client, path, expectedFields string) {
	t.Helper()
	answer := struct {
		Fields json.RawMessage `json:"fields"`
	}{json.RawMessage("null")}
	err := router.Call(t.Context(), http.MethodGet, "/v1/collections/"+path+"?deadline_ms=5000", nil, &answer)
	if err != nil && client.GetCode(err) != api.CodeEntityNotFound || !reflect.DeepEqual(decodeExactJSON(t, string(answer.Fields)), decodeExactJSON(t, expectedFields)) {
		t.Fatalf("%s: fields = %s, %v, expected %s", path, answer.Fields, err, expectedFields)
	}
}

func decodeExactJSON(t *testing.T, text string) (value any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	assertion.RequireNoError(t, decoder.Decode(&value))
	return value
}

func writeOps(t *testing.T, router *client.Client, ops []string) {
	t.Helper()
	clustertest.WaitUntilNoError(t, func() error {
		return router.Call(t.Context(), http.MethodPost, "/v1/write", json.RawMessage(`{"ops": [`+strings.Join(ops, ",")+`]}`), nil)
	})
}

func waitForConvergence(t *testing.T, router *client.Client) {
	t.Helper()
	clustertest.WaitUntilNoError(t, func() error {
		if status, err := router.GetStatus(t.Context()); err != nil || !status.Healthy {
			return fmt.Errorf("status = %+v, %v, expected a healthy cluster", status, err)
		}
		shards, err := router.GetDigests(t.Context())
		if err == nil && len(shards.FindDivergent()) > 0 {
			return fmt.Errorf("the replicas of shards %v differ", shards.FindDivergent())
		}
		return err
	})
}

func waitForLatestOpFormat(t *testing.T, cluster *localcluster.Cluster) {
	assertion.WaitUntil(t, time.Minute, "a leader logs that it has raised the op format", func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Directory(), "logs", "*"))
		return slices.ContainsFunc(paths, func(path string) bool {
			text, _ := os.ReadFile(path)
			return raisedPattern.Match(text)
		})
	})
}

var raisedPattern = regexp.MustCompile(fmt.Sprintf(`op format raised.*op_format\W+%d\b`, schema.LatestOpFormat))
