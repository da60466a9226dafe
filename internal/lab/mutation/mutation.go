// Package mutation builds the module with a planted bug, so that tests can show that a checker
// catches it. A bug is a source substitution applied through the go command's -overlay flag:
// production code has no switch for it, and the working tree is not modified.
package mutation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Edit replaces the only occurrence of Old in File, a path relative to the module root.
type Edit struct {
	File, Old, New string
}

// Bug is a set of edits that breaks one guarantee.
type Bug struct {
	Name  string
	Edits []Edit
}

// BuildServer compiles the feeddb command with the bug and returns the binary's path.
func (b Bug) BuildServer(t testing.TB) string {
	t.Helper()
	return b.compile(t, "./cmd/feeddb", "build")
}

// BuildTest compiles the tests of a package, such as "./internal/lab/simulation", with the bug and
// returns the test binary's path.
func (b Bug) BuildTest(t testing.TB, packagePath string) string {
	t.Helper()
	return b.compile(t, packagePath, "test", "-c", "-vet=off")
}

// WriteOverlay writes the edited files to a temporary directory, and fails t if an edit does not apply.
func (b Bug) WriteOverlay(t testing.TB) (moduleRoot, overlayPath string) {
	t.Helper()
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatalf("find the module root: %v", err)
	}
	moduleRoot = filepath.Dir(strings.TrimSpace(string(moduleFile)))
	overlayPath, err = b.writeEditedFiles(moduleRoot, t.TempDir())
	if err != nil {
		t.Fatalf("plant bug %q: %v", b.Name, err)
	}
	return moduleRoot, overlayPath
}

func (b Bug) compile(t testing.TB, packagePath string, arguments ...string) string {
	t.Helper()
	moduleRoot, overlayPath := b.WriteOverlay(t)
	binary := filepath.Join(t.TempDir(), "feeddb")
	command := exec.Command("go", append(arguments, "-ldflags=-s -w", "-overlay", overlayPath, "-o", binary, packagePath)...)
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("compile %s with bug %q: %v\n%s", packagePath, b.Name, err, output)
	}
	return binary
}

// writeEditedFiles writes the edited files and their overlay description, whose path it returns.
func (b Bug) writeEditedFiles(moduleRoot, outputDirectory string) (string, error) {
	replacements := map[string]string{}
	for index, edit := range b.Edits {
		originalPath := filepath.Join(moduleRoot, edit.File)
		source, err := os.ReadFile(cmp.Or(replacements[originalPath], originalPath))
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Old); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once", edit.File, edit.Old, count)
		}
		editedPath := filepath.Join(outputDirectory, fmt.Sprintf("edit%d.go", index))
		if err := os.WriteFile(editedPath, []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
		replacements[originalPath] = editedPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
