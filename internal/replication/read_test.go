package replication

import (
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestPackedRunIsAddressedToTheRequestingReplica(t *testing.T) {
	full, log := newSlot(0, shardmap.KindFull), newSlot(0, shardmap.KindLog)
	for source, target := range map[slot]slot{full: log, log: full} {
		logged := Run{slot: source, origin: 7, count: 3, data: []byte("pack"), isPacked: true}
		state := newTestMachine("a").replicas.findOrCreate(source).getStream(logged.origin)
		state.commit(0, logged.count, 1)
		var plan ReadPlan
		plan.add(state, target, 0, logged.count)
		if _, err := plan.Collect(logged.appendItem(nil, new(stream.Origin))); err != nil {
			t.Fatal(err)
		}
		if runs := plan.TakeCollected(); len(runs) != 1 || runs[0].slot != target {
			t.Errorf("slot %d returned %+v, expected one run for slot %d", source, runs, target)
		}
	}
}
