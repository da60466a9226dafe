package bench

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// The scenario slow-machines imitates the shared virtual machines of journal/full-size.md, whose hypervisor
// took 5% of the median machine and half of the worst, and whose round trips varied by several milliseconds.
const (
	meanLinkJitter = 750 * time.Microsecond
	maxStolenPause = 80 * time.Millisecond
)

// stealPattern describes the pauses of one node. Their lengths, and those of the gaps between them, are exponential.
type stealPattern struct {
	share     float64
	meanPause time.Duration
}

var (
	usualSteal = stealPattern{0.05, 2 * time.Millisecond}
	highSteal  = stealPattern{0.2, 8 * time.Millisecond}
	worstSteal = stealPattern{0.4, 8 * time.Millisecond}
)

// assignStealPatterns gives worstSteal to one router and one storage node in 32 of each region, and highSteal to a further tenth of the storage nodes.
func assignStealPatterns(nodes []localcluster.Node, random *workload.Random) map[string]stealPattern {
	patterns := map[string]stealPattern{}
	for _, node := range nodes {
		patterns[node.ID] = usualSteal
	}
	assign := func(candidates []localcluster.Node, count int, pattern stealPattern) []localcluster.Node {
		for ; count > 0 && len(candidates) > 0; count-- {
			index := int(random.Uint32N(uint32(len(candidates))))
			patterns[candidates[index].ID] = pattern
			candidates = slices.Delete(candidates, index, index+1)
		}
		return candidates
	}
	for _, region := range localcluster.Regions {
		listNodes := func(role shardmap.Role) []localcluster.Node {
			return slices.DeleteFunc(slices.Clone(nodes), func(node localcluster.Node) bool { return node.Region != region || !slices.Contains(node.Roles, role) })
		}
		storageNodes := listNodes(shardmap.RoleStorage)
		count := len(storageNodes)
		assign(assign(storageNodes, max(1, count/32), worstSteal), (count+5)/10, highSteal)
		assign(listNodes(shardmap.RoleRouter), 1, worstSteal)
	}
	return patterns
}

func drawExponential(random *workload.Random, mean float64) time.Duration {
	return time.Duration(-math.Log(random.Float64()) * mean)
}

// pauseRepeatedly signals the process itself, because the launcher cannot serve thousands of requests a second.
// The process is running when it returns.
func (p stealPattern) pauseRepeatedly(ctx context.Context, pid int, random workload.Random) error {
	for concurrency.Sleep(ctx, drawExponential(&random, float64(p.meanPause)*(1-p.share)/p.share)) {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(min(drawExponential(&random, float64(p.meanPause)), maxStolenPause))
		if err := syscall.Kill(pid, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return nil
}

// buildSlowMachinePhases disturbs the warm-up too, so that the measured phase starts with routers that have seen the slow nodes.
func (s *session) buildSlowMachinePhases(rate float64) []phase {
	nodes := slices.DeleteFunc(s.cluster.local.Nodes(), func(node localcluster.Node) bool { return node.State != localcluster.StateRunning })
	patterns := assignStealPatterns(nodes, new(s.newRandom()))
	disturb := func(ctx context.Context, run *phaseRun) error {
		ctx, cancel := context.WithTimeout(ctx, run.duration)
		defer cancel()
		var pausers errgroup.Group
		pausers.Go(func() error { return s.cluster.local.SetJitter(fault.AllNodes, meanLinkJitter) })
		for _, node := range nodes {
			pausers.Go(func() error { return patterns[node.ID].pauseRepeatedly(ctx, node.PID, s.newRandom()) })
		}
		return pausers.Wait()
	}
	slow := newPhase(steadyPhaseName, rate, s.Duration, checkGoodShare, checkRefusals, checkBlankFeeds, checkExtraCalls, checkExtraRequests, checkImmediateFaultWrites, checkEventualFaultWrites)
	return []phase{s.newWarmup(rate).withAction(disturb), slow.withAction(disturb), s.newHealedPhase(rate)}
}
