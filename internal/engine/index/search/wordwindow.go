package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
)

// This file reads posting lists within one window of a wordScan.

const (
	// The estimated costs of finding a rank in a bitmap and in a sparse list, if the cache misses of many overlap.
	bitmapProbeNanoseconds = 4
	listProbeNanoseconds   = 20
	// firstProbeNanoseconds is the chain of cache misses that the first probe of a sparse list waits for.
	firstProbeNanoseconds = 250
	// scannedPostingsPerNanosecond is the speed at which a list is read, with its signatures or a test of its ranks.
	scannedPostingsPerNanosecond = 3
	// maxPrefetchedPostings bounds the start of each list that is prefetched. The loop that reads a longer one prefetches the rest.
	maxPrefetchedPostings = 256
)

// rankWindow is the ranks from start, which is a multiple of 64, to before end, of a segment with rankCount.
type rankWindow struct{ start, end, rankCount uint32 }

func (w rankWindow) getEndWord() int { return int(w.end+63) / 64 }

// estimateCount returns the number of postings of list among rankCount ranks, if they are spread evenly.
func (w rankWindow) estimateCount(list *scannedList, rankCount uint32) int {
	return int(float32(len(list.Postings)) * float32(rankCount) / float32(w.rankCount))
}

// scannedList is a list with the position at which the last window that read it has ended.
type scannedList struct {
	segment.List
	position     uint32 // The index of the first posting from positionRank on.
	positionRank uint32
}

func (l *scannedList) estimateReadingTime(window rankWindow) int {
	if l.Bitmap != nil {
		return lookupNanoseconds + int(window.end-window.start)/64
	}
	return lookupNanoseconds + window.estimateCount(l, window.end-window.start)/scannedPostingsPerNanosecond
}

func (l *scannedList) estimateProbingTime(rankCount int) int {
	if l.Bitmap != nil {
		return rankCount * bitmapProbeNanoseconds
	}
	return firstProbeNanoseconds + rankCount*listProbeNanoseconds
}

// estimatePosition returns about the index of the first posting from rank on, which is not before positionRank.
func (l *scannedList) estimatePosition(window rankWindow, rank uint32) int {
	return min(int(l.position)+window.estimateCount(l, rank-l.positionRank), max(len(l.Postings)-1, 0))
}

func (l *scannedList) prefetchWindow(window rankWindow) {
	if len(l.Postings) > 0 {
		start, end := l.estimatePosition(window, window.start), l.estimatePosition(window, window.end)
		prefetch.Slice(l.Postings[start:min(end+1, start+maxPrefetchedPostings)])
		prefetch.Line(&l.Postings[end])
	}
}

func prefetchLists(lists []scannedList, window rankWindow) {
	for index := range lists {
		lists[index].prefetchWindow(window)
	}
}

// advanceTo moves position to rank, and returns it.
func (l *scannedList) advanceTo(window rankWindow, rank uint32) uint32 {
	switch {
	case rank == l.positionRank:
	case rank == window.rankCount || len(l.Postings) == 0:
		l.position = uint32(len(l.Postings))
	default:
		l.position = uint32(findRank(l.Postings, l.estimatePosition(window, rank), rank))
	}
	l.positionRank = rank
	return l.position
}

// appendRanks appends those of a sparse list in window that pass filter.
func (l *scannedList) appendRanks(ranks []uint32, window rankWindow, filter simd.PostingFilter) []uint32 {
	start := l.advanceTo(window, window.start)
	postings := l.Postings[start:l.advanceTo(window, window.end)]
	signatures := postings
	if filter.SignatureBits != 0 {
		signatures = l.TextSignatures()[start:]
	}
	return filter.AppendRanks(ranks, postings, signatures)
}

// appendDenseRanks appends the ranks of bitmap in window that are in those of clauses that are bitmaps.
func appendDenseRanks(ranks []uint32, bitmap []uint64, clauses []*clause, window rankWindow, scratch *chunkScratch) []uint32 {
	for start := int(window.start / 64); start < window.getEndWord(); start += maxChunkLength {
		end := min(start+maxChunkLength, window.getEndWord())
		words := bitmap[start:end]
		for _, other := range clauses {
			if other.postings == nil {
				simd.Intersect(scratch.words[:end-start], words, other.getBitmap(end, len(bitmap))[start:])
				words = scratch.words[:end-start]
			}
		}
		ranks = slices.Grow(ranks, 64*len(words)+64)
		count, _ := simd.ListBits(ranks[len(ranks):cap(ranks)], words, uint32(64*start), 64*len(words))
		ranks = ranks[:len(ranks)+count]
	}
	return ranks
}

// listReader holds the scratch memory with which a wordScan reads lists.
type listReader struct {
	ranks, positions []uint32
	words            []uint64
}

func (r *listReader) filterByBitmap(ranks []uint32, bitmap []uint64) []uint32 {
	r.words = slices.Grow(r.words[:0], len(ranks))
	return filterByBitmap(ranks, bitmap, r.words[:len(ranks)])
}

func (r *listReader) filterByList(ranks, postings []uint32, rankCount uint32) []uint32 {
	r.positions = slices.Grow(r.positions[:0], len(ranks))
	return filterByList(ranks, postings, rankCount, r.positions[:len(ranks)])
}

// visitMembers passes to visit the candidates of table that are in lists, and some other ranks. The candidates' postings have postingBits.
func (r *listReader) visitMembers(lists []scannedList, window rankWindow, postingBits uint32, table *candidateTable, timer *timer, visit func(ranks []uint32)) {
	shouldRead := func(list *scannedList) bool {
		return list.Bitmap == nil && list.estimateReadingTime(window) < list.estimateProbingTime(len(table.ranks))
	}
	for index := range lists {
		if list := &lists[index]; shouldRead(list) {
			list.prefetchWindow(window)
		}
	}
	for index := 0; index < len(lists) && !timer.hasExpired; index++ {
		list := &lists[index]
		if shouldRead(list) {
			r.ranks = list.appendRanks(r.ranks[:0], window, simd.PostingFilter{PostingBits: postingBits, RankMask: segment.RankMask})
			visit(simd.KeepHashedRanks(r.ranks, table.getRankFilter()))
			timer.chargeTime(list.estimateReadingTime(window))
			continue
		}
		r.ranks = append(r.ranks[:0], table.ranks...)
		if list.Bitmap != nil {
			visit(r.filterByBitmap(r.ranks, list.Bitmap))
		} else {
			visit(r.filterByList(r.ranks, list.Postings, window.rankCount))
		}
		timer.chargeTime(list.estimateProbingTime(len(table.ranks)))
	}
}
