package scheduling

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// CoreShareVariable is the environment variable that overrides a node's CoreShare, as CORES/NODES.
const CoreShareVariable = "FEEDDB_CORE_SHARE"

const maxShareCount = 1 << 16

// CoreShare states that NodeCount nodes, this one included, run on CoreCount cores.
type CoreShare struct{ CoreCount, NodeCount int }

// String returns the value of CoreShareVariable.
func (s CoreShare) String() string { return fmt.Sprintf("%d/%d", s.CoreCount, s.NodeCount) }

func parseCoreShare(text string) (CoreShare, error) {
	cores, nodes, _ := strings.Cut(text, "/")
	coreCount, coreError := strconv.Atoi(cores)
	nodeCount, nodeError := strconv.Atoi(nodes)
	isOutOfRange := min(coreCount, nodeCount) < 1 || max(coreCount, nodeCount) > maxShareCount
	if coreError != nil || nodeError != nil || isOutOfRange {
		return CoreShare{}, fmt.Errorf("%s is %q; expected CORES/NODES, such as 16/2, with both from 1 to %d", CoreShareVariable, text, maxShareCount)
	}
	return CoreShare{coreCount, nodeCount}, nil
}

// FindCoreShare returns the share in the environment, or else divides the available cores among the nodes of self's machine.
func FindCoreShare(self shardmap.Node, topology []shardmap.Node) (CoreShare, error) {
	if text := os.Getenv(CoreShareVariable); text != "" {
		return parseCoreShare(text)
	}
	share := CoreShare{CoreCount: runtime.GOMAXPROCS(0), NodeCount: 1}
	if share.CoreCount < countMachineCores() {
		return share, nil // An affinity mask, a cgroup or GOMAXPROCS has already assigned cores to this node.
	}
	for _, node := range topology {
		if node.ID != self.ID && node.Region == self.Region && node.Machine == self.Machine {
			share.NodeCount++
		}
	}
	return share, nil
}

// ConfigureProcess applies the policy of node self to this process. The variable GOMAXPROCS takes precedence.
func ConfigureProcess(self shardmap.Node, topology []shardmap.Node) error {
	share, err := FindCoreShare(self, topology)
	if err != nil {
		return err
	}
	policy := ChoosePolicy(self.HasRole(shardmap.RoleRouter), share)
	if !self.HasRole(shardmap.RoleRouter) {
		// Processors beyond the cores of the affinity mask only wake each other.
		policy.ProcessorCount = min(policy.ProcessorCount, runtime.NumCPU())
	}
	// Setting an unchanged value would stop the runtime from following changes of the cgroup's limit.
	if os.Getenv("GOMAXPROCS") == "" && policy.ProcessorCount != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(policy.ProcessorCount)
	}
	policy.ApplyToProcess()
	return nil
}
