package ranking

import (
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentSegments bounds the parts in progress by the weight of that many segments of the largest size.
	// The builders of that many have room in builderMemory if their texts are short and their words repeat.
	maxConcurrentSegments = 6
	// stepWeight is what a part indexes between two checks of its limits.
	stepWeight = 4 * batchLength
	// minWeighedLoad is the share of a part's limits from which its segment weighs at least that share of the largest one.
	// Compactions then do not merge what they would have to split again.
	minWeighedLoad = 0.25
)

// buildPart is a range of a build's sorted entries that becomes one segment.
type buildPart struct {
	entries    []buildEntry
	output     *Segment
	sumLimits  offheap.Buffer[sumLimit] // By rank.
	words      [][]byte                 // Of the output's fuzzy fields.
	needsFlush bool
	isTooLarge bool // The entries exceed the limits of a part, so output has no memory.
}

// indexEntries returns the indexed parts of the sorted entries. It halves those that turn out too large.
func (b *build) indexEntries() []*buildPart {
	// Each processor gets a part. Searches have those merged later if that is worth it.
	parts := b.splitEntries(min(b.group.maxSegmentWeight, max(b.totalWeight/b.parallelism+1, maxFirstWeight)))
	for pending := parts; len(pending) > 0; {
		b.forEachPart(pending, b.indexPart)
		previous := parts
		parts, pending = nil, nil
		for _, part := range previous {
			if part.isTooLarge {
				halves := b.halvePart(part)
				parts, pending = append(parts, halves...), append(pending, halves...)
			} else {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// splitEntries divides the sorted entries into a first part, and later ones of equal weight up to maxWeight.
func (b *build) splitEntries(maxWeight int) (parts []*buildPart) {
	entries, remainingWeight := b.entries.Items, b.totalWeight
	for start := 0; start < len(entries); {
		limit := maxWeight
		if isFirst := b.rankOffset == 0 && start == 0; isFirst {
			limit = min(limit, maxFirstWeight)
		}
		count, weight := cutEntries(entries[start:], remainingWeight/(1+remainingWeight/limit)+1)
		parts = append(parts, b.newPart(start, count, weight))
		start, remainingWeight = start+count, remainingWeight-weight
	}
	return parts
}

// halvePart requires a part with at least two entries.
func (b *build) halvePart(part *buildPart) []*buildPart {
	start, weight := int(part.output.RankOffset-b.rankOffset), part.output.weight
	firstCount, firstWeight := cutEntries(part.entries[:len(part.entries)-1], weight/2)
	return []*buildPart{b.newPart(start, firstCount, firstWeight), b.newPart(start+firstCount, len(part.entries)-firstCount, weight-firstWeight)}
}

// cutEntries describes the shortest prefix of entries that has minWeight, or else all of them.
func cutEntries(entries []buildEntry, minWeight int) (count, weight int) {
	var yielder concurrency.Yielder
	for ; count < len(entries) && weight < minWeight; count++ {
		weight += int(entries[count].weight)
		yielder.Advance(1)
	}
	return count, weight
}

func (b *build) newPart(start, count, weight int) *buildPart {
	output := &Segment{Generation: b.generation, RankOffset: b.rankOffset + uint32(start), weight: weight, isBusy: true}
	b.assignBounds(output, b.entries.Items, start, start+count)
	return &buildPart{entries: b.entries.Items[start : start+count], output: output}
}

func (b *build) forEachPart(parts []*buildPart, process func(*buildPart)) {
	if len(parts) == 1 {
		process(parts[0])
		return
	}
	var group errgroup.Group
	group.SetLimit(b.countConcurrentParts(parts))
	for _, part := range parts {
		group.Go(func() error { process(part); return nil })
	}
	_ = group.Wait() // No function returns an error.
}

// countConcurrentParts returns the number of parts that are processed at a time.
func (b *build) countConcurrentParts(parts []*buildPart) int {
	if b.parallelism == 1 {
		return 1
	}
	largestWeight := 1
	for _, part := range parts {
		largestWeight = max(largestWeight, part.output.weight)
	}
	// The first part is small. In a turn of its own, it would leave the other processors idle during the last part.
	return min(b.parallelism+1, max(maxConcurrentSegments*b.group.maxSegmentWeight/largestWeight, 1))
}

// isDominatedByOneEntry reports whether halving the part would leave most of its memory in one half.
func (p *buildPart) isDominatedByOneEntry() bool {
	for index := range p.entries {
		if 2*int(p.entries[index].weight) > p.output.weight {
			return true
		}
	}
	return false
}

// partIndexer builds the inverted index of a part and computes its sum limits.
type partIndexer struct {
	*build
	part       *buildPart
	builder    *segment.Builder
	fuzzy      *fuzzyCollector // Nil without fuzzy fields.
	row        entity.Row
	terms      entity.Terms
	columnKeys []uint64
	// rangeFields is of the layout at the start, since the builder's columns are fixed.
	rangeFields []entity.Field
}

func (b *build) indexPart(part *buildPart) {
	holder := b.memory.addHolder()
	defer holder.release()
	holder.waitForRoom(0)
	p := b.newPartIndexer(part)
	load := 0.0
	for rank := 0; rank < len(part.entries) && !b.isClosed.Load(); {
		count, _ := cutEntries(part.entries[rank:], stepWeight)
		b.forEachPacedBatch(part.entries[rank:][:count], &p.row, func(layout *entity.Layout, start int, batch []buildEntry) { p.addBatch(layout, rank+start, batch) })
		rank += count
		temporaryBytes, wasWithinLimits := p.builder.EstimateTemporaryBytes()+p.fuzzy.estimateBytes(), load <= 1
		load = b.group.computePartLoad(temporaryBytes, p.builder.CountPostings())
		exceedsPostings := p.builder.CountPostings() > b.group.maxPostingCount && len(part.entries) > 1
		exceedsMemory := load > 1 && wasWithinLimits && !part.isDominatedByOneEntry()
		if exceedsPostings || exceedsMemory {
			p.discard()
			return
		}
		holder.waitForRoom(temporaryBytes) // Outside an epoch, which would keep all retired memory meanwhile.
	}
	if p.fuzzy != nil {
		part.words, p.builder.UnsignedKeys = p.fuzzy.words, p.fuzzy.allKeys
	}
	p.builder.SetThrottle(b.throttle)
	part.output.Segment = p.builder.Finish()
	if load >= minWeighedLoad {
		part.output.weight = max(part.output.weight, int(min(load, 1)*float64(b.group.maxSegmentWeight)))
	}
}

func (b *build) newPartIndexer(part *buildPart) *partIndexer {
	output, rangeFields := part.output, b.store.Layout().RangeFields
	output.slots, part.sumLimits = offheap.NewBuffer[uint32](len(part.entries)), offheap.NewBuffer[uint32](len(part.entries))
	if output.isFirst() {
		output.Columns = b.newColumns(part.entries)
	}
	output.FuzzyFields = b.group.GetFuzzyFields()
	output.LacksWords = b.mayOmitWords(output)
	builder := segment.NewBuilder(len(part.entries), len(rangeFields))
	return &partIndexer{
		build: b, part: part, builder: builder, fuzzy: newFuzzyCollector(output.FuzzyFields), rangeFields: rangeFields,
		terms: entity.Terms{ConsumeBlobKeys: builder.AddWords, OmitsWords: output.LacksWords},
	}
}

func (p *partIndexer) discard() {
	p.builder.Discard()
	p.part.output.free()
	p.part.sumLimits.Free()
	p.part.isTooLarge = true
}

// addBatch adds the entries from firstRank on. The caller is within an epoch.
func (p *partIndexer) addBatch(layout *entity.Layout, firstRank int, batch []buildEntry) {
	output, row, terms := p.part.output, &p.row, &p.terms
	p.prefetchTerms(layout, batch)
	for index, entry := range batch {
		rank := firstRank + index
		output.slots.Items[rank], terms.Keys, terms.KeywordCount, p.columnKeys = entry.taggedSlot, terms.Keys[:0], 0, p.columnKeys[:0]
		isCurrent := layout.ReadRow(entry.slot(), row) && p.readTerms(layout, entry.slot(), row, terms)
		if isCurrent {
			for column := range p.rangeFields {
				key, _ := p.rangeFields[column].Key(row.Words)
				p.columnKeys = append(p.columnKeys, key)
			}
			if output.isFirst() {
				output.Columns.setRank(rank, row.IDKey, terms)
			}
			p.part.sumLimits.Items[rank] = p.encodeSumLimit(p.computeMaxSum(output.Bound(uint32(rank)), row))
		}
		keywordKeys := terms.Keys[:terms.KeywordCount]
		if isCurrent && p.fuzzy != nil {
			keywordKeys = p.fuzzy.addKeys(keywordKeys, p.store.Layout(), p.store.Record(row.Record))
		}
		if output.LacksWords { // A memtable has kept them.
			terms.Keys = terms.Keys[:terms.KeywordCount]
		}
		p.builder.Add(terms.Keys[terms.KeywordCount:], keywordKeys, p.columnKeys)
	}
}
