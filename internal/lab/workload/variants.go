package workload

import (
	"time"
	"unicode/utf8"
)

// This file holds the data and queries that are not part of the standard workload.

// The languages of the extra items.
const (
	RareLanguage = LanguageCount + iota
	Chinese
	Japanese
	Thai
)

// HeavyViewerCount is the number of viewers with very large sets. Their indexes start at
// ViewerCount. Viewers with higher indexes do not exist.
const HeavyViewerCount = 64

// FirstUpload returns the index of the first upload. The indexes from ItemCount up to it are the
// extra items, which only the off-standard scenarios load.
func (w *Workload) FirstUpload() uint32 { return uint32(w.ItemCount + w.ItemCount/extraItemDivisor) }

const extraItemDivisor = 10

func (w *Workload) isExtraItem(index uint32) bool {
	return index >= uint32(w.ItemCount) && index < w.FirstUpload()
}

// getExtraLanguage gives RareLanguage to 1 in 1,000 extra items, and divides the others equally.
func getExtraLanguage(index uint32) uint8 {
	if index%1000 == 0 {
		return RareLanguage
	}
	return uint8(Chinese + index%3)
}

// NewCreateHeavyViewerOp returns the op that stores a viewer with 3,000 follows and 30,000 seen
// items, 90% of them the top of the viewer's feed. A small data set gets smaller sets.
func (w *Workload) NewCreateHeavyViewerOp(viewer uint32) Op {
	random := w.deriveRandom(purposeViewerLists, uint64(viewer))
	seenCount := min(30_000, w.ItemCount/40)
	return Op{Kind: OpCreateViewer, Entity: viewer, Lists: w.generateLists(&random, viewer, min(3000, int(w.creators.count)/2), 20, seenCount, seenCount*9/10)}
}

// DrawTimeWindow restricts a query to 10 minutes of the data set's 30 days.
func (w *Workload) DrawTimeWindow(random *Random, query *Query) {
	query.CreatedFromMs = w.epochMs - int64(random.Uint32N(dayCount*dayMs))
	query.CreatedBeforeMs = query.CreatedFromMs + (10 * time.Minute).Milliseconds()
}

// listingLimit is the page size of a creator's or a hashtag's items.
const listingLimit = 30

// NewFollowingQuery returns the query for the newest unseen items of the creators that a viewer follows.
func NewFollowingQuery(viewer uint32) Query {
	return Query{Kind: QueryFollowing, Limit: FeedLimit, Deadline: Deadline, HasViewer: true, Viewer: viewer, Profile: NewestProfile}
}

// DrawCreatorQuery returns the page of a creator drawn by Zipf's law. Three in four are ordered by creation time.
func (w *Workload) DrawCreatorQuery(random *Random) Query {
	query := Query{Kind: QueryCreator, Limit: listingLimit, Deadline: Deadline, Creator: w.creators.drawRank(random)}
	if random.Uint32N(4) != 0 {
		query.Profile = NewestProfile
	}
	return query
}

// DrawHashtagQuery returns the page of a hashtag drawn by Zipf's law. It requires HashtagField.
func DrawHashtagQuery(random *Random) Query {
	return Query{Kind: QueryHashtag, Limit: listingLimit, Deadline: Deadline, Hashtag: uint16(hashtagDistribution.drawRank(random))}
}

// NewRareTopicsQuery returns a viewer's feed with three topics of the rarer half. The boost of its
// catch-all boost is -100, so every item of those topics outranks every item that only the catch-all source matches.
func (w *Workload) NewRareTopicsQuery(viewer uint32) Query {
	query, random := w.NewFeedQuery(viewer), w.deriveRandom(purposeRareTopics, uint64(viewer))
	query.Topics = drawDistinctTerms[uint16](&random, newZipf(TopicCount/2), 3)
	for position := range query.Topics.Values() {
		query.Topics.values[position] += TopicCount / 2
	}
	// Followed creators would otherwise fill the page.
	query.CatchAllPenalty, query.IgnoresFollows = 100+CatchAllBoost, true
	return query
}

// DrawDisjointSearchQuery returns a search for 3 words that each occur in 0.3% to 3% of the captions.
func (w *Workload) DrawDisjointSearchQuery(random *Random) Query {
	query := w.DrawSearchQuery(random)
	query.Words = Words{}
	for position := range uint32(3) {
		query.Words.addTerm(w.getWord(query.Language, 20+60*position+random.Uint32N(60)))
	}
	return query
}

// DrawCommonSearchQuery returns a search for 5 of the 11th to 40th most frequent words, which have long lists and few common items.
func (w *Workload) DrawCommonSearchQuery(random *Random) Query {
	query := w.DrawSearchQuery(random)
	for query.Words = (Words{}); query.Words.count < 5; {
		query.Words.addTerm(w.getWord(query.Language, 10+random.Uint32N(30)))
	}
	return query
}

// DrawUnspacedSearchQuery returns a search in Chinese, Japanese or Thai.
func (w *Workload) DrawUnspacedSearchQuery(random *Random, language uint8) Query {
	query := w.DrawSearchQuery(random)
	if w.HasRealText { // Only the extra items then have words of the standard vocabulary.
		query.Words = drawDistinctTerms[uint32](random, w.words, uint32(query.Words.count))
	}
	query.Language = language
	return query
}

var hiragana = []rune("あいうえおかきくけこさしすせそ")

// appendUnspacedWord appends a word in a script without spaces. The words of a script have one
// length, and no first character occurs later in a word, so a substring match is a word match.
func appendUnspacedWord(buffer []byte, language uint8, word rune) []byte {
	switch language {
	case Chinese:
		return appendRunes(buffer, '一'+word%500, '刀'+(word/500+word%500)%1000)
	case Japanese:
		return appendRunes(buffer, '一'+word%250, hiragana[(word/250+word%250)%15], hiragana[(word/3750+word%250/15)%15])
	default:
		return appendRunes(buffer, 'เ'+word%5, 'ก'+word/5%22, 'ก'+word/110%22, 'ก'+word/2420)
	}
}

func appendRunes(buffer []byte, characters ...rune) []byte {
	for _, character := range characters {
		buffer = utf8.AppendRune(buffer, character)
	}
	return buffer
}
