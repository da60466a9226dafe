package bench

import (
	"io"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker/checkertest"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// writeCensus counts the ops that a system receives, by class.
type writeCensus struct {
	mutex                   sync.Mutex
	opCounts                [workload.VisibilityCount]float64
	withoutID, notReactions int // notReactions counts the immediate requests that are not one hide or follow.
}

func (c *writeCensus) observeWrite(ops []workload.Op, visibility workload.Visibility) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.opCounts[visibility] += float64(len(ops))
	if slices.ContainsFunc(ops, func(op workload.Op) bool { return !op.HasID() }) {
		c.withoutID++
	}
	isReaction := len(ops) == 1 && (ops[0].Kind == workload.OpAddHidden || ops[0].Kind == workload.OpFollow)
	if visibility == workload.Immediate && !isReaction {
		c.notReactions++
	}
}

func TestStandardWorkloadHasTwoClassesOfWrite(t *testing.T) {
	var census writeCensus
	system := &modelSystem{observeWrite: census.observeWrite}
	system.writeDelays[workload.Eventual] = 140 * time.Millisecond
	report, failedGates := runInVirtualTime(t, system, io.Discard)
	singleCount, expectedCount := census.opCounts[workload.Immediate], 8*testRate*workload.OpsPerQuery*workload.SingleOpShare
	if len(failedGates) > 0 || census.withoutID > 0 || census.notReactions > 0 {
		t.Errorf("failed gates are %v; %d requests lack an op id, and %d immediate ones are not one hide or follow", failedGates, census.withoutID, census.notReactions)
	}
	if readBack := float64(report.Headline.Writes.ReadBack); math.Abs(singleCount-expectedCount) > 4*math.Sqrt(expectedCount) || readBack < singleCount-2 {
		t.Errorf("%v ops were sent alone and %v read back, expected about %v of each", singleCount, readBack, expectedCount)
	}
}

func TestImmediateWritesScenarioKeepsTheShortLimit(t *testing.T) {
	var census writeCensus
	system := &modelSystem{observeWrite: census.observeWrite}
	system.writeDelays[workload.Immediate] = 20 * time.Millisecond
	_, failedGates := runInVirtualTime(t, system, io.Discard, "immediate-writes")
	if !slices.Equal(failedGates, []string{"immediate_writes"}) || census.opCounts[workload.Eventual] > 0 {
		t.Errorf("failed gates are %v with %v eventual ops, expected only immediate_writes and none", failedGates, census.opCounts[workload.Eventual])
	}
}

func TestDelayedReactionFailsOwnWrites(t *testing.T) {
	for _, kind := range []workload.OpKind{workload.OpAddHidden, workload.OpFollow} {
		_, failedGates := runInVirtualTime(t, &modelSystem{writeOps: func(model *checkertest.Model, ops []workload.Op) error {
			if len(ops) == 1 && ops[0].Kind == kind {
				time.AfterFunc(50*time.Millisecond, func() { model.ApplyOps(ops) })
			} else {
				model.ApplyOps(ops)
			}
			return nil
		}}, io.Discard)
		if !slices.Equal(failedGates, []string{"own_writes"}) {
			t.Errorf("ops of kind %d apply 50 ms late: failed gates are %v, expected only own_writes", kind, failedGates)
		}
	}
}
