package search

import (
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// A search analyzes a large entity one value at a time, so that it can yield or stop in between.

const minLongTextBytes = 32 << 10

// longTextAnalyzers have buffers of many megabytes, which a search must not hold while it waits for its turn.
var longTextAnalyzers = sync.Pool{New: func() any { return new(text.Analyzer) }}

// acquireAnalyzer charges the analysis of textBytes. The search must not yield until releaseAnalyzer.
func (s *textMatcher) acquireAnalyzer(textBytes int) *text.Analyzer {
	s.timer.chargeTime(8 * textBytes)
	if textBytes < minLongTextBytes {
		return &s.analyzer
	}
	s.timer.yieldNow()
	return longTextAnalyzers.Get().(*text.Analyzer)
}

func (s *textMatcher) releaseAnalyzer(analyzer *text.Analyzer) {
	if analyzer != &s.analyzer {
		longTextAnalyzers.Put(analyzer)
	}
}

// matchesLargeRecord reports whether a record with blobs has the phrases of the search's text and, if checksTerms is set, its terms.
func (s *textMatcher) matchesLargeRecord(record entity.Record, checksTerms bool) bool {
	if checksTerms && !s.mayContainTerms(record) {
		return false
	}
	s.unmatched.CopyFrom(&s.text)
	if !checksTerms {
		s.unmatched.Terms = s.unmatched.Terms[:0]
	}
	for body, filter := range s.layout.ListTexts(record) {
		if filter == nil || s.unmatched.NeedsVerification() || slices.ContainsFunc(s.unmatched.Terms, filter.MayContainTerm) {
			s.removeMatched(body)
		}
	}
	return s.unmatched.IsEmpty()
}

// mayContainTerms reports false only if one of the search's terms is in no text value of record.
func (s *textMatcher) mayContainTerms(record entity.Record) bool {
	s.unmatched.CopyFrom(&s.text)
	for body, filter := range s.layout.ListTexts(record) {
		if filter == nil {
			s.removeMatched(body)
			continue
		}
		if !filter.IsBuilt() {
			analyzer := s.acquireAnalyzer(len(body))
			if !s.timer.hasExpired && !filter.IsBuilt() {
				filter.AddAllTerms(analyzer.ListTerms(s.store.Secret, body))
			}
			s.releaseAnalyzer(analyzer)
		}
		s.unmatched.Terms = slices.DeleteFunc(s.unmatched.Terms, filter.MayContainTerm)
	}
	return len(s.unmatched.Terms) == 0
}

func (s *textMatcher) removeMatched(body []byte) {
	if s.unmatched.IsEmpty() {
		return
	}
	analyzer := s.acquireAnalyzer(len(body))
	defer s.releaseAnalyzer(analyzer)
	if !s.timer.hasExpired {
		analyzer.RemoveMatched(&s.unmatched, body)
	}
}
