// Package typescript_test runs the TypeScript client's tests, and the commands of its page in the manual.
package typescript_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/feeddb/feeddb/clients/internal/toolchain"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	assertion.RequireNoError(t, err)
	return string(text)
}

func TestTypeScriptClient(t *testing.T) {
	t.Parallel()
	testdataDirectory, err := filepath.Abs("../../client/testdata")
	assertion.RequireNoError(t, err)
	toolchain.RunScript(t, toolchain.BuildTypeScript(t), "node --test dist/test/*.test.js", "FEEDDB_TESTDATA="+testdataDirectory)
}

// TestManualPage builds the package, and installs and uses it in a new project outside the checkout.
func TestManualPage(t *testing.T) {
	t.Parallel()
	toolchain.InstallTypeScript(t)
	blocks := map[string]string{}
	for _, match := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(readText(t, "../../docs/typescript.md"), -1) {
		blocks[match[1]] += match[2]
	}
	checkout, err := filepath.Abs("../..")
	assertion.RequireNoError(t, err)
	project := t.TempDir()
	assertion.RequireNoError(t, os.WriteFile(filepath.Join(project, "feed.mts"), []byte(blocks["ts"]), 0o600))
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"})
	output := toolchain.RunScript(t, project, blocks["sh"], "FEEDDB_SOURCE="+checkout, "FEEDDB_URL="+cluster.GetRouterURLs("a")[0], "npm_config_prefer_offline=true", "NO_COLOR=1")
	if blocks["text"] == "" || !strings.HasSuffix(output, "\n"+blocks["text"]) {
		t.Errorf("the commands printed:\n%s\nexpected at the end:\n%s", output, blocks["text"])
	}
}

// TestTypesHaveEveryKeyOfTheAPI compares each schema of the OpenAPI file with the interface of the same name.
func TestTypesHaveEveryKeyOfTheAPI(t *testing.T) {
	var document struct {
		Components struct {
			Schemas map[string]struct {
				Properties map[string]any
				Enum       []string
			}
		}
	}
	assertion.RequireNoError(t, yaml.Unmarshal([]byte(readText(t, "../../api/openapi.yaml")), &document))
	paths, err := filepath.Glob("src/api/*.ts")
	assertion.RequireNoError(t, err)
	interfaces := map[string]string{}
	for _, path := range paths {
		for _, match := range regexp.MustCompile(`(?s)export interface (\w+)(.*?)\n}`).FindAllStringSubmatch(readText(t, path), -1) {
			interfaces[match[1]] = match[2]
		}
	}
	// The client builds or reads these bodies itself. Backups are the command line's.
	internalSchemas := regexp.MustCompile(`^(Write|Backup|IncrementsRequest$)|Error`)
	for name, schema := range document.Components.Schemas {
		declaration := interfaces[name]
		if strings.Contains(declaration, "extends Coverage") {
			declaration += interfaces["Coverage"]
		}
		for key := range schema.Properties {
			if !internalSchemas.MatchString(name) && !slices.ContainsFunc([]string{":", "?:"}, func(suffix string) bool { return strings.Contains(declaration, "\n  "+key+suffix) }) {
				t.Errorf("the interface %s lacks the key %s", name, key)
			}
		}
	}
	for _, code := range document.Components.Schemas["Code"].Enum {
		if !strings.Contains(readText(t, "src/errors.ts"), `"`+code+`"`) {
			t.Errorf("ErrorCode lacks %s", code)
		}
	}
}
