// Package golang tests the modules api and client, which the pattern ./... does not match.
package golang

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func runGo(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	// Reading the directories makes 'go test' run again after a change to either module.
	for _, module := range []string{"../../api", "../../client"} {
		_, err := os.ReadDir(module)
		assertion.RequireNoError(t, err)
	}
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("go %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func TestClientModules(t *testing.T) { runGo(t, "../..", "test", "./api/...", "./client/...") }

func TestProgramThatImportsTheClientDependsOnFourModules(t *testing.T) {
	root, err := filepath.Abs("../..")
	assertion.RequireNoError(t, err)
	t.Setenv("GOWORK", "off")
	runGo(t, filepath.Join(root, "client"), "mod", "download")
	t.Setenv("GOPROXY", "off")
	t.Setenv("GOSUMDB", "off") // The modules come from the cache, where client/go.sum has verified them.
	directory := t.TempDir()
	const source = `package main; import "github.com/feeddb/feeddb/client"; func main() { client.NewOpID() }`
	assertion.RequireNoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(source), 0o600))
	runGo(t, directory, "mod", "init", "program")
	runGo(t, directory, "mod", "edit", "-replace", "github.com/feeddb/feeddb/api="+root+"/api", "-replace", "github.com/feeddb/feeddb/client="+root+"/client")
	runGo(t, directory, "mod", "tidy")
	runGo(t, directory, "vet")
	if modules := strings.Fields(runGo(t, directory, "list", "-m", "-f", "{{if not .Main}}{{.Path}}{{end}}", "all")); len(modules) != 4 {
		t.Errorf("the program depends on %q, expected api, client and two libraries", modules)
	}
}
