package bench

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestDenseRunSendsEveryQueryToTheNode(t *testing.T) {
	local := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: DenseShardCount, CoresPerStorageNode: DenseCoreCount})
	cluster, err := NewLocalCluster(local)
	assertion.RequireNoError(t, err)
	defer cluster.Close()
	var output strings.Builder
	const rate = 640
	report, err := Run(t.Context(), cluster, Options{
		Seed: 1, ItemCount: 30_000, MaxViewerCount: 50, Dense: true, HasRealText: true, Rates: []float64{rate}, Scenarios: []string{DenseScenario},
		Duration: 2 * time.Second, Output: &output, Progress: io.Discard,
	})
	if err != nil || !report.Correct {
		t.Fatalf("error is %v, and the output is:\n%s", err, &output)
	}
	steady := report.Trials[0].Phases[1]
	if reads := steady.Servers.sumReads(); reads.Proven > 0 || steady.OpRate != 100 || steady.Times.findSlowestStep(stepSearchOnNode).Count == 0 || steady.Times.findSlowestStep(stepCommit).Count == 0 {
		t.Errorf("expected no proof by the top tier, 100 ops/s, and the times of searches and commits on the nodes:\n%s", &output)
	}
	if runtime.GOOS == "linux" && slices.ContainsFunc(steady.Nodes, func(node NodeResult) bool { return node.Activity.MachineBusy == 0 }) {
		t.Errorf("a node has no activity: %+v", steady.Nodes)
	}
}
