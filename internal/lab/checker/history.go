// Package checker verifies answers against the workload and the history of writes.
// It shares no code with the server.
//
// Every op is first sent, and may then be visible anywhere; it is later settled, and must then
// be visible on every shard that is not reported stale. The two states bound what an answer may
// contain. Once every op is settled the bounds coincide, and the checks are exact.
package checker

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// itemBound is the effect on one item of the ops in one state, sent or settled.
type itemBound struct {
	counters [len(workload.Counters{})]atomic.Uint32 // Including the initial values.
	kinds    atomic.Uint32                           // Bit k is set by an op of kind k.
}

func (b *itemBound) hasOp(kind workload.OpKind) bool { return b.kinds.Load()&(1<<kind) != 0 }

func (b *itemBound) getCounters() workload.Counters {
	return workload.Counters{int64(b.counters[0].Load()), int64(b.counters[1].Load()), int64(b.counters[2].Load())}
}

// itemFacts caches what every hit is compared with. Regenerating it costs more than all other checks of a hit.
type itemFacts struct {
	creator              uint32
	shard                uint32
	topics               [workload.MaxItemTopicCount]uint16 // Of the original revision.
	topicCount, language uint8
}

func (h *History) computeFacts(index uint32) itemFacts {
	item, topics := h.workload.Item(index), h.workload.Topics(index, workload.Original)
	facts := itemFacts{creator: item.Creator, shard: uint32(h.computeShard(workload.ItemPrefix, index)), language: item.Language}
	facts.topicCount = uint8(copy(facts.topics[:], topics.Values()))
	return facts
}

type itemState struct {
	sent, settled itemBound
	facts         itemFacts // Written once, before sent has an OpUpload.
}

func (s *itemState) isCertainlyVisible() bool {
	return s.settled.hasOp(workload.OpUpload) && !s.sent.hasOp(workload.OpDelete)
}

// getLowestEngagement returns the counters that give the item's lowest possible score.
func (s *itemState) getLowestEngagement() workload.Counters {
	counters := s.settled.getCounters()
	counters[workload.OpHideCount] = int64(s.sent.counters[workload.OpHideCount].Load())
	return counters
}

// getLowestScoreCounters is getLowestEngagement for any profile.
func (s *itemState) getLowestScoreCounters(profile *workload.Profile) workload.Counters {
	counters := s.getLowestEngagement()
	if profile.ViewPrior > 0 {
		counters[workload.OpView] = int64(s.sent.counters[workload.OpView].Load())
	}
	return counters
}

// viewerLists is what is known of a viewer's sets. A pending element has an op that is sent and
// not settled, so it may be present or absent.
type viewerLists struct {
	excluded, pendingExcluded []uint32 // Hidden or seen items.
	follows, pendingFollows   []uint32 // follows is sorted.
}

// getFollowState reports whether creator may be, and whether it must be, in the viewer's follows.
func (l *viewerLists) getFollowState(creator uint32) (possible, certain bool) {
	if slices.Contains(l.pendingFollows, creator) {
		return true, false
	}
	found := containsSorted(l.follows, creator)
	return found, found
}

type viewerState struct {
	mutex sync.Mutex
	lists viewerLists
}

// Options configures a History.
type Options struct {
	// ShardCount is 0 for a system whose answers name no shards.
	ShardCount int
	// Partition selects the entities whose writes are recorded. Hits on other items are checked
	// only against the workload.
	Partition workload.Partition
	// UploadCapacity is the number of item indexes for uploads.
	UploadCapacity int
}

// History records the writes of one load generator. It is safe for concurrent use.
type History struct {
	Options
	workload *workload.Workload
	// items and viewers hold only the partition's entities. That with index i is at i / Partition.Stride().
	items       []itemState
	viewers     []viewerState
	uploadCount atomic.Uint32
}

// NewHistory returns an empty history.
func NewHistory(generator *workload.Workload, options Options) *History {
	stride := int(options.Partition.Stride())
	return &History{
		Options:  options,
		workload: generator,
		items:    make([]itemState, (int(generator.FirstUpload())+options.UploadCapacity)/stride+1),
		viewers:  make([]viewerState, (generator.ViewerCount+workload.HeavyViewerCount)/stride+1),
	}
}

// GetItemMemory returns the memory of the items' states, which every check reads at random. The
// caller may only advise the kernel about it.
func (h *History) GetItemMemory() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&h.items[0])), len(h.items)*int(unsafe.Sizeof(h.items[0])))
}

// AllocateUpload returns an unused item index of the partition, or false past UploadCapacity.
func (h *History) AllocateUpload() (uint32, bool) {
	for int(h.uploadCount.Load()) < h.UploadCapacity {
		index := h.workload.FirstUpload() + h.uploadCount.Add(1) - 1
		if index < h.getIndexLimit() && h.Partition.Contains(index) {
			return index, true
		}
	}
	return 0, false
}

// ItemCount returns the number of item indexes in use, uploads included.
func (h *History) ItemCount() uint32 {
	return min(h.getIndexLimit(), h.workload.FirstUpload()+h.uploadCount.Load())
}

// findItem returns the state of an item, or nil if another generator writes it.
func (h *History) findItem(index uint32) *itemState {
	switch {
	case h.Partition.Count <= 1 && int(index) < len(h.items): // This case avoids two divisions for each hit.
		return &h.items[index]
	case index >= h.getIndexLimit():
		return &neverWritten
	case !h.Partition.Contains(index):
		return nil
	}
	return &h.items[index/h.Partition.Count]
}

func (h *History) getIndexLimit() uint32 { return h.workload.FirstUpload() + uint32(h.UploadCapacity) }

// findViewer returns the state of a viewer, or nil if this generator never writes it.
func (h *History) findViewer(index uint32) *viewerState {
	if position := int(index / h.Partition.Stride()); position < len(h.viewers) && h.Partition.Contains(index) {
		return &h.viewers[position]
	}
	return nil
}

// ListItemsToVerify returns the partition's items in [from, to) that were written after the initial load, and one in sampleInterval of the others.
func (h *History) ListItemsToVerify(from, to, sampleInterval uint32) (items []uint32) {
	stride := h.Partition.Stride()
	for index := h.Partition.FindFirst(from); index < to; index += stride {
		isWritten := index >= h.workload.FirstUpload() || h.findItem(index).sent.kinds.Load()&^(1<<workload.OpUpload) != 0
		if isWritten || index/stride%sampleInterval == 0 {
			items = append(items, index)
		}
	}
	return items
}

var neverWritten itemState

// RecordSent must be called once for each op, before its first attempt.
func (h *History) RecordSent(ops []workload.Op) {
	for index := range ops {
		op := &ops[index]
		if !op.Kind.IsViewerOp() {
			if op.Kind == workload.OpUpload {
				h.findItem(op.Entity).facts = h.computeFacts(op.Entity)
			}
			h.applyItemOp(&h.findItem(op.Entity).sent, op)
			continue
		}
		viewer := h.findViewer(op.Entity)
		viewer.mutex.Lock()
		if pending := viewer.lists.getPendingList(op.Kind); pending != nil {
			*pending = append(*pending, op.Element)
		}
		viewer.mutex.Unlock()
	}
}

// RecordSettled must be called once for each acknowledged op, when every current replica must have it.
func (h *History) RecordSettled(ops []workload.Op) {
	for index := range ops {
		op := &ops[index]
		if !op.Kind.IsViewerOp() {
			h.applyItemOp(&h.findItem(op.Entity).settled, op)
			continue
		}
		viewer := h.findViewer(op.Entity)
		viewer.mutex.Lock()
		viewer.lists.applyOp(op)
		viewer.mutex.Unlock()
	}
}

func (h *History) applyItemOp(bound *itemBound, op *workload.Op) {
	if op.Kind.IsIncrement() {
		bound.counters[op.Kind].Add(op.Amount)
	}
	if op.Kind == workload.OpUpload {
		for counter, value := range h.workload.InitialCounters(op.Entity) {
			bound.counters[counter].Add(uint32(value))
		}
	}
	if !bound.hasOp(op.Kind) {
		bound.kinds.Or(1 << op.Kind)
	}
}

func (l *viewerLists) getPendingList(kind workload.OpKind) *[]uint32 {
	switch kind {
	case workload.OpAddSeen, workload.OpAddHidden:
		return &l.pendingExcluded
	case workload.OpFollow, workload.OpUnfollow:
		return &l.pendingFollows
	}
	return nil
}

// listSlack is the spare capacity of a viewer's lists, which keeps a run from reallocating them.
const listSlack = 32

func (l *viewerLists) applyOp(op *workload.Op) {
	if pending := l.getPendingList(op.Kind); pending != nil {
		position := slices.Index(*pending, op.Element)
		*pending = slices.Delete(*pending, position, position+1)
	}
	switch op.Kind {
	case workload.OpCreateViewer:
		l.excluded = make([]uint32, 0, len(op.Lists.Seen)+len(op.Lists.Hidden)+listSlack)
		l.excluded = append(append(l.excluded, op.Lists.Seen...), op.Lists.Hidden...)
		l.follows = append(make([]uint32, 0, len(op.Lists.Follows)+listSlack), op.Lists.Follows...)
		slices.Sort(l.follows)
	case workload.OpImportSeen:
		l.excluded = append(l.excluded, op.Lists.Seen...)
	case workload.OpAddSeen, workload.OpAddHidden:
		l.excluded = append(l.excluded, op.Element)
	case workload.OpFollow:
		if position, found := slices.BinarySearch(l.follows, op.Element); !found {
			l.follows = slices.Insert(l.follows, position, op.Element)
		}
	case workload.OpUnfollow:
		if position, found := slices.BinarySearch(l.follows, op.Element); found {
			l.follows = slices.Delete(l.follows, position, position+1)
		}
	}
}
