package replication

import (
	"testing"

	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestNodeIsUnsynchronizedWhileItDropsAStoreWithoutALog(t *testing.T) {
	machine := newTestMachine("a")
	machine.RecoverApplied(0, stream.Vector{{Origin: 7, Sequence: 3}})
	machine.Configure(twoNodeMap, 0)
	if !machine.replicas.all[0].isRemoved() {
		t.Fatal("the replica keeps data that no log record describes")
	}
	if !machine.Progress().Unsynchronized {
		t.Error("Progress().Unsynchronized is false, expected true")
	}
	if machine.actions.Freshness.CheckServing() == nil {
		t.Error("CheckServing() returned nil, expected an error")
	}
}
