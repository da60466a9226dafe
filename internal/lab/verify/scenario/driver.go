// Package scenario injects sequences of faults into a local cluster, and records with each step which promises
// apply. No sequence exceeds what the promises tolerate: at most one disk loses data, and at most one clock is far
// off, before the cluster has recovered.
package scenario

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const (
	clockSkew       = 500 * time.Millisecond
	healthyDuration = 3 * time.Second
)

// Options configures Run.
type Options struct {
	Cluster    *localcluster.Cluster
	Connection *traffic.Connection
	Clients    *traffic.Clients
	Recorder   *history.Recorder
	// Names selects scenarios. The default is all.
	Names []string
	// Duration is the time after which no further scenario starts. With 0, each runs once.
	Duration time.Duration
	// ReportStep receives a description of each step.
	ReportStep func(elapsed time.Duration, description string)
}

// driver runs the steps of scenarios. After the first error, every step does nothing.
type driver struct {
	Options
	ctx    context.Context
	random *rand.Rand
	name   string // Of the running scenario.
	err    error
	// members is the cluster's membership at the start of the scenario.
	members api.NodeList
	// mayExit holds the nodes that the scenario killed or whose disk it made fail.
	mayExit     map[string]bool
	expectation history.Expectation
}

// ListNames returns the names of all scenarios, sorted.
func ListNames() []string { return slices.Sorted(maps.Keys(scenarios)) }

// ValidateNames returns an error for a name that no scenario has.
func ValidateNames(names []string) error {
	for _, name := range names {
		if scenarios[name] == nil {
			return fmt.Errorf("scenario %q does not exist; expected one of %s", name, strings.Join(ListNames(), ", "))
		}
	}
	return nil
}

// Run runs scenarios in a random order, and lets the cluster recover after each.
// An error means that a node exited by itself, the cluster did not recover, or a fault could not be injected.
func Run(ctx context.Context, options Options) error {
	d := &driver{Options: options, ctx: ctx, random: rand.New(rand.NewPCG(options.Clients.Seed, 0)), mayExit: map[string]bool{}}
	names := slices.Clone(options.Names)
	if len(names) == 0 {
		names = ListNames()
	}
	hasStep := func(index int) bool { return d.Recorder.Now() < d.Duration || d.Duration == 0 && index < len(names) }
	for index := 0; d.err == nil && hasStep(index); index++ {
		if index%len(names) == 0 {
			d.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		}
		d.name = names[index%len(names)]
		d.skewClocks()
		d.sleep(healthyDuration)
		d.waitForMembers("a schema leader", func() bool { return d.members.Leader != "" })
		if d.err == nil {
			scenarios[d.name](d)
		}
		d.recoverCluster()
	}
	return d.err
}

// attempt runs action unless an earlier step failed.
func (d *driver) attempt(action func() error) {
	if d.err != nil {
		return
	}
	if err := action(); err != nil {
		d.err = fmt.Errorf("scenario %s: %w", d.name, err)
	}
}

// applyStep runs change, and records that expectation holds from then until the next step.
func (d *driver) applyStep(description string, expectation history.Expectation, change func() error) {
	d.attempt(func() error {
		start, condition := d.Recorder.Now(), &history.Condition{Description: d.name + ": " + description, Expectation: expectation}
		d.ReportStep(start, condition.Description)
		d.expectation = expectation
		err := change()
		d.Recorder.Record(history.Event{Start: start, End: d.Recorder.Now(), Condition: condition})
		return err
	})
}

func (d *driver) sleep(duration time.Duration) {
	d.attempt(func() error {
		concurrency.Sleep(d.ctx, duration)
		return d.ctx.Err()
	})
}

// sleepBetween waits for a random time in the given range of seconds.
func (d *driver) sleepBetween(minSeconds, maxSeconds float64) {
	d.sleep(time.Duration((minSeconds + d.random.Float64()*(maxSeconds-minSeconds)) * float64(time.Second)))
}

// sleepPastStalenessBound keeps a fault in force until a replica that it cuts off is over 5 s behind.
func (d *driver) sleepPastStalenessBound() { d.sleepBetween(7, 10) }

// skewClocks puts the clocks of one region 500 ms ahead of or behind the others, which is normal operation.
func (d *driver) skewClocks() {
	region, offset := d.shuffleRegions()[0], traffic.PickElement(d.random, []time.Duration{clockSkew, clockSkew, -clockSkew})
	d.setClock(region, offset, expectHealthy())
}

// setClock gives target the only clock offset of the cluster.
func (d *driver) setClock(target string, offset time.Duration, expectation history.Expectation) {
	d.applyStep(fmt.Sprintf("offset the clock of %s by %s", target, offset), expectation, func() error {
		return d.Cluster.SetFaults(func(state *fault.State) { state.ClockOffsets = map[string]time.Duration{target: offset} })
	})
}

// waitForMembers refreshes d.members until isReached returns true.
func (d *driver) waitForMembers(description string, isReached func() bool) {
	d.attempt(func() error {
		return traffic.PollUntilSuccess(d.ctx, d.Clients.RecoveryTimeout, func() error {
			var members api.NodeList
			if err := d.Connection.Call(d.ctx, http.MethodGet, "/v1/nodes", &members); err != nil {
				return err
			}
			d.members = members
			if !isReached() {
				return fmt.Errorf("expected %s within %s; the members are %+v", description, d.Clients.RecoveryTimeout, members)
			}
			return nil
		})
	})
}

// recoverCluster removes every fault except clock offsets, and waits until every node has caught up and may vote.
func (d *driver) recoverCluster() {
	isConvergenceMeasured := d.random.IntN(2) == 0
	d.applyStep("remove all faults", history.Expectation{Answering: d.expectation.Answering}, d.removeFaults)
	if isConvergenceMeasured && d.err == nil {
		d.Clients.RecordConvergence(d.ctx)
	}
	d.waitUntilReady()
	d.waitForMembers("no fenced voter", func() bool {
		return !slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return len(member.AwaitedVoters) > 0 })
	})
}

func (d *driver) waitUntilReady() {
	d.attempt(func() error {
		ctx, cancel := context.WithTimeout(d.ctx, d.Clients.RecoveryTimeout)
		defer cancel()
		return d.Cluster.WaitUntilReady(ctx)
	})
}

func (d *driver) removeFaults() error {
	if err := d.Cluster.Heal(); err != nil {
		return err
	}
	if err := d.findUnexpectedExit(); err != nil {
		return err
	}
	defer clear(d.mayExit)
	return applyToNodes(slices.Collect(maps.Keys(d.mayExit)), d.Cluster.Restart)
}

func (d *driver) findUnexpectedExit() error {
	for _, node := range d.Cluster.Nodes() {
		isMember := slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return member.ID == node.ID && member.State != api.NodeUnlisted })
		if isMember && node.State == localcluster.StateExited && !d.mayExit[node.ID] {
			return fmt.Errorf("node %s exited by itself; the end of %s:\n%s", node.ID, node.LogFile, node.ReadLogTail())
		}
	}
	return nil
}
