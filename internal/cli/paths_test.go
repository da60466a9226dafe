package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestURLIsRefusedAsALocalPath(t *testing.T) {
	configFile := t.TempDir() + "/feeddb.yaml"
	assertion.RequireNoError(t, os.WriteFile(configFile, []byte("data-dir: s3://bucket/data\n"), 0o600))
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"backup gs://bucket/monday", "restore https://host/monday --verify-only", "export videos --output s3://bucket/v",
		"import s3://bucket/v --propose-schema", "schema set videos s3://bucket/v", "write --file s3://bucket/v", "query --file s3://bucket/v",
		"init s3://bucket/t", "init t --output s3://bucket/d", "init t --data-root s3://bucket/d", "status --ca-file https://host/ca.pem",
		"local status --dir s3://bucket/d", "verify --history s3://bucket/h", "server --data-dir s3://bucket/d", "server --config " + configFile,
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "is a URL") {
			t.Errorf("feeddb %s gave the error %v; expected a refusal of the URL", commandLine, err)
		}
	}
	if entries, err := os.ReadDir("."); err != nil || len(entries) > 0 {
		t.Errorf("the working directory has %v (error %v), expected no entries", entries, err)
	}
}

func TestEveryPathFlagHasAPathPlaceholder(t *testing.T) {
	pathNamePattern := regexp.MustCompile(`(^|-)(dir|file|output|root|binary|config|ca|cert)$`)
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if placeholder, _ := pflag.UnquoteUsage(flag); pathNamePattern.MatchString(flag.Name) && !isPathPlaceholder(placeholder) {
				t.Errorf("%s --%s has the placeholder %q, expected one of %v", command.CommandPath(), flag.Name, placeholder, pathPlaceholders)
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
