package statuspage_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cli/deployment"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/server/config"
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
		chromedp.IgnoreCertErrors, // A test deployment has its own certificate authority.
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

func (p page) waitForEmptyText(selector string) {
	p.t.Helper()
	p.waitUntil("document.querySelector(%q).textContent === ''", selector)
}

func (p page) waitForValue(selector, text string) {
	p.t.Helper()
	p.waitUntil("document.querySelector(%q).value.includes(%q)", selector, text)
}

// clickButton does not use coordinates, which a poll can shift before the click.
func (p page) clickButton(selector string) {
	p.t.Helper()
	p.waitUntil("(button => !button.disabled && (button.click(), true))(document.querySelector(%q))", selector)
}

func (p page) editRequest(body string) {
	p.t.Helper()
	p.waitUntil("(area => (area.value = %q, area.dispatchEvent(new Event('change'))))(document.querySelector('#request'))", body)
}

// runQueryUntil repeats the form's query until the summary of its answer contains text.
func (p page) runQueryUntil(text string) {
	p.t.Helper()
	p.waitUntil(`(summary => {
		if (summary.includes(%q)) return true;
		if (!summary.startsWith("Running")) document.querySelector("#run").click();
		return false;
	})(document.querySelector("#coverage").textContent)`, text)
}

func (p page) submitToken(token string) {
	p.t.Helper()
	p.waitForVisibleCount("#token", 1)
	p.performSteps(chromedp.SendKeys(chromedp.CSS("#token"), token))
	p.clickButton("#token-form button")
}

func TestPageOfLocalCluster(t *testing.T) {
	p := openBrowser(t)
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1})
	p.performSteps(chromedp.Navigate(cluster.GetRouterURLs("a")[0]))
	p.waitForVisibleCount("#regions .shard.current", 768)
	p.waitForVisibleCount("#links .current", 3)
	p.waitForText("main", "export FEEDDB_URL="+cluster.GetRouterURLs("a")[0]+"\nfeeddb import")
	p.waitForVisibleCount("#run", 0)

	checkQueryForm(p, cluster)
	checkAnswerDetails(p, cluster)
	checkSlowNode(p, cluster)
	checkNodeFaults(p, cluster)
	checkPartition(p)
	checkRouterOutage(p, cluster)
}

func checkQueryForm(p page, cluster *localcluster.Cluster) {
	const markup, largeCount = `<img src=x onerror="alert(1)"> piano`, 1<<53 + 1
	t, connection := p.t, clustertest.NewClient(p.t, cluster, "a")
	byViews := api.RankProfile{Weights: map[string]float64{"views": 1}}
	schema := api.Schema{Fields: map[string]api.Field{"caption": {Type: "text"}, "views": {Type: "counter"}}, RankProfiles: map[string]api.RankProfile{"top": byViews}}
	_, err := connection.PutSchema(t.Context(), "videos", schema)
	assertion.RequireNoError(t, err)
	for _, caption := range []string{markup, "cat"} {
		op := api.Op{Collection: "videos", ID: caption, Set: map[string]any{"caption": caption}, Initial: map[string]int64{"views": largeCount}}
		assertion.RequireNoError(t, connection.Write(t.Context(), op))
	}
	p.waitForVisibleCount("#first-steps", 0)
	p.waitForText("#profile", "top")
	schema.RankProfiles["added"] = byViews
	_, err = connection.PutSchema(t.Context(), "videos", schema)
	assertion.RequireNoError(t, err)
	p.waitForText("#profile", "added")

	unfinishedRequest := fmt.Sprintf(`{"deadline_ms": 5000, "rank_profile": "added", "filters": [{"field": "views", "in": [%d]}]`, largeCount)
	p.editRequest(unfinishedRequest)
	p.performSteps(chromedp.SendKeys(chromedp.CSS("#text"), "pia"))
	p.waitForText("#request-error", "not a valid JSON object")
	p.waitForValue("#request", unfinishedRequest)
	p.editRequest(unfinishedRequest + "}")
	p.waitForValue("#request", `"text": "pia"`)
	p.performSteps(chromedp.SendKeys(chromedp.CSS("#text"), "no"))
	p.waitForValue("#request", `"rank_profile": "added"`)
	p.waitForValue("#profile", "added")
	p.runQueryUntil("Complete: 1 hit ")
	p.waitForText("#hits", markup)
	p.waitForText("#hits", fmt.Sprint(largeCount))
	p.waitForVisibleCount("#hits img", 0)

	schema.Fields["caption"] = api.Field{Type: "text", Fuzzy: true}
	_, err = connection.PutSchema(t.Context(), "videos", schema)
	assertion.RequireNoError(t, err)
	p.editRequest(`{"collection": "videos", "rank_profile": "top", "deadline_ms": 5000, "text": "paino dog", "text_match": {"typos": true}}`)
	p.waitForValue("#matching", "typos")
	p.runQueryUntil("Complete: 0 hits")
	p.performSteps(chromedp.SendKeys(chromedp.CSS("#min-words"), "1"))
	p.waitForValue("#request", `"min_words": 1`)
	p.runQueryUntil("Complete: 1 hit ")
}

func checkAnswerDetails(p page, cluster *localcluster.Cluster) {
	caption := strings.Repeat("long ", 60) + "end"
	assertion.RequireNoError(p.t, clustertest.NewClient(p.t, cluster, "a").Write(p.t.Context(), api.Op{Collection: "videos", ID: "long", Set: map[string]any{"caption": caption}}))
	p.editRequest(`{"collection": "videos", "rank_profile": "top", "deadline_ms": 5000, "explain": true, "viewer": {"collection": "videos", "id": "nobody"},
		"sources": [{"name": "everything"}], "text": "end", "count": true, "ids": ["long", "unwritten"]}`)
	p.runQueryUntil("The viewer was not found")
	p.waitForText("#coverage", "Matches: 1.")
	p.waitForText("#omitted", "not_found")
	p.waitForText("#hits", "everything")
	p.waitForText("#explain", "a-storage-")
	p.waitForText("#hits", caption)
	p.waitUntil("[...document.querySelectorAll('#hits td')].every(cell => cell.scrollWidth <= cell.clientWidth)")
	p.editRequest(`{"collection": "videos", "rank_profile": "top", "deadline_ms": 5000}`)
}

func checkSlowNode(p page, cluster *localcluster.Cluster) {
	assertion.RequireNoError(p.t, cluster.SetJitter("a-storage-1", 100*time.Millisecond))
	p.waitForText("#health", "a-storage-1 slow")
	p.waitForText("[data-region=a] .nodes tr", "slow, ")
	p.clickButton("#heal")
	p.waitForText("#health", "Healthy")
}

func checkNodeFaults(p page, cluster *localcluster.Cluster) {
	p.waitForVisibleCount("[data-action=kill]", 9)
	p.clickButton("[data-action=kill][data-target=b-storage-1]")
	p.waitForVisibleCount("[data-region=b] .shard.missing", 128)
	p.waitForText("#health.stale", "128 shards read remotely in b")
	p.waitForText("#health", "b-storage-1 unreachable")
	p.waitForText("[data-region=b] .nodes", "stopped")
	p.clickButton("[data-action=restart][data-target=b-storage-1]")
	p.waitUntil("document.querySelector('[data-action=kill][data-target=b-storage-1]').dispatchEvent(new MouseEvent('click', {bubbles: true, detail: 2}))")
	assertion.RequireNoError(p.t, cluster.Pause("c-router-0"))
	p.clickButton("[data-action=resume][data-target=c-router-0]")
	p.waitForText("#health", "Healthy")
	p.waitUntil("/^Answered [1-9]/.test(document.querySelector('#answer-age').innerText)")
}

func checkPartition(p page) {
	p.clickButton("[data-action=partition][data-target=c]")
	p.waitForVisibleCount("#regions .shard.stale", 512)
	p.waitForVisibleCount("[data-region=c] .shard.unknown", 256)
	p.waitForText("[data-region=c] .nodes", "cut off")
	p.waitForVisibleCount("[data-action=restart]", 0)
	p.waitForVisibleCount("#links .missing", 2)
	p.waitForText("#merge-text", "Waiting for 2 unreachable nodes")
	p.runQueryUntil("Missing shards: none. Stale shards: 0–255. Maximum lag: ")
	p.clickButton("#heal")
	p.waitForVisibleCount("#regions .shard.current", 768)
}

func checkRouterOutage(p page, cluster *localcluster.Cluster) {
	p.editRequest(`{"collection": "absent"}`)
	p.clickButton("#run")
	p.waitForText("#query-error", `"absent"`)

	assertion.RequireNoError(p.t, cluster.SetJitter("c-storage-0", time.Millisecond))
	p.waitForText("#faults", "c-storage-0")
	assertion.RequireNoError(p.t, cluster.Pause("a-router-0"))
	p.waitUntil("document.querySelector('main').classList.contains('is-outdated')")
	p.waitForText("#health", "Unknown")
	p.waitForEmptyText("#faults")
	p.waitUntil("/^Updated [1-9]/.test(document.querySelector('#status-age').innerText)")

	assertion.RequireNoError(p.t, cluster.Kill("a-router-0"))
	p.waitForText("#status-error", "does not answer")
	p.waitForVisibleCount("#regions .shard", 0)
	p.clickButton("[data-action=partition][data-target=c]")
	p.clickButton("#run")
	p.waitForText("#action-error", "does not answer")
	p.waitForText("#query-error", "does not answer")
	assertion.RequireNoError(p.t, cluster.Restart("a-router-0"))
	for _, selector := range []string{"#status-error", "#action-error", "#query-error"} {
		p.waitForEmptyText(selector)
	}
}

// startDeployment runs two nodes from the files that "feeddb init" generates, and returns the URL of one.
func startDeployment(t *testing.T) (string, security.Issuer) {
	basePort, releasePorts, err := localcluster.PickFreePorts(4)
	t.Cleanup(releasePorts)
	assertion.RequireNoError(t, err)
	topologyPath := filepath.Join(t.TempDir(), "topology.yaml")
	const format = "nodes: [{id: a-1, region: a, address: '127.0.0.1:%d'}, {id: b-1, region: b, address: '127.0.0.1:%d'}]"
	assertion.RequireNoError(t, os.WriteFile(topologyPath, fmt.Appendf(nil, format, basePort+1, basePort+3), 0o600))
	topology, err := config.ReadTopology(topologyPath, true)
	assertion.RequireNoError(t, err)
	files := deployment.Deployment{Directory: t.TempDir(), DataRoot: t.TempDir()}
	nodes, err := files.Generate(topology)
	assertion.RequireNoError(t, err)
	for _, node := range nodes {
		clustertest.StartCommand(t, "server", "--config", filepath.Join(files.GetNodeDirectory(node.ID), deployment.ConfigFileName))
	}
	clustertest.WaitUntilNoError(t, func() error {
		connection, err := net.Dial("tcp", strings.TrimPrefix(nodes[0].URL, "https://"))
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return nodes[0].URL, files.Issuer()
}

func TestPageOfDeploymentAsksForTokenAndHasNoFaultButtons(t *testing.T) {
	p := openBrowser(t)
	url, issuer := startDeployment(t)
	adminToken, err := issuer.ReadToken(security.PermissionAdmin)
	assertion.RequireNoError(t, err)
	readToken, err := issuer.ReadToken(security.PermissionRead)
	assertion.RequireNoError(t, err)

	p.performSteps(chromedp.Navigate(url))
	p.waitForText("#status-error", "unauthorized")
	p.submitToken(readToken)
	p.waitForText("#health", "Healthy")
	p.clickButton("#change-token")
	p.submitToken("revoked")
	p.waitForText("#status-error", "unauthorized")
	p.submitToken(adminToken)
	p.waitForVisibleCount("#regions .nodes tr", 2)

	p.waitUntil("performance.getEntriesByName(%q).some(entry => entry.responseStatus === 404)", url+"/local/faults")
	p.waitForVisibleCount("[data-action]", 0)

	p.clickButton("#change-token")
	p.clickButton("#sign-out")
	p.waitForText("#status-error", "unauthorized")
}

// serveStatuses opens the page on a mock router. The result replaces the function that makes the status of each poll.
func serveStatuses(p page) (setStatuses func(func(pollCount uint64) api.Status)) {
	var pollCount atomic.Uint64
	var newStatus atomic.Pointer[func(uint64) api.Status]
	mux := http.NewServeMux()
	statusRoute := endpoint.NewJSONRoute(http.MethodGet, "/v1/status", security.PermissionRead, func(*http.Request) (any, error) {
		if newStatus.Load() == nil {
			return nil, api.Errorf(api.CodeNotReady, "the test has set no status")
		}
		return (*newStatus.Load())(pollCount.Add(1)), nil
	})
	for _, route := range append(statuspage.ListRoutes(), statusRoute) {
		if route.Pattern == "/" {
			route.Pattern = "/{$}"
		}
		mux.Handle(route.Pattern, route.Handler)
	}
	server := httptest.NewServer(mux)
	p.t.Cleanup(server.Close)
	p.performSteps(chromedp.Navigate(server.URL))
	return func(next func(uint64) api.Status) { newStatus.Store(&next) }
}

// newMergingStatus returns the status after pollCount seconds of a merge of 1,000 entries a second,
// with queries that all took between 2 and 4 ms.
func newMergingStatus(pollCount uint64) api.Status {
	return api.Status{ShardCount: 1, Collections: []string{}, Regions: []api.RegionStatus{{Region: "a", MissingShards: []int{}, StaleShards: []int{0}}}, Nodes: []api.NodeStatus{{
		ID: "node", Region: "a", Roles: []string{"router", "storage"}, Reachable: true,
		Storage: &api.StorageStatus{StaleShards: 1, BacklogEntries: 1_000_000 - 1000*pollCount, AppliedEntries: 1000 * pollCount, Links: []api.Link{}},
		Traffic: &api.Traffic{Queries: 100 * pollCount, QueryLatency: []api.LatencyBucket{{UpperBoundMS: 2}, {UpperBoundMS: 4, Count: 100 * pollCount}}},
	}}}
}

func TestPageSummarizesTrafficMergeAndHealth(t *testing.T) {
	p := openBrowser(t)
	setStatuses := serveStatuses(p)
	setStatuses(newMergingStatus)
	p.waitForText("#charts", "p50 3")
	p.waitForText("#charts", "p99 3.98")
	p.waitForText("#merge-text", " s left")
	p.waitForVisibleCount("#merge-progress", 1)
	p.waitForText("#health.stale", "1 shard stale in a")

	for _, testCase := range []struct {
		change                 func(*api.Status)
		selector, expectedText string
	}{
		{func(status *api.Status) {
			status.Nodes[0].Storage.Links, status.Nodes[0].Storage.BacklogEntries = []api.Link{{Node: "peer"}}, 40
		}, "#merge-text", "Waiting for 1 unreachable node."},
		{func(status *api.Status) { status.Nodes[0].Storage.BacklogEntries = 40 }, "#merge-text", "No backlog."},
		{func(status *api.Status) {
			status.Regions[0].StaleShards, status.Nodes[0].Storage.StaleShards = []int{}, 0
			status.Nodes = append(status.Nodes, api.NodeStatus{ID: "dead", Region: "a", Roles: []string{"router"}})
		}, "#health.accent", "All shards current; dead unreachable"},
		{func(status *api.Status) {
			status.Regions[0].StaleShards, status.Regions[0].MissingShards, status.Nodes[0].Storage.BacklogEntries = []int{}, []int{0}, 0
			for _, number := range []int{1, 10, 2, 30} {
				status.Nodes = append(status.Nodes, api.NodeStatus{ID: fmt.Sprint("node-", number), Region: "a", Roles: []string{"storage"}, Reachable: true, Breaker: "open"})
			}
		}, "#health.missing", "1 shard missing; node-1, node-2, node-10 and 1 more failing"},
	} {
		setStatuses(func(pollCount uint64) api.Status {
			status := newMergingStatus(pollCount)
			testCase.change(&status)
			return status
		})
		p.waitForText(testCase.selector, testCase.expectedText)
		p.waitForVisibleCount("#merge-progress", 0)
	}
	p.waitUntil("[...document.querySelectorAll('.nodes td:first-child')].map(cell => cell.innerText).join() === 'node-1,node-2,node-10,node-30,node'")

	setStatuses(func(pollCount uint64) api.Status {
		status := newMergingStatus(pollCount)
		status.Nodes[0].Storage.Links = []api.Link{{Node: "peer"}}
		return status
	})
	p.waitForText("#merge-text", " s left. That omits the entries of 1 unreachable node.")
	p.waitForVisibleCount("#merge-progress", 1)
}
