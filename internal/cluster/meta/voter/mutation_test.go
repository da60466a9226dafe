package voter

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/mutation"
)

var plantedBugs = []mutation.Bug{
	mutation.VoteFromOldDisk,
	mutation.NewBug("recover from a majority", "cluster/meta/voter/recovery.go", "if len(v.listAwaitedVoters()) > 0 {", "if len(v.listAwaitedVoters()) > 1 {"),
}

func TestSimulationCatchesPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the package once per bug")
	}
	violation := regexp.MustCompile(`seed \d+, tick \d+: (fork|lost value|two leaders)`)
	for _, bug := range plantedBugs {
		t.Run(bug.Name, func(t *testing.T) {
			binary := bug.BuildTest(t, "./internal/cluster/meta/voter")
			output, _ := exec.Command(binary, "-test.run=^TestSimulation$", "-seeds=100").CombinedOutput()
			count := len(violation.FindAll(output, -1))
			t.Logf("caught by %d of 100 seeds", count)
			if count == 0 {
				t.Errorf("the simulation found no safety violation:\n%s", output)
			}
		})
	}
}

func TestScriptsCatchPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the package once per bug")
	}
	for violation, bug := range map[string]mutation.Bug{
		"lost value":  mutation.NewBug("recover without a new term", "cluster/meta/voter/quorumrecovery.go", ", state.baseTerm + 1}", "}"),
		"two leaders": mutation.NewBug("grant a pre-vote from an older term", "cluster/meta/voter/member.go", "m.raiseTerm(message.GetTerm() - 1)", ""),
	} {
		t.Run(bug.Name, func(t *testing.T) {
			output, _ := exec.Command(bug.BuildTest(t, "./internal/cluster/meta/voter"), "-test.run=^TestForgotten").CombinedOutput()
			if !strings.Contains(string(output), violation) {
				t.Errorf("expected the violation %q, got:\n%s", violation, output)
			}
		})
	}
}
