package cli_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

var rewriteTranscripts = flag.Bool("rewrite", false, "replace the expected output in the transcripts")

var (
	consoleBlockPattern = regexp.MustCompile("(?s)```console\n.*?```")
	promptPattern       = regexp.MustCompile(`(?m)^\$ `)
	// variablePattern matches the output that differs between runs: times, process ids, cursors and the scores of decayed counters.
	variablePattern = regexp.MustCompile(`\d+\.\d m?s\b|pid \d+|--cursor \S{40,}|\b\d{6}\.\d{3}\b`)
	// readCommandPattern matches the commands that are repeated until the cluster has reached the expected state.
	readCommandPattern = regexp.MustCompile(`feeddb (query|status|export)|/v1/query`)
)

// shellPrelude gives reads a deadline that a busy machine can meet.
const shellPrelude = `feeddb() { case $1 in query | get) command feeddb "$@" --deadline 10s ;; *) command feeddb "$@" ;; esac; }` + "\n"

// TestTranscripts runs the commands in the console blocks of each file on a new cluster, and compares their output.
func TestTranscripts(t *testing.T) {
	for path, options := range map[string]localcluster.Options{
		"../../docs/tutorial.md": {},
		"../../docs/recipes.md":  {NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"},
		"../../docs/for-you.md":  {NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"},
		"../../docs/search.md":   {NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"},
		"testdata/commands.md":   {NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"},
	} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			shell := transcriptShell{t: t, directory: t.TempDir()}
			options.Directory = filepath.Join(shell.directory, "cluster")
			routerURL := clustertest.Start(t, options).GetRouterURLs("a")[0]
			shell.environment = []string{"XDG_STATE_HOME=" + shell.directory, "FEEDDB_URL=" + routerURL, "PATH=" + filepath.Dir(clustertest.BuildBinary(t)) + ":" + os.Getenv("PATH")}
			if actual := consoleBlockPattern.ReplaceAllStringFunc(string(text), shell.runBlock); *rewriteTranscripts {
				if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

type transcriptShell struct {
	t           *testing.T
	directory   string
	environment []string
}

// runBlock returns the block with the actual output of its commands.
func (s transcriptShell) runBlock(block string) string {
	steps := promptPattern.Split(strings.TrimSuffix(block, "```"), -1)
	for index := 1; index < len(steps); index++ {
		terminator := "\n"
		if strings.Contains(steps[index], "<<'END'") {
			terminator = "\nEND\n"
		}
		command, expected, _ := strings.Cut(steps[index], terminator)
		steps[index] = command + terminator + s.runCommand(command+terminator, expected)
	}
	return strings.Join(steps, "$ ") + "```"
}

func (s transcriptShell) runCommand(command, expected string) string {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		process := exec.CommandContext(s.t.Context(), "bash", "-c", shellPrelude+command)
		process.Dir, process.Env = s.directory, s.environment
		output, err := process.CombinedOutput()
		if *rewriteTranscripts || variablePattern.ReplaceAllString(string(output), "") == variablePattern.ReplaceAllString(expected, "") {
			return string(output)
		}
		if !readCommandPattern.MatchString(command) || time.Now().After(deadline) {
			s.t.Fatalf("$ %sprinted (error %v):\n%sexpected:\n%s", command, err, output, expected)
		}
	}
}
