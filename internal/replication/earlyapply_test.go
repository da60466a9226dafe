package replication

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// appendChanges appends one entry of each kind to the stream of a serving replica, and applies early what it can.
func appendChanges(kinds ...operation.Kind) (*Machine, *streamState) {
	machine, stream := createRelayingMachine()
	local := stream.replica
	local.state, local.isActive, local.isLogged, local.links[0].canAcknowledge = stateServing, true, true, true
	for _, kind := range kinds {
		op := operation.Op{ID: []byte("v1"), Changes: []operation.Change{{Kind: kind}}}
		run := Run{slot: stream.slot, origin: stream.origin, after: stream.appended, count: 1, data: appendEntry(nil, 1, op.AppendTo(nil))}
		machine.pipelines.appendRun(machine.now, stream, &run, PipelineLive)
	}
	machine.requestEarlyApply([]probeTarget{{stream, stream.appended}})
	machine.finishEarlyRuns(machine.TakeBatch(PipelineMaintenance))
	return machine, stream
}

func TestEarlyApplyStopsBeforeACounterSet(t *testing.T) {
	_, stream := appendChanges(operation.KindIncrement, operation.KindSetCounter, operation.KindIncrement)
	if stream.early.applied != 1 {
		t.Errorf("early = %+v, expected 1 applied entry", stream.early)
	}
}

func TestCounterSetIsRefusedWhileTheStoreIsAheadOfTheLog(t *testing.T) {
	machine, stream := appendChanges(operation.KindIncrement)
	for _, expected := range []api.Code{api.CodeOverloaded, ""} {
		if actual := machine.checkOp(stream.replica, &Op{SetsCounter: true}, ""); actual != expected {
			t.Errorf("committed = %d: code = %q, expected %q", stream.committed, actual, expected)
		}
		stream.commit(0, 1, 0)
	}
}
