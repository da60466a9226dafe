package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
)

// recoverRemovedNode starts node c, which twoNodeMap lacks, on a log with one record in each segment.
func recoverRemovedNode(t *testing.T, records [][]byte, firstSegment int) *Machine {
	machine := newTestMachine("c")
	for segment := firstSegment; segment < len(records); segment++ {
		assertion.RequireNoError(t, machine.Recover(wal.Location(segment)<<32, records[segment]))
	}
	machine.Configure(twoNodeMap, 0)
	return machine
}

// readNextRuns returns the plan's entries in the first record that has any.
func readNextRuns(t *testing.T, plan *ReadPlan, records [][]byte) []Run {
	for _, record := range records[plan.From.Segment():] {
		sizeBytes, err := plan.Collect(record)
		assertion.RequireNoError(t, err)
		if sizeBytes > 0 {
			break
		}
	}
	return plan.TakeCollected()
}

func TestLogIsTruncatedWhileAHandoffWaits(t *testing.T) {
	const entryCount = 3
	removed := &replica{slot: newSlot(0, shardmap.KindLog)}
	records := [][]byte{nil, appendReplicaItem(nil, removed, replicaCreated)}
	var expectedEntries []byte
	for index := range uint64(entryCount) {
		run := Run{slot: removed.slot, origin: 7, after: index, count: 1, data: appendEntry(nil, 1, []byte{byte(index)})}
		records, expectedEntries = append(records, run.appendTo([]byte{itemRun})), append(expectedEntries, run.data...)
	}
	machine, keptSegment := recoverRemovedNode(t, records, 1), 1
	for now := TickInterval; now < time.Minute; now += TickInterval {
		machine.Tick(now)
		if now%time.Second == 0 {
			machine.logNode()
		}
		var salvages []*Salvage
		machine.Drain(now, func(actions *Actions) { salvages = actions.Salvages })
		for _, salvage := range salvages {
			_, err := salvage.Split(readNextRuns(t, &salvage.Plan, records))
			assertion.RequireNoError(t, err)
			machine.FinishSalvage(now, salvage)
		}
		if batch := machine.TakeBatch(PipelineLive); batch != nil {
			batch.Location, records = wal.Location(len(records))<<32, append(records, bytes.Clone(batch.Record))
			keptSegment = max(keptSegment, int(batch.TruncateBefore.Segment()))
			machine.Commit(now, batch)
			machine.FinishBatch(now, batch)
		}
	}
	if keptSegment < len(records)/2 {
		t.Errorf("the log starts at segment %d of %d, expected at least half to be truncated", keptSegment, len(records))
	}
	for firstSegment := 1; firstSegment <= keptSegment; firstSegment++ { // A crash may end the deletion at any segment.
		stream, plan := recoverRemovedNode(t, records, firstSegment).replicas.find(removed.slot).streams[0], new(ReadPlan)
		plan.add(stream, removed.slot, 0, entryCount)
		var entries []byte
		for range entryCount {
			for _, run := range readNextRuns(t, plan, records) {
				entries = append(entries, run.data...)
			}
		}
		if stream.replica.state != stateHandingOff || !bytes.Equal(entries, expectedEntries) {
			t.Fatalf("from segment %d the log has the entries %x, expected a handoff of %x", firstSegment, entries, expectedEntries)
		}
	}
}
