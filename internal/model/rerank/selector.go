package rerank

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
)

// Estimated costs.
const (
	candidateNanoseconds = 100 // Of ordering one candidate.
	ruleNanoseconds      = 5   // Of testing one rule on one candidate.
)

// never is the first position that a candidate may take once it has reached a cap.
const never = math.MaxInt32

// EstimateNanoseconds returns an upper estimate of the cost of evaluating and selecting among candidateCount candidates.
func (r *Request) EstimateNanoseconds(candidateCount int) int {
	nanoseconds := r.Program.EstimateNanoseconds() + candidateNanoseconds + len(r.Rules)*ruleNanoseconds
	if slices.ContainsFunc(r.Rules, func(rule Rule) bool { return rule.MinGap > 0 }) {
		nanoseconds += r.Limit * len(r.Rules) * ruleNanoseconds / 2 // A candidate is tested again at most at every second position.
	}
	return candidateCount * nanoseconds
}

// Selector fills each position of a page with the best remaining candidate that breaks no rule.
//
// A page usually takes the first few candidates, so they wait in a heap instead of being sorted. One that leaves the heap
// while a gap blocks it waits in deferred. Invariant: deferred is in order, and all of it precedes the heap.
// A Selector reuses its memory. The zero value is ready to use.
type Selector struct {
	request    *Request
	candidates []query.Hit
	heap       []rankedCandidate
	deferred   []deferredCandidate
	groupHits  []int // The hits that each group may still have.
	// usages has a linear-probing hash table of tableSize entries for each rule. It holds the values of the page.
	usages    []valueUsage
	tableSize int
	page      []int
	testCount int // Of candidates against the rules, for the current position.
}

type rankedCandidate struct {
	value float64
	index int
}

type deferredCandidate struct{ index, firstPosition int }

type valueUsage struct {
	key                     uint64
	hitCount, firstPosition int32 // firstPosition is the lowest that the next hit with the value may take.
}

// SelectPage returns the indexes of the page's hits among candidates, whose JSON is a valid query.Candidate, and whose scores
// are values. It leaves out those whose value is not finite. chargeTime receives estimated work, and returns false to stop.
func (s *Selector) SelectPage(request *Request, candidates []query.Hit, values []float64, chargeTime func(nanoseconds int) bool) (page []int, isComplete bool) {
	s.reset(request, candidates, values)
	for len(s.page) < request.Limit {
		s.testCount = 0
		index, isFound := s.takeDeferred()
		if !isFound {
			index, isFound = s.takeFromHeap()
		}
		if !isFound {
			break
		}
		s.addHit(index)
		if !chargeTime(candidateNanoseconds + len(s.deferred) + s.testCount*len(request.Rules)*ruleNanoseconds) {
			return nil, false
		}
	}
	return s.page, true
}

// IsFinite reports whether a candidate with value can be in a page.
func IsFinite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

func (s *Selector) reset(request *Request, candidates []query.Hit, values []float64) {
	s.request, s.candidates, s.heap, s.deferred, s.page = request, candidates, s.heap[:0], s.deferred[:0], s.page[:0]
	s.groupHits = append(s.groupHits[:0], request.GroupHits...)
	s.tableSize = 1 << bits.Len(uint(2*request.Limit))
	s.usages = append(s.usages[:0], make([]valueUsage, s.tableSize*len(request.Rules))...)
	for index, value := range values {
		if IsFinite(value) {
			s.heap = append(s.heap, rankedCandidate{value, index})
		}
	}
	for position := len(s.heap)/2 - 1; position >= 0; position-- {
		s.siftDown(position)
	}
}

func (s *Selector) takeDeferred() (index int, isFound bool) {
	for position := range s.deferred {
		waiting := &s.deferred[position]
		if waiting.firstPosition <= len(s.page) {
			waiting.firstPosition = s.findFirstPosition(waiting.index)
		}
		if waiting.firstPosition <= len(s.page) {
			index = waiting.index
			s.deferred = slices.Delete(s.deferred, position, position+1)
			return index, true
		}
	}
	return 0, false
}

func (s *Selector) takeFromHeap() (index int, isFound bool) {
	for len(s.heap) > 0 {
		index = s.heap[0].index
		s.heap[0], s.heap = s.heap[len(s.heap)-1], s.heap[:len(s.heap)-1]
		s.siftDown(0)
		switch firstPosition := s.findFirstPosition(index); {
		case firstPosition <= len(s.page):
			return index, true
		case firstPosition < s.request.Limit:
			s.deferred = append(s.deferred, deferredCandidate{index, firstPosition})
		}
	}
	return 0, false
}

// findFirstPosition returns the lowest position that the hits so far let a candidate take.
func (s *Selector) findFirstPosition(index int) (position int) {
	s.testCount++
	candidate := query.Candidate(s.candidates[index].JSON)
	if s.groupHits[candidate.Group()] == 0 {
		return never
	}
	for rule := range s.request.Rules {
		position = max(position, int(s.findUsage(rule, candidate.ValueKey(rule)).firstPosition))
	}
	return position
}

func (s *Selector) addHit(index int) {
	candidate := query.Candidate(s.candidates[index].JSON)
	s.page = append(s.page, index)
	s.groupHits[candidate.Group()]--
	for ruleIndex, rule := range s.request.Rules {
		key := candidate.ValueKey(ruleIndex)
		if key == 0 {
			continue
		}
		usage := s.findUsage(ruleIndex, key)
		*usage = valueUsage{key, usage.hitCount + 1, int32(len(s.page) + rule.MinGap)}
		if int(usage.hitCount) == rule.MaxHits {
			usage.firstPosition = never
		}
	}
}

// findUsage returns the entry of key in the table of rule, or the free one that it would take. The key 0 finds a free one.
func (s *Selector) findUsage(rule int, key uint64) *valueUsage {
	table := s.usages[rule*s.tableSize:][:s.tableSize]
	for position := key >> 32; ; position++ {
		if entry := &table[position&uint64(len(table)-1)]; entry.key == key || entry.key == 0 {
			return entry
		}
	}
}

func (s *Selector) precedes(a, b rankedCandidate) bool {
	if a.value != b.value {
		return a.value > b.value
	}
	return string(s.candidates[a.index].ID) < string(s.candidates[b.index].ID)
}

func (s *Selector) siftDown(position int) {
	heap := s.heap
	for child := 2*position + 1; child < len(heap); position, child = child, 2*child+1 {
		if child+1 < len(heap) && s.precedes(heap[child+1], heap[child]) {
			child++
		}
		if !s.precedes(heap[child], heap[position]) {
			return
		}
		heap[position], heap[child] = heap[child], heap[position]
	}
}
