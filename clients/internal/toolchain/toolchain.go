// Package toolchain gives tests the interpreters and compilers of the Python and TypeScript clients.
// Without one, a test is skipped, or fails if the environment variable CI is set.
package toolchain

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// The clients' sources, relative to a test in a subdirectory of clients.
const (
	PythonDirectory     = "../python"
	TypeScriptDirectory = "../typescript"
)

func requireCommand(t *testing.T, requirement string, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("the test requires %s: %v\n%s", requirement, err, output)
	} else if err != nil {
		t.Fatalf("CI requires %s: %v\n%s", requirement, err, output)
	}
}

// trackSources makes 'go test' run again after a change to a file in directory.
func trackSources(t *testing.T, directory string) {
	assertion.RequireNoError(t, filepath.WalkDir(directory, func(_ string, _ fs.DirEntry, err error) error { return err }))
}

// RequirePython requires python3 at version 3.11 or later.
func RequirePython(t *testing.T) {
	t.Helper()
	requireCommand(t, "python3 at version 3.11 or later", exec.Command("python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))"))
	trackSources(t, PythonDirectory)
}

// InstallTypeScript copies the TypeScript client to a temporary directory, installs its compiler there, and returns that directory.
// In the checkout, node_modules would add Go files to the module.
func InstallTypeScript(t *testing.T) string {
	t.Helper()
	requireCommand(t, "Node.js 20 or later", exec.Command("node", "-e", "process.exit(+(parseInt(process.versions.node) < 20))"))
	directory := t.TempDir()
	trackSources(t, TypeScriptDirectory)
	assertion.RequireNoError(t, os.CopyFS(directory, os.DirFS(TypeScriptDirectory)))
	install := exec.CommandContext(t.Context(), "npm", "ci", "--prefer-offline", "--no-audit", "--no-fund")
	install.Dir = directory
	requireCommand(t, "npm and its registry", install)
	return directory
}

// BuildTypeScript is InstallTypeScript, and also compiles the client and its tests to the subdirectory dist.
func BuildTypeScript(t *testing.T) string {
	t.Helper()
	directory := InstallTypeScript(t)
	RunScript(t, directory, "npm run build")
	return directory
}

// RunScript runs a bash script with additional NAME=value pairs in its environment, and returns its standard output.
func RunScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", "-e", "-c", script)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}
