package text

import (
	"hash/maphash"
	"unicode/utf8"
)

// estimateSeed is random, so that users cannot choose distinct words that count as one.
var estimateSeed = maphash.MakeSeed()

// minWideLeadByte starts the characters of three or more bytes, which include those of every unspaced script.
const minWideLeadByte = 0xe0

// maxRecentTerms bounds the table in which EstimateDistinctTerms finds repeated terms. One that the table has lost counts again.
const maxRecentTerms = 1 << 18

// EstimateDistinctTerms returns about the most distinct terms that text can have, without normalizing it.
// It counts the words, each two and three that punctuation joins, the longer compounds, and every wide character.
func EstimateDistinctTerms(text []byte) int {
	termCount, recentTerms := CountWideCharacters(text), make([]uint32, min(len(text)/4+1, maxRecentTerms))
	countTerm := func(term []byte) {
		hash := maphash.Bytes(estimateSeed, term)
		if slot := &recentTerms[hash>>32*uint64(len(recentTerms))>>32]; *slot != uint32(hash) {
			*slot = uint32(hash)
			termCount++
		}
	}
	var starts [len(compound{}.starts)]int // Of the compound's last words, the latest first.
	for end, compoundStart, wordCount := 0, 0, 0; end < len(text); end++ {
		start := end
		for end < len(text) && isWordByte(text[end]) {
			end++
		}
		if end == start {
			continue
		}
		if wordCount == 0 {
			compoundStart = start
		}
		starts, wordCount = [...]int{start, starts[0], starts[1]}, wordCount+1
		for _, offset := range starts[:min(wordCount, len(starts))] {
			countTerm(text[offset:end])
		}
		if !mayJoinWords(text, end) {
			countTerm(text[compoundStart:end])
			wordCount = 0
		}
	}
	return termCount
}

// mayJoinWords is true if classifyJoiner can find a joiner at end, which is the offset after a word.
func mayJoinWords(text []byte, end int) bool {
	if end+1 >= len(text) || !isWordByte(text[end+1]) {
		return false
	}
	mayBeDigit := func(character byte) bool { return isDigit(character) || character >= utf8.RuneSelf }
	switch text[end] {
	case ',', ':', '/':
		return mayBeDigit(text[end-1]) && mayBeDigit(text[end+1])
	case ';', '|':
		return false
	}
	return text[end] > separator
}

func isWordByte(character byte) bool {
	return character >= utf8.RuneSelf || isDigit(character) || isLowerCase(character|('a'-'A'))
}

// CountWideCharacters returns the number of characters of three or more bytes that start in text.
func CountWideCharacters(text []byte) (count int) {
	for _, current := range text {
		if current >= minWideLeadByte {
			count++
		}
	}
	return count
}
