package ranking

import (
	"slices"
	"sync/atomic"
)

// Postings are in the order of a profile, so profiles cannot share them, and those of words are most of a ranking. But most profiles
// only rank feeds. So a ranking leaves the words out of the later segments of its builds, which hold all but its best million
// entries, until it needs them: because its owner says so, or because searches have lost time to their absence.
// Until then a search that gets beyond the first segments takes the matches of its text from a ranking that has all words.

const (
	// A ranking gets its words once searches have lost minWordlessNanoseconds, and wordlessEntryNanoseconds for each entry without them.
	// That is far less than the rebuild takes, which would otherwise come too late, and more than a few manual queries lose.
	minWordlessNanoseconds   = 200_000_000
	wordlessEntryNanoseconds = 20
)

// wordState is the part of a Ranking that decides whether its builds index words.
type wordState struct {
	needsWords          atomic.Bool // It is never cleared.
	wordlessNanoseconds atomic.Int64
}

// RequireWords makes all later builds index words, and compactions rebuild the segments without them.
func (r *Ranking) RequireWords() { r.needsWords.Store(true) }

// NeedsWords reports whether RequireWords has been called.
func (r *Ranking) NeedsWords() bool { return r.needsWords.Load() }

// mayOmitWords reports whether the build of output leaves out the words. Fuzzy fields show that a collection is searched.
func (r *Ranking) mayOmitWords(output *Segment) bool {
	return !output.isFirst() && len(output.FuzzyFields) == 0 && !r.NeedsWords()
}

// CountWordlessEntries returns the number of entries in the segments that lack words.
func (v *View) CountWordlessEntries() (entryCount int) {
	for _, segment := range v.Segments {
		if segment.LacksWords {
			entryCount += segment.Len()
		}
	}
	return entryCount
}

// AddWordlessCost records time that a search has lost to the segments without words.
func (r *Ranking) AddWordlessCost(nanoseconds int) {
	if r.wordlessNanoseconds.Add(int64(nanoseconds)) >= int64(minWordlessNanoseconds+wordlessEntryNanoseconds*r.View().CountWordlessEntries()) {
		r.RequireWords()
	}
}

// SetRankings sets the rankings that FindWordRanking may return. Writers update each of them until a later call has left it out.
func (g *Group) SetRankings(rankings []*Ranking) { g.rankings.Store(&rankings) }

// FindWordRanking returns a ranking of the group that has all words and keeps them, or else nil.
func (r *Ranking) FindWordRanking() *Ranking {
	rankings := r.group.rankings.Load()
	if rankings == nil {
		return nil
	}
	index := slices.IndexFunc(*rankings, func(other *Ranking) bool {
		return other.NeedsWords() && other.IsReady() && other.View().CountWordlessEntries() == 0
	})
	if index < 0 {
		return nil
	}
	return (*rankings)[index]
}
