package search

import (
	"math"
	"slices"
	"sort"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// population lists a superset of the pool of a draw, with one current entry for each entity. For each segment it takes the
// posting lists of the most selective condition, without reading or intersecting them, or the matches of a rare query.TextMatch.
type population struct {
	runs        []entryRun
	entryCount  int
	endSequence ranking.Sequence // Of the first memtable entry that the runs lack.
	// The postings of the best condition so far for the current segment, and those of the next condition.
	shortest, proposed postingLists
	union              []uint32 // Backs the lists that unite those of several keys.
}

// entryRun is a part of the population: postings of a segment, all ranks of a segment, a memtable, or else all slots.
type entryRun struct {
	length   int
	segment  *ranking.Segment
	postings []uint32
	memtable *ranking.Memtable
}

func (r *entryRun) findEntry(offset int) (slot entity.Slot, lastSequence ranking.Sequence) {
	switch {
	case r.postings != nil:
		return r.segment.Slot(r.postings[offset] & segment.RankMask), r.segment.LastSequence()
	case r.segment != nil:
		return r.segment.Slot(uint32(offset)), r.segment.LastSequence()
	case r.memtable != nil:
		return r.memtable.FindSlot(offset)
	default:
		return entity.Slot(offset), math.MaxUint64
	}
}

// postingLists holds disjoint lists of one segment, with count postings together.
type postingLists struct {
	lists [][]uint32
	count int
}

func (p *postingLists) reset() { p.lists, p.count = p.lists[:0], 0 }

func (p *postingLists) add(postings []uint32) {
	p.lists, p.count = append(p.lists, postings), p.count+len(postings)
}

func (p *population) addRun(run entryRun) {
	p.runs, p.entryCount = append(p.runs, run), p.entryCount+run.length
}

func (d *drawer) listPopulation() {
	d.runs, d.entryCount, d.union = d.runs[:0], 0, d.union[:0]
	if d.ranking == nil {
		d.addRun(entryRun{length: int(d.store.SlotCount())})
		return
	}
	d.view = d.ranking.BeginSearch()
	d.endSequence = d.view.EndSequence()
	d.view.PrefetchSegments()
	for _, memtable := range d.view.Memtables {
		d.addRun(entryRun{length: memtable.CountEntriesBefore(d.endSequence), memtable: memtable})
	}
	for _, target := range d.view.Segments {
		d.findShortestLists(target)
		if d.shortest.count == target.Len() {
			d.addRun(entryRun{length: target.Len(), segment: target})
			continue
		}
		for _, postings := range d.shortest.lists {
			d.addRun(entryRun{length: len(postings), segment: target, postings: postings})
		}
	}
}

// findShortestLists sets shortest to lists that hold every match in target. Their count is target.Len() if no condition has shorter ones.
func (d *drawer) findShortestLists(target *ranking.Segment) {
	d.shortest.lists, d.shortest.count = d.shortest.lists[:0], target.Len()
	d.timer.chargeTime(cursorNanoseconds * (len(d.rowFilters) + len(d.requiredTerms)))
	for index := 0; index < len(d.rowFilters) && d.shortest.count > 0; index++ {
		if filter := &d.rowFilters[index]; filter.operator != query.OperatorNotIn && filter.field.Type != schema.TypeCounter {
			d.proposeFilter(target, filter)
		}
	}
	firstTerm := len(d.text.Terms) * toInt(target.LacksWords) // The terms of the text come first.
	for index := firstTerm; index < len(d.requiredTerms) && d.shortest.count > 0; index++ {
		if d.proposed.reset(); d.addTermPostings(target, d.requiredTerms[index]) {
			d.keepIfShorter()
		}
	}
	for index := range d.recordFilters {
		filter := &d.recordFilters[index]
		if keyCount := filter.keys.Len(); filter.operator == query.OperatorIn && keyCount > 1 && keyCount < d.shortest.count/minPostingsPerLookup {
			d.proposeFilter(target, filter)
		}
	}
	if d.words.isActive() && d.shortest.count > 0 {
		d.proposeWordMatches(target)
	}
}

// maxListedShare is the share of a segment up to which a draw lists the matches of a query.TextMatch. Above it, a few texts yield one.
const maxListedShare = 1.0 / 64

// proposeWordMatches proposes the ranks that the clauses of a query.TextMatch leave, since its words may require no term.
func (d *drawer) proposeWordMatches(target *ranking.Segment) {
	d.resetTraversal()
	plan, start := d.newPlan(target, 0), len(d.union)
	if d.planText(plan) {
		if plan.matchRate > maxListedShare || plan.matchRate*float64(target.Len()) >= float64(d.shortest.count) {
			return
		}
		for reader := d.openCursor(&task{plan: plan}); reader.nextRank < plan.rankCount && !d.timer.hasExpired; {
			ranks, nanoseconds := reader.readChunk(&d.scratch)
			d.timer.chargeTime(nanoseconds)
			d.union = append(d.union, ranks...)
		}
	}
	d.proposed.reset()
	d.proposed.add(d.union[start:])
	d.keepIfShorter()
}

// minPostingsPerLookup keeps a draw from looking up long lists of keys, such as a viewer's follows, to shorten a list that is short.
const minPostingsPerLookup = 256

func (d *drawer) keepIfShorter() {
	if d.proposed.count < d.shortest.count {
		d.shortest, d.proposed = d.proposed, d.shortest
	}
}

func (d *drawer) proposeFilter(target *ranking.Segment, filter *condition) {
	d.proposed.reset()
	if !filter.field.HasTerms() {
		d.addBuckets(target.Buckets(d.layout.FindRangeColumn(filter.field.ID)), filter)
		d.keepIfShorter()
		return
	}
	d.timer.chargeTime(filter.keys.Len() * lookupNanoseconds)
	for index := range filter.keys.Len() {
		if !d.addTermPostings(target, entity.TermKey(filter.field.ID, filter.keys.At(index))) || d.proposed.count >= d.shortest.count {
			return
		}
	}
	if filter.field.Type != schema.TypeKeywords || len(d.proposed.lists) < 2 || d.uniteProposed() {
		d.keepIfShorter()
	}
}

// addTermPostings adds the list of a dictionary key to proposed. It returns false if that is a bitmap, which saves too little.
func (d *drawer) addTermPostings(target *ranking.Segment, key uint64) bool {
	term := target.FindTerm(key)
	if term == nil {
		return true
	}
	postings := target.List(term).Postings
	d.proposed.add(postings)
	return postings != nil
}

// addBuckets adds the buckets, which are in ascending order, that filter overlaps.
func (d *drawer) addBuckets(buckets []segment.Bucket, filter *condition) {
	if len(buckets) == 0 || buckets[len(buckets)-1].Maximum < filter.minimum {
		return
	}
	first := sort.Search(len(buckets), func(index int) bool { return buckets[index].Maximum >= max(filter.minimum, 1) })
	for index := first; index < len(buckets) && buckets[index].Minimum <= filter.maximum; index++ {
		d.proposed.add(buckets[index].Postings)
	}
}

// uniteProposed replaces the lists of a keywords field, which may overlap, with their union. It returns false if sorting them would
// cost more than the draw from shortest, in which a match takes shortest.count / proposed.count entries.
func (d *drawer) uniteProposed() bool {
	if count := d.proposed.count; count*count*columnNanoseconds > d.plan.Draw.Count*d.shortest.count*(drawNanoseconds+candidateNanoseconds) {
		return false
	}
	start := len(d.union)
	for _, postings := range d.proposed.lists {
		for _, posting := range postings {
			d.union = append(d.union, posting&segment.RankMask)
		}
	}
	d.timer.chargeTime(d.proposed.count * columnNanoseconds)
	slices.Sort(d.union[start:])
	d.proposed.reset()
	d.proposed.add(slices.Compact(d.union[start:]))
	return true
}
