package localcluster_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// The launcher's own share, with 6 nodes, gives other settings on any machine with at least 2 cores.
func TestNodeAppliesThePolicyOfItsCoreShare(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4, Environment: []string{"FEEDDB_CORE_SHARE=2/8"}})
	node, _ := cluster.FindNode("a-storage-0")
	response, err := http.Get(node.URL + "/metrics")
	assertion.RequireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	assertion.RequireNoError(t, err)
	if expected := "\ngo_sched_gomaxprocs_threads 1\n"; !strings.Contains(string(metrics), expected) {
		t.Errorf("the metrics lack the line %q", expected)
	}
	threads, err := procfs.AllThreads(node.PID)
	assertion.RequireNoError(t, err)
	for _, thread := range threads {
		attributes, err := unix.SchedGetAttr(thread.PID, 0)
		assertion.RequireNoError(t, err)
		if attributes.Policy != unix.SCHED_BATCH {
			t.Errorf("thread %d has scheduling class %d, expected SCHED_BATCH", thread.PID, attributes.Policy)
		}
	}
}
