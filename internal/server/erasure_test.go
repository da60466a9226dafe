package server_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

const secret, erasureLimit = "erasurecanary", 5 * time.Minute

func waitForErasure(t *testing.T, cluster *localcluster.Cluster) {
	start := time.Now()
	for paths := listFilesContaining(cluster.Directory(), secret); len(paths) > 0; paths = listFilesContaining(cluster.Directory(), secret) {
		if time.Since(start) > erasureLimit {
			t.Fatalf("after %v, the files with purged content are %v, expected none", erasureLimit, paths)
		}
		time.Sleep(time.Second)
	}
	t.Logf("erased after %v", time.Since(start))
}

// listFilesContaining ignores errors, because the nodes delete files meanwhile.
func listFilesContaining(directory, text string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestPurgedContentLeavesEveryFileOfIdleCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ReadersPerNode: 1, ShardCount: 2, Network: "none"})
	router := clustertest.NewClient(t, cluster, "a")
	_, err := router.PutSchema(t.Context(), "posts", api.Schema{Fields: map[string]api.Field{"body": {Type: "text"}, "tags": {Type: "set"}}})
	assertion.RequireNoError(t, err)
	write := api.Op{Collection: "posts", ID: "p1", Set: map[string]any{"body": secret}, Add: map[string][]string{"tags": {secret}}}
	assertion.RequireNoError(t, router.Write(t.Context(), write))
	for _, id := range []string{"b-storage-0", "b-storage-1"} { // A node checkpoints when it stops.
		assertion.RequireNoError(t, cluster.ShutDown(id))
		assertion.RequireNoError(t, cluster.Restart(id))
	}
	assertion.RequireNoError(t, cluster.Partition("a"))
	assertion.RequireNoError(t, router.Write(t.Context(), write))
	for _, suffix := range []string{".log", ".sst", ".pack"} {
		assertion.WaitUntil(t, time.Minute, "a "+suffix+" file holds the content", func() bool {
			return slices.ContainsFunc(listFilesContaining(cluster.Directory(), secret), func(path string) bool { return strings.HasSuffix(path, suffix) })
		})
	}
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "posts", ID: "p1", Purge: true}, write))
	assertion.RequireNoError(t, cluster.Heal())
	waitForErasure(t, cluster)
}

// Keys of the store hold entity ids, and those of a long set hold its elements.
func TestKeysOfErasedEntitiesLeaveEveryFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 2, Network: "none"})
	router := clustertest.NewClient(t, cluster, "a")
	for _, name := range []string{"kept", "deleted"} {
		_, err := router.PutSchema(t.Context(), name, api.Schema{Fields: map[string]api.Field{"tags": {Type: "set"}}})
		assertion.RequireNoError(t, err)
	}
	var elements []string
	for number := range 5000 {
		elements = append(elements, fmt.Sprint(secret, number))
	}
	ops := []api.Op{{Collection: "kept", ID: "purged", Add: map[string][]string{"tags": elements}}}
	for _, id := range elements[:50] {
		ops = append(ops, api.Op{Collection: "deleted", ID: id, Add: map[string][]string{"tags": {"tag"}}})
	}
	assertion.RequireNoError(t, router.Write(t.Context(), ops...))
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "kept", ID: "purged", Remove: map[string][]string{"tags": elements[:2500]}}))
	assertion.RequireNoError(t, cluster.ShutDown("b-storage-0")) // A node checkpoints when it stops.
	assertion.RequireNoError(t, cluster.Restart("b-storage-0"))
	if paths := listFilesContaining(cluster.Directory(), secret); !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, "MANIFEST") }) {
		t.Fatalf("the files with ids are %v, expected a manifest among them", paths)
	}
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "kept", ID: "purged", Purge: true}))
	assertion.RequireNoError(t, router.DeleteCollection(t.Context(), "deleted"))
	waitForErasure(t, cluster)
}
