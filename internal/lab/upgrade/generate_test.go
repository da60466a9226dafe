package upgrade

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

var (
	releaseBinary = flag.String("release-binary", "", "run the clusters with this executable instead of the current source")
	founderBinary = flag.String("founder-binary", "", "an older executable that creates the cluster and keeps running "+outdatedNodeID+", so that the op format is not raised")
	archivePath   = flag.String("archive", "", "the archive that TestGenerateArchive writes")
)

const outdatedNodeID = "b-router-0"

// minCheckpointDelay is the time after a node's start within which it takes no checkpoint.
const minCheckpointDelay = 15 * time.Second

// releaseCluster is a local cluster that is controlled through the commands of launcherBinary.
type releaseCluster struct {
	t              *testing.T
	directory      string
	launcherBinary string
	nodes          []localcluster.Node
}

func (c *releaseCluster) runLocal(arguments ...string) {
	runCommand(c.t, c.launcherBinary, slices.Concat([]string{"local"}, arguments, []string{"--dir", c.directory})...)
}

func (c *releaseCluster) runOnEachNode(command string) {
	for _, node := range c.nodes {
		c.runLocal(command, node.ID)
	}
}

func (c *releaseCluster) connectRouter(region string) (router *client.Client) {
	for _, node := range c.nodes {
		if node.ID == region+"-router-0" {
			var err error
			router, err = client.New(client.Options{URLs: []string{node.URL}})
			assertion.RequireNoError(c.t, err)
		}
	}
	return router
}

func (c *releaseCluster) waitForFiles(pattern string, areExpected bool) {
	assertion.WaitUntil(c.t, time.Minute, fmt.Sprintf("the existence of %s is %t", pattern, areExpected), func() bool {
		paths, err := filepath.Glob(filepath.Join(c.directory, "data", pattern))
		return err == nil && len(paths) > 0 == areExpected
	})
}

// startReleaseCluster returns an empty cluster whose clock is at writtenAt.
func startReleaseCluster(t *testing.T) *releaseCluster {
	c := &releaseCluster{t: t, directory: t.TempDir(), launcherBinary: cmp.Or(*founderBinary, *releaseBinary)}
	serverBinary := filepath.Join(t.TempDir(), "feeddb") // The launcher starts nodes from its own path.
	runCommand(t, "cp", c.launcherBinary, serverBinary)
	basePort, releasePorts, err := localcluster.PickFreePorts(18)
	t.Cleanup(releasePorts)
	assertion.RequireNoError(t, err)
	launcher := exec.Command(serverBinary, "local", "start", "--dir", c.directory, "--base-port", fmt.Sprint(basePort),
		"--nodes-per-region=2", "--routers-per-region=1", "--network=none", "--shards", fmt.Sprint(shardCount))
	assertion.RequireNoError(t, launcher.Start())
	t.Cleanup(func() {
		assertion.RequireNoError(t, launcher.Process.Signal(os.Interrupt))
		assertion.RequireNoError(t, launcher.Wait())
	})
	clustertest.WaitUntilNoError(t, func() error {
		content, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &struct{ Nodes *[]localcluster.Node }{&c.nodes})
	})
	c.runOnEachNode("kill")
	assertion.RequireNoError(t, os.RemoveAll(filepath.Join(c.directory, "data")))
	c.runLocal("clock", "--offset", time.Until(writtenAt).String())
	c.runOnEachNode("restart")
	if *founderBinary != "" {
		waitForConvergence(t, c.connectRouter("a"))
		runCommand(t, "cp", "--remove-destination", *releaseBinary, serverBinary)
		c.nodes = slices.DeleteFunc(c.nodes, func(node localcluster.Node) bool { return node.ID == outdatedNodeID })
		c.runOnEachNode("stop")
		c.runOnEachNode("restart")
	}
	return c
}

func TestGenerateArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("testdata/generate.sh runs this")
	}
	cluster, outputDirectory := startReleaseCluster(t), t.TempDir()
	majority, minority := cluster.connectRouter("a"), cluster.connectRouter("c")
	for _, change := range schemaChanges {
		clustertest.WaitUntilNoError(t, func() error {
			return majority.Call(t.Context(), http.MethodPut, "/v1/collections/"+change.collection, json.RawMessage(change.body), nil)
		})
	}
	writeOps(t, majority, phaseCheckpointed.listOps())
	waitForConvergence(t, majority)
	cluster.runOnEachNode("stop")
	restartedAt := time.Now()
	cluster.runOnEachNode("restart")
	waitForConvergence(t, majority)

	cluster.runLocal("partition", "c")
	writeOps(t, majority, phaseMerged.listOps())
	cluster.waitForFiles("a-storage-0/packs/*", true)
	cluster.runLocal("heal")
	writeOps(t, majority, phaseLogged.listOps())
	cluster.waitForFiles("*/log/0000000001.log", false)
	waitForConvergence(t, majority)

	cluster.runLocal("partition", "c")
	writeOps(t, majority, phaseMajority.listOps())
	writeOps(t, minority, phaseMinority.listOps())
	cluster.waitForFiles("c-storage-0/packs/*", true)
	cluster.runOnEachNode("kill")
	if elapsed := time.Since(restartedAt); elapsed >= minCheckpointDelay {
		t.Fatalf("the writes took %v, expected less than %v: a checkpoint may have saved them", elapsed, minCheckpointDelay)
	}
	assertion.RequireNoError(t, os.CopyFS(outputDirectory, os.DirFS(cluster.directory)))

	cluster.runLocal("heal")
	cluster.runOnEachNode("restart")
	waitForConvergence(t, majority)
	checkData(t, majority)
	runCommand(t, *releaseBinary, "backup", filepath.Join(outputDirectory, "backup"), "--url", cluster.nodes[0].URL)
	runCommand(t, "tar", "-czf", *archivePath, "--owner=0", "--group=0", "-C", outputDirectory, "layout.json", "data", "backup")
}
