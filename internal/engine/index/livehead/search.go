package livehead

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	maxLimit       = 2048
	minBatchLength = 8
	maxBatchLength = 64
	// A search gives up after maxPostingCount postings, or once its candidates exceed its limit by that limit and
	// maxSurplusCandidates. The segments are faster for selective ranges, deep pages and many ties.
	maxPostingCount      = 16 << 10
	maxSurplusCandidates = 200
	// A search reads about typicalDepth of a head's entities, and so the same share of each list.
	typicalDepth          = 768
	maxPrefetchedPostings = 48
	shareBits             = 16
)

// outcome says how a search of a head has ended.
type outcome uint8

const (
	outcomeProven   outcome = iota
	outcomeOverflow         // An entity below the floor may belong in the page.
	outcomeDeclined         // A longer head would not help.
)

// searcher holds the state of one search. Later ones reuse its memory.
type searcher struct {
	shape
	head         *liveHead
	layout       *entity.Layout
	plan         *query.Plan
	scope        *query.Scope
	shardCount   int
	hasAllShards bool // Of scope.
	key          []byte

	merge        merge
	postingCount int // That merge has yielded.
	termKeys     []uint64
	termCounts   []int // The top terms of each source.
	topCursors   []listCursor
	exclusions   []simd.KeySet // Of excludedLists.
	// candidates holds each entity that is not excluded, with its highest boost. The first evaluatedCount have been offered to hits.
	candidates     []match
	evaluatedCount int
	candidateSet   []candidateEntry // A linear-probing hash table of candidates.
	hits           []hit            // In the order of the answer. At most scope.Limit.
	format         entity.HitFormat

	matches    [maxBatchLength]match
	idKeys     [maxBatchLength]uint64
	isExcluded [maxBatchLength]bool
}

// candidateEntry is vacant if it is 0. Otherwise it holds the high bits of an idKey, a set bit, and a blockIndex.
type candidateEntry uint64

type hit struct {
	score float64
	block blockIndex
}

var searchers = sync.Pool{New: func() any { return new(searcher) }}

// Search appends the result of plan to hits, if a head proves it. The caller is within an epoch of the store.
func (s *Set) Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) (isAnswered bool) {
	if s == nil || scope.Limit <= 0 || scope.Limit > maxLimit {
		return false
	}
	if !isPlainPage(plan, scope) {
		return false
	}
	run := searchers.Get().(*searcher)
	defer searchers.Put(run)
	run.plan, run.scope, run.layout, run.hasAllShards, run.shardCount = plan, scope, s.store.Layout(), scope.Shards == s.allShards, s.store.ShardCount
	if !run.readPlan(plan, scope, run.layout.Fields) {
		return false
	}
	run.key = run.definition.AppendKey(run.key[:0])
	if s.hasChanges.Load() {
		s.ApplyChanges()
	}
	s.mutex.RLock() // It also waits for a caller that has taken earlier changes.
	defer s.mutex.RUnlock()
	placed := s.placeByKey[string(run.key)]
	if placed == nil {
		s.demand.recordSearch(run.key, &run.definition)
		return false
	}
	if placed.head == nil || placed.head.isBroken || s.reader.layout != run.layout {
		return false
	}
	run.head = placed.head
	defer func() { run.head = nil }()
	switch run.findHits() {
	case outcomeProven:
		run.head.provenCount.Add(1)
		return run.renderHits(hits)
	case outcomeOverflow:
		run.head.overflowCount.Add(1)
	}
	return false
}

// findHits first merges the lists of the top terms. If the page may end below those, it goes on with all lists.
func (s *searcher) findHits() outcome {
	s.openTopLists()
	// An entity is taken with the highest of its boosts only if all lists that may have its key are open.
	lowestTopKey := findLowestKey(s.head.top.floor+s.maxBoost) + maxListCount
	if !s.mergeLists(lowestTopKey) {
		return outcomeDeclined
	}
	if s.getEntryKey() >= lowestTopKey {
		return outcomeProven
	}
	s.openOtherLists()
	cutoff := s.head.floor + s.maxBoost // No entity outside the head scores above it.
	switch {
	case !s.mergeLists(findLowestKey(cutoff)):
		return outcomeDeclined
	case s.head.hasAllEntities(), s.isFull() && s.hits[len(s.hits)-1].score > cutoff:
		return outcomeProven
	default:
		return outcomeOverflow
	}
}

func (s *searcher) isFull() bool { return len(s.hits) == s.scope.Limit }

// getEntryKey returns the lowest key of a posting that may enter the page.
func (s *searcher) getEntryKey() mergeKey {
	if !s.isFull() {
		return math.MinInt64
	}
	return findLowestKey(s.hits[len(s.hits)-1].score)
}

func (s *searcher) getMaxCandidateCount() int { return 2*s.scope.Limit + maxSurplusCandidates }

// countMissingHits assumes that all candidates that are not evaluated enter the page.
func (s *searcher) countMissingHits() int {
	return s.scope.Limit - len(s.hits) - (len(s.candidates) - s.evaluatedCount)
}

// mergeLists offers to hits all postings from lowestKey on that may enter the page. It returns false if the search gives up.
func (s *searcher) mergeLists(lowestKey mergeKey) bool {
	for lowestKey = max(lowestKey, s.getEntryKey()); s.merge.getHighestKey() >= lowestKey; {
		length := min(max(s.countMissingHits()*5/4+4, minBatchLength), maxBatchLength)
		count := s.merge.takePostings(s.matches[:length], s.idKeys[:], lowestKey)
		s.postingCount += count
		if !s.addCandidates(s.removeExcluded(count)) || s.postingCount > maxPostingCount || len(s.candidates) > s.getMaxCandidateCount() {
			return false
		}
		if s.countMissingHits() > 0 && s.merge.getHighestKey() >= lowestKey {
			continue
		}
		if !s.evaluateCandidates() {
			return false
		}
		lowestKey = max(lowestKey, s.getEntryKey())
	}
	return true
}

// openTopLists makes one pass for each dependent cache miss, and resets other state while those are under way.
func (s *searcher) openTopLists() {
	s.head.top.prefetchWords()
	s.termKeys, s.termCounts = s.termKeys[:0], s.termCounts[:0]
	for index := range s.sources {
		start, next := len(s.termKeys), &s.sources[index]
		s.termKeys = slices.Grow(s.termKeys, next.keys.Len())
		count := int(s.head.top.selectTerms(s.termKeys[start:cap(s.termKeys)], next))
		s.termKeys, s.termCounts = s.termKeys[:start+count], append(s.termCounts, count)
	}
	terms := &s.head.terms
	for _, key := range s.termKeys {
		prefetch.Line(terms.getHome(key))
	}
	s.exclusions = slices.Grow(s.exclusions[:0], len(s.excludedLists))[:len(s.excludedLists)]
	for index, list := range s.excludedLists {
		s.exclusions[index].Reset(list)
	}

	s.merge.cursors = s.merge.cursors[:0]
	share, keys := typicalDepth<<shareBits/max(s.head.countMembers(), typicalDepth), s.termKeys
	s.openList(s.findCatchAllList(), s.catchAllBoost, 0)
	for index, count := range s.termCounts {
		for _, key := range keys[:count] {
			s.openList(terms.findEntry(key).postings, s.sources[index].boost, share)
		}
		keys = keys[count:]
	}
	s.candidates, s.hits, s.evaluatedCount, s.postingCount = s.candidates[:0], s.hits[:0], 0, 0
	s.candidateSet = append(s.candidateSet[:0], make([]candidateEntry, 1<<bits.Len(uint(s.getMaxCandidateCount()+maxBatchLength)))...)
	s.merge.buildTree()
}

func (s *searcher) findCatchAllList() postingList {
	if math.IsInf(s.catchAllBoost, -1) {
		return nil
	}
	return s.head.terms.findEntry(catchAllTerm).postings
}

// openList adds a cursor, and prefetches share/2^shareBits of postings, which may be nil.
func (s *searcher) openList(postings postingList, boost float64, share int) {
	if postings == nil {
		postings = emptyList
	}
	prefetch.Slice(postings[:min(2+len(postings)*share>>shareBits, len(postings), maxPrefetchedPostings)])
	s.merge.cursors = append(s.merge.cursors, listCursor{&postings[0], boost})
}

// openOtherLists inserts the cursors that openTopLists has left out, so that all are in the order of their boosts.
func (s *searcher) openOtherLists() {
	terms, top := &s.head.terms, &s.head.top
	s.termKeys = s.termKeys[:0]
	for _, next := range s.sources {
		for index := range next.keys.Len() {
			key := entity.TermKey(next.field, next.keys.At(index))
			prefetch.Line(terms.getHome(key))
			s.termKeys = append(s.termKeys, key)
		}
	}
	s.topCursors = append(s.topCursors[:0], s.merge.cursors[1:]...)
	s.merge.cursors = s.merge.cursors[:1]
	keys, opened := s.termKeys, s.topCursors
	for _, next := range s.sources {
		for _, key := range keys[:next.keys.Len()] {
			if top.getBit(key) != 0 {
				s.merge.cursors, opened = append(s.merge.cursors, opened[0]), opened[1:]
			} else if postings := terms.findEntry(key).postings; postings != nil {
				s.openList(postings, next.boost, 0)
			}
		}
		keys = keys[next.keys.Len():]
	}
	s.merge.buildTree()
}

// removeExcluded filters the first count of matches and idKeys, and returns the number that remain.
func (s *searcher) removeExcluded(count int) (keptCount int) {
	clear(s.isExcluded[:])
	for index := range s.exclusions {
		s.exclusions[index].MarkMembers(s.isExcluded[:], s.idKeys[:count])
	}
	for index := 0; index < count && !s.hasAllShards; index++ {
		s.isExcluded[index] = s.isExcluded[index] || !s.scope.Shards.Contains(shard.ForFingerprint(s.idKeys[index], s.shardCount))
	}
	for index, isExcluded := range s.isExcluded[:count] {
		s.matches[keptCount%maxBatchLength], s.idKeys[keptCount%maxBatchLength] = s.matches[index], s.idKeys[index]
		if !isExcluded {
			keptCount++
		}
	}
	return keptCount
}

// addCandidates adds those of the first count of matches that are new. It fails if two members may have the same id,
// which they can while a write that has moved an entity to another slot is only partly applied.
func (s *searcher) addCandidates(count int) bool {
	const usedBit = blockIndexMask + 1
	mask := uint64(len(s.candidateSet) - 1)
	for index, next := range s.matches[:count] {
		added := candidateEntry(s.idKeys[index]&^blockIndexMask | usedBit | uint64(next.block))
		position := uint64(added) >> 32 & mask
		for s.candidateSet[position] != 0 && s.candidateSet[position]^added > blockIndexMask {
			position = (position + 1) & mask
		}
		switch s.candidateSet[position] {
		case 0:
			s.candidateSet[position], s.candidates = added, append(s.candidates, next)
			s.head.blocks.prefetchBlock(next.block)
		case added:
		default:
			return false
		}
	}
	return true
}

// evaluateCandidates offers the new candidates to hits. It fails at one without a template, whose id it cannot compare.
func (s *searcher) evaluateCandidates() bool {
	blocks, after := &s.head.blocks, s.plan.PageAfter
	for _, next := range s.candidates[s.evaluatedCount:] {
		values := blocks.getBlock(next.block)
		offered := hit{values.score() + s.merge.cursors[next.listIndex].boost, next.block}
		losesTie := func() bool { return offered.score == after.Score && bytes.Compare(s.getID(offered), after.ID) > 0 }
		switch {
		case values[templateLengthWord] == 0:
			return false
		case len(s.rangeFilters) > 0 && !s.passesRanges(values.words(blocks.wordCount), s.layout.Fields):
		case after == nil || offered.score < after.Score || losesTie():
			s.insertHit(offered)
		}
	}
	s.evaluatedCount = len(s.candidates)
	return true
}

func (s *searcher) getID(found hit) []byte {
	return s.head.blocks.getBlock(found.block).template(s.head.blocks.wordCount).ID()
}

// insertHit relies on candidates arriving nearly in order.
func (s *searcher) insertHit(added hit) {
	hits := append(s.hits, added)
	position := len(hits) - 1
	for ; position > 0 && hits[position-1].score <= added.score; position-- {
		if hits[position-1].score == added.score && bytes.Compare(s.getID(hits[position-1]), s.getID(added)) < 0 {
			break
		}
		hits[position] = hits[position-1]
	}
	hits[position] = added
	s.hits = hits[:min(len(hits), s.scope.Limit)]
}

// renderHits fails, and leaves hits as they were, if they would exceed the scope's size.
func (s *searcher) renderHits(hits *query.Hits) bool {
	blocks, rendered := &s.head.blocks, *hits
	s.format.Reset(s.layout, s.plan.Fields, s.plan.DecayTime)
	for _, found := range s.hits {
		values := blocks.getBlock(found.block)
		template := values.template(blocks.wordCount)
		start := rendered.BeginHit(found.score, template.ID())
		rendered.Data = s.format.AppendJSON(rendered.Data, template, found.score, values.words(blocks.wordCount))
		rendered.EndHit(start)
	}
	if s.scope.MaxBytes > 0 && len(rendered.Data) > s.scope.MaxBytes {
		return false
	}
	rendered.Candidates += len(s.candidates)
	*hits = rendered
	return true
}
