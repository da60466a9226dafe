package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// buildRelease skips the test in a copy of the source that lacks the commit.
func buildRelease(t *testing.T, commit string) (binary string) {
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil || exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("needs git and a clone with commit %s", commit)
	}
	directory := t.TempDir()
	archive, binary := filepath.Join(directory, "source.tar"), filepath.Join(directory, "feeddb")
	runCommand(t, "git", "-C", strings.TrimSpace(string(root)), "archive", "--output", archive, commit)
	runCommand(t, "tar", "-xf", archive, "-C", directory)
	runCommand(t, "go", "-C", directory, "build", "-o", binary, "./cmd/feeddb")
	return binary
}

// regionLoad writes numbered rounds through one region, with the others as fallbacks. Every write must succeed.
type regionLoad struct {
	region     string
	client     *client.Client
	roundCount int
}

func (l *regionLoad) writeRound(ctx context.Context) error {
	l.roundCount++
	var ops []api.Op
	for index := range groupSize {
		ops = append(ops, api.Op{
			Collection: "videos", ID: fmt.Sprint(l.region, index), Set: map[string]any{"round": l.roundCount}, Increment: map[string]int64{"views": 1},
			Add: map[string][]string{"tags": {fmt.Sprint(l.roundCount)}}, Remove: map[string][]string{"tags": {fmt.Sprint(l.roundCount - 1)}},
		})
	}
	if err := l.client.Write(ctx, ops...); err != nil {
		return fmt.Errorf("region %s, round %d: %w", l.region, l.roundCount, err)
	}
	answer, err := l.client.Query(ctx, api.QueryRequest{Collection: "videos", Limit: 100, DeadlineMS: 5000})
	if client.GetCode(err) == api.CodeOverloaded { // On a busy machine that is a router's answer.
		return nil
	} else if err != nil {
		return fmt.Errorf("region %s, query after round %d: %w", l.region, l.roundCount, err)
	}
	for _, hit := range answer.Hits {
		if hit.Fields.Int64("views") > hit.Fields.Int64("round") {
			return fmt.Errorf("%s has %s views after round %s", hit.ID, hit.Fields["views"], hit.Fields["round"])
		}
	}
	return nil
}

func newRegionLoad(t *testing.T, cluster *localcluster.Cluster, region string) *regionLoad {
	options := client.Options{URLs: cluster.GetRouterURLs(region), AllowDegraded: true}
	for _, other := range localcluster.Regions {
		if other != region {
			options.FallbackURLs = append(options.FallbackURLs, cluster.GetRouterURLs(other)...)
		}
	}
	connection, err := client.New(options)
	assertion.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return &regionLoad{region: region, client: connection}
}

func TestRollingUpgradeLosesNoWrite(t *testing.T) {
	current, link := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "feeddb")
	assertion.RequireNoError(t, os.Symlink(buildRelease(t, previousRelease), link))
	cluster := clustertest.Start(t, localcluster.Options{Binary: link, NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: shardCount, Network: "none"})
	assertion.RequireNoError(t, errors.Join(os.Remove(link), os.Symlink(current, link)))
	checkRollingRestart(t, cluster)
}

func checkRollingRestart(t *testing.T, cluster *localcluster.Cluster) {
	router := newRegionLoad(t, cluster, "a").client
	clustertest.WaitUntilNoError(t, func() error {
		_, err := router.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"round": {Type: "number"}, "views": {Type: "counter"}, "tags": {Type: "set"}}})
		return err
	})
	ctx, stopLoads := context.WithCancel(t.Context())
	defer stopLoads()
	var writers errgroup.Group
	var loads []*regionLoad
	for _, region := range localcluster.Regions {
		load := newRegionLoad(t, cluster, region)
		loads = append(loads, load)
		writers.Go(func() (err error) {
			for err == nil && concurrency.Sleep(ctx, 30*time.Millisecond) {
				err = load.writeRound(t.Context())
			}
			return err
		})
	}
	for _, node := range cluster.Nodes() {
		assertion.RequireNoError(t, errors.Join(cluster.ShutDown(node.ID), cluster.Restart(node.ID)))
		clustertest.WaitUntilNoError(t, func() error {
			if status, err := router.GetStatus(t.Context()); err != nil || !status.Healthy {
				return fmt.Errorf("after the upgrade of %s, status = %+v, %v", node.ID, status, err)
			}
			return nil
		})
	}
	waitForLatestOpFormat(t, cluster)
	time.Sleep(time.Second) // The loads also run under the new format.
	stopLoads()
	assertion.RequireNoError(t, writers.Wait())
	for _, load := range loads {
		assertion.RequireNoError(t, load.writeRound(t.Context()))
	}
	waitForConvergence(t, router)
	for _, load := range loads {
		for index := range groupSize {
			checkEntity(t, router, fmt.Sprint("videos/entities/", load.region, index), fmt.Sprintf(`{"round": %d, "views": %[1]d, "tags": ["%[1]d"]}`, load.roundCount))
		}
	}
}
