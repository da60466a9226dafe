package bench

import (
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

type actionFunc = func(context.Context, *phaseRun) error

// nodeFunc injects or removes a fault of one node.
type nodeFunc func(cluster *localcluster.Cluster, id string) error

const (
	stallDuration = 200 * time.Millisecond
	// failedRegion is the region that is lost or cut off.
	failedRegion = "c"
)

func listFaultScenarios() []scenario {
	scenarios := []scenario{
		newStallScenario("stalls", "1% of calls stall for 200 ms", 0.01, checkExtraCalls, checkCompleteShare, checkLateAnswers, checkBlankFeeds),
		newScenario("node-stalls", "each storage node pauses for 200 ms, 1% of the time", (*session).buildNodeStallPhases),
		newScenario("slow-machines", "every node loses 5% to 40% of its time in short pauses, and every link has jitter", (*session).buildSlowMachinePhases),
		newStallScenario("slow-calls", "30% of calls stall for 200 ms", 0.3, checkExtraCalls, checkLateAnswers),
		newNodeScenario("kill-node", "a storage node is killed, then restarted", (*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart),
		newNodeScenario("rebuild-node", "a storage node is killed, then restarted with an empty disk", (*localcluster.Cluster).Kill, restartWithEmptyDisk),
		newNodeScenario("pause-node", "a storage node is paused, then resumed", (*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume),
		newScenario("slow-disk", "a storage node's fsyncs take 500 ms", func(s *session, rate float64) []phase {
			phases := s.buildOutagePhases(rate, []api.NodeStatus{s.findFaultTarget()}, setSyncDelay(500*time.Millisecond), setSyncDelay(0))
			phases[1].gates = append(phases[1].gates, checkOwnWrites)
			return phases
		}),
		newOperationScenario("rolling-restart", "each storage node is restarted once it is safe to stop", (*session).restartStorageInTurn),
		newOperationScenario("add-drain", "a storage node is added, then drained", (*session).addAndDrainNode),
		newScenario("lose-region", "a region is killed, and its traffic moves to the others", (*session).buildRegionLossPhases),
		newBreakerScenario("packet-loss", "5% packet loss on every link between nodes", func(_ context.Context, s *session) error {
			return s.cluster.local.SetPacketLoss(fault.AllNodes, 0.05)
		}, checkGoodShare, checkLateAnswers, checkBlankFeeds, checkExtraCalls),
		newBreakerScenario("flapping-link", "the link between two regions flaps every 2 s", func(_ context.Context, s *session) error {
			return s.cluster.local.AddPartition(fault.Partition{From: "a", To: "b", FlapInterval: 2 * time.Second})
		}, availabilityGates...),
		newBreakerScenario("flapping-node", "a storage node's links flap every 2 s", func(_ context.Context, s *session) error {
			return s.cluster.local.AddPartition(fault.Partition{From: s.findFaultTarget().ID, FlapInterval: 2 * time.Second})
		}, checkLateAnswers, checkBlankFeeds, checkExtraCalls),
		newBreakerScenario("pause-router", "a router is paused for 500 ms", func(ctx context.Context, s *session) error {
			return s.pauseNode(ctx, s.topology.Endpoints[0].Name, 500*time.Millisecond)
		}, newRecoveryGate(time.Second), checkLateAfterOutage, checkBlankFeeds),
		newRouterRestartScenario("restart-routers", "all routers are restarted together"),
		newRouterRestartScenario("restart-few-dials", "restart-routers, with client pools that open 16 connections at a time").withMaxDialCount(16),
		newSplitScenario("split", "a region with 500 ms of skew is cut off for --duration, at 10 ops per query", splitOptions{}),
		newSplitScenario("split-crash", "split, with a crash and a second split during the merge", splitOptions{disturbsMerge: true}),
		newSplitScenario("split-live", "split, with writes running during the merge", splitOptions{writesDuringMerge: true}),
	}
	scenarios = slices.Concat(scenarios, listTierScenarios(), listProgramScenarios())
	for index := range scenarios {
		scenarios[index].injectsFaults = true
	}
	return scenarios
}

func newRouterRestartScenario(name, summary string) scenario {
	return newBreakerScenario(name, summary, func(_ context.Context, s *session) error {
		return s.forEachNode(s.cluster.listNodes(roleRouter), (*localcluster.Cluster).Restart)
	}, newRecoveryGate(2*time.Second), checkLateAfterOutage, checkBlankFeeds)
}

func (s scenario) withMaxDialCount(count int) scenario {
	buildPhases := s.buildPhases
	s.buildPhases = func(ctx context.Context, s *session, rate float64) ([]phase, error) {
		phases, err := buildPhases(ctx, s, rate)
		for index := range phases {
			phases[index].maxDialCount = count
		}
		return phases, err
	}
	return s
}

func (s *session) healFaults(context.Context, *phaseRun) error { return s.cluster.local.Heal() }

// newHealedPhase removes the faults, after which answers must be good again within 2 s.
func (s *session) newHealedPhase(rate float64) phase {
	return newPhase("after", rate, s.getReferenceDuration(), newRecoveryGate(2*time.Second)).withAction(s.healFaults)
}

func newStallScenario(name, summary string, probability float64, gates ...gateFunc) scenario {
	return newScenario(name, summary, func(s *session, rate float64) []phase {
		stalled := newPhase("stalled", rate, s.Duration, gates...).withAction(func(context.Context, *phaseRun) error {
			return s.cluster.local.SetStall(fault.AllNodes, fault.Stall{Probability: probability, Duration: stallDuration})
		})
		return []phase{s.newWarmup(rate), stalled, s.newHealedPhase(rate)}
	})
}

func (s *session) pauseNode(ctx context.Context, id string, duration time.Duration) error {
	if err := s.cluster.local.Pause(id); err != nil {
		return err
	}
	concurrency.Sleep(ctx, duration)
	if endpoint := slices.IndexFunc(s.topology.Endpoints, func(e Endpoint) bool { return e.Name == id }); endpoint >= 0 {
		s.cluster.routers[endpoint].resumedAt.Store(new(time.Now()))
	}
	return s.cluster.local.Resume(id)
}

func (s *session) buildNodeStallPhases(rate float64) []phase {
	stalled := newPhase("stalled", rate, s.Duration, checkExtraCalls, checkCompleteShare, checkLateAnswers, checkBlankFeeds)
	stalled.action = func(ctx context.Context, _ *phaseRun) error {
		ctx, cancel := context.WithTimeout(ctx, s.Duration)
		defer cancel()
		return s.forEachNode(s.cluster.listNodes(roleStorage), func(_ *localcluster.Cluster, id string) (err error) {
			for random := s.newRandom(); err == nil && concurrency.Sleep(ctx, drawExponential(&random, 99*float64(stallDuration))); {
				err = s.pauseNode(ctx, id, stallDuration)
			}
			return err
		})
	}
	return []phase{s.newWarmup(rate), stalled, s.newHealedPhase(rate)}
}

func (s *session) forEachNode(nodes []api.NodeStatus, change nodeFunc) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return change(s.cluster.local, node.ID) })
	}
	return group.Wait()
}

func (s *session) findFaultTarget() api.NodeStatus { return s.cluster.listNodes(roleStorage)[0] }

func restartWithEmptyDisk(cluster *localcluster.Cluster, id string) error {
	node, _ := cluster.FindNode(id)
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	return cluster.Restart(id)
}

func setSyncDelay(delay time.Duration) nodeFunc {
	return func(cluster *localcluster.Cluster, id string) error {
		return cluster.SetDisk(id, fault.Disk{SyncDelay: delay})
	}
}

// waitUntilReady records when every shard is current in every region.
func (s *session) waitUntilReady(ctx context.Context, run *phaseRun) error {
	ctx, cancel := context.WithTimeout(ctx, 3*offlineTimeout) // Rebuilding a dense node takes minutes.
	defer cancel()
	defer run.recordElapsed("ready_seconds")
	return s.cluster.local.WaitUntilReady(ctx)
}

// buildOutagePhases returns a warm-up, the outage of nodes, and their return, which must cause no second dip.
func (s *session) buildOutagePhases(rate float64, nodes []api.NodeStatus, inject, remove nodeFunc) []phase {
	outage := newPhase("outage", rate, s.Duration, newRecoveryGate(time.Second), checkLateAnswers, checkBlankFeeds, checkWriteRecovery)
	outage.action = func(context.Context, *phaseRun) error { return s.forEachNode(nodes, inject) }
	restored := newPhase("return", rate, 0, checkGoodShare, checkLateAnswers, checkBlankFeeds, checkWriteRecovery)
	if len(nodes) == 1 {
		outage.gates, restored.gates = append(outage.gates, checkEventualFaultWrites), append(restored.gates, checkEventualFaultWrites)
	}
	restored.action = func(ctx context.Context, run *phaseRun) error {
		if err := s.forEachNode(nodes, remove); err != nil {
			return err
		}
		defer concurrency.Sleep(ctx, s.getReferenceDuration())
		return s.waitUntilReady(ctx, run)
	}
	return []phase{s.newWarmup(rate), outage, restored}
}

func newNodeScenario(name, summary string, inject, remove nodeFunc) scenario {
	return scenario{name: name, summary: summary, buildPhases: func(ctx context.Context, s *session, rate float64) ([]phase, error) {
		target := s.findFaultTarget()
		phases := s.buildOutagePhases(rate, []api.NodeStatus{target}, inject, remove)
		if s.topology.Endpoints[0].NearestRoundTrip < workload.Deadline {
			return phases, nil
		}
		// No other region can answer in time, so the target's region names its shards, unless the top tier proves them.
		shards, err := s.cluster.listShards(ctx, target.ID)
		outage := &phases[1]
		outage.failedShards, outage.gates[0] = map[string][]int{target.Region: shards}, checkMissingShards
		outage.gates = append(outage.gates, checkCompleteFeeds)
		phases[2].gates = phases[2].gates[1:]
		return phases, err
	}}
}

func (s *session) buildRegionLossPhases(rate float64) []phase {
	nodes := slices.DeleteFunc(slices.Clone(s.cluster.nodes), func(node api.NodeStatus) bool { return node.Region != failedRegion })
	phases := s.buildOutagePhases(rate, nodes, (*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart)
	// A lost region cannot be told from one that is cut off and still writes, so every shard is stale.
	phases[1].gates[0], phases[2].gates[0] = checkCompleteShare, checkCompleteShare
	return phases
}

// newBreakerScenario injects a fault, and records the routers' breaker states over time.
func newBreakerScenario(name, summary string, inject func(context.Context, *session) error, gates ...gateFunc) scenario {
	return newScenario(name, summary, func(s *session, rate float64) []phase {
		disturbed := newPhase("fault", rate, s.Duration, gates...).withAction(func(ctx context.Context, run *phaseRun) error {
			var injection errgroup.Group
			injection.Go(func() error { return inject(ctx, s) })
			run.series = s.cluster.sampleBreakerStates(ctx, run.start, s.Duration)
			return injection.Wait()
		})
		return []phase{s.newWarmup(rate), disturbed, s.newHealedPhase(rate)}
	})
}
