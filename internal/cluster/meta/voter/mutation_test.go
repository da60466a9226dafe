package voter

import (
	"os/exec"
	"regexp"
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
			if t.Logf("caught by %d of 100 seeds", count); count == 0 {
				t.Errorf("the simulation found no safety violation:\n%s", output)
			}
		})
	}
}
