package workload

import (
	"strconv"
	"strings"
	"sync"
)

// An id is one of these prefixes followed by the entity's index in decimal.
const (
	ItemPrefix    = 'v'
	CreatorPrefix = 'c'
	ViewerPrefix  = 'u'

	hashtagPrefix = 'h'
	countryPrefix = 'n'
)

// AppendID appends the id of an item, creator or viewer.
func AppendID(buffer []byte, prefix byte, index uint32) []byte {
	return strconv.AppendUint(append(buffer, prefix), uint64(index), 10)
}

// FormatID returns the id of an item, creator or viewer.
func FormatID(prefix byte, index uint32) string { return string(AppendID(nil, prefix, index)) }

// ParseID is the inverse of AppendID.
func ParseID(id []byte, prefix byte) (index uint32, ok bool) {
	hasWrongLength := len(id) < 2 || len(id) > 11
	hasLeadingZero := func() bool { return id[1] == '0' && len(id) > 2 }
	if hasWrongLength || id[0] != prefix || hasLeadingZero() {
		return 0, false
	}
	var value uint64
	for _, digit := range id[1:] {
		if digit-'0' > 9 {
			return 0, false
		}
		value = value*10 + uint64(digit-'0')
	}
	return uint32(value), value>>32 == 0
}

var languageNames = [...]string{"en", "es", "pt", "id", "fr", "de", "tr", "it", "is", "zh", "ja", "th"}

// LanguageName returns the keyword of a language. Language 0 is the most common.
func LanguageName(language uint8) string { return languageNames[language] }

var commonTopics = strings.Fields(`comedy music dance cats food football travel gaming dogs fashion
	fitness science cars art diy books movies nature history gardening`)

// AppendTopic appends the keyword of a topic. Topic 0 is the most common.
func AppendTopic(buffer []byte, topic uint16) []byte {
	if int(topic) < len(commonTopics) {
		return append(buffer, commonTopics[topic]...)
	}
	return strconv.AppendUint(append(buffer, "topic"...), uint64(topic), 10)
}

// getVocabulary returns WordCount distinct words: English ones, then generated ones of three
// syllables and a final "n".
var getVocabulary = sync.OnceValue(func() []string {
	words := strings.Fields(`the my this new best day how first funny little cat dog plays piano
		dance song home easy recipe morning night city street beach game goal trick baby friend
		summer winter rain coffee pizza guitar live slow fast tiny giant secret review challenge
		tutorial workout garden road trip sunset river mountain train market festival puppy kitten`)
	for number := uint32(0); len(words) < WordCount; number++ {
		words = append(words, string(appendSyllables(nil, number))+"n")
	}
	return words
})

// appendSyllables spells number in at least three syllables.
func appendSyllables(buffer []byte, number uint32) []byte {
	const consonants, vowels = "bdfghklmnprstvz", "aeiou"
	const consonantCount, vowelCount = uint32(len(consonants)), uint32(len(vowels))
	for count := 0; count < 3 || number > 0; count, number = count+1, number/(consonantCount*vowelCount) {
		buffer = append(buffer, consonants[number%consonantCount], vowels[number/consonantCount%vowelCount])
	}
	return buffer
}

// AppendCaption appends the text of a caption in the script of its language.
func AppendCaption(buffer []byte, language uint8, words []uint32) []byte {
	return appendText(buffer, language, words, language < Chinese)
}

func appendText(buffer []byte, language uint8, words []uint32, useSpaces bool) []byte {
	vocabulary := getVocabulary()
	for position, word := range words {
		if position > 0 && useSpaces {
			buffer = append(buffer, ' ')
		}
		switch {
		case language >= Chinese:
			buffer = appendUnspacedWord(buffer, language, rune(word))
		case word < WordCount:
			buffer = append(buffer, vocabulary[word]...)
		default:
			buffer = append(appendSyllables(buffer, word), 'k')
		}
	}
	return buffer
}
