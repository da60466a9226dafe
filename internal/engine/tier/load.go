package tier

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

const (
	// A rule is loaded again once the entities that have passed its bound add a quarter to its size, which raises the bound.
	// It is also loaded every refreshInterval under writes, and once a third of the members have left, which lowers the bound.
	maxGrowthDivisor = 4
	refreshInterval  = 2 * time.Minute
	minLoadInterval  = 250 * time.Millisecond
	// maxFirstLoadBytes lets a new subscription to a large rule prove most pages within milliseconds. The rest follows in a second load.
	maxFirstLoadBytes = 4 << 20
	// minRuleEntities keeps chance from giving one of many nodes a bound far above the others.
	minRuleEntities = 6
)

// ruleLoad finds a rule's best entities in the background, and then sends those that the copy lacks.
type ruleLoad struct {
	rule      *nodeRule
	sizeBytes int
	watcher   *index.Watcher // Has the writes that the search may have missed. Nil once they are among the candidates.

	isSearched      atomic.Bool // The search owns the fields below until it sets this.
	err             error
	bound           bound
	candidates      []entity.Location
	meanEntityBytes int
}

// setRules keeps the state of the rules that remain.
func (s *selection) setRules(rules []*nodeRule) {
	previous := make(map[uint64]*nodeRule, len(s.rules))
	for _, rule := range s.rules {
		previous[rule.id] = rule
	}
	for index, rule := range rules {
		if kept := previous[rule.id]; kept != nil {
			kept.requestedBytes, rules[index] = rule.requestedBytes, kept
			delete(previous, rule.id)
		}
	}
	if s.load != nil && previous[s.load.rule.id] != nil {
		s.cancelLoad()
	}
	s.rules, s.isCompiled, s.hasNewRules = rules, false, true
	for _, removed := range previous {
		s.recordUnneededBytes(max(removed.loadedBytes, removed.requestedBytes))
	}
}

func (s *selection) cancelLoad() {
	if s.load != nil && s.load.watcher != nil {
		s.load.watcher.Close()
	}
	s.load = nil
}

func (s *selection) isLoadStepDue() bool {
	hasSearchedLoad := s.load != nil && s.load.isSearched.Load()
	return hasSearchedLoad && (s.load.rule.isUrgent || !s.pacer.isPaused)
}

func (s *selection) advanceLoad(loadBytes int, now time.Time) {
	if s.isLoadStepDue() && s.adoptSearch() {
		if s.pacer.stepSentAt = now; s.load.rule.isUrgent {
			loadBytes = regionLoadBytes
		}
		s.sendCandidates(len(s.update.changes) + loadBytes)
	}
	if s.load != nil {
		return
	}
	var oldest *nodeRule
	for _, rule := range s.rules {
		if (oldest == nil || rule.loadedAt.Before(oldest.loadedAt)) && s.needsLoad(rule, now) {
			oldest = rule
		}
	}
	if oldest != nil {
		s.startLoad(oldest, now)
	}
}

func (s *selection) needsLoad(rule *nodeRule, now time.Time) bool {
	jitter := 1 - float64(s.id%128)/256 // All nodes would otherwise load at the same time.
	maxAddedBytes := minLoadBytes + int(jitter*float64(s.scaleToShards(rule.loadedBytes)/maxGrowthDivisor))
	hasShrunk := rule.bound != emptyTail && s.removalCount-rule.removalCount > s.members.count/2
	if rule.requestedBytes != rule.loadedBytes || rule.addedBytes > maxAddedBytes || hasShrunk {
		return now.Sub(rule.loadedAt) >= minLoadInterval
	}
	return rule.changeCount != s.changeCount && now.Sub(rule.loadedAt) >= time.Duration(jitter*float64(refreshInterval))
}

func (s *selection) startLoad(rule *nodeRule, now time.Time) {
	load := &ruleLoad{rule: rule, sizeBytes: rule.requestedBytes, watcher: s.index.Watch(), bound: emptyTail}
	s.load, rule.loadedAt, rule.changeCount = load, now, s.changeCount
	rule.removalCount = s.removalCount
	if rule.loadedBytes == 0 && load.sizeBytes > maxFirstLoadBytes {
		load.sizeBytes = maxFirstLoadBytes
	}
	source, remainingBytes := s.index, s.scaleToShards(load.sizeBytes)
	limit := remainingBytes/max(rule.meanEntityBytes, entityOverheadBytes) + minRuleEntities + 1
	scope := &query.Scope{Shards: s.shards, Limit: limit, Yield: concurrency.Yield}
	s.publisher.RunInBackground(func() {
		totalBytes := 0
		load.err = source.VisitBest(&rule.plan, scope, func(location entity.Location, score float64, record entity.Record) bool {
			sizeBytes := estimateSize(record)
			if len(load.candidates) >= minRuleEntities || sizeBytes > minLoadBytes {
				remainingBytes -= sizeBytes
			}
			if remainingBytes < 0 || len(load.candidates) == limit-1 {
				load.bound = bound{score, string(record.ID())}
				return false
			}
			load.candidates, totalBytes = append(load.candidates, location), totalBytes+sizeBytes
			return true
		})
		load.meanEntityBytes = totalBytes / max(len(load.candidates), 1)
		load.isSearched.Store(true)
		s.publisher.Wake()
	})
}

// adoptSearch makes writes observe the bound that the search found. It returns false if the load has failed.
func (s *selection) adoptSearch() bool {
	load := s.load
	if load.watcher == nil {
		return true
	}
	var missed index.Changes
	load.watcher.TakeChanges(&missed)
	if load.err != nil || missed.HasOverflowed {
		s.cancelLoad() // It starts again, since the node may only have lacked the schema or the profile's index.
		return false
	}
	load.watcher.Close()
	for _, change := range missed.Written {
		load.candidates = append(load.candidates, change.Location)
	}
	load.rule.meanEntityBytes = load.meanEntityBytes
	load.watcher, load.rule.nextBound, s.isCompiled = nil, load.bound, false
	return true
}

// sendCandidates publishes the rule's new bound after the last candidate.
func (s *selection) sendCandidates(endBytes int) {
	load, rule := s.load, s.load.rule
	for stepCount := 0; len(load.candidates) > 0; stepCount++ {
		if stepCount == maxBackgroundSteps || len(s.update.changes) >= endBytes {
			return
		}
		if _, isMember := s.members.find(load.candidates[0].IDKey); !isMember {
			s.appendEntity(load.candidates[0])
		}
		load.candidates = load.candidates[1:]
	}
	if load.sizeBytes <= rule.loadedBytes {
		s.recordUnneededBytes(rule.loadedBytes - load.sizeBytes + load.sizeBytes/maxGrowthDivisor)
	}
	if rule.loadedBytes == 0 && load.sizeBytes == maxFirstLoadBytes && rule.requestedBytes > maxFirstLoadBytes {
		rule.loadedAt = time.Time{} // The rest precedes the loads of other rules.
	}
	rule.isUrgent = rule.isUrgent && load.sizeBytes < rule.requestedBytes
	rule.bound, rule.nextBound, rule.loadedBytes, rule.addedBytes = rule.nextBound, unknownTail, load.sizeBytes, 0
	s.load, s.isCompiled, s.update.hasBounds = nil, false, true
}
