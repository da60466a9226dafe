package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// The kinds of event that a command prints only if its argument show names them.
const (
	kindSteps    = "steps"
	kindPairs    = "pairs"
	kindFailover = "failover"
)

// tracePrinter describes a run of one shard, by comparing its replicas before and after each event.
type tracePrinter struct {
	world        *world
	output       strings.Builder
	startedAt    time.Duration
	shownKinds   []string
	shardMap     *shardmap.Map
	observations map[*node]observation
	origins      []stream.Origin // The streams s1, s2 and so on.
	writers      map[stream.Origin]shardmap.NodeID
}

// observation is the state of a node's replica. Its State is empty if there is none, or if the node is down.
type observation struct {
	replication.ReplicaView
	process        *process
	isLog, isStale bool
}

func newTracePrinter(w *world) *tracePrinter {
	printer := &tracePrinter{world: w, observations: map[*node]observation{}, writers: map[stream.Origin]shardmap.NodeID{}}
	printer.printChanges()
	w.trace, w.afterEvent = printer, printer.printChanges
	return printer
}

func (p *tracePrinter) beginCommand(shownKinds []string) {
	p.output.Reset()
	p.startedAt, p.shownKinds = p.world.now, shownKinds
}

func (p *tracePrinter) finishCommand() string {
	p.printChanges()
	return p.output.String()
}

func (p *tracePrinter) printEvent(kind, format string, arguments ...any) {
	if kind == "" || slices.Contains(p.shownKinds, kind) {
		fmt.Fprintf(&p.output, "%5d ms  %s\n", (p.world.now - p.startedAt).Milliseconds(), fmt.Sprintf(format, arguments...))
	}
}

// Write takes one line of world.record, and prints it if it is a transfer of entries.
func (p *tracePrinter) Write(line []byte) (int, error) {
	_, event, _ := strings.Cut(string(line), " ")
	kind, details, _ := strings.Cut(event, ":")
	switch words := strings.Fields(details); kind {
	case "backlog fetch", "log replica fetch":
		if runCount := words[3]; runCount != "0" {
			p.printEvent("", "%s fetches entries from %s", words[0], words[2])
		}
	case "download":
		p.printEvent("", "%s downloads a snapshot from %s", words[0], words[3])
	case "handoff":
		p.printEvent("", "%s hands entries to %s", words[0], words[2])
	}
	return len(line), nil
}

func (p *tracePrinter) printReply(origin *node, name string, reply storageapi.WriteReply) {
	p.printChanges()
	switch {
	case len(reply.Failures) == 0:
		p.printEvent("", "%s ACKNOWLEDGES %s", origin.ID, name)
	case reply.Failures[0].Unknown:
		p.printEvent("", "%s reports the outcome of %s as UNKNOWN", origin.ID, name)
	default:
		p.printEvent("", "%s REFUSES %s with %s", origin.ID, name, reply.Failures[0].Code)
	}
}

func observeNode(observed *node) observation {
	current := observation{process: observed.process}
	if current.process == nil {
		return current
	}
	var isFull bool
	if current.ReplicaView, isFull = current.process.machine.InspectReplica(0, shardmap.KindFull); !isFull {
		current.ReplicaView, current.isLog = current.process.machine.InspectReplica(0, shardmap.KindLog)
	}
	coverage := current.process.getCoverage()
	current.isStale = coverage.Stale.Contains(0)
	return current
}

func (o *observation) describeState() string {
	switch {
	case o.process == nil:
		return "down"
	case o.State == "serving" && o.isStale:
		return "serving, STALE"
	case o.State == "serving":
		return "serving, current"
	}
	return cmp.Or(o.State, "without a replica")
}

func (p *tracePrinter) printChanges() {
	if shardMap := p.world.controller.shardMap; shardMap != p.shardMap {
		p.shardMap = shardMap
		p.printEvent("", "shard map %d: %s", shardMap.Epoch, describeLayout(shardMap.Shards[0]))
	}
	for _, node := range p.world.nodes {
		previous, current := p.observations[node], observeNode(node)
		p.observations[node] = current
		if state := current.describeState(); state != previous.describeState() {
			p.printEvent("", "%s is %s", node.ID, state)
		}
		if current.process == previous.process && current.State != "" {
			p.printReplicaChanges(node.ID, &previous, &current)
		}
	}
}

func (p *tracePrinter) printReplicaChanges(id shardmap.NodeID, previous, current *observation) {
	if current.UsesLog != previous.UsesLog {
		p.printEvent(kindFailover, "%s %s using its log replica", id, map[bool]string{true: "starts", false: "stops"}[current.UsesLog])
	}
	for _, after := range current.Streams {
		var before replication.StreamView
		if index := slices.IndexFunc(previous.Streams, func(s replication.StreamView) bool { return s.Origin == after.Origin }); index >= 0 {
			before = previous.Streams[index]
		}
		p.printStreamChanges(id, current.isLog, before, after)
	}
	for _, after := range current.Pairs {
		var before replication.PairView
		if index := slices.IndexFunc(previous.Pairs, func(pair replication.PairView) bool { return pair.Pair == after.Pair }); index >= 0 {
			before = previous.Pairs[index]
		}
		if after.IsSynchronized && !before.IsSynchronized {
			p.printEvent(kindPairs, "%s is synchronized for %s", id, describePairs(after.Pair))
		}
		if after.IsSealed && !before.IsSealed {
			p.printEvent("", "%s seals %s", id, describePairs(after.Pair))
		}
	}
}

func (p *tracePrinter) printStreamChanges(id shardmap.NodeID, isLog bool, before, after replication.StreamView) {
	p.writers[after.Origin] = cmp.Or(p.writers[after.Origin], id)
	if after.Appended > before.Appended && !isLog {
		p.printEvent(kindSteps, "%s appends %s", id, p.describePosition(after.Origin, after.Appended))
	}
	if after.Committed > before.Committed {
		switch position, isInLog := p.describePosition(after.Origin, after.Committed), after.Floor < after.Committed; {
		case isInLog:
			p.printEvent("", "%s commits %s", id, position)
		case isLog:
			p.printEvent(kindSteps, "%s records the watermark %s", id, position)
		default:
			p.printEvent("", "%s installs the snapshot, which has %s", id, position)
		}
	}
	if after.Applied > before.Applied && !isLog {
		p.printEvent(kindSteps, "%s applies %s", id, p.describePosition(after.Origin, after.Applied))
	}
	for _, partner := range slices.Sorted(maps.Keys(after.Confirmed)) {
		// A write awaits only the first confirmation that its origin hears.
		if confirmed := after.Confirmed[partner]; confirmed > findHighestConfirmed(before) && id == p.writers[after.Origin] {
			p.printEvent(kindSteps, "%s hears that %s has committed %s", id, partner, p.describePosition(after.Origin, confirmed))
		}
	}
}

func findHighestConfirmed(view replication.StreamView) uint64 {
	return slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(view.Confirmed)))
}

func (p *tracePrinter) describePosition(origin stream.Origin, sequence uint64) string {
	if !slices.Contains(p.origins, origin) {
		p.origins = append(p.origins, origin)
	}
	return fmt.Sprintf("s%d:%d", 1+slices.Index(p.origins, origin), sequence)
}

func describePairs(pairs ...shardmap.Pair) string {
	var names []string
	for _, pair := range pairs {
		names = append(names, fmt.Sprint(pair[0].Node, "+", pair[1].Node))
	}
	return strings.Join(names, " ")
}

func describeLayout(layout shardmap.Replicas) string {
	description := fmt.Sprint("full ", layout.Full, ", log ", layout.Log[:1])
	if next := layout.Next; next != nil {
		description += fmt.Sprint(map[bool]string{false: "; copying", true: "; announced"}[next.IsAnnounced], " full ", next.Full[:1], ", log ", next.Log[:1])
	}
	var retired, former []shardmap.Pair
	for _, pair := range layout.Retired {
		retired = append(retired, pair.Pair)
	}
	for _, pair := range layout.Former {
		former = append(former, shardmap.Pair{pair.Members[0].Member, pair.Members[1].Member})
	}
	if len(retired) > 0 {
		description += "; retired " + describePairs(retired...)
	}
	if len(former) > 0 {
		description += "; former " + describePairs(former...)
		if !slices.ContainsFunc(layout.Former, func(pair shardmap.FormerPair) bool { return !pair.IsStopped }) {
			description += ", all stopped"
		}
	}
	return description
}

func (p *tracePrinter) printStatus() {
	table := tabwriter.NewWriter(&p.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "node\tkind\tstate\tcounter\tcommitted")
	for _, node := range p.world.nodes {
		current := observeNode(node)
		if current.State == "" {
			continue
		}
		var positions []string
		for _, view := range current.Streams {
			if position := p.describePosition(view.Origin, view.Committed); current.isLog && view.Floor == view.Committed && view.Floor > 0 {
				positions = append(positions, position+" (watermark)")
			} else if view.Committed > 0 {
				positions = append(positions, position)
			}
		}
		slices.Sort(positions)
		kind, counter := "full", fmt.Sprint(node.getTotal(p.world.history.entities[0]))
		if current.isLog {
			kind, counter = "log", "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.ID, kind, current.describeState(), counter, cmp.Or(strings.Join(positions, " "), "-"))
	}
	table.Flush()
}

func (p *tracePrinter) printProof(prover *node) {
	now := prover.process.getUptime()
	for _, pair := range observeNode(prover).Pairs {
		if pair.CoveredAsOf == 0 {
			fmt.Fprintf(&p.output, "%s: not covered\n", describePairs(pair.Pair))
		} else {
			fmt.Fprintf(&p.output, "%s: covered as of %.1f s ago\n", describePairs(pair.Pair), (now - pair.CoveredAsOf).Seconds())
		}
	}
	for _, lag := range prover.process.freshness.Lags(now) {
		if lag < stream.UnknownLag {
			fmt.Fprintf(&p.output, "%s is current as of %.1f s ago\n", prover.ID, lag.Seconds())
		}
	}
}
