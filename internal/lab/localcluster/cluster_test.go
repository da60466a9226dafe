package localcluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// commandLine runs 'feeddb local' commands on one directory.
type commandLine struct {
	*testing.T
	directory string
}

func (c commandLine) startCluster(arguments ...string) *exec.Cmd {
	basePort, releasePorts, err := localcluster.PickFreePorts(20)
	c.Cleanup(releasePorts)
	if err != nil {
		c.Fatal(err)
	}
	launcher, _ := clustertest.StartCommand(c, append([]string{"local", "start", "--dir", c.directory, "--base-port", strconv.Itoa(basePort)}, arguments...)...)
	clustertest.WaitUntilNoError(c, func() error {
		if url := c.readNodes()["a-router-0"].URL; url != "http://127.0.0.1:"+strconv.Itoa(basePort) {
			return fmt.Errorf("cluster.json has the first URL %q, expected port %d", url, basePort)
		}
		return nil
	})
	return launcher
}

func (c commandLine) readNodes() map[string]localcluster.Node {
	var content struct{ Nodes []localcluster.Node }
	if data, err := os.ReadFile(filepath.Join(c.directory, "cluster.json")); err == nil && json.Unmarshal(data, &content) != nil {
		c.Errorf("cluster.json is malformed: %s", data)
	}
	nodes := map[string]localcluster.Node{}
	for _, node := range content.Nodes {
		nodes[node.ID] = node
	}
	return nodes
}

// expectOutput expects a failure exactly if expected starts with "feeddb:".
func (c commandLine) expectOutput(arguments, expected string) {
	output, err := exec.Command(clustertest.BuildBinary(c), append(strings.Fields("local "+arguments), "--dir", c.directory)...).CombinedOutput()
	text, expectsFailure := strings.CutPrefix(expected, "feeddb: ")
	if (err != nil) != expectsFailure || !strings.Contains(string(output), text) {
		c.Errorf("feeddb local %s: error %v and output %q, expected %q", arguments, err, output, expected)
	}
}

func (c commandLine) checkPortsAreClosed() error {
	for _, node := range c.readNodes() {
		listener, err := net.Listen("tcp", node.Address)
		if err != nil {
			return fmt.Errorf("node %s still runs: %w", node.ID, err)
		}
		listener.Close()
	}
	return nil
}

func TestLifecycleThroughTheCommandLine(t *testing.T) {
	c := commandLine{t, filepath.Join(t.TempDir(), "a directory")}
	c.expectOutput("heal", "feeddb: no local cluster is running")
	launcher := c.startCluster("--nodes-per-region=1", "--routers-per-region=1", "--shards=8")
	if _, err := c.newClient().PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}); err != nil {
		t.Fatal(err)
	}
	c.expectOutput("start", "feeddb: already running")
	c.expectOutput("kill a-storage-7", `feeddb: unknown node "a-storage-7"`)
	c.expectOutput("partition d", `feeddb: unknown region or node "d"`)
	c.expectOutput("loss --probability 5", "feeddb: probability 5")
	c.restartConcurrently()
	c.expectOutput("restart a-storage-0", "")
	c.expectOutput("partition b --inbound", "")
	c.expectOutput("status", "clock offset on a-storage-0: -500ms\n")
	c.expectOutput("status", "partition all others -> b\n")
	c.expectOutput("kill c-router-0", "")
	c.expectOutput("pause c-router-0", "feeddb: not running")
	c.expectOutput("pause b-storage-0", "")
	if err := errors.Join(launcher.Process.Signal(syscall.SIGTERM), launcher.Wait(), c.checkPortsAreClosed()); err != nil {
		t.Fatalf("after SIGTERM: %v", err)
	}

	c.expectOutput("start --shards 16", "feeddb: --shards 16 differs from the 8")
	launcher = c.startCluster()
	if _, err := c.newClient().GetSchema(t.Context(), "videos"); err != nil {
		t.Errorf("after reopening on other ports: %v", err)
	}
	c.expectOutput("restart c-storage-0", "")
	c.expectOutput("pause b-storage-0", "")
	if err := launcher.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	clustertest.WaitUntilNoError(t, c.checkPortsAreClosed)
	c.expectOutput("heal", "feeddb: no local cluster is running")
}

func (c commandLine) newClient() *client.Client {
	cluster, err := localcluster.Attach(c.directory)
	if err != nil {
		c.Fatal(err)
	}
	return clustertest.NewClient(c, cluster, "a")
}

func (c commandLine) restartConcurrently() {
	previous := c.readNodes()
	var restarts sync.WaitGroup
	for _, id := range []string{"a-storage-0", "a-storage-0", "b-router-0", "c-router-0"} {
		restarts.Go(func() {
			c.expectOutput("restart --clock-offset -500ms "+id, "")
			if pid := previous[id].PID; c.readNodes()[id].PID == pid || syscall.Kill(pid, 0) == nil {
				c.Errorf("after the restart of %s, pid %d is still listed or running", id, pid)
			}
		})
	}
	restarts.Wait()
}

func TestPortInUseIsNamed(t *testing.T) {
	basePort, releasePorts, err := localcluster.PickFreePorts(30)
	t.Cleanup(releasePorts)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", basePort+3))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	commandLine{t, t.TempDir()}.expectOutput(fmt.Sprintf("start --base-port %d", basePort), fmt.Sprintf("feeddb: port %d is not available", basePort+3))
}

func TestNodeThatCannotStartFailsTheLaunchWithItsLog(t *testing.T) {
	_, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), AnyPorts: true,
		NodesPerRegion: 1, RoutersPerRegion: 1, ServerArguments: []string{"--retry-window=0"},
	})
	if err == nil || !strings.Contains(err.Error(), "--retry-window 0s") {
		t.Errorf("error = %v, expected the node's own message", err)
	}
}

func TestPickedPortsAreNotPickedAgainWhileUnbound(t *testing.T) {
	const portCount = 100
	var firstPorts []int
	for range 20 {
		first, release, err := localcluster.PickFreePorts(portCount)
		t.Cleanup(release)
		assertion.RequireNoError(t, err)
		for _, earlier := range firstPorts {
			if first < earlier+portCount && earlier < first+portCount {
				t.Fatalf("the ranges of %d ports from %d and from %d overlap", portCount, earlier, first)
			}
		}
		firstPorts = append(firstPorts, first)
	}
}
