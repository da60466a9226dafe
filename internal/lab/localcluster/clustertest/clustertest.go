// Package clustertest starts local clusters of real processes for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

const (
	startTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// buildOnce builds into the module's ignored bin directory, where the test binaries of all packages share
// the result: 'go build' does not link again while its output is up to date.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	flags := listInstrumentationFlags()
	binary := filepath.Join(moduleDirectory, "bin", "test"+strings.Join(flags, ""), "feeddb")
	if err := os.MkdirAll(filepath.Dir(binary), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(binary + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	arguments := slices.Concat([]string{"-C", moduleDirectory, "build", "-o", binary}, flags, []string{"./cmd/feeddb"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	// 'go test' keys its cache on the directories that a test reads, so this makes a change to any server source rerun it.
	return binary, filepath.WalkDir(filepath.Join(moduleDirectory, "internal"), func(_ string, _ os.DirEntry, err error) error { return err })
})

// listInstrumentationFlags returns the -race and -tags flags of the running test, which also apply to its servers.
func listInstrumentationFlags() (flags []string) {
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "-race" || setting.Key == "-tags" {
				flags = append(flags, setting.Key+"="+setting.Value)
			}
		}
	}
	return flags
}

// BuildBinary returns the path of a feeddb executable built from the current source. With -short it skips the test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	binary, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start runs a cluster until the end of the test, by default in a temporary directory and on free ports.
// If the test fails, it logs the end of each node's log.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.AnyPorts = options.BasePort == 0
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("%s (%s):\n%s", node.ID, node.State, node.ReadLogTail())
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// StartCommand is StartProgram for feeddb.
func StartCommand(t testing.TB, arguments ...string) (command *exec.Cmd, outputPath string) {
	t.Helper()
	return StartProgram(t, BuildBinary(t), arguments...)
}

// StartProgram runs program with the given arguments, and kills it at the end of the test.
// It returns the path of the file that receives the program's output.
func StartProgram(t testing.TB, program string, arguments ...string) (command *exec.Cmd, outputPath string) {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command = exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout, command.Stderr = output, output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The test may have waited already.
		if text, _ := os.ReadFile(output.Name()); t.Failed() {
			t.Logf("%v:\n%s", arguments, text)
		}
	})
	return command, output.Name()
}

// WaitUntilNoError polls check until it returns nil, and fails the test with its last error after a timeout.
func WaitUntilNoError(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(startTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", startTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// NewClient returns a client of one region's routers that accepts degraded answers.
func NewClient(t testing.TB, cluster *localcluster.Cluster, region string) *client.Client {
	t.Helper()
	options := cluster.GetClientOptions(region)
	options.AllowDegraded = true
	connection, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return connection
}
