package bench

import (
	"context"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestTwoGeneratorsShareOneCluster(t *testing.T) {
	const itemCount = 2000
	local := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 16, TLS: true})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var reports [2]*Report
	var generators sync.WaitGroup
	for index := range uint32(len(reports)) {
		cluster, err := NewCluster(local.GetClientOptions(localcluster.Regions[index]))
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		generators.Go(func() {
			var output strings.Builder
			reports[index], err = Run(ctx, cluster, Options{
				Seed: 1, ItemCount: itemCount, Rates: []float64{60}, Duration: 2 * time.Second,
				Partition: workload.Partition{Index: index, Count: uint32(len(reports))}, Output: &output, Progress: io.Discard,
			})
			if err != nil || !reports[index].Correct || !strings.Contains(output.String(), "\n2 storage nodes a region, TLS, 60 queries/s") {
				t.Errorf("generator %d: error is %v, and the output is:\n%s", index, err, &output)
				cancel()
			}
		})
	}
	generators.Wait()
	if t.Failed() {
		return
	}
	if first, second := reports[0].Headline.Queries, reports[1].Headline.Queries; first != second || first.Offered == 0 {
		t.Errorf("the generators report %v and %v, expected the same merged counts", first, second)
	}
	// The nodes are remote, so their activity comes from their metrics.
	for _, node := range reports[0].Headline.Nodes {
		if runtime.GOOS == "linux" && (node.Activity.MachineBusy == 0 || node.Activity.SentPackets == 0) {
			t.Errorf("node %s has activity %+v", node.Node, node.Activity)
		}
	}
	// Each item is read once in each region. A few are uploaded and deleted.
	if count := reports[0].Verification.CheckedItems; count < 2.9*itemCount || count > 3.1*itemCount {
		t.Errorf("%d items were checked, expected about %d", count, 3*itemCount)
	}
}
