package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

// Where similarity outweighs the base scores, the order of ranks says little, and a search reads the lists of the segments' inverted
// files instead, those with the best prospects first. Each further list holds fewer hits. How fast that number falls depends
// on the data, the target and the filters, so the search ends by what it finds: once it has read several times as many entries as
// it took to find nearly all of its hits.

const (
	// minFileEntries is the number of entries below which a ranking is read whole.
	minFileEntries = 2 * minReadCount
	// minScannedEntries keeps a search from ending before its first few lists can show a trend.
	minScannedEntries = 8192

	// A search of the files reads about a tenth of their entries, each in codeNanoseconds, and takes at least minFileNanoseconds.
	codeNanoseconds    = 2
	scannedDivisor     = 10
	minFileNanoseconds = 200_000
	// flatCosine is the difference of cosines below which the base scores of the first ranks count as equal.
	flatCosine = 0.1
)

// fileSearch is the state of a search of the inverted files. It reuses its memory.
type fileSearch struct {
	isStarted    bool // For the current group.
	scans        pool[fileScan]
	lists        []candidate // Each has the priority of a list as its bound, the list's index as its rank, and the index of its scan.
	matches      []ivf.Match
	scannedCount int
}

// fileScan reads the inverted file of one segment.
type fileScan struct {
	ivf.Scanner
	cursor *cursor
}

// countEntries returns the number of entries in the segments.
func (s *searcher) countEntries() (count int) {
	for _, target := range s.view.Segments {
		count += target.Len()
	}
	return count
}

// hasSpentFileCost reports whether the search in rank order has taken as long as one of the inverted files would.
func (s *searcher) hasSpentFileCost() bool {
	return s.timer.total >= max(s.countEntries()*codeNanoseconds/scannedDivisor, minFileNanoseconds)
}

// isRankOrderUseless reports whether a traversal would read many entities before their bounds fall noticeably.
func (s *searcher) isRankOrderUseless() bool {
	highestBound := math.Inf(-1)
	for _, target := range s.view.Segments {
		highestBound = max(highestBound, target.Bound(0))
	}
	return s.view.CountRanksFrom(highestBound-flatCosine*s.similarity.weight) >= minFileEntries
}

// hasInvertedFiles reports whether they cover most entries. It has the missing ones built.
func (s *searcher) hasInvertedFiles() bool {
	entryCount, coveredCount := s.countEntries(), 0
	if entryCount < minFileEntries {
		return false
	}
	s.ranking.RequestInvertedFiles(s.similarity.field.ID)
	for _, target := range s.view.Segments {
		coveredCount += target.Len() * toInt(target.FindInvertedFile(s.similarity.field.ID) != nil)
	}
	return 2*coveredCount > entryCount
}

// searchInvertedFiles starts the current group's traversal again, if there are files. It leaves only the segments queued for which
// they are absent or slower. Every candidate that has been proposed must have been evaluated.
func (s *searcher) searchInvertedFiles() {
	f := &s.files
	if f.isStarted || !s.hasTask() || !s.hasInvertedFiles() {
		return
	}
	_, unreadBoost := s.findUnreadBounds()
	s.head, s.memtableStart = nil, 0
	s.resetTraversal()
	f.isStarted, f.lists, f.scannedCount = true, f.lists[:0], 0
	f.scans.reset()
	for _, kept := range s.top.hits {
		kept.row.foundCount = 0
	}
	for _, target := range s.view.Segments {
		if target.Bound(0)+s.sources.maxBoost >= s.top.threshold && !s.openInvertedFile(target, unreadBoost) {
			s.queueTask(task{plan: s.newPlan(target, 0), boost: s.sources.maxBoost}, 0)
		}
	}
	s.scanLists(sortByPriority(f.lists, &s.proposed))
}

// openInvertedFile adds the lists of a segment whose unread entities have at most boost.
// It returns false if the segment has no file, or if reading the rows of all its matches costs less.
func (s *searcher) openInvertedFile(target *ranking.Segment, boost float64) (isCovered bool) {
	file, plan := target.FindInvertedFile(s.similarity.field.ID), s.newPlan(target, 0)
	if file == nil {
		return false
	}
	if plan.isOpen = true; !s.planClauses(plan) {
		return true
	}
	if isScanCheaper(target.Len()*codeNanoseconds/2, plan.matchRate*float64(target.Len())) || len(file.Lists) == 0 {
		return false
	}
	plan.clauses = slices.DeleteFunc(plan.clauses, func(listed *clause) bool {
		return !listed.isNegated && len(listed.lists) == 1 && listed.count == target.Len()
	})
	for _, clause := range plan.clauses {
		clause.postings = nil // The ranks of a list are far apart, so they probe bitmaps.
	}
	scan := s.files.scans.allocate()
	scan.Reset(file, s.similarity.target, &s.similarity.prepared)
	scan.cursor = s.openCursor(&task{plan: plan, boost: boost})
	for index, list := range file.Lists {
		if list.Length > 0 {
			priority := target.Bound(list.MiddleRank) + s.similarity.weight*float64(scan.EstimateBestCosine(index))
			s.files.lists = append(s.files.lists, candidate{priority, uint32(index), uint32(s.files.scans.usedCount - 1)})
		}
	}
	s.timer.chargeTime(len(file.Lists) * (dotNanoseconds + probeNanoseconds))
	return true
}

// sortByPriority returns lists in roughly descending order, in their own memory.
func sortByPriority(lists []candidate, sorter *proposals) []candidate {
	return append(lists[:0], sorter.sortRoughly(lists)...)
}

// scanLists evaluates candidates in rounds, because each evaluation raises the threshold for the next lists.
func (s *searcher) scanLists(lists []candidate) {
	f := &s.files
	for len(lists) > 0 && !s.timer.hasExpired {
		roundEnd, targetCount := f.scannedCount+f.scannedCount/8, max(2*s.estimateMissingCount(), maxBatchLength)
		for ; len(lists) > 0 && f.scannedCount <= roundEnd && s.proposed.count() < targetCount; lists = lists[1:] {
			if len(lists) > 1 {
				f.scans.objects[lists[1].cursorIndex].PrefetchList(int(lists[1].rank))
			}
			s.scanList(f.scans.objects[lists[0].cursorIndex], int(lists[0].rank))
		}
		if len(lists) > 0 && !s.top.isFull() && s.proposed.count() < targetCount {
			continue
		}
		s.selectCandidates(s.top.threshold)
		s.proposed.reset()
		s.evaluateEligible()
		if s.hasScannedEnough() {
			break
		}
	}
	s.approximation.readCount += f.scannedCount
	s.approximation.isApplied = s.approximation.isApplied || (f.scans.usedCount > 0 && !math.IsInf(s.top.threshold, -1))
}

// scanList proposes the entries of a list whose estimates reach the threshold, and that are in all clauses.
func (s *searcher) scanList(scan *fileScan, list int) {
	f, m, source := &s.files, &s.similarity, scan.cursor
	f.matches = scan.AppendMatches(f.matches[:0], list, func(rank uint32) float64 {
		return 1 + (s.top.threshold-source.segment.Bound(rank)-source.boost)/m.weight
	})
	if firstRank := source.plan.firstRank; firstRank >= 64 { // The earlier words of a bitmap are undefined.
		f.matches = slices.DeleteFunc(f.matches, func(match ivf.Match) bool { return match.Rank < firstRank })
	}
	for _, clause := range source.clauses {
		bitmap := clause.getBitmap(source.segment.WordCount(), source.segment.WordCount())
		f.matches = keepListedMatches(f.matches, bitmap)
	}
	for _, match := range f.matches {
		s.proposed.add(candidate{m.lowerBound(source.segment.Bound(match.Rank)+source.boost, float64(match.Cosine)), match.Rank, source.index})
	}
	length := int(scan.Lists[list].Length)
	f.scannedCount += length
	s.timer.chargeTime(cursorNanoseconds + length*codeNanoseconds + len(f.matches)*columnNanoseconds)
}

func keepListedMatches(matches []ivf.Match, bitmap []uint64) []ivf.Match {
	count := 0
	for _, match := range matches {
		matches[count] = match
		count += int(bitmap[match.Rank/64] >> (match.Rank % 64) & 1)
	}
	return matches[:count]
}

// hasScannedEnough reports whether the later lists have added almost none of the hits. The fewer hits there are, the less that shows.
func (s *searcher) hasScannedEnough() bool {
	f := &s.files
	if !s.top.isFull() || f.scannedCount < minScannedEntries {
		return false
	}
	growth := 1 + 7/math.Sqrt(float64(min(s.top.limit, 50)))
	recentCount, earlierEnd := 0, int(float64(f.scannedCount)/growth)
	for _, kept := range s.top.hits {
		recentCount += toInt(kept.row.foundCount > earlierEnd)
	}
	return float64(recentCount) <= maxLoss*float64(s.top.limit)
}
