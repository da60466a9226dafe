package simulation

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// TestTraces runs the scripts in testdata/traces, of which 00_introduction.txt describes the commands. -rewrite replaces their expected output.
// Every checker of the simulation is active, and each script ends with a heal, after which the replicas must agree.
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata/traces", func(t *testing.T, path string) {
		_, err := runWorld(1, nil, func(w *world) {
			script := startTraceScript(w)
			datadriven.RunTest(t, path, script.runCommand)
			w.healAndConverge()
		})
		assertion.RequireNoError(t, err)
	})
}

// steadySource makes every random duration a quarter of its maximum, so that one more message does not shift the rest of a trace.
// Only the low bits of its values change, which keeps ids distinct.
type steadySource struct{ drawCount uint64 }

func (s *steadySource) Uint64() uint64 {
	s.drawCount++
	return 1<<62 | 1<<51 | s.drawCount<<1
}

// traceScript executes the commands of one file.
type traceScript struct {
	world   *world
	printer *tracePrinter
	ops     map[string]*op
}

func startTraceScript(w *world) *traceScript {
	w.random = rand.New(&steadySource{})
	w.startOneShard(time.Hour)
	const ab, ac, bc = 5 * time.Millisecond, 20 * time.Millisecond, 15 * time.Millisecond
	w.network.latencies = [regionCount][regionCount]time.Duration{{0, ab, ac}, {ab, 0, bc}, {ac, bc, 0}}
	w.runUntil(settlingTime)
	return &traceScript{world: w, printer: newTracePrinter(w), ops: map[string]*op{}}
}

func (s *traceScript) runCommand(t *testing.T, data *datadriven.TestData) string {
	var arguments, shownKinds []string
	for _, argument := range data.CmdArgs {
		if argument.Key == "show" {
			shownKinds = argument.Vals
		} else {
			arguments = append(arguments, argument.Key)
		}
	}
	s.printer.beginCommand(shownKinds)
	switch w := s.world; data.Cmd {
	case "write":
		amount, err := strconv.ParseInt(arguments[2], 10, 64)
		assertion.RequireNoError(t, err)
		s.sendIncrement(w.findNode(shardmap.NodeID(arguments[0])), arguments[1], amount)
	case "run":
		duration, err := time.ParseDuration(arguments[0])
		assertion.RequireNoError(t, err)
		w.runUntil(w.now + duration)
	case "status":
		s.printer.printStatus()
	case "proof":
		s.printer.printProof(w.findNode(shardmap.NodeID(arguments[0])))
	case "advance-map":
		s.advanceMap()
	case "heal":
		w.network.blockCounts = [maxEndpoints][maxEndpoints]int{}
	default:
		var nodes []*node
		for _, id := range arguments {
			nodes = append(nodes, w.findNode(shardmap.NodeID(id)))
		}
		if !s.runNodeCommand(data.Cmd, nodes) {
			data.Fatalf(t, "unknown command %q", data.Cmd)
		}
	}
	return s.printer.finishCommand()
}

// runNodeCommand returns false if there is no such command.
func (s *traceScript) runNodeCommand(command string, nodes []*node) bool {
	isListed := func(candidate endpoint) bool {
		return slices.ContainsFunc(nodes, func(listed *node) bool { return listed.endpoint == candidate })
	}
	switch w := s.world; command {
	case "isolate":
		w.block(time.Hour, func(from, to endpoint) bool { return isListed(from) != isListed(to) })
	case "cut":
		w.block(time.Hour, func(from, to endpoint) bool { return isListed(from) && isListed(to) })
	case "declare-dead":
		next := *w.controller.shardMap
		next.Epoch, next.Nodes = next.Epoch+1, slices.Clone(next.Nodes)
		next.Nodes[nodes[0].index].IsDead = true
		w.commitMap(&next)
	case "move":
		w.beginMove(nodes[0], nodes[1])
	case "crash":
		w.stopNode(nodes[0], true, time.Hour)
	case "start":
		nodes[0].start()
	case "save-disk":
		nodes[0].backup = nodes[0].disk.clone()
	case "restore-disk":
		w.hasReactivatedPair = w.hasReactivatedPair || w.canReactivatePair(nodes[0])
		nodes[0].disk = nodes[0].backup
	case "erase-disk":
		nodes[0].disk, nodes[0].erasedAt = newDisk(nodes[0]), w.now
	default:
		return false
	}
	return true
}

// sendIncrement returns once origin has replied. A name that was used before is sent again, with the same op_id.
func (s *traceScript) sendIncrement(origin *node, name string, amount int64) {
	w, p, isFinished := s.world, origin.process, false
	if s.ops[name] == nil {
		s.ops[name] = w.createOp(w.history.entities[0], 0)
		s.ops[name].kind, s.ops[name].amount = opIncrement, amount
	}
	request := storageapi.WriteRequest{TimeLeft: writeTimeout, Ops: [][]byte{s.ops[name].encode(p.disk.metadata.catalogVersion)}}
	printReply := func(reply storageapi.WriteReply) {
		s.printer.printReply(origin, name, reply)
		isFinished = true
	}
	p.run(func() {
		p.submitRequest(&request, &attempt{ops: []*op{s.ops[name]}, replyToRouter: printReply}, w.now, 0)
	})
	for s.printer.printChanges(); !isFinished; {
		w.runUntil(w.events[0].at)
	}
}

// advanceMap runs until the controller has changed the shard map once, or for 10 s.
func (s *traceScript) advanceMap() {
	w := s.world
	for previous, deadline := w.controller.shardMap, w.now+10*time.Second; w.now < deadline; w.runUntil(w.now + controllerInterval) {
		if w.advanceMap(); w.controller.shardMap != previous {
			return
		}
	}
	s.printer.printEvent("", "the shard map cannot advance")
}
