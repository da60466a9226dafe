package text

import (
	"unicode"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// tokenizer extracts the terms of normalized text. A document gets every form by which it can be found.
// A query gets only the most specific ones, so its terms are a subset of those of the same text as a document.
type tokenizer struct {
	secret        shard.Secret
	text          []byte
	query         *Query // Nil for a document.
	terms         []uint64
	optionalTerms []uint64 // See isOptionalSymbol.
	compound      compound
	mentionEnd    int // The offset in text after the last mention.
	tagEnd        int // The offset in text after the last tag of any kind.
	scratch       []byte
	forms         *Forms        // If set, it receives the spellings of the terms.
	splitter      *wordSplitter // If set, it divides the terms of query into words.
}

// compound is a series of words joined by punctuation, such as don't, red_owl or 3.14.
type compound struct {
	text []byte
	// starts holds the offsets in text of the last three words, the latest first, or -1.
	starts [3]int
	// wholeStart is the offset in text after the last hyphen, and wordCount the number of words from there.
	wholeStart, wordCount int
	// visibleStart is the offset in text of the last word as it is displayed, which zeroWidthBoundary does not divide.
	visibleStart int
	// hasIgnoredJoiner is set if an apostrophe or a zeroWidthBoundary joins two of the words.
	hasIgnoredJoiner bool
	series           []uint64 // Of a query: the term of each three consecutive words.
}

func (c *compound) reset() {
	*c = compound{text: c.text[:0], series: c.series[:0], starts: [...]int{-1, -1, -1}}
}

func (t *tokenizer) addTerm(term []byte) {
	hash := t.hashTerm(term)
	t.terms = append(t.terms, hash)
	if t.forms != nil {
		t.forms.add(term, hash)
	}
}

// appendTerms appends the terms of a document or, if query is not nil, of a query, to which it adds the phrases.
func (t *tokenizer) appendTerms(secret shard.Secret, terms []uint64, text []byte, query *Query) []uint64 {
	t.secret = secret
	t.text, t.query, t.terms, t.optionalTerms, t.mentionEnd = text, query, terms, t.optionalTerms[:0], 0
	t.tagEnd = 0
	t.compound.reset()
	for start := len(padding); start < len(text)-len(padding); {
		if t.splitter != nil {
			t.splitter.visitOffset(t, start)
		}
		end := findSegmentEnd(text, start)
		switch first := text[start]; {
		case end == start:
			isTagSign := first == '#' || first == '@'
			if isTagSign || first == '$' || first == '.' {
				t.addTag(start)
			}
			start++
		case first < utf8.RuneSelf && text[end] == separator && len(t.compound.text) == 0: // The most frequent case of addWord.
			t.addTerm(text[start:end])
			start = end + 1
		default:
			start = t.addSegment(start, end)
		}
	}
	return t.terms
}

// addSegment returns the offset after the segment and its suffix.
func (t *tokenizer) addSegment(start, end int) int {
	switch segment := t.text[start:end]; classifySegment(segment) {
	case classWord:
		return t.addWord(start, end)
	case classUnspaced:
		t.addUnspacedRun(segment)
	case classHangul:
		t.addKoreanWord(segment, mayBeAttachedParticle(t.text, start))
	default:
		t.addSymbol(segment)
	}
	return end
}

func classifySegment(segment []byte) runeClass {
	if segment[0] < utf8.RuneSelf {
		return classWord
	}
	first, _ := utf8.DecodeRune(segment)
	return findFolding(first).class()
}

func (t *tokenizer) addUnspacedRun(run []byte) {
	if t.query == nil || utf8.RuneCount(run) == 1 {
		t.addGrams(run, 1)
	}
	t.addPairs(run)
}

// addPairs makes a run of two or more characters match as a substring.
func (t *tokenizer) addPairs(run []byte) {
	t.addGrams(run, 2)
	if t.query != nil && utf8.RuneCount(run) > 2 {
		t.query.phrases = append(append(t.query.phrases, run...), separator)
	}
}

// addWord returns the offset after the word and its suffix.
func (t *tokenizer) addWord(start, end int) int {
	word, c := t.text[start:end], &t.compound
	if t.text[start-1] != zeroWidthBoundary {
		c.visibleStart = len(c.text)
	}
	suffixLength, isPartOfWord := measureSuffix(t.text, start, end)
	end += suffixLength
	if isPartOfWord {
		word = t.text[start:end]
	} else if suffixLength > 0 {
		t.scratch = append(append(t.scratch[:0], c.text[c.visibleStart:]...), t.text[start:end]...)
		t.addTerm(t.scratch)
		if t.query == nil && c.visibleStart < len(c.text) {
			t.addTerm(t.text[start:end])
		}
	}
	c.starts = [...]int{len(c.text), c.starts[0], c.starts[1]}
	c.text = append(c.text, word...)
	c.wordCount++
	for index, offset := range c.starts {
		if offset >= 0 && t.query == nil {
			t.addTerm(c.text[offset:])
		} else if offset >= 0 && index == len(c.starts)-1 {
			c.series = append(c.series, t.hashTerm(c.text[offset:]))
		}
	}
	if t.query == nil && c.visibleStart < c.starts[len(c.starts)-1] && t.text[end] != zeroWidthBoundary {
		t.addTerm(c.text[c.visibleStart:])
	}
	if noun := trimArabicArticle(word); noun != nil && t.query == nil {
		t.addTerm(noun)
	}
	kind := classifyJoiner(t.text, start, end)
	isQueryHyphen := kind == joinerHyphen && t.query != nil
	switch {
	case kind == joinerNone || suffixLength > 0 || isQueryHyphen:
		t.finishCompound()
		c.reset()
	case kind == joinerHyphen:
		t.finishCompound()
		c.wholeStart, c.wordCount = len(c.text), 0
	case kind == joinerKept:
		c.text = append(c.text, t.text[end])
	case t.text[end] != '.':
		c.hasIgnoredJoiner = true
	}
	return end
}

// finishCompound adds the whole compound where the series of words that addWord added do not stand for it.
func (t *tokenizer) finishCompound() {
	c := &t.compound
	switch whole := c.text[c.wholeStart:]; {
	case t.query == nil:
		if c.wordCount > len(c.starts) {
			t.addTerm(whole)
		}
	case c.wordCount < len(c.starts), c.hasIgnoredJoiner, c.wordCount == utf8.RuneCount(whole): // So that U.S.S.R. finds USSR.
		t.addTerm(whole)
	default:
		t.terms = append(t.terms, c.series...)
		if t.forms != nil {
			t.forms.add(whole, t.hashTerm(whole))
		}
	}
}

// measureSuffix returns the length of the sign after the word text[start:end], as in Disney+ and 100%.
// isPartOfWord is true for C++ and C#, which the letter alone does not find.
func measureSuffix(text []byte, start, end int) (length int, isPartOfWord bool) {
	isSingleLetter := end-start == 1 && isLowerCase(text[start])
	switch sign := text[end]; {
	case sign == '+' && text[end+1] == '+':
		return 2, isSingleLetter
	case sign == '+' && !isWordStart(text, end+1), sign == '%' && isDigit(text[end-1]):
		return 1, false
	case sign == '#' && isSingleLetter:
		if startsHashtag := isSegmentByte[text[end+1]] && (text[start-1] == '#' || text[start-1] == '\''); !startsHashtag {
			return 1, true
		}
	}
	return 0, false
}

func isWordStart(text []byte, offset int) bool {
	return isSegmentByte[text[offset]] && classifySegment(text[offset:]) == classWord
}

// joinerKind is the effect of the byte between two words.
type joinerKind uint8

const (
	joinerNone    joinerKind = iota
	joinerDropped            // don't equals dont.
	joinerKept               // red_owl differs from redowl.
	joinerHyphen             // joinerDropped in a document, and joinerNone in a query.
)

// classifyJoiner classifies the byte after the word text[start:end].
func classifyJoiner(text []byte, start, end int) joinerKind {
	joiner := text[end]
	if joiner == separator || !isWordStart(text, end+1) {
		return joinerNone
	}
	next, _ := utf8.DecodeRune(text[end+1:])
	followsDigit, precedesDigit := isDigit(text[end-1]), isDigit(text[end+1])
	switch {
	case joiner == zeroWidthBoundary:
		return joinerDropped
	case joiner == '_', joiner == '@', joiner == '&' && (end-start == 1 || !isSegmentByte[text[end+2]]):
		return joinerKept
	case followsDigit && precedesDigit:
		isDecimalSign := joiner == '.' || joiner == ','
		if isDecimalSign || joiner == ':' || joiner == '/' {
			return joinerKept
		}
	case joiner == '\'', joiner == '`', joiner == '.' && !followsDigit && !precedesDigit, joiner == '"' && unicode.Is(unicode.Hebrew, next):
		return joinerDropped
	case joiner == '-':
		return joinerHyphen
	}
	return joinerNone
}

// addTag adds the #hashtag, @mention, $cashtag or .extension whose sign is text[start], if there is one.
func (t *tokenizer) addTag(start int) {
	text := t.text
	sign, previous := text[start], text[start-1]
	followsWord := isLowerCase(previous) || isDigit(previous)
	isEmailAddress := sign == '@' && followsWord && start != t.mentionEnd
	isInsideQueryWord := t.query != nil && previous != separator
	endsSentence := func() bool { return !isLowerCase(text[start+1]) || previous == '.' || isInsideQueryWord }
	isPeriod := sign == '.' && endsSentence()
	if isEmailAddress || isPeriod {
		return
	}
	t.scratch = append(t.scratch[:0], sign)
	end, hasLetter := start+1, false
	for ; continuesTag(sign, text, end); end++ {
		hasLetter = hasLetter || isSegmentByte[text[end]]
		if text[end] != zeroWidthBoundary {
			t.scratch = append(t.scratch, text[end])
		}
	}
	if hasLetter {
		t.addTerm(t.scratch)
		t.tagEnd = end
	}
	if sign == '@' {
		t.mentionEnd = end
	}
}

func continuesTag(sign byte, text []byte, offset int) bool {
	switch character := text[offset]; character {
	case zeroWidthBoundary:
		return true
	case '_':
		return sign != '.'
	case scriptBoundary:
		return sign == '#'
	case '.', '-':
		continuesPrice := func() bool { return sign == '$' && character == '.' && isDigit(text[offset+1]) }
		return sign == '@' && isSegmentByte[text[offset+1]] || continuesPrice()
	default:
		return isSegmentByte[character]
	}
}
