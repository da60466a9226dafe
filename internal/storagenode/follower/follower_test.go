package follower

import (
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func newEntry(sequence uint64) pulledEntry {
	return pulledEntry{Entry: stream.Entry{Origin: 7, Sequence: sequence, Payload: []byte("op")}}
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

// fakeSource serves shard 0, with a proof of now.
type fakeSource struct{ applied stream.Vector }

func (s *fakeSource) Lags() iter.Seq2[shard.ID, time.Duration] {
	return maps.All(map[shard.ID]time.Duration{0: 0})
}
func (s *fakeSource) Applied(shard.ID) stream.Vector { return s.applied }
func (s *fakeSource) Horizon(shard.ID) time.Time     { return time.UnixMilli(0) }
func (s *fakeSource) CatalogVersion() uint64         { return 0 }
func (s *fakeSource) Now() time.Time                 { return time.UnixMilli(0) }

func newReaderOutbox(publisher *tier.Publisher) *Outbox {
	outbox := NewOutbox(OutboxOptions{Self: "source", IsForReaders: true, NewLease: publisher.NewReaderLease, LimitBytes: MaxOutboxBytes, Now: time.Now, Random: rand.Uint64})
	outbox.Configure(&shardmap.Map{Nodes: []shardmap.Node{{ID: "reader", Source: "source"}}}, Selection{})
	return outbox
}

func pullAtOnce(t *testing.T, outbox *Outbox, from shardmap.NodeID, request pullRequest) (reply pullReply) {
	t.Helper()
	pull, err := outbox.BeginPull(from, request.encode(), func() {})
	assertion.RequireNoError(t, err)
	body, err := outbox.FinishPull(pull, &fakeSource{})
	assertion.RequireNoError(t, errors.Join(err, reply.decode(body)))
	return reply
}

func TestOutboxExpandsAPack(t *testing.T) {
	outbox, entries := newReaderOutbox(newPublisher()), packtest.SplitStreams(crdttest.NewGenerator(1, 1, 5).DrawEntries(10_000))[0]
	outbox.AppendPack(packtest.BuildPack(t, entries))
	reply := pullAtOnce(t, outbox, "reader", pullRequest{format: formatReader})
	isEqual := func(pulled pulledEntry, entry stream.Entry) bool {
		return reflect.DeepEqual(pulled, pulledEntry{Entry: entry})
	}
	if !slices.EqualFunc(reply.entries, entries, isEqual) {
		t.Errorf("the outbox has %d entries, expected the pack's %d", len(reply.entries), len(entries))
	}
}

func TestWriteReplyWaitsForReaderUntilItsLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher := newPublisher()
		outbox, sent := newReaderOutbox(publisher), make(chan struct{}, 10)
		holdReply := func() {
			outbox.HastenDelivery(schema.AllCollections(), time.Now())
			publisher.HoldReply(schema.AllCollections(), time.Now(), func() { sent <- struct{}{} }, time.Now())
		}
		write := func() {
			outbox.Append([]stream.Entry{newEntry(1).Entry})
			holdReply()
		}
		newPull := func(batchIndex uint64) func() {
			return func() {
				pullAtOnce(t, outbox, "reader", pullRequest{format: formatReader, cursor: cursor{outbox.id, batchIndex}})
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
			{newPull(2), 5}, {write, 5}, {func() { outbox.Configure(&shardmap.Map{}, Selection{}) }, 6},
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
	for _, format := range []pullFormat{formatReader, formatViewerCopy} {
		f.Add((&pullRequest{format, cursor{1, 2}, time.Millisecond, 3, []shardPosition{{1, newProof(2).vector}}, time.Second}).encode())
		f.Add(new(newEntry(4)).appendTo((&pullReply{format: format, proofs: []shardProof{newProof(3)}}).encodeHeader(), format))
	}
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
			encoded = reply.entries[index].appendTo(encoded, reply.format)
		}
		if err := again.decode(encoded); err != nil || !reflect.DeepEqual(reply, again) {
			t.Errorf("reply %+v decodes again to %+v (error: %v)", reply, again, err)
		}
	})
}
