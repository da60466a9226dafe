package follower

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const itemsID, viewersID schema.CollectionID = 0, 1

func newViewerCatalog() *schema.Catalog {
	fields := []schema.Field{{Type: schema.TypeSet}, {Type: schema.TypeCounter}}
	return &schema.Catalog{OpFormat: schema.LatestOpFormat, Collections: []*schema.Collection{
		{ID: itemsID, Fields: fields, Profiles: []schema.RankProfile{{}}}, {ID: viewersID, Fields: fields}, {ID: 2, Fields: fields[1:]},
	}}
}

var viewerLayout = &shardmap.Map{Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"source"}, Log: []shardmap.NodeID{"copy"}}}}

func newViewerOutbox(limitBytes int, now func() time.Time) *Outbox {
	outbox := NewOutbox(OutboxOptions{Self: "source", LimitBytes: limitBytes, Now: now, Random: rand.Uint64})
	outbox.Configure(viewerLayout, SelectViewers(newViewerCatalog()))
	return outbox
}

func newOpEntry(sequence uint64, collection schema.CollectionID, kind operation.Kind) stream.Entry {
	op := operation.Op{Collection: collection, ID: []byte("id"), Changes: []operation.Change{{Kind: kind}}}
	return stream.Entry{Origin: 7, Sequence: sequence, Payload: op.AppendTo(nil)}
}

func TestSelectionHasOnlyCollectionsOfViewers(t *testing.T) {
	catalog := newViewerCatalog()
	selection := SelectViewers(catalog)
	if expected := (schema.CollectionSet{1 << viewersID}); selection.Collections != expected {
		t.Errorf("the collections are %v, expected %v", selection.Collections, expected)
	}
	for name, change := range map[string]func(*schema.Catalog){
		"another cluster":        func(c *schema.Catalog) { c.Secret[0]++ },
		"a recreated collection": func(c *schema.Catalog) { c.Collections[viewersID].ClearedVersion++ },
		"a node of 0.3.0":        func(c *schema.Catalog) { c.OpFormat = 3 },
	} {
		changed := newViewerCatalog()
		if change(changed); SelectViewers(changed).Key == selection.Key {
			t.Errorf("%s has the same key", name)
		}
	}
}

func TestOnlyImmediateWritesOfViewersWakeTheCopy(t *testing.T) {
	now := time.Now()
	outbox, wakeCount := newViewerOutbox(MaxOutboxBytes, func() time.Time { return now }), 0
	request := pullRequest{format: formatViewerCopy, selectionKey: outbox.filter.Key, waitTime: proofInterval}
	request.cursor = pullAtOnce(t, outbox, "copy", request).next
	if _, err := outbox.BeginPull("copy", request.encode(), func() { wakeCount++ }); err != nil {
		t.Fatal(err)
	}
	now = now.Add(time.Millisecond)
	appliedAt := now
	outbox.Append([]stream.Entry{newOpEntry(1, itemsID, operation.KindAdd), newOpEntry(2, viewersID, operation.KindIncrement)})
	outbox.Append([]stream.Entry{newOpEntry(3, viewersID, operation.KindAdd), newOpEntry(4, itemsID, operation.KindIncrement)})
	items, viewers := schema.CollectionSet{1 << itemsID}, schema.CollectionSet{1 << viewersID}
	outbox.HastenDelivery(items, appliedAt)
	if state := outbox.CheckViewerCopy(items, appliedAt); wakeCount != 0 || state != storageapi.ViewerCopyUnaffected {
		t.Fatalf("an immediate write of items has caused %d wakeups, and has the state %d", wakeCount, state)
	}
	outbox.HastenDelivery(viewers, appliedAt)
	if state := outbox.CheckViewerCopy(viewers, appliedAt); wakeCount != 1 || state != storageapi.ViewerCopyUnconfirmed {
		t.Fatalf("an immediate write of viewers has caused %d wakeups, and has the state %d", wakeCount, state)
	}

	now, request.waitTime = now.Add(time.Millisecond), 0
	reply := pullAtOnce(t, outbox, "copy", request)
	if entries := reply.entries; len(entries) != 2 || entries[0].omittedCount != 2 || len(entries[1].Payload) > 0 {
		t.Fatalf("the entries are %+v, expected the third in place of the first three, and the fourth without its op", entries)
	}
	request.cursor = reply.next
	pullAtOnce(t, outbox, "copy", request)
	if state := outbox.CheckViewerCopy(viewers, appliedAt); state != storageapi.ViewerCopyConfirmed {
		t.Errorf("the state is %d after the copy's acknowledgement", state)
	}
}

// heldWriteTest has a viewer copy that pulls from an outbox with a write gate.
type heldWriteTest struct {
	*testing.T
	publisher *tier.Publisher
	outbox    *Outbox
	request   pullRequest
	pull      *HeldPull
	isDue     bool
	sequence  uint64
	states    []storageapi.ViewerCopyState // Of the replies that were sent.
}

func newHeldWriteTest(t *testing.T) *heldWriteTest {
	h := &heldWriteTest{T: t, publisher: newPublisher()}
	h.outbox = NewOutbox(OutboxOptions{Self: "source", NewLease: h.publisher.NewReaderLease, LimitBytes: MaxOutboxBytes, Now: time.Now, Random: rand.Uint64})
	h.outbox.Configure(viewerLayout, SelectViewers(newViewerCatalog()))
	h.request = pullRequest{format: formatViewerCopy, selectionKey: h.outbox.filter.Key, waitTime: proofInterval}
	h.request.cursor = pullAtOnce(t, h.outbox, "copy", h.request).next
	h.beginPull()
	return h
}

func (h *heldWriteTest) beginPull() {
	time.Sleep(time.Millisecond)
	var err error
	h.isDue = false
	h.pull, err = h.outbox.BeginPull("copy", h.request.encode(), func() { h.isDue = true })
	assertion.RequireNoError(h, err)
}

func (h *heldWriteTest) finishPull() {
	time.Sleep(time.Millisecond)
	var reply pullReply
	body, err := h.outbox.FinishPull(h.pull, &fakeSource{})
	assertion.RequireNoError(h, errors.Join(err, reply.decode(body)))
	h.request.cursor = reply.next
}

func (h *heldWriteTest) applyEntry() (appliedAt time.Time) {
	time.Sleep(time.Millisecond)
	h.sequence++
	h.outbox.Append([]stream.Entry{newOpEntry(h.sequence, viewersID, operation.KindAdd)})
	return time.Now()
}

func (h *heldWriteTest) finishWrite(appliedAt time.Time) {
	viewers := h.outbox.filter.Collections
	h.outbox.HastenDelivery(viewers, appliedAt)
	h.publisher.HoldReply(viewers, appliedAt, func() { h.states = append(h.states, h.outbox.CheckViewerCopy(viewers, appliedAt)) }, time.Now())
}

func (h *heldWriteTest) requireStates(stage string, expected ...storageapi.ViewerCopyState) {
	h.Helper()
	if !slices.Equal(h.states, expected) {
		h.Fatalf("%s: the replies have the states %v, expected %v", stage, h.states, expected)
	}
	h.states = nil
}

func TestWriteReplyWaitsBrieflyForAPullingCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeldWriteTest(t)
		h.finishWrite(h.applyEntry())
		h.finishPull()
		h.requireStates("before the acknowledgement")
		h.beginPull()
		h.requireStates("after the acknowledgement", storageapi.ViewerCopyConfirmed)

		h.finishWrite(h.applyEntry())
		h.finishPull()
		time.Sleep(maxConfirmationDelay)
		h.publisher.Advance(time.Now())
		h.requireStates("once the copy is late", storageapi.ViewerCopyUnconfirmed)
		h.finishWrite(h.applyEntry())
		h.requireStates("while the copy is silent", storageapi.ViewerCopyUnconfirmed)
	})
}

func TestConfirmedWriteCausesNoFurtherPull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeldWriteTest(t)
		appliedAt := h.applyEntry()
		h.outbox.HastenDelivery(h.outbox.filter.Collections, appliedAt)
		h.finishPull()
		h.beginPull()
		h.applyEntry() // Of another region.
		h.finishWrite(appliedAt)
		h.requireStates("at the end of the write", storageapi.ViewerCopyConfirmed)
		if h.isDue {
			t.Error("the pull is due, although the copy has every immediate write")
		}
	})
}

func TestViewerOutboxKeepsLittleOfItsOldEntries(t *testing.T) {
	now := time.Now()
	outbox := newViewerOutbox(1<<20, func() time.Time { return now })
	for sequence := range uint64(5000) {
		outbox.Append([]stream.Entry{newOpEntry(sequence+1, viewersID, operation.KindAdd)})
	}
	if outbox.firstIndex != 0 {
		t.Fatalf("the outbox has dropped %d recent batches below its limit", outbox.firstIndex)
	}
	now = now.Add(viewerRetention + 1)
	outbox.Append([]stream.Entry{newOpEntry(5001, viewersID, operation.KindAdd)})
	if sizeBytes := outbox.endOffset - outbox.batches[0].offset; sizeBytes > 1<<16 {
		t.Errorf("the outbox keeps %d bytes of old batches, expected at most %d", sizeBytes, 1<<16)
	}
}

// Home may have counted a write as delivered to the previous process, and acknowledge it after the start of this one.
func TestRestartedCopyWaitsLongerForAnotherRegion(t *testing.T) {
	for _, testCase := range []struct {
		isFromHome bool
		expected   time.Duration
	}{{true, time.Second}, {false, maxAcknowledgementDelay + time.Second}} {
		var lease viewerLease
		lease.recordLoss(0)
		now := proofInterval
		for ; now < time.Minute; now += proofInterval {
			lease.renew(500*time.Millisecond, now, now, testCase.isFromHome)
			if _, isServing := lease.getLag(now); isServing {
				break
			}
		}
		if now != testCase.expected {
			t.Errorf("isFromHome=%t: the copy serves from %v on, expected %v", testCase.isFromHome, now, testCase.expected)
		}
	}
}

func TestCopyLeavesAStaleSourceAlone(t *testing.T) {
	state, home := &shardCopy{home: "source", applied: stream.Vector{}}, newLink("source")
	state.applied.Advance(7, 1)
	proof := shardProof{lag: stream.StaleAfter + 1, vector: slices.Clone(state.applied)}
	proof.vector.Advance(7, 2)
	admitProofs := func(start time.Duration) {
		for now := start; now <= start+2*gapTimeout; now += proofInterval {
			state.admitViewerProof(home, proof, now, now)
		}
	}
	if admitProofs(0); !state.isFollowing() || len(home.gapsSince) > 0 {
		t.Fatalf("the phase is %d and the gaps are %v, expected neither a snapshot nor a search", state.phase, home.gapsSince)
	}
	proof.lag = 0
	if admitProofs(time.Minute); state.phase != phaseNeedsSnapshot {
		t.Errorf("the phase is %d once the source is current, expected phaseNeedsSnapshot", state.phase)
	}
}

type mergingNode struct {
	StorageNode
	isInLargeMerge bool
}

func (n mergingNode) IsInLargeMerge() bool { return n.isInLargeMerge }

func TestLargeMergeBypassesOnlyTheViewerOutbox(t *testing.T) {
	merged := packtest.BuildPack(t, []stream.Entry{newOpEntry(1, viewersID, operation.KindAdd)})
	for isInLargeMerge, expectedCount := range map[bool]uint64{false: 1, true: 0} {
		source := &Source{readers: newReaderOutbox(newPublisher()), viewerCopies: newViewerOutbox(MaxOutboxBytes, time.Now)}
		source.node.Store(new(StorageNode(mergingNode{isInLargeMerge: isInLargeMerge})))
		source.AppendPack(merged)
		if copyCount, readerCount := source.viewerCopies.countBatches(), source.readers.countBatches(); copyCount != expectedCount || readerCount != 1 {
			t.Errorf("isInLargeMerge=%t: viewer copies get %d batches and readers %d, expected %d and 1", isInLargeMerge, copyCount, readerCount, expectedCount)
		}
	}
}

func BenchmarkViewerOutboxAppend(b *testing.B) {
	outbox, entries := newViewerOutbox(1<<20, time.Now), make([]stream.Entry, 100)
	for index := range entries {
		entries[index] = newOpEntry(0, itemsID, operation.KindIncrement)
		if index < 13 {
			entries[index] = newOpEntry(0, viewersID, operation.KindAdd)
		}
	}
	for sequence := uint64(0); b.Loop(); outbox.Append(entries) {
		for index := range entries {
			sequence++
			entries[index].Sequence = sequence
		}
	}
}
