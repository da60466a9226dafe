package search

import (
	"cmp"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// A word with typos is a union of dozens of sparse lists. The bitmap of such a clause costs a store for each posting and a word for
// each 64 ranks, and a search for several rare words reads all ranks. So a wordScan builds no bitmap. For each window of ranks:
//
//  1. It leaves out the lists whose penalties no entity of the window can afford, and orders the words by their postings.
//  2. It takes the candidates from the lists of the rarest words, as many as every match needs one of. Signatures reject most postings.
//  3. For each further word, it reads the lists, probes them, or leaves the word to the texts of the candidates, whichever is cheapest.
//     It drops the candidates that can no longer reach the required quality.
//
// It proposes the remaining candidates a few at a time, so that each batch is tested against the threshold that the last one has raised.

const (
	// A cursor uses bitmaps instead if more than one in minDriverRatio of all ranks would be candidates.
	minDriverRatio = 8
	// maxWindowPostings is the expected number of the drivers' postings in the largest window. Its candidates fit in the level 1 cache.
	maxWindowPostings = 8192
	// minListPostings is the mean number of postings of a driving list in the smallest window, because each window visits all lists.
	minListPostings = 2
	// A window covers at least one in windowGrowthRatio of the better ranks, so a search reads at most that share too many.
	windowGrowthRatio = 3
)

// wordScan is the state of a cursor over all ranks of a plan with words.
type wordScan struct {
	words []scannedWord
	lists []scannedList // The memory of the words' lists.
	// clauses holds those of the plan that are not of words. If hasRequired is set, required is the list of the first, which is sparse.
	clauses     []*clause
	required    [1]scannedList
	hasRequired bool
	singleLists []*segment.List // Of the words that the current window requires, and for which it admits one list.
	windowEnd   uint32          // The first rank that no window has covered.
	found       []wordCandidate // Of the last window, by ascending rank.
	nextFound   int             // The index of the first one that is neither proposed nor rejected.
}

// scannedWord holds the lists of a word by ascending penalty.
type scannedWord struct {
	lists []scannedList
	// By penalty: the number of lists with that or a lower one, and the number of their postings.
	listCounts, postingCounts [text.PenaltyOneEdit + 1]int
	// maxPenalty is the highest that the current window admits.
	minPenalty, maxPenalty text.Penalty
}

func (w *scannedWord) countPostings() int { return w.postingCounts[w.maxPenalty] }

func (w *scannedWord) getAdmittedLists() []scannedList { return w.lists[:w.listCounts[w.maxPenalty]] }

func (w *scannedWord) getLists(penalty text.Penalty) []scannedList {
	if penalty == text.PenaltyExact {
		return w.lists[:w.listCounts[penalty]]
	}
	return w.lists[w.listCounts[penalty-1]:w.listCounts[penalty]]
}

// shouldScanWords reports whether a wordScan is the cheaper way to read all ranks of plan, which has words.
func shouldScanWords(plan *segmentPlan) bool {
	if plan.words.minListedCount <= 0 || areBitmapsCheaper(plan) {
		return false
	}
	needsBitmaps := false
	for _, planned := range plan.clauses {
		if planned.isOfWords && len(planned.storage) > 0 { // Another cursor has consumed its lists.
			return false
		}
		needsBitmaps = needsBitmaps || (planned.isOfWords && len(planned.lists) != 1)
	}
	isDriver := func(planned *clause) bool { return planned.isOfWords || planned.postings != nil }
	return needsBitmaps && plan.clauses[slices.IndexFunc(plan.clauses, isDriver)].count*minDriverRatio <= int(plan.rankCount)
}

// areBitmapsCheaper reports whether the words of plan are bitmaps already, or have so few postings that visiting each list would dominate a scan.
func areBitmapsCheaper(plan *segmentPlan) bool {
	listCount, postingCount := 0, 0
	for _, word := range plan.words.words {
		for index := range word.all.lists {
			listCount, postingCount = listCount+1, postingCount+len(word.all.lists[index].Postings)
		}
	}
	return postingCount == 0 || (postingCount+plan.segment.WordCount())*postingNanoseconds < listCount*cursorNanoseconds
}

// openWordScan copies the lists of plan, because the bitmaps of other cursors would consume them.
func openWordScan(plan *segmentPlan) *wordScan {
	scan := &plan.words.scan
	*scan = wordScan{words: scan.words[:0], lists: scan.lists[:0], clauses: scan.clauses[:0], singleLists: scan.singleLists, found: scan.found[:0], windowEnd: plan.firstRank &^ 63}
	listCount := 0
	for _, lists := range plan.words.words {
		listCount += 1 + len(lists.all.lists)
	}
	scan.lists = slices.Grow(scan.lists, listCount)
	for index := range plan.words.words {
		scan.addWord(&plan.words.words[index])
	}
	for _, planned := range plan.clauses {
		if !planned.isOfWords {
			scan.clauses = append(scan.clauses, planned)
		}
	}
	if scan.hasRequired = len(scan.clauses) > 0 && scan.clauses[0].postings != nil; scan.hasRequired {
		scan.required[0] = scannedList{List: scan.clauses[0].lists[0]}
	}
	return scan
}

func (c *wordScan) addWord(planned *wordLists) {
	word, start, postingCount := scannedWord{minPenalty: planned.findMinPenalty()}, len(c.lists), 0
	for penalty := range text.PenaltyOneEdit + 1 {
		for _, list := range planned.getLists(penalty) {
			c.lists, postingCount = append(c.lists, scannedList{List: list}), postingCount+int(list.Count)
		}
		word.listCounts[penalty], word.postingCounts[penalty] = len(c.lists)-start, postingCount
	}
	word.lists = c.lists[start:]
	c.words = append(c.words, word)
}

// readScannedRanks returns the next ranks of a cursor with a wordScan, possibly none.
func (s *traverser) readScannedRanks(source *cursor) []uint32 {
	scan, plan := source.wordScan, source.plan
	if scan.nextFound == len(scan.found) {
		scan.found, scan.nextFound = scan.found[:0], 0
		s.scanWindow(source)
	}
	ranks, targetCount := s.scratch.ranks[:0], min(max(s.top.limit-len(s.top.hits), source.matchCount/8, 4), maxChunkLength)
	if unread := scan.found[scan.nextFound:]; len(unread) > 0 {
		filter := s.newQualityFilter(source, unread[0].rank)
		for index := 0; index < len(unread) && len(ranks) < targetCount; index++ {
			matchedCount, penaltySum := unread[index].credit.split()
			if s.hasQuality(&filter, unread[index].rank, plan.words.sureCount+matchedCount, penaltySum) {
				ranks = append(ranks, unread[index].rank)
			}
			scan.nextFound++
			s.timer.chargeTime(probeNanoseconds)
		}
	}
	source.nextRank, source.matchCount = scan.windowEnd, source.matchCount+len(ranks)
	if scan.nextFound < len(scan.found) {
		source.nextRank = scan.found[scan.nextFound].rank
	}
	return ranks
}

// scanWindow advances windowEnd, and sets found to the candidates before it.
func (s *traverser) scanWindow(source *cursor) {
	scan, plan, table := source.wordScan, source.plan, &s.words.candidates
	minCredit := s.words.findMinCredit(plan.words, s.computeMinQuality(source.segment.Bound(scan.windowEnd)+source.boost))
	unreadCredit := scan.admitLists(minCredit) // The most that the words which are not read yet can add.
	if unreadCredit < minCredit {
		scan.windowEnd = plan.rankCount
		return
	}
	scan.findSingleLists(minCredit)
	drivers := scan.chooseDrivers(minCredit)
	window := scan.openWindow(plan, drivers)
	table.reset()
	if len(drivers) == 0 {
		table.addRanks(s.selectDrivingRanks(source, window, scan.required[:], scan.clauses[1:]), 0, len(scan.words))
	}
	for index := range drivers {
		word := &drivers[index]
		for penalty := word.minPenalty; penalty <= word.maxPenalty; penalty++ {
			table.addRanks(s.selectDrivingRanks(source, window, word.getLists(penalty), scan.clauses), newCredit(penalty), index)
		}
		unreadCredit -= newCredit(word.minPenalty)
	}
	for index := len(drivers); index < len(scan.words) && table.keepAtLeast(minCredit-unreadCredit) > 0; index++ {
		if word := &scan.words[index]; s.creditWord(word, index, window, plan) {
			unreadCredit -= newCredit(word.minPenalty)
		}
	}
	table.keepAtLeast(minCredit - unreadCredit)
	scan.found = table.appendSorted(scan.found, unreadCredit)
	for scan.nextFound < len(scan.found) && scan.found[scan.nextFound].rank < plan.firstRank {
		scan.nextFound++
	}
	s.timer.chargeTime(len(scan.words)*probeNanoseconds + len(scan.found)*lookupNanoseconds)
}

// admitLists sets the maxPenalty of each word for a window that requires minCredit, and sorts the words by their admitted postings.
// It returns the highest credit that a rank can have.
func (c *wordScan) admitLists(minCredit credit) (maxCredit credit) {
	for index := range c.words {
		maxCredit += newCredit(c.words[index].minPenalty)
	}
	for index := range c.words {
		word := &c.words[index]
		word.maxPenalty = text.Penalty(min(credit(word.minPenalty)+max(maxCredit-minCredit, 0), credit(text.PenaltyOneEdit)))
	}
	slices.SortFunc(c.words, func(a, b scannedWord) int { return cmp.Compare(a.countPostings(), b.countPostings()) })
	return maxCredit
}

func (c *wordScan) findSingleLists(minCredit credit) {
	c.singleLists = c.singleLists[:0]
	if minCount, _ := minCredit.split(); minCount < len(c.words) {
		return
	}
	for index := range c.words {
		if lists := c.words[index].getAdmittedLists(); len(lists) == 1 {
			c.singleLists = append(c.singleLists, &lists[0].List)
		}
	}
}

// chooseDrivers returns the first words, of which every rank with minCredit has one. It returns none if the required list is shorter.
func (c *wordScan) chooseDrivers(minCredit credit) []scannedWord {
	minCount, _ := minCredit.split()
	drivers := c.words[:len(c.words)-minCount+1]
	if _, postingCount := measureDrivers(drivers); c.hasRequired && int(c.required[0].Count) <= postingCount {
		return nil
	}
	return drivers
}

func measureDrivers(drivers []scannedWord) (listCount, postingCount int) {
	for index := range drivers {
		listCount, postingCount = listCount+len(drivers[index].getAdmittedLists()), postingCount+drivers[index].countPostings()
	}
	return listCount, postingCount
}

// openWindow returns the next window.
func (c *wordScan) openWindow(plan *segmentPlan, drivers []scannedWord) rankWindow {
	listCount, postingCount := measureDrivers(drivers)
	if len(drivers) == 0 {
		listCount, postingCount = 1, int(c.required[0].Count)
	}
	ranksPerPosting := float64(plan.rankCount) / float64(postingCount)
	length := max(minChunkLength/plan.matchRate, float64(plan.segment.RankOffset+c.windowEnd)/windowGrowthRatio)
	length = max(min(length, maxWindowPostings*ranksPerPosting), minListPostings*float64(listCount)*ranksPerPosting)
	window := rankWindow{start: c.windowEnd, end: plan.rankCount, rankCount: plan.rankCount}
	if remainder := float64(window.end - window.start); 1.25*length+64 < remainder {
		window.end = window.start + uint32(length)&^63 + 64
	}
	c.windowEnd = window.end
	return window
}

// selectDrivingRanks returns the ranks of lists in window that are in all clauses, with repeats.
func (s *traverser) selectDrivingRanks(source *cursor, window rankWindow, lists []scannedList, clauses []*clause) []uint32 {
	scan, plan, reader := source.wordScan, source.plan, &s.words.listReader
	ranks := reader.ranks[:0]
	prefetchLists(lists, window)
	for index := range lists {
		list, earlierCount := &lists[index], len(ranks)
		if list.Bitmap != nil {
			ranks = appendDenseRanks(ranks, list.Bitmap, clauses, window, &s.scratch)
		} else {
			filter := simd.PostingFilter{PostingBits: plan.postingBits, SignatureBits: scan.findTextBits(list, clauses), RankMask: segment.RankMask}
			ranks = list.appendRanks(ranks, window, filter)
		}
		s.timer.chargeTime(list.estimateReadingTime(window) + (len(ranks)-earlierCount)*(1+len(clauses))*postingNanoseconds)
	}
	reader.ranks = ranks
	for _, other := range clauses {
		switch {
		case len(ranks) == 0:
		case other.postings == nil:
			ranks = reader.filterByBitmap(ranks, other.getBitmap(window.getEndWord(), source.segment.WordCount()))
		default:
			ranks = reader.filterByList(ranks, other.postings, plan.rankCount)
		}
	}
	return ranks
}

// findTextBits returns the bits that the text signature of each match in driver has.
func (c *wordScan) findTextBits(driver *scannedList, clauses []*clause) (textBits uint32) {
	for _, other := range clauses {
		textBits |= other.getTextBits(&driver.List)
	}
	for _, other := range c.singleLists {
		textBits |= findSignedBits(other, &driver.List)
	}
	return textBits
}

// creditWord credits the candidates that match the word at index. It returns false if testing their texts is cheaper.
func (s *traverser) creditWord(word *scannedWord, index int, window rankWindow, plan *segmentPlan) (isRead bool) {
	table, reader := &s.words.candidates, &s.words.listReader
	nanoseconds := 0
	for _, list := range word.getAdmittedLists() {
		nanoseconds += min(list.estimateReadingTime(window), list.estimateProbingTime(len(table.ranks)))
	}
	if nanoseconds > len(table.ranks)*s.words.estimateCandidateTime() {
		plan.pending |= checkText
		return false
	}
	for penalty := word.minPenalty; penalty <= word.maxPenalty; penalty++ {
		reader.visitMembers(word.getLists(penalty), window, plan.postingBits, table, &s.timer, func(ranks []uint32) {
			table.creditRanks(ranks, newCredit(penalty), index)
		})
	}
	return true
}
