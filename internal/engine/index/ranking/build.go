package ranking

import (
	"runtime"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/vocabulary"
)

const (
	// maxRisingEntries is the size of the largest build in which rising entities keep their headroom.
	maxRisingEntries = 1 << 15
	// batchLength is the number of entities whose cache misses are overlapped.
	batchLength     = 64
	maxMovedEntries = 1 << 14
)

// Build adds the existing entities, on all processors.
func (r *Ranking) Build() { r.buildAll(runtime.GOMAXPROCS(0)) }

// BuildSlots adds entities that the ranking has not been told of, on all processors. No entry may ever have had one of their
// slots, unless a later write has appended it.
func (r *Ranking) BuildSlots(slots []entity.Slot) {
	if r.addBuild() {
		defer r.builds.Done()
		r.buildSlots(runtime.GOMAXPROCS(0), len(slots), func(index int) entity.Slot { return slots[index] })
	}
}

// BuildInBackground starts to add the existing entities, on a quarter of the processors.
func (r *Ranking) BuildInBackground() {
	r.RunInBackground(func() { r.buildAll(max(1, runtime.GOMAXPROCS(0)/4)) })
}

// RunInBackground starts work, for which Close waits, unless the ranking is closed.
func (r *Ranking) RunInBackground(work func()) {
	go func() { // A search that calls this must not wait for the mutex.
		if r.addBuild() {
			defer r.builds.Done()
			work()
		}
	}()
}

// addBuild makes Close wait for a call of builds.Done. It returns false if the ranking is closed.
func (r *Ranking) addBuild() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed.Load() {
		return false
	}
	r.builds.Add(1)
	return true
}

func (r *Ranking) buildAll(parallelism int) {
	r.buildSlots(parallelism, int(r.store.SlotCount()), func(index int) entity.Slot { return entity.Slot(index) })
}

// buildSlots is the initial build, of the entities in slotCount slots. It takes several rounds only if they are small and fill the memory.
func (r *Ranking) buildSlots(parallelism, slotCount int, getSlot func(index int) entity.Slot) {
	roundCount := 1 + slotCount/r.group.getMaxSortedEntries()
	for round := range roundCount {
		build := r.beginBuild(r.group.initialBuilds)
		if build == nil {
			return
		}
		first, end := slotCount*round/roundCount, slotCount*(round+1)/roundCount
		build.parallelism = parallelism
		build.collect(end-first, 0, func(index int) (uint32, Sequence) { return getSlot(first + index), 0 })
		if !build.finish() {
			return
		}
	}
	r.isReady.Store(true)
}

func (r *Ranking) compactSegments(inputs []*Segment, weight int, isBehind bool) {
	entryCount := 0
	for _, input := range inputs {
		entryCount += input.Len()
	}
	build := r.beginBuild(r.group.getCompactionSemaphore(weight))
	if build == nil {
		return
	}
	build.inputs = inputs
	if !isBehind && r.canPace(weight) {
		build.throttle = compactionThrottle
	}
	if keepsPosition := len(inputs) > 1 || !inputs[0].needsRebuild(); keepsPosition && !inputs[0].isFirst() {
		build.rankOffset = inputs[0].RankOffset
	}
	build.entries.Reserve(entryCount)
	for _, input := range inputs {
		clearedFlags := uint32(0)
		if entryCount > maxRisingEntries || input.needsRebuild() {
			clearedFlags = risingFlag
		}
		build.collect(input.Len(), input.Generation, func(rank int) (uint32, Sequence) {
			return input.slots.Items[rank] &^ clearedFlags, input.LastSequence()
		})
	}
	build.finish()
}

// build replaces memtables or segments with new segments that hold their current entries.
//
// It locks no entity. One that is replaced meanwhile gets a generation above the build's,
// so whatever the build has read of it ends up in an outdated entry.
type build struct {
	*Ranking
	semaphore   chan struct{}
	parallelism int
	memtables   []*Memtable
	inputs      []*Segment
	generation  Generation
	entries     offheap.Buffer[buildEntry]
	vocabulary  vocabulary.Vocabulary // Of the view that the build publishes.
	totalWeight int                   // Of entries.
	memory      *builderMemory
	rankOffset  uint32                // Of the first output. It is not 0 if the build merges the later segments of other builds.
	throttle    *concurrency.Throttle // Nil unless the build is paced. parallelism is then 1.
	slice       concurrency.Slice
}

// forEachPacedBatch is forEachBatch for the passes that take most of a build's time.
func (b *build) forEachPacedBatch(entries []buildEntry, row *entity.Row, visit func(layout *entity.Layout, start int, batch []buildEntry)) {
	if b.throttle == nil {
		b.forEachBatch(entries, row, visit)
		return
	}
	for first := 0; first < len(entries); first += batchLength {
		b.forEachBatch(entries[first:min(first+batchLength, len(entries))], row, func(layout *entity.Layout, _ int, batch []buildEntry) { visit(layout, first, batch) })
		b.throttle.EndSlice(&b.slice)
	}
}

// forEachBatch calls visit within an epoch for consecutive batches of entries, after prefetching their
// rows and resizing row. It stops early once the ranking is closed.
func (r *Ranking) forEachBatch(entries []buildEntry, row *entity.Row, visit func(layout *entity.Layout, start int, batch []buildEntry)) {
	layout := r.store.Layout()
	layout.ResizeRow(row)
	var yielder concurrency.Yielder
	for start := 0; start < len(entries) && !r.isClosed.Load(); start += batchLength {
		batch := entries[start:min(start+batchLength, len(entries))]
		for index := range batch {
			layout.PrefetchRow(batch[index].slot())
			r.PrefetchPlacement(batch[index].slot())
		}
		epoch := r.store.Epochs.Enter()
		visit(layout, start, batch)
		r.store.Epochs.Exit(epoch)
		yielder.Advance(8 * batchLength)
	}
}

// collect scores and adds those of count entries of one generation that are current.
// getEntry returns the highest sequence at which the entry at index is current.
func (b *build) collect(count int, generation Generation, getEntry func(index int) (taggedSlot uint32, last Sequence)) {
	b.generation = max(b.generation, generation)
	b.entries.Reserve(count)
	unfiltered := b.entries.Items[len(b.entries.Items):][:count]
	parts := make([]struct {
		current []buildEntry
		weight  int
	}, b.parallelism)
	var workers sync.WaitGroup
	for index := range parts {
		first, end := count*index/len(parts), count*(index+1)/len(parts)
		scorePart := func() {
			parts[index].current, parts[index].weight = b.scoreEntries(unfiltered[first:end], func(offset int) (uint32, Sequence) { return getEntry(first + offset) })
		}
		if end < count {
			workers.Go(scorePart)
		} else {
			scorePart()
		}
	}
	workers.Wait()
	var yielder concurrency.Yielder
	for _, part := range parts {
		for entries := range slices.Chunk(part.current, maxMovedEntries) { // A copy cannot be preempted.
			b.entries.Items = append(b.entries.Items, entries...)
			yielder.Advance(len(entries) / 8)
		}
		b.totalWeight += part.weight
	}
}

// scoreEntries returns, in the memory of entries, those of getEntry that are current, and their weight.
func (b *build) scoreEntries(entries []buildEntry, getEntry func(index int) (taggedSlot uint32, last Sequence)) (current []buildEntry, weight int) {
	var yielder concurrency.Yielder
	for index := range entries {
		entries[index].taggedSlot, _ = getEntry(index)
		yielder.Advance(1)
	}
	var row entity.Row
	current = entries[:0]
	b.forEachPacedBatch(entries, &row, func(layout *entity.Layout, start int, batch []buildEntry) {
		for index, entry := range batch {
			if _, last := getEntry(start + index); b.LoadSequence(entry.slot()) > last || !layout.ReadRow(entry.slot(), &row) {
				continue
			}
			sum := b.Sum(row.Words)
			if entry.taggedSlot&risingFlag != 0 {
				sum = b.addHeadroom(sum, row.Words)
			}
			entry.key, entry.weight = encodeScore(b.Score(sum, &row)), uint32(computeWeight(layout, row.Record))
			current, weight = append(current, entry), weight+int(entry.weight)
		}
	})
	return current, weight
}

// finish builds and publishes the segments. It returns false if the ranking was closed first.
func (b *build) finish() bool {
	defer b.entries.Free()
	sortEntries(b.store, b.entries.Items, b.parallelism, b.throttle)
	parts := b.indexEntries()
	b.forEachPart(parts, func(part *buildPart) { b.addRequestedFiles(part.output) })
	b.forEachPart(parts, func(part *buildPart) { part.needsFlush = b.hasCounters && b.lowerSumLimits(part) })
	<-b.semaphore // Before Flush, which may start another build.
	isPublished := b.publish(parts)
	b.forEachPart(parts, func(part *buildPart) {
		if !isPublished {
			part.output.free()
		} else if b.hasCounters {
			b.raiseSumLimits(part)
		}
		part.sumLimits.Free()
		b.mutex.Lock()
		part.output.isBusy = false
		b.mutex.Unlock()
		if part.needsFlush {
			b.Flush()
		}
	})
	return isPublished
}

// findMemtableEntry locates the current entry of slot. The memtable is nil if it is not one of the build's.
func (b *build) findMemtableEntry(slot entity.Slot) (_ *Memtable, index int) {
	offset := b.LoadSequence(slot) - b.memtables[0].firstSequence()
	if offset/memtableCapacity >= Sequence(len(b.memtables)) {
		return nil, 0
	}
	return b.memtables[offset/memtableCapacity], int(offset % memtableCapacity)
}

func (b *build) prefetchTerms(layout *entity.Layout, batch []buildEntry) {
	if b.memtables == nil || len(b.group.GetFuzzyFields()) > 0 {
		for index := range batch {
			b.store.PrefetchRecordOf(layout, batch[index].slot())
		}
	}
	if b.memtables == nil {
		return
	}
	for _, entry := range batch {
		if memtable, index := b.findMemtableEntry(entry.slot()); memtable != nil {
			prefetch.Line(&memtable.termOffsets[index])
		}
	}
	for _, entry := range batch {
		if memtable, index := b.findMemtableEntry(entry.slot()); memtable != nil {
			prefetch.Slice(memtable.getTerms(index))
		}
	}
}

// readTerms replaces terms with those of the row of slot. It may return false for an outdated entry.
func (b *build) readTerms(layout *entity.Layout, slot entity.Slot, row *entity.Row, terms *entity.Terms) bool {
	if b.memtables != nil {
		memtable, index := b.findMemtableEntry(slot)
		if memtable == nil {
			return false
		}
		if encoded := memtable.getTerms(index); len(encoded) > 0 {
			layout.DecodeTerms(terms, encoded)
			return true
		}
	}
	layout.ExtractTerms(terms, row.Words, b.store.Record(row.Record))
	return true
}

func (b *build) publish(parts []*buildPart) bool {
	b.publishMutex.Lock()
	defer b.publishMutex.Unlock()
	b.vocabulary = b.extendVocabulary(parts)
	if b.BeforePublish != nil && !b.isClosed.Load() {
		epoch := b.store.Epochs.Enter()
		b.BeforePublish(b.replaceInputs(b.View(), parts))
		b.store.Epochs.Exit(epoch)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed.Load() {
		return false
	}
	b.view.Store(b.replaceInputs(b.View(), parts))
	for _, input := range b.inputs {
		b.store.Epochs.Defer(input.free)
	}
	return true
}

// replaceInputs returns view with the segments of parts instead of the build's memtables and inputs.
func (b *build) replaceInputs(view *View, parts []*buildPart) *View {
	next := &View{
		Generation:      view.Generation,
		SegmentsVersion: view.SegmentsVersion + 1,
		Vocabulary:      b.vocabulary,
		Segments:        slices.DeleteFunc(slices.Clone(view.Segments), func(segment *Segment) bool { return slices.Contains(b.inputs, segment) }),
		Memtables:       slices.DeleteFunc(slices.Clone(view.Memtables), func(memtable *Memtable) bool { return slices.Contains(b.memtables, memtable) }),
	}
	for _, part := range parts {
		next.Segments = append(next.Segments, part.output)
	}
	return next
}
