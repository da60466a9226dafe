// Package python_test runs the Python client's tests against a real cluster with TLS and tokens.
package python_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestPythonClient(t *testing.T) {
	if err := exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run(); err != nil {
		if os.Getenv("CI") == "" {
			t.Skipf("python3 is absent or older than 3.11: %v", err)
		}
		t.Fatalf("CI requires python3 at version 3.11 or later: %v", err)
	}
	// Reading the directories makes 'go test' run again after a change to a Python file.
	if err := filepath.WalkDir(".", func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none", TLS: true})
	options := cluster.GetClientOptions("a")
	command := exec.CommandContext(t.Context(), "python3", "-B", "-W", "error", "-m", "unittest", "discover", "--start-directory", "tests")
	command.Env = append(os.Environ(), "PYTHONPATH=src",
		"FEEDDB_TEST_URL="+options.URLs[0], "FEEDDB_TEST_TOKEN="+options.Token, "FEEDDB_TEST_CA_FILE="+cluster.Issuer().GetAuthorityPath())
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
