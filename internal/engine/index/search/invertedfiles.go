package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Where similarity outweighs the base scores, the order of ranks says little, and a search reads the lists of the segments' inverted
// files instead, those with the best prospects first. Each further list holds fewer hits. How fast that number falls depends
// on the data, the target and the filters, so the search ends by what it finds: once it has read several times as many entries as
// it took to find nearly all of its hits.

const (
	// minFileEntries is the number of entries below which a ranking is read whole.
	minFileEntries = 2 * minReadCount
	// A search reads at least minScannedEntries, so that its lists can show a trend, and a probe minProbedEntries.
	minScannedEntries = 8192
	minProbedEntries  = 1536
	// maxRecentShare is the share of the hits that the later lists of a search may have added when it ends.
	maxRecentShare = 0.025

	// A search of the files reads about a tenth of their entries, each in codeNanoseconds, and takes at least minFileNanoseconds.
	codeNanoseconds    = 2
	scannedDivisor     = 10
	minFileNanoseconds = 200_000
	boostedCostFactor  = 8
	// A segment's file costs a search fileScanNanoseconds, and listNanoseconds for each list with the rows that it proposes.
	fileScanNanoseconds = 4000
	listNanoseconds     = 2000
	// maxPartitionKeys is the length of the longest list of a filter that selects partitions.
	maxPartitionKeys = 4
	// flatCosine is the difference of cosines below which the base scores of the first ranks count as equal.
	flatCosine = 0.1
)

// fileSearch is the state of a search of the inverted files. It reuses its memory.
type fileSearch struct {
	isStarted   bool    // For the current group.
	areMissing  bool    // That group would have used them.
	boost       float64 // The highest of the entities that the search has not read otherwise. A probe assumes a usual one.
	unreadBound float64 // A probe skips the ranks with higher bounds, which the traversal has read.
	scans       pool[fileScan]
	lists       []candidate // Each has the priority of a list as its bound, the list's index as its rank, and the index of its scan.
	bestLists   []candidate
	// matches holds those of the last list, of matchedScan, until they are proposed.
	matches, spareMatches []ivf.Match
	matchedScan           *fileScan
	scannedCount          int
	sourceFilter          residualFilter
}

// fileScan reads the inverted file of one segment.
type fileScan struct {
	ivf.Scanner
	plan   *segmentPlan
	cursor *cursor // Nil until plan is open, and if nothing matches.
	// The search has read readListCount lists, and finally reads up to minListCount.
	readListCount, minListCount int
	plannedListCount            int // Counts its lists while scanSmallSegments selects them.
}

// countEntries returns the number of entries in the segments.
func (s *approximator) countEntries() (count int) {
	for _, target := range s.view.Segments {
		count += target.Len()
	}
	return count
}

// prefersInvertedFiles reports whether the search in rank order has taken as long as one of the files would, or is useless.
// The files know no boosts, so where those differ they propose many entities, whose rows cost far more than a head's entries.
func (s *approximator) prefersInvertedFiles() bool {
	fileNanoseconds := max(s.countEntries()*codeNanoseconds/scannedDivisor, minFileNanoseconds)
	if _, boost := s.findUnreadBounds(); len(s.sources.conditions) > 0 && boost > 2*flatCosine*s.similarity.weight {
		fileNanoseconds *= boostedCostFactor
	}
	return s.timer.total >= fileNanoseconds || s.isRankOrderUseless()
}

// isRankOrderUseless reports whether a traversal would read many entities before their bounds fall noticeably.
func (s *approximator) isRankOrderUseless() bool {
	highestBound := math.Inf(-1)
	for _, target := range s.view.Segments {
		highestBound = max(highestBound, target.Bound(0))
	}
	return s.view.CountScoresFrom(highestBound-flatCosine*s.similarity.weight) >= minFileEntries
}

// hasInvertedFiles reports whether those cover most entries. It has the missing ones built.
func (s *approximator) hasInvertedFiles() bool {
	entryCount, coveredCount := s.countEntries(), 0
	if entryCount < minFileEntries {
		return false
	}
	if filter := s.findKeyFilter(nil); filter != nil {
		s.ranking.ProposeKeyField(s.similarity.field.ID, filter.field)
	}
	s.ranking.RequestInvertedFiles(s.similarity.field.ID)
	for _, target := range s.view.Segments {
		coveredCount += target.Len() * toInt(target.FindInvertedFile(s.similarity.field.ID) != nil)
	}
	return 10*coveredCount >= 9*entryCount
}

// findKeyFilter returns the first filter that lists a few values of field, or of any keyword field for nil. It returns nil if there is none.
func (s *approximator) findKeyFilter(field *entity.Field) *condition {
	for index := range s.recordFilters {
		filter := &s.recordFilters[index]
		listsFewValues := filter.field.Type == schema.TypeKeyword && filter.operator == query.OperatorIn && filter.keys.Len() <= maxPartitionKeys
		if listsFewValues && (field == nil || field.ID == filter.field.ID) {
			return filter
		}
	}
	return nil
}

// selectPartitions returns those of file that can hold a match.
func (s *approximator) selectPartitions(file *ranking.InvertedFile) (partitions ivf.PartitionSet) {
	filter := s.findKeyFilter(file.KeyField)
	if filter == nil || file.KeyField == nil {
		return ivf.AllPartitions
	}
	for _, key := range filter.keys.Elements() {
		partitions |= file.FindPartition(max(key.Decode(), 1))
	}
	return partitions
}

// beginFileSearch reports whether there are files, and the current group has not used them yet.
func (s *approximator) beginFileSearch() bool {
	f := &s.files
	if f.isStarted || !s.hasTask() || s.countEntries() < minFileEntries {
		return false
	}
	if f.areMissing = !s.hasInvertedFiles(); f.areMissing {
		return false
	}
	f.isStarted, f.lists = true, f.lists[:0]
	f.unreadBound, f.boost = s.findUnreadBounds()
	f.scans.reset()
	for _, kept := range s.top.hits {
		kept.row.foundCount = 0
	}
	return true
}

// searchInvertedFiles starts the current group's traversal again, if there are files. It leaves only the segments queued for which
// they are absent or slower. Every candidate that has been proposed must have been evaluated.
func (s *approximator) searchInvertedFiles() {
	if !s.beginFileSearch() {
		return
	}
	s.head, s.memtableStart, s.files.unreadBound = nil, 0, math.Inf(1)
	s.resetTraversal()
	maxListBound := s.findMaxListBound()
	for _, target := range s.view.Segments {
		if target.Bound(0)+s.files.boost >= s.top.threshold && !s.addAllLists(target, maxListBound) {
			s.queueTask(task{plan: s.newPlan(target, 0), boost: s.sources.maxBoost}, 0)
		}
	}
	if isFinished := s.scanLists(minScannedEntries); !isFinished {
		s.files.isStarted, s.files.scannedCount = false, 0
		if s.saturateValues(); s.top.isFull() {
			s.searchInvertedFiles()
		}
	}
}

// findMaxListBound returns the highest base score that counts in the priority of a list. Under a filter that rejects the first ranks,
// the lists of popular entities promise no more than usual ones. They would be read first, add nothing, and so end the search.
func (s *approximator) findMaxListBound() float64 {
	if !slices.ContainsFunc(s.rowFilters, s.rejectsFirstRanks) {
		return math.Inf(1)
	}
	largest := slices.MaxFunc(s.view.Segments, func(a, b *ranking.Segment) int { return a.Len() - b.Len() })
	return largest.Bound(uint32(largest.Len() / 2))
}

// addAllLists returns false if a segment has no file, or if reading the rows of all its matches costs less.
func (s *approximator) addAllLists(target *ranking.Segment, maxListBound float64) (isCovered bool) {
	scan := s.newFileScan(target)
	if scan == nil {
		return false
	}
	if s.openFileScan(scan); scan.cursor == nil {
		return true
	}
	if isScanCheaper(target.Len()*codeNanoseconds/2, scan.plan.matchRate*float64(target.Len())) {
		return false
	}
	s.files.lists = scan.appendLists(s.files.lists, s.similarity.weight, maxListBound, uint32(s.files.scans.usedCount-1))
	return true
}

// appendLists appends each list that has entries, with its best score as the priority.
//
//go:noinline
func (scan *fileScan) appendLists(lists []candidate, weight, maxBound float64, scanIndex uint32) []candidate {
	target, count := scan.plan.segment, len(lists)
	bound := target.Bound(0)
	isFlat := bound == target.Bound(uint32(target.Len()-1))
	lists = slices.Grow(lists, len(scan.Lists))[:count+len(scan.Lists)]
	for index := range scan.Lists {
		list := &scan.Lists[index]
		if !isFlat {
			bound = target.Bound(list.MiddleRank)
		}
		lists[count] = candidate{min(bound, maxBound) + weight*float64(scan.EstimateBestCosine(index)), uint32(index), scanIndex}
		count += toInt(list.Length > 0)
	}
	return lists[:count]
}

// probeInvertedFiles reads the lists that are nearest to the target, and goes on as long as they add hits. It returns false if there are no files.
// Those lists hold the close neighbours of a target that is unlike every popular entity, which no traversal in rank order can foresee.
func (s *approximator) probeInvertedFiles() bool {
	f := &s.files
	if !s.beginFileSearch() {
		return f.isStarted
	}
	boostSum := 0.0
	for _, kept := range s.top.hits {
		boostSum += kept.row.boost
	}
	f.boost = min(f.boost, boostSum/float64(len(s.top.hits)))
	for _, target := range s.view.Segments {
		if target.Bound(0)+f.boost < s.top.threshold {
			continue
		}
		if scan := s.newFileScan(target); scan != nil {
			f.addNearLists(scan)
		}
	}
	s.scanLists(minProbedEntries)
	return true
}

// addNearLists adds the lists of the last scan whose centroids have at least half the cosine of its nearest one.
func (f *fileSearch) addNearLists(scan *fileScan) {
	start, highestCosine := len(f.lists), float32(0)
	for index := range scan.Lists {
		if cosine := scan.GetCentroidCosine(index); 2*cosine >= highestCosine && scan.Lists[index].Length > 0 {
			f.lists, highestCosine = append(f.lists, candidate{float64(cosine), uint32(index), uint32(f.scans.usedCount - 1)}), max(highestCosine, cosine)
		}
	}
	near := slices.DeleteFunc(f.lists[start:], func(list candidate) bool { return 2*list.bound < float64(highestCosine) })
	f.lists = f.lists[:start+len(near)]
}

// newFileScan compares the target with the centroids of a segment. It returns nil if that has none.
func (s *approximator) newFileScan(target *ranking.Segment) *fileScan {
	file := target.FindInvertedFile(s.similarity.field.ID)
	if file == nil || len(file.Lists) == 0 {
		return nil
	}
	scan := s.files.scans.allocate()
	scan.plan, scan.cursor, scan.readListCount, scan.minListCount, scan.plannedListCount = s.newPlan(target, 0), nil, 0, 0, 0
	scan.Reset(file.Index, s.similarity.target, &s.similarity.prepared)
	scan.Partitions = s.selectPartitions(file)
	s.timer.chargeTime(len(file.Lists) * (dotNanoseconds + probeNanoseconds))
	return scan
}

func (s *approximator) openFileScan(scan *fileScan) {
	plan := scan.plan
	if plan.isOpen = true; !s.planClauses(plan) || !s.planSourceClause(plan) {
		return
	}
	hasAllRanks := func(listed *clause) bool {
		return !listed.isNegated && len(listed.lists) == 1 && listed.count == int(plan.rankCount)
	}
	plan.clauses = slices.DeleteFunc(plan.clauses, hasAllRanks)
	scan.cursor = s.openCursor(&task{plan: plan, boost: s.sources.maxBoost})
}

// planSourceClause restricts a scan to the sources, unless one of them matches everything. It reports whether anything can still match.
func (s *approximator) planSourceClause(plan *segmentPlan) bool {
	f, sources := &s.files, s.sources.conditions
	if !math.IsInf(s.sources.catchAllBoost, -1) {
		return true
	}
	f.sourceFilter = f.sourceFilter[:0]
	for index := range sources {
		f.sourceFilter = append(f.sourceFilter, sources[index:index+1])
	}
	return s.planAlternatives(plan, f.sourceFilter)
}

// scanLists reads at least minCount entries of the lists. It evaluates candidates in rounds, because each raises the threshold for the next lists.
// It gives up on a result that needs saturateValues.
func (s *approximator) scanLists(minCount int) (isFinished bool) {
	f := &s.files
	lists := s.takeBestLists()
	for len(lists) > 0 && !s.timer.hasExpired && s.shouldScanList(lists[0], minCount) {
		if s.isShortOfValues() {
			return false
		}
		roundEnd, targetCount := f.scannedCount+f.scannedCount/8, max(2*s.estimateMissingCount(), maxBatchLength)
		if !s.top.isFull() {
			roundEnd = math.MaxInt
		}
		for ; len(lists) > 0 && f.scannedCount <= roundEnd && s.proposed.count() < targetCount; lists = lists[1:] {
			f.prefetchLists(lists[1:])
			s.scanList(f.scans.objects[lists[0].cursorIndex], int(lists[0].rank))
		}
		if s.evaluateFileMatches(); len(lists) == 0 {
			lists = s.takeBestLists()
		}
	}
	if f.setMinListCounts() {
		f.lists = append(f.lists, lists...)
		s.scanSmallSegments()
	}
	s.approximation.readCount += f.scannedCount
	if f.scannedCount > 0 && !math.IsInf(s.top.threshold, -1) { // Without a threshold, no estimate has rejected an entry.
		s.approximation.isApplied = true
	}
	return true
}

// prefetchLists precedes the scan of the list before next.
func (f *fileSearch) prefetchLists(next []candidate) {
	if len(next) > 3 {
		f.scans.objects[next[3].cursorIndex].PrefetchPositions(int(next[3].rank))
	}
	if len(next) > 1 {
		f.scans.objects[next[1].cursorIndex].PrefetchList(int(next[1].rank))
	}
}

func (s *approximator) evaluateFileMatches() {
	s.proposeFileMatches()
	if taken := s.proposed.take(s.top.threshold); s.exclusions.mayExclude() {
		s.includeCandidates(taken)
	} else {
		s.eligible = append(s.eligible, taken...)
	}
	s.proposed.reset()
	s.evaluateEligible()
}

// setMinListCounts reports whether some scan has read too few lists. The few centroids of a small segment are far from every vector,
// so its lists never compete with those of a large one. For the same recall, the lists to read grow with the square root of all lists.
func (f *fileSearch) setMinListCounts() (isAnyShort bool) {
	scans := f.scans.objects[:f.scans.usedCount]
	for _, scan := range scans {
		for _, larger := range scans {
			if share := float64(len(scan.Lists)) / float64(len(larger.Lists)); share <= 0.5 {
				scan.minListCount = max(scan.minListCount, int(math.Ceil(float64(larger.readListCount)*math.Sqrt(share))))
			}
		}
		isAnyShort = isAnyShort || scan.readListCount < scan.minListCount
	}
	return isAnyShort
}

// scanSmallSegments reads the best unread lists of each scan, up to its minListCount.
func (s *approximator) scanSmallSegments() {
	f := &s.files
	shortScans := uint64(0)
	for index, scan := range f.scans.allocated() {
		shortScans |= uint64(toInt(scan.readListCount < scan.minListCount)) << (index % 64)
	}
	f.lists = append(f.lists[:0], s.proposed.sortRoughly(keepListsOf(f.lists, shortScans))...)
	f.lists = slices.DeleteFunc(f.lists, func(list candidate) bool {
		scan := f.scans.objects[list.cursorIndex]
		scan.plannedListCount++
		return scan.readListCount+scan.plannedListCount > scan.minListCount
	})
	for lists := f.lists; len(lists) > 0 && !s.timer.hasExpired; lists = lists[1:] {
		f.prefetchLists(lists[1:])
		s.scanList(f.scans.objects[lists[0].cursorIndex], int(lists[0].rank))
	}
	s.evaluateFileMatches()
}

// keepListsOf returns, in the memory of lists, those whose scan has its bit, modulo 64, in scans.
//
//go:noinline
func keepListsOf(lists []candidate, scans uint64) []candidate {
	count := 0
	for _, list := range lists {
		lists[count] = list
		count += int(scans >> (list.cursorIndex % 64) & 1)
	}
	return lists[:count]
}

// takeBestLists removes about an eighth of the lists, or all of a few, and returns them in order. Few searches need more.
func (s *approximator) takeBestLists() []candidate {
	f, minPriority := &s.files, math.Inf(-1)
	var sample [64]float64
	if stride := len(f.lists) / len(sample); stride >= 8 {
		for index := range sample {
			sample[index] = f.lists[index*stride].bound
		}
		slices.Sort(sample[:])
		minPriority = sample[len(sample)*7/8]
	}
	f.bestLists = slices.Grow(f.bestLists[:0], len(f.lists))[:len(f.lists)]
	count := partitionCandidates(f.lists, f.bestLists, minPriority)
	f.lists = f.lists[:len(f.lists)-count]
	return append(f.bestLists[:0], s.proposed.sortRoughly(f.bestLists[:count])...)
}

// scanList finds the entries of a list whose estimates reach the threshold, and proposes those of the previous list, whose bits are cached by now.
func (s *approximator) scanList(scan *fileScan, list int) {
	f, m, target, length := &s.files, &s.similarity, scan.plan.segment, int(scan.Lists[list].Length)
	matches := scan.AppendMatches(f.spareMatches[:0], list, func(rank uint32) float64 {
		return 1 + (s.top.threshold-min(target.Bound(rank), f.unreadBound)-f.boost)/m.weight
	})
	f.scannedCount += length
	scan.readListCount++
	s.timer.chargeTime(cursorNanoseconds + length*codeNanoseconds + len(matches)*columnNanoseconds)
	s.proposeFileMatches()
	f.matches, f.spareMatches, f.matchedScan = matches, f.matches, scan
	if len(matches) > 0 && !scan.plan.isOpen {
		s.openFileScan(scan)
	}
	if len(matches) == 0 || scan.cursor == nil {
		f.matches = matches[:0]
		return
	}
	for _, clause := range scan.plan.clauses {
		bitmap := clause.getBitmap(target.WordCount(), target.WordCount())
		for _, match := range matches {
			prefetch.Line(&bitmap[match.Rank/64])
		}
	}
}

// proposeFileMatches empties matches, and proposes those that are in all clauses.
func (s *approximator) proposeFileMatches() {
	f, matches := &s.files, s.files.matches
	if f.matches = matches[:0]; len(matches) == 0 {
		return
	}
	plan, target := f.matchedScan.plan, f.matchedScan.plan.segment
	if plan.firstRank >= 64 { // The earlier words of a bitmap are undefined.
		matches = slices.DeleteFunc(matches, func(match ivf.Match) bool { return match.Rank < plan.firstRank })
	}
	for _, clause := range plan.clauses {
		matches = keepListedMatches(matches, clause.getBitmap(target.WordCount(), target.WordCount()))
	}
	earlierCount := len(s.proposed.boosted)
	for _, match := range matches {
		if bound := target.Bound(match.Rank); bound <= f.unreadBound {
			target.PrefetchEntry(match.Rank, s.exclusions.mayExclude())
			s.proposed.add(candidate{s.similarity.lowerBound(bound+f.boost, float64(match.Cosine)), match.Rank, f.matchedScan.cursor.index})
		}
	}
	if s.skipper.isSaturated {
		s.proposed.filterFrom(earlierCount, func(added []candidate) []candidate {
			return s.skipper.removeFullValues(added, target, &s.top, &s.timer)
		})
	}
}

func keepListedMatches(matches []ivf.Match, bitmap []uint64) []ivf.Match {
	count := 0
	for _, match := range matches {
		matches[count] = match
		count += int(bitmap[match.Rank/64] >> (match.Rank % 64) & 1)
	}
	return matches[:count]
}

func (s *approximator) shouldScanList(list candidate, minCount int) bool {
	mayEnd := s.top.isFull() && s.files.scannedCount >= minCount
	if mayEnd && s.approximation.timeLimit.hasSpent(maxListShare) {
		return false
	}
	return s.promisesHits(list) || !s.hasScannedEnough(minCount)
}

// promisesHits reports whether several entries of a list score above the last hit, unless the filters reject them. Filters often
// follow the clusters, and reject all of the nearest lists. That those have added no hits then says nothing about this one.
func (s *approximator) promisesHits(list candidate) bool {
	if s.files.isProbe() {
		return false
	}
	return !slices.ContainsFunc(s.top.hits, func(kept hit) bool { return list.bound+kept.row.boost < s.top.minScore })
}

func (f *fileSearch) isProbe() bool { return !math.IsInf(f.unreadBound, 1) }

// hasScannedEnough reports whether the later lists have added almost none of the hits. The fewer hits there are, the less that shows.
func (s *approximator) hasScannedEnough(minCount int) bool {
	f := &s.files
	if !s.top.isFull() || f.scannedCount < minCount {
		return false
	}
	sampleCount := s.top.limit
	if !f.isProbe() { // The hits of an earlier traversal say nothing about the lists.
		sampleCount = max(s.countHitsAfter(0), min(sampleCount, 10))
	}
	growth := 1 + 13*math.Pow(float64(min(sampleCount, 50)), -0.7)
	return float64(s.countHitsAfter(int(float64(f.scannedCount)/growth))) <= maxRecentShare*float64(sampleCount)
}

// countHitsAfter returns the number of hits that were found after scannedCount entries of the lists.
func (s *approximator) countHitsAfter(scannedCount int) (count int) {
	for _, kept := range s.top.hits {
		count += toInt(kept.row.foundCount > scannedCount)
	}
	return count
}
