package server_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// The first of a region's three nodes has shard 0, and the second its viewer copy.
const viewerNode, copyNode, copyShardCount, itemMarker = "a-storage-0", "a-storage-1", 3, "itemcanary"

type viewerCopyTest struct {
	*testing.T
	cluster *localcluster.Cluster
	router  *client.Client
	viewers []string // Of shard 0.
	hidden  []string // By the first viewer.
}

func (v *viewerCopyTest) write(ops ...api.Op) {
	v.Helper()
	assertion.RequireNoError(v, v.router.Write(v.Context(), ops...))
}

func (v *viewerCopyTest) stopViewerNode() {
	clustertest.WaitUntilNoError(v, func() error {
		var check api.StopCheck
		if err := v.router.Call(v.Context(), http.MethodGet, "/v1/nodes/"+viewerNode+"/safe-to-stop", nil, &check); err != nil || !check.Safe {
			return fmt.Errorf("%s is not safe to stop: %v (error: %w)", viewerNode, check.Reasons, err)
		}
		return nil
	})
	assertion.RequireNoError(v, v.cluster.Kill(viewerNode))
}

// queryThroughCopy repeats a query only while a busy machine sends its lookup elsewhere.
func (v *viewerCopyTest) queryThroughCopy(viewer string) (page *api.QueryResponse) {
	clustertest.WaitUntilNoError(v, func() (err error) {
		page, err = v.router.Query(v.Context(), api.QueryRequest{
			Collection: "videos", DeadlineMS: 2000, Explain: true, Viewer: &api.Viewer{Collection: "users", ID: viewer}, Exclude: &api.Exclude{ViewerFields: []string{"hidden"}},
		})
		if err == nil && (page.Degraded || !slices.ContainsFunc(page.Explain, func(call api.CallTrace) bool {
			return call.ViewerLookup && call.Node == copyNode && call.Outcome == "ok"
		})) {
			return fmt.Errorf("the page has %+v and the calls %+v, expected a complete one with a lookup on %s", page.Coverage, page.Explain, copyNode)
		}
		return err
	})
	return page
}

func (v *viewerCopyTest) hideAndCheck(stage string) {
	v.hidden = append(v.hidden, fmt.Sprint(itemMarker, len(v.hidden)))
	v.write(api.Op{Collection: "users", ID: v.viewers[0], Add: map[string][]string{"hidden": v.hidden[len(v.hidden)-1:]}})
	page := v.queryThroughCopy(v.viewers[0])
	if len(page.Hits) != 10-len(v.hidden) || slices.ContainsFunc(page.Hits, func(hit api.Hit) bool { return slices.Contains(v.hidden, hit.ID) }) {
		v.Fatalf("%s: the hits are %+v, expected all but %v", stage, page.Hits, v.hidden)
	}
}

func (v *viewerCopyTest) checkViewerFound(viewer string, expected bool) {
	if page := v.queryThroughCopy(viewer); page.ViewerFound == nil || *page.ViewerFound != expected {
		v.Errorf("viewer %s: viewer_found is not %t in %+v", viewer, expected, page)
	}
}

func TestViewerCopyServesWhileItsNodeIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 1, ShardCount: copyShardCount, Network: "near"})
	v := &viewerCopyTest{T: t, cluster: cluster, router: clustertest.NewClient(t, cluster, "a")}
	for number := 0; len(v.viewers) < 3; number++ {
		if id := fmt.Sprint("u", number); shard.ForEntity([]byte(id), copyShardCount) == 0 {
			v.viewers = append(v.viewers, id)
		}
	}
	videos := api.Schema{Fields: map[string]api.Field{"title": {Type: "keyword"}, "views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}}}
	users := api.Schema{Fields: map[string]api.Field{"name": {Type: "keyword"}}}
	for name, definition := range map[string]api.Schema{"videos": videos, "users": users} {
		_, err := v.router.PutSchema(t.Context(), name, definition)
		assertion.RequireNoError(t, err)
	}
	for number := range 10 {
		v.write(api.Op{Collection: "videos", ID: fmt.Sprint(itemMarker, number), Set: map[string]any{"title": itemMarker + "title"}})
	}
	v.write(api.Op{Collection: "users", ID: v.viewers[1], Set: map[string]any{"name": "written before the collection had a copy"}})
	users.Fields["hidden"] = api.Field{Type: "set"}
	_, err := v.router.PutSchema(t.Context(), "users", users)
	assertion.RequireNoError(t, err)
	v.hidden = []string{itemMarker + "0"}
	v.write(api.Op{Collection: "users", ID: v.viewers[0], Add: map[string][]string{"hidden": v.hidden}})

	v.stopViewerNode()
	v.hideAndCheck("after the kill")
	v.checkViewerFound(v.viewers[1], true)
	v.checkViewerFound(v.viewers[2], false)
	v.write(api.Op{Collection: "users", ID: v.viewers[1], Purge: true})
	v.checkViewerFound(v.viewers[1], false)

	holder, _ := cluster.FindNode(copyNode)
	copyDirectory, oldDirectory := filepath.Join(holder.DataDirectory, "viewers"), filepath.Join(t.TempDir(), "old")
	for stage, changeDisk := range []func() error{
		func() error { return os.CopyFS(oldDirectory, os.DirFS(copyDirectory)) },
		func() error { return os.RemoveAll(copyDirectory) },
		func() error {
			return errors.Join(os.RemoveAll(copyDirectory), os.CopyFS(copyDirectory, os.DirFS(oldDirectory)))
		},
	} {
		assertion.RequireNoError(t, cluster.Restart(viewerNode))
		assertion.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
		assertion.RequireNoError(t, cluster.ShutDown(copyNode))
		if paths := listFilesContaining(copyDirectory, itemMarker+"title"); len(paths) > 0 {
			t.Errorf("the files %v of the viewer copy have items", paths)
		}
		assertion.RequireNoError(t, errors.Join(changeDisk(), cluster.Restart(copyNode)))
		v.stopViewerNode()
		v.hideAndCheck(fmt.Sprint("disk ", stage))
	}

	users.RankProfiles = map[string]api.RankProfile{"top": {Weights: map[string]float64{"followers": 1}}}
	users.Fields["followers"] = api.Field{Type: "counter"}
	clustertest.WaitUntilNoError(t, func() error {
		_, err := v.router.PutSchema(t.Context(), "users", users)
		return err
	})
	assertion.WaitUntil(t, time.Minute, "the copy of a collection with a rank profile is deleted", func() bool {
		entries, err := os.ReadDir(copyDirectory)
		return err == nil && len(entries) == 0
	})
}

func TestViewerCopyGivesWayBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 1, ShardCount: copyShardCount, Network: "none", ServerArguments: []string{"--disk-limit-mib=64"}})
	v := &viewerCopyTest{T: t, cluster: cluster, router: clustertest.NewClient(t, cluster, "a")}
	_, err := v.router.PutSchema(t.Context(), "users", api.Schema{Fields: map[string]api.Field{"hidden": {Type: "set"}, "profile": {Type: "json"}}})
	assertion.RequireNoError(t, err)
	holder, _ := cluster.FindNode(copyNode)
	hasCopy := func() bool {
		entries, _ := os.ReadDir(filepath.Join(holder.DataDirectory, "viewers"))
		return len(entries) > 0
	}
	assertion.WaitUntil(t, time.Minute, "the node has a copy", hasCopy)
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, 96<<10)
	for number := 0; hasCopy(); number++ {
		_, _ = random.Read(content) // It never fails.
		op := api.Op{Collection: "users", ID: fmt.Sprint("u", number), Set: map[string]any{"profile": base64.StdEncoding.EncodeToString(content)}}
		if shard.ForEntity([]byte(op.ID), copyShardCount) == 1 && v.router.Write(t.Context(), op) != nil { // The shard of the holder itself.
			break
		}
	}
	assertion.WaitUntil(t, time.Minute, "the copy is deleted", func() bool { return !hasCopy() })
	v.stopViewerNode()
}

// A copy that grew during the load could take the memory that the node's own shards need.
func TestViewerCopyOpensAfterItsNodeHasLoaded(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 1, ShardCount: copyShardCount, Network: "none"})
	v := &viewerCopyTest{T: t, cluster: cluster, router: clustertest.NewClient(t, cluster, "a")}
	_, err := v.router.PutSchema(t.Context(), "users", api.Schema{Fields: map[string]api.Field{"hidden": {Type: "set"}}})
	assertion.RequireNoError(t, err)
	holder, _ := cluster.FindNode(copyNode)
	copyDirectory := filepath.Join(holder.DataDirectory, "viewers")
	hasCopy := func() bool {
		entries, _ := os.ReadDir(copyDirectory)
		return len(entries) > 0
	}
	assertion.WaitUntil(t, time.Minute, "the node has a copy", hasCopy)
	assertion.RequireNoError(t, errors.Join(cluster.Kill(copyNode), os.RemoveAll(copyDirectory)))
	assertion.RequireNoError(t, errors.Join(cluster.SetDisk(copyNode, fault.Disk{SyncDelay: 3 * time.Second}), cluster.Restart(copyNode)))
	clustertest.WaitUntilNoError(t, func() error {
		response, err := http.Get(holder.URL + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	time.Sleep(time.Second) // The load needs several fsyncs.
	if hasCopy() {
		t.Error("the node has opened its viewer copy while it is loading its own store")
	}
	assertion.RequireNoError(t, cluster.Heal())
	assertion.WaitUntil(t, time.Minute, "the node has a copy again", hasCopy)
}

// The second router still reads the node that the first cannot reach: the viewer's own, or that of its copy.
func TestWriteOfCutOffRouterIsInTheOtherRoutersFeed(t *testing.T) {
	t.Parallel()
	const itemCount = 10
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 2, ShardCount: copyShardCount, Network: "near"})
	var routers [2]*client.Client
	for index, url := range cluster.GetRouterURLs("a") {
		options := cluster.GetClientOptions("a")
		options.URLs, options.FallbackURLs = []string{url}, nil
		var err error
		routers[index], err = client.New(options)
		assertion.RequireNoError(t, err)
	}
	v := &viewerCopyTest{T: t, cluster: cluster, router: routers[0]}
	for number := 0; len(v.viewers) == 0; number++ {
		if id := fmt.Sprint("u", number); shard.ForEntity([]byte(id), copyShardCount) == 0 {
			v.viewers = append(v.viewers, id)
		}
	}
	for name, definition := range map[string]api.Schema{
		"videos": {Fields: map[string]api.Field{"title": {Type: "keyword"}, "views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}}},
		"users":  {Fields: map[string]api.Field{"hidden": {Type: "set"}}},
	} {
		_, err := v.router.PutSchema(t.Context(), name, definition)
		assertion.RequireNoError(t, err)
	}
	for number := range 2 * itemCount {
		v.write(api.Op{Collection: "videos", ID: fmt.Sprint(itemMarker, number), Set: map[string]any{"title": "a"}})
	}
	// checkedCount counts the pages that are not degraded, and have the viewer from this region.
	hideAndQuery := func(count int) (checkedCount int) {
		for range count {
			item := fmt.Sprint(itemMarker, len(v.hidden))
			v.hidden = append(v.hidden, item)
			v.write(api.Op{Collection: "users", ID: v.viewers[0], Add: map[string][]string{"hidden": {item}}})
			page, _ := routers[1].Query(t.Context(), api.QueryRequest{
				Collection: "videos", Limit: 2 * itemCount, Explain: true, DeadlineMS: 2000, Viewer: &api.Viewer{Collection: "users", ID: v.viewers[0]}, Exclude: &api.Exclude{ViewerFields: []string{"hidden"}},
			})
			isRemoteLookup := func(call api.CallTrace) bool { return call.ViewerLookup && call.Outcome == "ok" && call.Node[0] != 'a' }
			switch {
			case page == nil || page.Degraded:
			case slices.ContainsFunc(page.Explain, isRemoteLookup) && slices.Contains(page.RemoteShards, 0):
			default:
				if checkedCount++; len(page.Hits) != 2*itemCount-len(v.hidden) {
					t.Errorf("the page has %d hits after %d of %d items were hidden", len(page.Hits), len(v.hidden), 2*itemCount)
				}
			}
		}
		return checkedCount
	}
	assertion.RequireNoError(t, cluster.AddPartition(fault.Partition{From: "a-router-0", To: viewerNode}))
	assertion.RequireNoError(t, cluster.AddPartition(fault.Partition{From: "b", To: viewerNode})) // It cannot get the origin's entries in time, and must turn stale.
	hideAndQuery(3)
	assertion.RequireNoError(t, cluster.Heal())
	v.stopViewerNode()
	assertion.RequireNoError(t, cluster.AddPartition(fault.Partition{From: "a-router-0", To: copyNode}))
	if hideAndQuery(itemCount) == 0 {
		t.Errorf("none of %d pages has the viewer from the copy", itemCount)
	}
}

// A node that is loading its store answers pings, but has no handler for fences yet.
func TestImmediateWriteDoesNotWaitForALoadingNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 1, ShardCount: copyShardCount, Network: "none"})
	router := clustertest.NewClient(t, cluster, "a")
	_, err := router.PutSchema(t.Context(), "users", api.Schema{Fields: map[string]api.Field{"hidden": {Type: "set"}}})
	assertion.RequireNoError(t, err)
	const loadingNode = "a-storage-2" // It is no voter.
	assertion.RequireNoError(t, errors.Join(cluster.Kill(loadingNode), cluster.SetDisk(loadingNode, fault.Disk{SyncDelay: 10 * time.Second}), cluster.Restart(loadingNode)))
	var batch api.WriteRequest
	for number := range 20 {
		batch.Ops = append(batch.Ops, api.Op{Collection: "users", ID: fmt.Sprint("u", number), Add: map[string][]string{"hidden": {"item"}}})
	}
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		assertion.RequireNoError(t, router.Call(t.Context(), http.MethodPost, "/v1/write", batch, nil))
	}
	assertion.RequireNoError(t, cluster.Kill(loadingNode))
}
