package follower

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func newEntry(sequence uint64) stream.Entry {
	return stream.Entry{Origin: 7, Sequence: sequence, Payload: []byte("op")}
}

func newProof(sequence uint64) shardProof {
	return shardProof{lag: time.Second, vector: stream.Vector{{Origin: 7, Sequence: sequence}}}
}

func TestCopyInheritsOnlyProofsThatItCovers(t *testing.T) {
	var state shardCopy
	for _, step := range []struct {
		sequence   uint64
		isAdmitted bool
	}{{1, true}, {1, false}, {2, true}, {4, false}} {
		if isAdmitted := state.admitEntry(newEntry(step.sequence)); isAdmitted != step.isAdmitted {
			t.Fatalf("admitEntry(%d) = %v, expected %v", step.sequence, isAdmitted, step.isAdmitted)
		}
	}
	if !state.admitProof(newProof(2), 10*time.Second) || state.currentAsOf != 9*time.Second {
		t.Fatalf("after a covered proof: %+v, expected to be current as of 9s", state)
	}
	if state.admitProof(newProof(4), 11*time.Second) || state.phase != phaseNeedsSnapshot {
		t.Fatalf("after a gap: %+v, expected to need a snapshot", state)
	}

	state = shardCopy{phase: phaseInstalling}
	if state.admitEntry(newEntry(5)) || state.admitEntry(newEntry(6)) || state.admitProof(newProof(0), 0) {
		t.Fatal("an entry or a proof was admitted during an installation")
	}
	for _, entry := range state.finishSnapshot(newProof(5).vector) {
		state.admitEntry(entry)
	}
	if !state.admitProof(newProof(6), time.Minute) {
		t.Fatalf("after a snapshot: %+v, expected the buffered entry 6 to be applied", state)
	}
}

func TestCopyDiscardsEntriesThatTheSourceLost(t *testing.T) {
	state := shardCopy{applied: newProof(5).vector}
	if !state.admitProof(newProof(4), 0) {
		t.Error("a short lead was refused")
	}
	if state.admitProof(newProof(4), maxLeadTime+1) || state.phase != phaseNeedsSnapshot {
		t.Errorf("after a lasting lead: %+v, expected to need a snapshot", state)
	}
}

// newPublisher returns one that has outlived the leases of its previous process.
func newPublisher() *tier.Publisher {
	return tier.NewPublisher(tier.PublisherOptions{Wake: func() {}}, time.Now().Add(-time.Hour))
}

func TestOutboxExpandsAPack(t *testing.T) {
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})
	assertion.RequireNoError(t, err)
	outbox, entries := NewOutbox("source", cache, newPublisher().NewReaderLease), packtest.SplitStreams(crdttest.NewGenerator(1, 1, 5).DrawEntries(10_000))[0]
	outbox.setReaders([]shardmap.NodeID{"reader"})
	outbox.AppendPack(packtest.BuildPack(t, entries))
	var reply pullReply
	err = reply.decode(slices.Concat(reply.encodeHeader(), slices.Concat(outbox.batches...)))
	if err != nil || !reflect.DeepEqual(reply.entries, entries) {
		t.Errorf("the outbox has %d entries (error %v), expected the pack's %d", len(reply.entries), err, len(entries))
	}
}

func TestWriteReplyWaitsForReaderUntilItsLeaseEnds(t *testing.T) {
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		publisher := newPublisher()
		outbox, sent := NewOutbox("source", cache, publisher.NewReaderLease), make(chan struct{}, 10)
		outbox.setReaders([]shardmap.NodeID{"reader"})
		holdReply := func() {
			outbox.ConfirmIdleReaders()
			publisher.HoldReply(schema.AllCollections(), time.Now(), func() { sent <- struct{}{} }, time.Now())
		}
		write := func() {
			outbox.Append([]stream.Entry{newEntry(1)})
			holdReply()
		}
		newPull := func(batchIndex uint64) func() {
			return func() {
				reader, _, _ := outbox.recordProgress("reader", batchIndex)
				outbox.readBatches(reader, batchIndex, true)
			}
		}
		expireLease := func() {
			time.Sleep(leaseTime)
			publisher.Advance(time.Now())
		}
		for index, step := range []struct {
			action        func()
			expectedCount int
		}{
			{write, 0}, // The reader may serve under the previous process's lease.
			{newPull(0), 0}, {write, 0}, {newPull(1), 1}, {newPull(2), 2},
			{holdReply, 3}, // A duplicate, which the reader has.
			{write, 3}, {expireLease, 4},
			{write, 5}, // The reader has stopped serving.
			{newPull(2), 5}, {write, 5}, {func() { outbox.setReaders(nil) }, 6},
		} {
			time.Sleep(time.Millisecond)
			step.action()
			synctest.Wait()
			if len(sent) != step.expectedCount {
				t.Fatalf("step %d: %d replies are sent, expected %d", index, len(sent), step.expectedCount)
			}
		}
	})
}

func FuzzDecoders(f *testing.F) {
	f.Add(pullRequest{cursor{1, 2}, time.Millisecond}.encode())
	f.Add(appendEntry((&pullReply{proofs: []shardProof{newProof(3)}}).encodeHeader(), new(newEntry(4))))
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := decodePullRequest(body); err == nil && request.waitTime > maxWaitTime {
			t.Errorf("waitTime = %v, expected at most %v", request.waitTime, maxWaitTime)
		}
		var reply, again pullReply
		if reply.decode(body) != nil {
			return
		}
		encoded := reply.encodeHeader()
		for index := range reply.entries {
			encoded = appendEntry(encoded, &reply.entries[index])
		}
		if err := again.decode(encoded); err != nil || !reflect.DeepEqual(reply, again) {
			t.Errorf("reply %+v decodes again to %+v (error: %v)", reply, again, err)
		}
	})
}
