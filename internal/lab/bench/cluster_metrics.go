package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	metricmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

// fetchPath returns the body of a GET request to one node.
func (c *Cluster) fetchPath(ctx context.Context, node *api.NodeStatus, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json") // As the clients do, so that a router does not take /readyz for a health check.
	if c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", request.URL, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func (c *Cluster) fetchStatus(ctx context.Context, router *api.NodeStatus) (status api.Status, err error) {
	body, err := c.fetchPath(ctx, router, "/v1/status")
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// CountDivergentShards compares the digests of every shard's full replicas.
func (c *Cluster) CountDivergentShards(ctx context.Context) (int, error) {
	shards, err := c.client.GetDigests(ctx)
	if err != nil {
		return 0, err
	}
	return len(shards.FindDivergent()) + c.topology.ShardCount - len(shards.Shards), nil
}

// ReadLag returns the highest max_lag_ms of the nodes.
func (c *Cluster) ReadLag(ctx context.Context) (lag time.Duration, isKnown bool) {
	status, err := c.client.GetStatus(ctx)
	if err != nil {
		return 0, false
	}
	for _, node := range status.Nodes {
		if node.Storage != nil {
			lag = max(lag, time.Duration(node.Storage.MaxLagMS+1)*time.Millisecond)
		} else if slices.Contains(node.Roles, roleStorage) || slices.Contains(node.Roles, roleReader) {
			return 0, false
		}
	}
	return lag, status.Healthy
}

// ReadUsage reads every node's process metrics. Local nodes other than routers are read from /proc,
// because hundreds of simultaneous requests for /metrics saturate the machine for over 100 ms.
func (c *Cluster) ReadUsage(ctx context.Context) []NodeUsage {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	usages := make([]NodeUsage, len(c.nodes))
	pids := map[string]int{}
	if c.local != nil {
		for _, node := range c.local.Nodes() {
			if node.State != localcluster.StateExited {
				pids[node.ID] = node.PID
			}
		}
	}
	var readers sync.WaitGroup
	for index := range c.nodes {
		node, usage := &c.nodes[index], &usages[index]
		*usage = NodeUsage{Node: node.ID, Role: selectMainRole(node)}
		if usage.Role == roleRouter || !usage.readProcess(pids[node.ID]) {
			readers.Go(func() { usage.copyMetrics(c.fetchMetrics(ctx, node)) })
		}
	}
	localMachine := resourceusage.ReadActivity()
	readers.Wait()
	// These readings take 60 ms for 100 nodes. In one piece they would keep the nodes that are pinned to a core from running.
	for index := range usages {
		if usage, pid := &usages[index], pids[usages[index].Node]; pid != 0 && usage.Activity == (resourceusage.Activity{}) {
			usage.readProcessDetails(pid, localMachine)
			time.Sleep(time.Millisecond)
		}
	}
	return usages
}

func selectMainRole(node *api.NodeStatus) string {
	for _, role := range []string{roleReader, roleStorage, roleRouter} {
		if slices.Contains(node.Roles, role) {
			return role
		}
	}
	return "meta"
}

// readProcess reports whether /proc describes the process with pid.
func (u *NodeUsage) readProcess(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	if err != nil {
		return false
	}
	u.Time, u.CPUSeconds, u.ResidentBytes = time.Now(), stat.CPUTime(), float64(stat.ResidentMemory())
	return true
}

func (u *NodeUsage) readProcessDetails(pid int, machine resourceusage.Activity) {
	u.Activity = machine
	u.Activity.ReadProcess(pid)
	if process, err := procfs.NewProc(pid); err == nil {
		fileCount, _ := process.FileDescriptorsLen() // It is 0 once the process has exited.
		u.OpenFiles = float64(fileCount)
	}
}

func (u *NodeUsage) copyMetrics(metrics map[string]float64) {
	if metrics["process_start_time_seconds"] > 0 {
		u.Time, u.CPUSeconds = time.Now(), metrics["process_cpu_seconds_total"]
		u.ResidentBytes, u.OpenFiles = metrics["process_resident_memory_bytes"], metrics["process_open_fds"]
		u.RouterCounts = parseRouterCounts(metrics)
		for _, series := range u.Activity.ListSeries() {
			if value, found := metrics[formatKindKey(series.Name, series.Kind)]; found {
				*series.Value = value
			}
		}
	}
}

// fetchMetricFamilies returns nil if the node cannot be read.
func (c *Cluster) fetchMetricFamilies(ctx context.Context, node *api.NodeStatus) map[string]*metricmodel.MetricFamily {
	body, err := c.fetchPath(ctx, node, "/metrics")
	if err != nil {
		return nil
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return nil
	}
	return families
}

// fetchMetrics returns a node's counters and gauges, summed over their labels, or none if it cannot be read.
// A series with the label "kind" is also summed under its formatKindKey.
func (c *Cluster) fetchMetrics(ctx context.Context, node *api.NodeStatus) map[string]float64 {
	sums := map[string]float64{}
	for name, family := range c.fetchMetricFamilies(ctx, node) {
		for _, metric := range family.GetMetric() {
			value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			sums[name] += value
			for _, label := range metric.GetLabel() {
				if label.GetName() == "kind" {
					sums[formatKindKey(name, label.GetValue())] += value
				}
			}
		}
	}
	return sums
}

// sampleBreakerStates returns the sum of each router's breaker states (1 recovering, 2 open) at
// every TimelineInterval. A sample is -1 if the router did not respond within the interval.
func (c *Cluster) sampleBreakerStates(ctx context.Context, start time.Time, duration time.Duration) map[string][]float64 {
	series := map[string][]float64{}
	var samplers sync.WaitGroup
	for _, router := range c.listNodes(roleRouter) {
		samples := make([]float64, duration/TimelineInterval)
		series["breaker_states/"+router.ID] = samples
		samplers.Go(func() {
			for index := range samples {
				intervalCtx, cancel := context.WithDeadline(ctx, start.Add(time.Duration(index+1)*TimelineInterval))
				var found bool
				samples[index], found = c.fetchMetrics(intervalCtx, &router)["feeddb_router_breaker_state"]
				if !found {
					samples[index] = -1
				}
				<-intervalCtx.Done()
				cancel()
			}
		})
	}
	samplers.Wait()
	return series
}

// SaveProfiles writes each node's CPU profile over duration, and then its heap profile and
// metrics. Only the nodes of a local cluster serve profiles.
func (c *Cluster) SaveProfiles(ctx context.Context, directory string, duration time.Duration) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, duration+10*time.Second)
	defer cancel()
	files := []struct{ suffix, path string }{
		{".cpu.pprof", fmt.Sprintf("/debug/pprof/profile?seconds=%d", int(duration.Seconds()))},
		{".heap.pprof", "/debug/pprof/heap"},
		{".metrics", "/metrics"},
	}
	var group errgroup.Group
	for _, node := range c.nodes {
		group.Go(func() error {
			for _, file := range files {
				body, err := c.fetchPath(ctx, &node, file.path)
				if err != nil {
					return err
				}
				if err := os.WriteFile(filepath.Join(directory, filepath.Base(node.ID+file.suffix)), body, 0o644); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
