package replication

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// createRelayingMachine returns a machine with one full replica and two reachable peers, and the stream of the first peer.
func createRelayingMachine() (*Machine, *streamState) {
	local := &replica{slot: newSlot(0, shardmap.KindFull)}
	machine := New(Options{Random: rand.Uint64})
	machine.now, machine.replicas = time.Second, replicaSet{all: []*replica{local}}
	for index := range 2 {
		remote := &peer{echo: machine.now}
		local.fullPeers = append(local.fullPeers, remote)
		local.links = append(local.links, &link{replica: local, index: index, peer: remote, member: shardmap.Member{Kind: shardmap.KindFull}})
	}
	local.links[0].pushedStream = local.getStream(1)
	return machine, local.links[0].pushedStream
}

func createPushedRun(stream *streamState, after uint64, payloadSize int, isRelayed bool) *pushedRun {
	return &pushedRun{Run{slot: stream.slot, origin: stream.origin, after: after, count: 1, data: appendEntry(nil, 1, make([]byte, payloadSize))}, isRelayed}
}

func TestCommittedEntryIsRelayedOnce(t *testing.T) {
	machine, stream := createRelayingMachine()
	origin, target := stream.replica.links[0], stream.replica.links[1].peer
	requireRelay := func(state string, expected bool) {
		target.pushes = pushBuffer{}
		machine.relayEntries(stream.replica)
		if actual := len(target.pushes.data) > 0; actual != expected || len(origin.peer.pushes.data) > 0 {
			t.Errorf("%s: isRelayed = %t with %d bytes for the origin, expected %t with 0", state, actual, len(origin.peer.pushes.data), expected)
		}
	}
	machine.receivePushedRun(origin, createPushedRun(stream, 0, 1, false), false)
	requireRelay("uncommitted", false)
	stream.committed = 1
	requireRelay("committed", true)
	requireRelay("already relayed", false)
}

func TestRelayableRunsAreBoundedAndReleased(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		machine, stream := createRelayingMachine()
		for after := range uint64(3) {
			machine.recordRelayableRun(stream, &createPushedRun(stream, after, maxRelayableSize/3, false).Run)
		}
		if machine.trimRelayableRuns(); machine.relayableSize == 0 || machine.relayableSize > maxRelayableSize {
			t.Errorf("relayableSize = %d, expected 1 to %d", machine.relayableSize, maxRelayableSize)
		}
		if isReported {
			stream.remotes[1].committed = 3
		} else {
			machine.now += peerTimeout
		}
		if machine.trimRelayableRuns(); machine.relayableSize != 0 || stream.relayableRun.data != nil {
			t.Errorf("isReported %t: relayableSize = %d, expected 0 and no buffer", isReported, machine.relayableSize)
		}
	}
}

func TestRelayedRunKeepsTheOriginAndLastReceivedPosition(t *testing.T) {
	machine, stream := createRelayingMachine()
	links := stream.replica.links
	machine.receivePushedRun(links[0], createPushedRun(stream, 4, 1, false), true)
	machine.receivePushedRun(links[1], createPushedRun(stream, 2, 1, true), false)
	if stream.originPeer != links[0].peer || !stream.isAwaitedByOrigin || links[1].pushedStream != nil {
		t.Error("the relayed run has changed originPeer, isAwaitedByOrigin or pushedStream")
	}
	if actual := stream.getLastReceived(); actual != 5 {
		t.Errorf("getLastReceived = %d, expected 5", actual)
	}
}

func TestRepeatedPushFollowsTheRelayedEntries(t *testing.T) {
	machine, stream := createRelayingMachine()
	local, target := stream.replica, stream.replica.links[1].peer
	machine.receivePushedRun(local.links[0], createPushedRun(stream, 0, 1, false), false)
	stream.committed, local.origin, machine.entryBuffer = 1, 2, appendEntry(nil, 2, []byte("set"))
	machine.relayEntries(local)
	machine.appendOwnEntry(local)
	expected := target.pushes.data
	target.pushes, target.links = pushBuffer{}, local.links[1:]
	if machine.repeatUncommittedPushes(target); !bytes.Equal(target.pushes.data, expected) {
		t.Errorf("pushes = %x, expected the lost pushes %x", target.pushes.data, expected)
	}
}
