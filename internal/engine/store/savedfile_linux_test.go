package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// A node opens its store only once it has the cluster's metadata, and a package may be upgraded before that.
func TestBuildIDIsOfTheRunningExecutableAfterItsFileIsReplaced(t *testing.T) {
	const expectedIDVariable = "FEEDDB_TEST_EXPECTED_BUILD_ID"
	path, err := os.Executable()
	assertion.RequireNoError(t, err)
	if expectedID := os.Getenv(expectedIDVariable); expectedID != "" {
		assertion.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte("the next version"), 0o700)))
		if actualID := getBuildID(); actualID != expectedID {
			t.Fatalf("getBuildID = %s, expected %s", actualID, expectedID)
		}
		return
	}
	copyPath := filepath.Join(t.TempDir(), "store.test")
	assertion.RequireNoError(t, exec.Command("cp", path, copyPath).Run()) // A fork while this process writes the file would cause ETXTBSY.
	child := exec.Command(copyPath, "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), expectedIDVariable+"="+getBuildID())
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the process whose file was replaced failed with %v:\n%s", err, output)
	}
}
