package statuspage_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/feeddb/feeddb/internal/server/statuspage"
)

// page is a tab of headless Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) page {
	path, err := exec.LookPath("chromium")
	if testing.Short() || (err != nil && os.Getenv("CI") == "") {
		t.Skip("needs chromium on the PATH, and no -short")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser(); cancel() })
	return page{t, ctx}
}

func (p page) performSteps(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p page) waitUntil(format string, arguments ...any) {
	p.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if isTrue, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool](expression)); isTrue {
			return
		}
	}
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	p.t.Fatalf("timeout before %s; the page shows (error: %v):\n%s", expression, err, text)
}

func (p page) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil("document.querySelector(%q).innerText.includes(%q)", selector, text)
}

func (p page) waitForVisibleCount(selector string, count int) {
	p.t.Helper()
	p.waitUntil("[...document.querySelectorAll(%q)].filter(element => element.checkVisibility()).length === %d", selector, count)
}

func TestPageFollowsFaultsOnLocalCluster(t *testing.T) {
	p := openBrowser(t)
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1})
	connection := clustertest.NewClient(t, cluster, "a")
	const markup = `<img src=x onerror="alert(1)"> piano`
	_, err := connection.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"caption": {Type: "text"}}})
	for _, caption := range []string{markup, "cat"} {
		if err == nil {
			err = connection.Write(t.Context(), api.Op{Collection: "videos", ID: caption, Set: map[string]any{"caption": caption}})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	p.performSteps(chromedp.Navigate(cluster.GetRouterURLs("a")[0]))
	p.waitForVisibleCount("#regions .shard.current", 768)
	p.waitForVisibleCount("#links .current", 3)

	p.performSteps(chromedp.Click(chromedp.CSS("summary")), chromedp.SetValue(chromedp.CSS("#request"), `{"deadline_ms": 5000}`), chromedp.SendKeys(chromedp.CSS("#text"), "piano"), chromedp.Click(chromedp.CSS("#run")))
	p.waitForText("#coverage", "Complete: 1 hit ")
	p.waitForText("#hits", markup)
	p.waitForVisibleCount("#hits img", 0)

	p.performSteps(chromedp.Click(chromedp.CSS(`[data-action=kill][data-target=b-storage-1]`)))
	p.waitForVisibleCount("[data-region=b] .shard.missing", 128)
	p.performSteps(chromedp.Click(chromedp.CSS(`[data-action=restart][data-target=b-storage-1]`)))
	p.waitForText("#health", "Healthy")

	p.performSteps(chromedp.Click(chromedp.CSS(`[data-action=partition][data-target=c]`)))
	p.waitForVisibleCount("#regions .shard.stale", 512)
	p.waitForVisibleCount("#links .missing", 2)
	p.performSteps(chromedp.Click(chromedp.CSS("#run")))
	p.waitForText("#coverage", "Missing shards: none. Stale shards: 0–255.")
	p.performSteps(chromedp.Click(chromedp.CSS("#heal")))
	p.waitForVisibleCount("#regions .shard.current", 768)

	p.performSteps(chromedp.SetValue(chromedp.CSS("#request"), `{"collection": "absent"}`), chromedp.Click(chromedp.CSS("#run")))
	p.waitForText("#coverage", `"absent"`)
	if err := cluster.Kill("a-router-0"); err != nil {
		t.Fatal(err)
	}
	p.waitForText("#status-error", "does not answer")
	p.waitForVisibleCount("#regions .shard", 0)
}

// newMergingStatus returns the status after sampleCount seconds of a merge of 1,000 entries a second,
// with queries that all took between 2 and 4 ms.
func newMergingStatus(sampleCount uint64) api.Status {
	return api.Status{ShardCount: 1, Collections: []string{}, Regions: []api.RegionStatus{{Region: "a", StaleShards: []int{0}}}, Nodes: []api.NodeStatus{{
		ID: "node", Region: "a", Roles: []string{"router", "storage"}, Reachable: true,
		Storage: &api.StorageStatus{StaleShards: 1, BacklogEntries: 1_000_000 - 1000*sampleCount},
		Traffic: &api.Traffic{Queries: 100 * sampleCount, QueryLatency: []api.LatencyBucket{{UpperBoundMS: 2}, {UpperBoundMS: 4, Count: 100 * sampleCount}}},
	}}}
}

func TestPageOfDeploymentAsksForTokenAndHasNoFaultButtons(t *testing.T) {
	p := openBrowser(t)
	var sampleCount atomic.Uint64
	mux := http.NewServeMux()
	statusRoute := endpoint.NewJSONRoute(http.MethodGet, "/v1/status", security.PermissionRead, func(request *http.Request) (any, error) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			return nil, api.Errorf(api.CodeUnauthorized, "a token is required")
		}
		return newMergingStatus(sampleCount.Add(1)), nil
	})
	for _, route := range append(statuspage.ListRoutes(), statusRoute) {
		if route.Pattern == "/" {
			route.Pattern = "/{$}"
		}
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	defer server.Close()

	p.performSteps(chromedp.Navigate(server.URL))
	p.waitForText("#status-error", "a token is required")
	p.performSteps(chromedp.SendKeys(chromedp.CSS("#token"), "secret"), chromedp.Click(chromedp.CSS("#token-form button")))
	p.waitForText("#charts", "p50 3")
	p.waitForText("#charts", "p99 3.98")
	p.waitForText("#merge-text", " s left")
	p.waitForVisibleCount("[data-action]", 0)
}
