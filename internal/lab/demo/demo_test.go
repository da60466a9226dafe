package demo_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestDemoShowsEachFaultAndRemovesItsData(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	temporaryDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "demo", "--exit", "--items=1000", "--deadline=5s")
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, pattern := range []string{
		`== 2\.[^=]*5 hits in \S+ ms: complete`,
		`== 3\.[^=]*SIGKILL[^=]*5 hits in \S+ ms: complete`,
		`== 4\.[^=]*5 hits in \S+ ms: \*\*\* DEGRADED \*\*\*[^=]*shards STALE[^=]*schema_leader_unreachable`,
		`== 5\.[^=]*equal digests[^=]*complete[^=]*The counters agree: \d+ initial \+ 1650 acknowledged`,
	} {
		if !regexp.MustCompile(pattern).Match(output) {
			t.Errorf("the output does not match %q:\n%s", pattern, output)
		}
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected nothing", entries, err)
	}
}
