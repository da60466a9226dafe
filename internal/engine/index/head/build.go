package head

import (
	"cmp"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// batchLength is the number of entities whose cache misses are overlapped.
	batchLength = 64
	// An entity whose template would exceed maxTemplateBytes is read from its record.
	maxTemplateBytes = 1024
	cacheLineBytes   = 64
	typicalCopyBytes = 2 * cacheLineBytes
	sampleRowCount   = 16
)

// Source is the state that a head is copied from. The caller is within an epoch of Store.
type Source struct {
	Store   *entity.Store
	Ranking *ranking.Ranking
	View    *ranking.View
}

// copier appends entries to a run.
type copier struct {
	Source
	head   *Head
	run    Run
	layout *entity.Layout
	row    entity.Row
	keys   []uint64
	terms  termLists // Of the entries of run.
}

func newCopier(source Source, head *Head, entryCount int, copies []byte) *copier {
	c := &copier{Source: source, head: head, layout: source.Store.Layout()}
	c.run = Run{Entries: make([]Entry, 0, entryCount), IDKeys: make([]uint64, 0, entryCount), copies: copies, meanCopyBytes: head.Base.meanCopyBytes}
	if head.definition.HasValueField {
		c.run.ValueKeys = make([]uint64, 0, entryCount)
	}
	c.run.Vectors = c.newVectors(entryCount)
	c.terms = termLists{make([]uint64, 0, 4*entryCount), make([]uint32, 0, entryCount)}
	c.layout.ResizeRow(&c.row)
	return c
}

// appendEntry appends an entry, with the terms and values of the row if isRowCurrent is set.
func (c *copier) appendEntry(bound float64, idKey uint64, slot entity.Slot, sequence ranking.Sequence, isRowCurrent bool) {
	entry, values := Entry{Bound: bound, Slot: slot, copyOffset: uint32(len(c.run.copies))}, Copy{Sequence: sequence}
	c.run.copies = append(c.run.copies, make([]byte, copyHeaderBytes)...)
	c.head.Shards.Add(shard.ForFingerprint(idKey, c.Store.ShardCount))
	if isRowCurrent {
		c.appendTerms()
		c.appendTemplate(&values)
	} else {
		c.terms.appendList(UnknownTerm)
	}
	if definition := c.head.definition; definition.HasValueField {
		valueKey := uint64(0)
		if isRowCurrent {
			valueKey = c.layout.Fields[definition.ValueField].ComputeValueKey(c.Store.Record(c.row.Record))
		}
		c.run.ValueKeys = append(c.run.ValueKeys, valueKey)
	}
	if c.head.definition.HasVectorField {
		c.appendVector(isRowCurrent)
	}
	*c.run.Copy(&entry) = values
	c.run.Entries, c.run.IDKeys = append(c.run.Entries, entry), append(c.run.IDKeys, idKey)
	c.run.copies = append(c.run.copies, make([]byte, -len(c.run.copies)&(cacheLineBytes-1))...)
}

// copyEntry appends the entry of source at index.
func (r *Run) copyEntry(source *Run, index int) {
	r.Entries, r.IDKeys = append(r.Entries, source.Entries[index]), append(r.IDKeys, source.IDKeys[index])
	if len(source.ValueKeys) > 0 {
		r.ValueKeys = append(r.ValueKeys, source.ValueKeys[index])
	}
	if source.Vectors.Len() > 0 {
		r.Vectors.AppendFrom(&source.Vectors, index)
	}
}

// newVectors returns the empty Run.Vectors for entryCount entries.
func (c *copier) newVectors(entryCount int) ivf.Matrix {
	if definition := c.head.definition; definition.HasVectorField {
		return ivf.NewMatrix(c.layout.Fields[definition.VectorField].Dimensions, entryCount)
	}
	return ivf.Matrix{}
}

func (c *copier) appendVector(isRowCurrent bool) {
	if isRowCurrent {
		if body, isPresent := c.Store.Record(c.row.Record).Body(&c.layout.Fields[c.head.definition.VectorField]); isPresent {
			c.run.Vectors.Append(body)
			return
		}
	}
	c.run.Vectors.Append(nil)
}

func (c *copier) appendTerms() {
	c.keys = c.head.definition.AppendTerms(c.keys[:0], c.layout, c.row.Words, c.Store.Record(c.row.Record))
	c.terms.appendList(c.keys...)
}

// appendTemplate appends the template of the row's Copy and completes values, if the template is small enough.
func (c *copier) appendTemplate(values *Copy) {
	start := len(c.run.copies)
	if c.run.copies = c.head.definition.AppendTemplate(c.run.copies, c.layout, &c.row, c.Store.Record(c.row.Record)); len(c.run.copies) > start {
		values.Record = c.row.Record
	}
}

// Build returns the head whose Base holds the current ones of origins. Those are, in descending order of
// their bounds, all entries below resumeRanks that pass the definition's filters.
func Build(source Source, definition *Definition, origins []Origin, resumeRanks []uint32) *Head {
	view, end := source.View, source.View.EndSequence()
	head := &Head{
		ResumeBound: math.Inf(-1), ResumeRanks: resumeRanks, Origins: origins[:0],
		segmentsVersion: view.SegmentsVersion, definition: definition,
	}
	for index, segment := range view.Segments {
		if rank := resumeRanks[index]; int(rank) < segment.Len() {
			head.ResumeBound = max(head.ResumeBound, segment.Bound(rank))
		}
	}
	c := newCopier(source, head, len(origins), make([]byte, 0, len(origins)*typicalCopyBytes))
	var yielder concurrency.Yielder
	for batch := range slices.Chunk(origins, batchLength) {
		c.copyOrigins(batch, end)
		yielder.Advance(48 * batchLength)
	}
	c.run.indexTerms(&c.terms)
	head.Base = c.run
	head.Base.meanCopyBytes = uintptr(len(c.run.copies)/max(1, len(c.run.Entries))+cacheLineBytes*3/4) &^ (cacheLineBytes - 1)
	return head.extendDelta(source, end)
}

func (c *copier) copyOrigins(origins []Origin, end ranking.Sequence) {
	var slots [batchLength]entity.Slot
	for index, origin := range origins {
		slots[index] = c.View.Segments[origin.SegmentIndex].Slot(origin.Rank)
	}
	c.prefetchEntities(slots[:len(origins)])
	for index, origin := range origins {
		segment, exists := c.View.Segments[origin.SegmentIndex], c.layout.ReadRow(slots[index], &c.row)
		sequence := c.Ranking.LoadSequence(slots[index])
		// An entry that became outdated after end stands in for its replacement, which a search may not see.
		isCurrent := sequence <= segment.LastSequence()
		if !exists || (!isCurrent && sequence < end) {
			continue
		}
		if len(c.run.Entries)%32 == 0 && len(c.head.SampleRows) < sampleRowCount {
			c.head.SampleRows = append(c.head.SampleRows, slices.Clone(c.row.Words))
		}
		c.appendEntry(segment.Bound(origin.Rank), c.row.IDKey, slots[index], sequence, isCurrent)
		c.head.Origins = append(c.head.Origins, origin)
		if c.head.definition.HasVectorField {
			stepBound := c.run.Entries[(len(c.run.Entries)-1)&^(StepLength-1)].Bound
			c.run.Slacks = append(c.run.Slacks, float32(stepBound-c.Ranking.Score(c.Ranking.Sum(c.row.Words), &c.row)))
		}
	}
}

func (c *copier) prefetchEntities(slots []entity.Slot) {
	for _, slot := range slots {
		c.layout.PrefetchRow(slot)
		c.Ranking.PrefetchPlacement(slot)
	}
	for _, slot := range slots {
		c.Store.PrefetchRecordOf(c.layout, slot)
	}
}

type sequencedEntry struct {
	*ranking.MemtableEntry
	sequence ranking.Sequence
}

// maxDeltaLength bounds the time of extendDelta, which copies the whole of Delta.
const maxDeltaLength = 1024

// extendDelta returns a head that covers the memtables up to end, or as far as its Delta has room.
func (h *Head) extendDelta(source Source, end ranking.Sequence) *Head {
	added, end := h.listNewEntries(source.View, end)
	slots := make([]entity.Slot, len(added))
	for index := range added {
		slots[index] = added[index].Slot()
	}
	extended := *h
	extended.EndSequence = end
	if len(added) == 0 {
		return &extended
	}
	// Readers of h do not read beyond the length of its copies, and only one goroutine extends h.
	c := newCopier(source, &extended, len(added), h.Delta.copies)
	c.prefetchEntities(slots)
	for _, entry := range added {
		c.layout.ReadRow(entry.Slot(), &c.row)
		sequence := c.Ranking.LoadSequence(entry.Slot())
		// The row has another record if the entity was removed, or if its write has not reached the row yet.
		isRowCurrent := sequence == entry.sequence && c.row.Record == entry.Record
		isReplaced := entry.sequence < sequence && sequence < end
		if !isReplaced && (!isRowCurrent || c.passesFilters()) {
			c.appendEntry(entry.Bound, entry.IDKey, entry.Slot(), entry.sequence, isRowCurrent)
		}
	}
	slices.Sort(slots)
	extended.Delta, extended.deltaTerms = c.combineDelta(h, slots)
	return &extended
}

// listNewEntries returns, by descending bound, the memtable entries before coveredEnd that may belong in Delta.
func (h *Head) listNewEntries(view *ranking.View, end ranking.Sequence) (added []sequencedEntry, coveredEnd ranking.Sequence) {
	terms := make([]uint64, 0, 8)
	for _, filter := range h.definition.Filters {
		if filter.Keys.Len() == 1 {
			terms = append(terms, entity.TermKey(filter.Field, filter.Keys.At(0)))
		}
	}
	signature, buffer := ranking.NewSignature(terms), make([]uint16, 0, 64)
	for sequence, entry := range view.FindEntries(h.EndSequence, end, &signature, &buffer) {
		if entry.Bound > h.ResumeBound {
			added = append(added, sequencedEntry{entry, sequence})
		}
	}
	if excess := len(added) + len(h.Delta.Entries) - maxDeltaLength; excess > 0 {
		added, end = added[excess:], added[excess-1].sequence
	}
	slices.SortFunc(added, func(a, b sequencedEntry) int { return cmp.Compare(b.Bound, a.Bound) })
	return added, end
}

func (c *copier) passesFilters() (passes bool) {
	passes, c.keys = c.head.definition.PassesFilters(c.layout, c.row.Words, c.Store.Record(c.row.Record), c.keys)
	return passes
}

// combineDelta returns the copier's entries, and those of the Delta of previous whose slots are not in the
// ascending replacedSlots.
func (c *copier) combineDelta(previous *Head, replacedSlots []entity.Slot) (combined Run, terms termLists) {
	older, newer, next := previous.Delta.Entries, c.run.Entries, 0
	combined = Run{Entries: make([]Entry, 0, len(older)+len(newer)), IDKeys: make([]uint64, 0, len(older)+len(newer)), copies: c.run.copies, meanCopyBytes: c.run.meanCopyBytes}
	combined.Vectors = c.newVectors(cap(combined.Entries))
	terms = termLists{make([]uint64, 0, len(previous.deltaTerms.keys)+len(c.terms.keys)), make([]uint32, 0, cap(combined.Entries))}
	appendNewer := func(lowestBound float64) {
		for ; next < len(newer) && newer[next].Bound >= lowestBound; next++ {
			combined.copyEntry(&c.run, next)
			terms.appendList(c.terms.getList(next)...)
		}
	}
	for index, entry := range older {
		appendNewer(entry.Bound)
		if _, isReplaced := slices.BinarySearch(replacedSlots, entry.Slot); !isReplaced {
			combined.copyEntry(&previous.Delta, index)
			terms.appendList(previous.deltaTerms.getList(index)...)
		}
	}
	appendNewer(math.Inf(-1))
	combined.indexTerms(&terms)
	return combined, terms
}
