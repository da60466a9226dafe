package entity

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// textBytesPerFilterWord gives false positives for about 1 in 200 terms of English text.
const textBytesPerFilterWord = 20

// TermFilter is the Bloom filter of the terms of a text's blob. It matches every term until StoreBlob, an index
// build or a search has built it, whichever analyzes the text first. It is safe for concurrent use.
type TermFilter blobHeader

func (f *TermFilter) getOffset() int { return blobHeaderBytes + (int(f.bodyBytes)+7)&^7 }

func (f *TermFilter) countWords() int { return 1 + int(f.bodyBytes)/textBytesPerFilterWord }

func (f *TermFilter) getWords() []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Add(unsafe.Pointer(f), f.getOffset())), f.countWords())
}

func (f *TermFilter) locateTerm(term uint64) (word *uint64, mask uint64) {
	key, words := TermKey(TextField, term), f.getWords()
	return &words[(key>>32)*uint64(len(words))>>32], 1<<(key>>26%64) | 1<<(key>>20%64) | 1<<(key>>14%64) | 1<<(key>>8%64)
}

// IsBuilt reports whether a call of AddAllTerms has finished.
func (f *TermFilter) IsBuilt() bool { return f.isFilterBuilt.Load() }

// AddAllTerms builds the filter from all terms of its text, unless it is built.
func (f *TermFilter) AddAllTerms(terms []uint64) {
	if f.IsBuilt() {
		return
	}
	for _, term := range terms {
		if word, mask := f.locateTerm(term); atomic.LoadUint64(word)&mask != mask {
			atomic.OrUint64(word, mask)
		}
	}
	f.isFilterBuilt.Store(true)
}

// MayContainTerm reports false only if the text lacks term.
func (f *TermFilter) MayContainTerm(term uint64) bool {
	word, mask := f.locateTerm(term)
	return !f.IsBuilt() || atomic.LoadUint64(word)&mask == mask
}

// Later writes of every collection wait for StoreBlob, so it builds filters for only maxAnalysisTime of each analysisInterval.
const (
	maxAnalysisTime  = 100 * time.Millisecond
	analysisInterval = time.Second
)

// analysisBudget measures the time that the process spends on filters in StoreBlob.
type analysisBudget struct {
	mutex       sync.Mutex
	usedTime    time.Duration
	intervalEnd time.Time
}

var writerAnalysisBudget analysisBudget

// ExhaustAnalysisBudget makes StoreBlob build no filter for duration, which replaces the current interval. It is for tests.
func ExhaustAnalysisBudget(duration time.Duration) {
	writerAnalysisBudget.mutex.Lock()
	defer writerAnalysisBudget.mutex.Unlock()
	writerAnalysisBudget.usedTime, writerAnalysisBudget.intervalEnd = maxAnalysisTime, time.Now().Add(duration)
}

// runIfAvailable calls analyze unless the current interval's time is used up.
func (b *analysisBudget) runIfAvailable(analyze func()) {
	start := time.Now()
	b.mutex.Lock()
	isUsedUp := b.usedTime >= maxAnalysisTime && start.Before(b.intervalEnd)
	b.mutex.Unlock()
	if isUsedUp {
		return
	}
	analyze()
	end := time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !end.Before(b.intervalEnd) {
		b.usedTime, b.intervalEnd = 0, end.Add(analysisInterval)
	}
	b.usedTime += end.Sub(start)
}
