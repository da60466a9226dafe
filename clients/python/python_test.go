// Package python_test runs the Python client's tests against a real cluster with TLS and tokens.
package python_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/clients/internal/toolchain"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestClientInstallsInANewVirtualEnvironmentWithoutAnIndex(t *testing.T) {
	toolchain.RequirePython(t)
	environment := t.TempDir()
	python := filepath.Join(environment, "bin", "python")
	for _, arguments := range [][]string{
		{"python3", "-m", "venv", environment},
		{python, "-m", "pip", "install", "--no-index", "--disable-pip-version-check", "."},
		{python, "-I", "-c", "import feeddb, importlib.resources as r; assert feeddb.Client and (r.files(feeddb) / 'py.typed').is_file()"},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		if err != nil && arguments[0] != python && os.Getenv("CI") == "" {
			t.Skipf("python3 cannot create a virtual environment: %s", output)
		} else if err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
	}
}

func TestPythonClient(t *testing.T) {
	toolchain.RequirePython(t)
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none", TLS: true})
	options := cluster.GetClientOptions("a")
	command := exec.CommandContext(t.Context(), "python3", "-B", "-W", "error", "-m", "unittest", "discover", "--start-directory", "tests")
	command.Env = append(os.Environ(), "PYTHONPATH=src",
		"FEEDDB_TEST_URL="+options.URLs[0], "FEEDDB_TEST_TOKEN="+options.Token, "FEEDDB_TEST_CA_FILE="+cluster.Issuer().GetAuthorityPath())
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
