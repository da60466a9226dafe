package security

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestDamagedSecondAuthorityIsRefused(t *testing.T) {
	_, files := issueCredentials(t)
	content, err := os.ReadFile(files.CAFile)
	assertion.RequireNoError(t, err)
	lines := slices.Collect(strings.Lines(string(content)))
	loadWithSecond := func(second []string) error {
		assertion.RequireNoError(t, os.WriteFile(files.CAFile, []byte(string(content)+strings.Join(second, "")), 0o600))
		_, err := LoadCredentials(files, "a-1")
		return err
	}
	assertion.RequireNoError(t, loadWithSecond(append([]string{"# The new authority\n"}, lines...)))
	for index := range lines {
		if loadWithSecond(slices.Delete(slices.Clone(lines), index, index+1)) == nil {
			t.Errorf("a second authority without its line %d was accepted", index+1)
		}
	}
}

func TestErrorsOfTheTokenFileHoldNoToken(t *testing.T) {
	_, files := issueCredentials(t)
	for _, content := range []string{"feeddb_secret: admin", "admin: feeddb_secret", "admin: {feeddb_secret: 1}", "feeddb_secret"} {
		assertion.RequireNoError(t, os.WriteFile(files.TokensFile, []byte(content), 0o600))
		if _, err := LoadCredentials(files, "a-1"); err == nil || strings.Contains(err.Error(), "feeddb_secret") {
			t.Errorf("content %q: error = %v, expected one without the token", content, err)
		}
	}
}
