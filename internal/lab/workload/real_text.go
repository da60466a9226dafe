package workload

// This file holds the captions and searches of Config.HasRealText.
//
// The standard vocabulary is closed, its words are independent, and its searches hardly repeat. Real text differs
// in all three ways, and each changes what an index or a cache can gain. Here word frequencies follow Zipf's law with
// exponent 1 over the core words and 1.5 beyond them, so the vocabulary grows as the item count to the power 2/3.
// Half of a caption's words come from the words of its theme, so they occur together.

const (
	coreWordCount = 10_000
	// tailMass is the sum of the frequencies beyond the core words, in units of the first word's.
	tailMass = 2
	// Searches and themes omit the stopWordCount most frequent words.
	stopWordCount = 100
	maxWordRank   = 1<<28 - 1
)

var coreWordDistribution, themeWordDistribution = newZipf(coreWordCount), newZipf(64)

// drawOpenRank returns a rank of the growing vocabulary that is at least first.
func drawOpenRank(random *Random, first uint32) uint32 {
	for {
		if random.Float64()*(coreWordDistribution.harmonic+tailMass) <= tailMass {
			uniform := random.Float64()
			return uint32(min(coreWordCount/(uniform*uniform), maxWordRank))
		}
		if rank := coreWordDistribution.drawRank(random); rank >= first {
			return rank
		}
	}
}

// getWord returns the word of a language with the given frequency rank.
func (w *Workload) getWord(language uint8, rank uint32) uint32 {
	if !w.HasRealText {
		return rank
	}
	return WordCount + rank*LanguageCount + uint32(language)
}

func (w *Workload) drawRealCaption(random *Random, language uint8, count uint32) (caption Words) {
	const firstTheme = 20 // The ranks before it would each take several percent of all items.
	theme := uint64(w.getWord(language, drawOpenRank(random, firstTheme)))
	for uint32(caption.count) < count {
		if random.Uint32N(2) == 0 {
			caption.addTerm(w.getWord(language, drawOpenRank(random, 0)))
			continue
		}
		themeWord := w.deriveRandom(purposeThemeWord, theme<<8|uint64(themeWordDistribution.drawRank(random)))
		caption.addTerm(w.getWord(language, drawOpenRank(&themeWord, stopWordCount)))
	}
	return caption
}

// drawRealSearchQuery returns a search for up to 3 words of an item that is drawn by its popularity.
func (w *Workload) drawRealSearchQuery(random *Random) Query {
	index := w.getItemAtRank(w.items.drawRank(random))
	query := Query{Kind: QuerySearch, Limit: SearchLimit, Deadline: Deadline, Interests: Interests{Language: w.Item(index).Language}}
	caption, count := w.Caption(index, Original), uint8(1+random.Uint32N(3))
	for _, word := range caption.Values() {
		if query.Words.count < count && word >= w.getWord(0, stopWordCount) {
			query.Words.addTerm(word)
		}
	}
	if query.Words.count == 0 {
		query.Words.addTerm(caption.Values()[0])
	}
	return query
}
