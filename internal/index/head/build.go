package head

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/index/segment"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
)

const (
	// batchLength is the number of entities whose cache misses are overlapped.
	batchLength = 64
	// An entity whose template would exceed maxTemplateBytes is read from its record.
	maxTemplateBytes = 1024
	typicalCopyBytes = 240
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
}

func newCopier(source Source, head *Head, entryCount int, copies []byte) *copier {
	stride := headerWords + len(head.Lanes)/LanesPerWord
	c := &copier{Source: source, head: head, layout: source.Store.Layout()}
	c.run = Run{words: make([]uint64, 0, stride*entryCount), stride: stride, copies: copies, meanCopyBytes: head.Base.meanCopyBytes}
	c.layout.ResizeRow(&c.row)
	return c
}

// appendEntry appends an entry. If isRowCurrent is not set, or the row's values do not fit, the entry has
// no values and hashes that match every source.
func (c *copier) appendEntry(bound float64, idKey uint64, slot entity.Slot, sequence ranking.Sequence, isRowCurrent bool) {
	run, start := &c.run, len(c.run.copies)
	run.length++
	run.words = run.words[:run.length*run.stride]
	*run.Entry(run.length - 1) = Entry{bound, idKey, slot, uint32(start)}
	c.head.Shards.Add(shard.ForFingerprint(idKey, c.Store.ShardCount))
	hashes, values := run.words[len(run.words)-run.stride+headerWords:], Copy{Sequence: sequence}
	run.copies = append(run.copies, make([]byte, copyHeaderBytes)...)
	if !isRowCurrent || !c.appendKeys(hashes) || !c.appendTemplate(&values) {
		run.copies = run.copies[:start+copyHeaderBytes]
		for index := range hashes {
			hashes[index] = ranking.OverflowHash * 0x0001_0001_0001_0001
		}
	}
	*run.Copy(run.Entry(run.length - 1)) = values
}

// appendKeys appends the keys of the row's Copy and fills hashes. It reports whether the lanes suffice.
func (c *copier) appendKeys(hashes []uint64) bool {
	record, lanes := c.Store.Record(c.row.Record), c.head.Lanes
	for lane := 0; lane < len(lanes); {
		field := &c.layout.Fields[lanes[lane]]
		c.keys = field.AppendKeys(c.keys[:0], c.row.Words, record)
		keys := c.keys
		for ; lane < len(lanes) && lanes[lane] == field.ID; lane++ {
			key := uint64(0)
			if len(keys) > 0 {
				key, keys = keys[0], keys[1:]
				hashes[lane/LanesPerWord] |= uint64(ranking.HashTerm(entity.TermKey(field.ID, key))) << (lane % LanesPerWord * 16)
			}
			c.run.copies = binary.NativeEndian.AppendUint64(c.run.copies, key)
		}
		if len(keys) > 0 {
			return false
		}
	}
	return true
}

// appendTemplate appends the template of the row's Copy and completes values, if the template is small enough.
func (c *copier) appendTemplate(values *Copy) bool {
	record, fields, start := c.Store.Record(c.row.Record), c.head.definition.OutputFields, len(c.run.copies)
	if len(record) > maxTemplateBytes && c.layout.MeasureBodies(fields, record) > maxTemplateBytes {
		return false
	}
	copies := c.layout.AppendTemplate(c.run.copies, fields, &c.row, record)
	if len(copies)-start > maxTemplateBytes {
		return false
	}
	c.run.copies = append(copies, make([]byte, -len(copies)&7)...) // Aligns the next Copy.
	values.Record, values.laneCount, values.templateBytes = c.row.Record, uint32(len(c.head.Lanes)), uint32(len(copies)-start)
	values.Sum = c.Ranking.Sum(c.row.Words)
	values.BaseScore = c.Ranking.Score(values.Sum, c.row.Words)
	return true
}

// listLanes gives each source field as many lanes as its widest column has.
func listLanes(definition *Definition, view *ranking.View) (lanes []schema.FieldID) {
	for _, field := range definition.SourceFields {
		width := 1
		for _, segment := range view.Segments {
			if int(field) < len(segment.Terms) {
				width = max(width, segment.Terms[field].Width)
			}
		}
		lanes = append(lanes, slices.Repeat([]schema.FieldID{field}, width)...)
	}
	for len(lanes)%LanesPerWord != 0 {
		lanes = append(lanes, lanes[len(lanes)-1])
	}
	return lanes
}

// Build returns the head whose Base holds the current ones of origins. Those are, in descending order of
// their bounds, all entries below resumeRanks that pass the definition's filters.
func Build(source Source, definition *Definition, origins []Origin, resumeRanks []uint32) *Head {
	view, end := source.View, source.View.EndSequence()
	head := &Head{
		ResumeBound: math.Inf(-1), ResumeRanks: resumeRanks, Origins: origins[:0],
		Lanes: listLanes(definition, view), segmentsVersion: view.SegmentsVersion, definition: definition,
	}
	for index, segment := range view.Segments {
		if rank := resumeRanks[index]; int(rank) < segment.Len() {
			head.ResumeBound = max(head.ResumeBound, segment.Bound(rank))
		}
	}
	c := newCopier(source, head, len(origins), make([]byte, 0, len(origins)*typicalCopyBytes))
	var pacer segment.Pacer
	for batch := range slices.Chunk(origins, batchLength) {
		c.copyOrigins(batch, end)
		pacer.Advance(48 * batchLength)
	}
	head.Base = c.run
	head.Base.meanCopyBytes = uintptr(len(c.run.copies) / max(1, c.run.length))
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
		if c.run.length%32 == 0 && len(c.head.SampleRows) < sampleRowCount {
			c.head.SampleRows = append(c.head.SampleRows, slices.Clone(c.row.Words))
		}
		c.appendEntry(segment.Bound(origin.Rank), c.row.IDKey, slots[index], sequence, isCurrent)
		c.head.Origins = append(c.head.Origins, origin)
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
	if extended.EndSequence = end; len(added) == 0 {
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
		if isReplaced := entry.sequence < sequence && sequence < end; !isReplaced && (!isRowCurrent || c.passesFilters()) {
			c.appendEntry(entry.Bound, entry.IDKey, entry.Slot(), entry.sequence, isRowCurrent)
		}
	}
	slices.Sort(slots)
	extended.Delta = mergeRuns(&h.Delta, &c.run, slots)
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
	if excess := len(added) + h.Delta.length - maxDeltaLength; excess > 0 {
		added, end = added[excess:], added[excess-1].sequence
	}
	slices.SortFunc(added, func(a, b sequencedEntry) int { return cmp.Compare(b.Bound, a.Bound) })
	return added, end
}

func (c *copier) passesFilters() bool {
	for _, filter := range c.head.definition.Filters {
		c.keys = c.layout.Fields[filter.Field].AppendKeys(c.keys[:0], c.row.Words, c.Store.Record(c.row.Record))
		if !slices.ContainsFunc(c.keys, filter.Keys.Contains) {
			return false
		}
	}
	return true
}

// mergeRuns returns the entries of newer, whose copies include those of older, and the entries of older
// whose slots are not in the ascending replacedSlots.
func mergeRuns(older, newer *Run, replacedSlots []entity.Slot) Run {
	merged, stride, next := *newer, newer.stride, 0
	merged.words = make([]uint64, 0, len(older.words)+len(newer.words))
	for index := range older.length {
		for ; next < newer.length && newer.Entry(next).Bound > older.Entry(index).Bound; next++ {
			merged.words = append(merged.words, newer.words[next*stride:][:stride]...)
		}
		if _, isReplaced := slices.BinarySearch(replacedSlots, older.Entry(index).Slot); !isReplaced {
			merged.words = append(merged.words, older.words[index*stride:][:stride]...)
		}
	}
	merged.words = append(merged.words, newer.words[next*stride:]...)
	merged.length = len(merged.words) / stride
	return merged
}
