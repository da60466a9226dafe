package replication

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The protocol's behaviour is tested in package simulation. These tests cover its decoders, and cases that few seeds reach.

var twoNodeMap = &shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"a", "b"}}}}

// twoNodes connects two machines with no delay, and keeps what node a sends and logs.
type twoNodes struct {
	machines          [2]*Machine
	now               time.Duration
	messages, records [][]byte
	downloads         []*Snapshot // Requested by either node. A test finishes them.
}

func newTestMachine(id shardmap.NodeID) *Machine {
	return New(Options{Self: id, RetryWindow: time.Hour, Random: func() uint64 { return uint64(id[0]) << 1 }, WallClock: func() time.Time { return time.Unix(2e9, 0) }})
}

func startTwoNodes(t testing.TB) *twoNodes {
	nodes := &twoNodes{machines: [2]*Machine{newTestMachine("a"), newTestMachine("b")}}
	for _, machine := range nodes.machines {
		machine.Configure(twoNodeMap, 0)
	}
	nodes.runTicks(8)
	write := &Write{Ops: []Op{{Payload: []byte("first")}, {Payload: []byte("second")}}, SentAt: nodes.now, TimeLeft: time.Second}
	nodes.machines[0].Submit(nodes.now, write)
	nodes.runTicks(3)
	if nodes.machines[1].Status().AppliedEntries != 2 {
		t.Fatalf("the write was not replicated: %+v", write.Reply)
	}
	return nodes
}

func (n *twoNodes) runTicks(count int) {
	for range count {
		n.now += TickInterval
		for index, machine := range n.machines {
			machine.Tick(n.now)
			for pipeline := range pipelineCount {
				if batch := machine.TakeBatch(pipeline); batch != nil {
					n.records = append(n.records, bytes.Clone(batch.Record))
					machine.Commit(n.now, batch)
					machine.FinishBatch(n.now, batch)
				}
			}
			var handoffs []*Handoff
			machine.Drain(n.now, func(actions *Actions) {
				handoffs = actions.Handoffs
				n.downloads = append(n.downloads, actions.Downloads...)
				for _, message := range actions.Messages {
					if n.machines[1-index].Receive(n.now, machine.options.Self, message.Body) == nil && index == 0 {
						n.messages = append(n.messages, bytes.Clone(message.Body))
					}
				}
			})
			for _, handoff := range handoffs { // The other machine answers for every full replica.
				reply, _ := n.machines[1-index].ReceiveHandoff(machine.options.Self, handoff.Encode(nil))
				machine.FinishHandoff(n.now, handoff, reply)
			}
		}
	}
}

func TestNodeRejoinsWhileItsPeerMissesTheMapInBetween(t *testing.T) {
	nodes := startTwoNodes(t)
	nodes.runTicks(200)
	nodes.machines[0].Configure(&shardmap.Map{Epoch: 2, Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"c", "b"}, Epoch: 2}}}, 0)
	nodes.runTicks(2)
	rejoined := shardmap.Replicas{Full: []shardmap.NodeID{"a", "b"}, Epoch: 3, Joins: []shardmap.Join{{Member: shardmap.Member{Node: "a"}, Epoch: 3}}}
	for _, machine := range nodes.machines {
		machine.Configure(&shardmap.Map{Epoch: 3, Shards: []shardmap.Replicas{rejoined}}, 0)
	}
	for range 10 {
		if nodes.machines[0].replicas.all[0].isRemoved() {
			nodes.runTicks(1)
		}
	}
	if !nodes.machines[0].Progress().Unsynchronized {
		t.Error("node a reports Unsynchronized = false with only the data of its earlier membership")
	}
	// Nothing serves fetches here, so only node b, which lacks no entry, can synchronize.
	nodes.runTicks(15)
	if nodes.machines[1].replicas.all[0].links[0].synchronizedAsOf == 0 {
		t.Error("node b ignores the messages of node a")
	}
}

func FuzzReceive(f *testing.F) {
	for _, body := range startTwoNodes(f).messages {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		nodes := startTwoNodes(t)
		receiver := nodes.machines[1]
		receiver.sessions.peers[0].receivedSequence = 0
		err := receiver.Receive(nodes.now, "a", body)
		nodes.runTicks(3)
		if err != nil && receiver.Status().AppliedEntries != 2 {
			t.Errorf("a message that failed with %v was applied", err)
		}
	})
}

func FuzzReceiveHandoff(f *testing.F) {
	f.Add(AppendRuns([]byte{wireVersion, 1, 0, 0, 0}, []Run{{count: 1, data: appendEntry(nil, 1, []byte("payload"))}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		nodes := startTwoNodes(t)
		_, err := nodes.machines[1].ReceiveHandoff("c", body)
		nodes.runTicks(3)
		if err != nil && nodes.machines[1].Status().AppliedEntries != 2 {
			t.Errorf("a handoff that failed with %v was applied", err)
		}
	})
}

func FuzzDecodeHandoffReply(f *testing.F) {
	f.Add((&handoffReply{committed: stream.Vector{{Origin: 1, Sequence: 2}}, rejectBefore: 3, refusals: stream.Vector{{Origin: 4, Sequence: refusalGap}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if reply, err := decodeHandoffReply(data); err == nil {
			if decoded, err := decodeHandoffReply(reply.encode()); err != nil || !reflect.DeepEqual(decoded, reply) {
				t.Errorf("%+v decodes as %+v, %v", reply, decoded, err)
			}
		}
	})
}

func FuzzRecover(f *testing.F) {
	for _, record := range startTwoNodes(f).records {
		f.Add(appendReplicaItem(record, &replica{}, 0))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		machine := newTestMachine("a")
		if machine.Recover(wal.Location(1<<32), record) != nil {
			return
		}
		machine.Configure(twoNodeMap, 0)
		if plan, err := machine.PlanRecovery(); err == nil {
			if _, err := plan.Collect(record); err != nil || !plan.IsComplete() {
				t.Errorf("the record does not hold the entries that it recovered: %v", err)
			}
		}
	})
}

func FuzzFetch(f *testing.F) {
	f.Add(interval{origin: 'a' << 1, through: 2}.appendTo([]byte{wireVersion, 1}))
	f.Add(AppendRuns(nil, []Run{{count: 1, data: appendEntry(nil, 1, []byte("payload"))}}))
	nodes := startTwoNodes(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		if plan, err := nodes.machines[0].PlanRead("b", data); err == nil {
			for _, record := range nodes.records {
				if _, err := plan.Collect(record); err != nil {
					t.Fatal(err)
				}
			}
			data = AppendRuns(nil, plan.TakeCollected())
		}
		runs, err := DecodeRuns(nil, data)
		for index := 0; err == nil && index < len(runs); index++ {
			for runs[index].Len() > 0 {
				runs[index].Pop()
			}
			if size := runs[index].Size(); size != 0 {
				t.Errorf("run %d has %d bytes after its last entry", index, size)
			}
		}
	})
}
