package text

import "unicode/utf8"

// minWideLeadByte starts the characters of three or more bytes, which include those of every unspaced script.
const minWideLeadByte = 0xe0

// EstimateDistinctTerms returns about the most distinct terms that text can have, without analyzing it.
func EstimateDistinctTerms(text []byte) (termCount int) {
	for offset, current := range text {
		switch {
		case current >= minWideLeadByte:
			termCount++
		case isWordByte(current) || offset == 0 || !isWordByte(text[offset-1]):
		case current > separator && offset+1 < len(text) && isWordByte(text[offset+1]):
			termCount += len(compound{}.starts)
		default:
			termCount++
		}
	}
	return termCount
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
