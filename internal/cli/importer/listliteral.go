package importer

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	emptyListPattern = regexp.MustCompile(`^(?:(?:c|list|set|frozenset)?\(\)|(?:character|integer|numeric|logical)\(0\))$`)
	// scalarPattern matches what Python and R print without quotes.
	scalarPattern = regexp.MustCompile(`^(?:[+-]?\d+(?:\.\d*)?(?:[eE][+-]?\d+)?|True|False|TRUE|FALSE)$`)
	// nonValuePattern matches an unquoted element that is missing, elided, nested, or printed with its type.
	nonValuePattern = regexp.MustCompile(`(?s)^(?:|None|NULL|null|nan|NaN|NaT|<NA>|\.\.\..*|\d+L|b['"].*['"]|[\[{].*|\([^)]*|.*\(['"].*|(?:np|numpy|datetime)\.\w+\(.*|<.*[ :].*>)$`)
	// byteEscapePattern matches UTF-8 as Python 2 and R escape it, which Python 3 reads as two characters.
	byteEscapePattern = regexp.MustCompile(`^(?:\\x[c-f][0-9a-f]\\x[89ab]|\\3[0-7]{2}\\2)`)
)

// listLiteral is a list as JSON, Python, NumPy, R, Java, Spark or PostgreSQL print it.
type listLiteral struct {
	opener      string // "[", "{", "(" or "c(".
	content     string // Between the brackets.
	elements    []string
	quotedCount int
	wordCount   int   // Of the unquoted elements that do not match scalarPattern.
	err         error // Set if the text is not a flat list.
}

// isEnclosed reports whether the bracket at the start of text is closed at its end, unlike in [HD]|[Live].
func isEnclosed(text string) bool {
	opener, closer, depth := text[0], text[len(text)-1], 0
	for index := range len(text) - 1 {
		switch text[index] {
		case opener:
			depth++
		case closer:
			depth--
		}
		if depth == 0 {
			return false
		}
	}
	return true
}

// parseListLiteral reads elements between brackets. Commas separate them, or spaces if they are quoted.
func parseListLiteral(text string) (literal listLiteral, isLiteral bool) {
	if text == "" || strings.IndexByte("]})", text[len(text)-1]) < 0 {
		return literal, false
	}
	literal.elements = []string{}
	if emptyListPattern.MatchString(text) {
		if strings.HasSuffix(text, "0)") {
			literal.opener = "c("
		}
		return literal, true
	}
	for _, brackets := range [][2]string{{"[", "]"}, {"{", "}"}, {"(", ")"}, {"c(", ")"}} {
		if strings.HasPrefix(text, brackets[0]) && strings.HasSuffix(text, brackets[1]) {
			literal.opener, literal.content = brackets[0], strings.TrimSpace(text[len(brackets[0]):len(text)-1])
		}
	}
	if literal.opener == "" {
		return literal, false
	}
	literal.parseElements()
	if literal.quotedCount == 0 && !isEnclosed(text[len(literal.opener)-1:]) {
		return literal, false
	}
	isParenthesizedText := literal.opener == "(" && literal.quotedCount == 0
	lacksElements := literal.wordCount > 0 || !strings.Contains(text, ",")
	if isParenthesizedText && lacksElements && !strings.HasPrefix(text, "((") {
		return literal, false // Like (live) or (1999).
	}
	if literal.wordCount > 0 && strings.HasSuffix(literal.opener, "(") {
		literal.err = errInvalidList // Like c(1:3, NA).
	}
	return literal, true
}

func (l *listLiteral) parseElements() {
	for rest := l.content; rest != "" && l.err == nil; rest = strings.TrimSpace(rest) {
		var element string
		if strings.HasPrefix(rest, "u'") || strings.HasPrefix(rest, `u"`) {
			rest = rest[1:] // Python 2.
		}
		if rest[0] == '\'' || rest[0] == '"' {
			l.quotedCount++
			element, rest, l.err = cutQuotedElement(rest)
		} else {
			element, rest, _ = strings.Cut(rest, ",")
			element = strings.TrimSpace(element)
			l.err = checkUnquotedElement(element)
			if !scalarPattern.MatchString(element) {
				l.wordCount++
			}
		}
		l.elements = append(l.elements, element)
	}
}

func checkUnquotedElement(element string) error {
	switch {
	case nonValuePattern.MatchString(element):
		return errInvalidList
	case isRoundedNumber(element):
		return errRoundedNumber
	}
	return nil
}

// checkUnquotedElements returns elements without the spaces around each.
func checkUnquotedElements(elements []string) ([]string, error) {
	for index := range elements {
		elements[index] = strings.TrimSpace(elements[index])
		if err := checkUnquotedElement(elements[index]); err != nil {
			return nil, err
		}
	}
	return elements, nil
}

// cutQuotedElement decodes the string at the start of text, and removes it and a following comma.
func cutQuotedElement(text string) (element, rest string, err error) {
	quote, rest := text[0], text[1:]
	var decoded strings.Builder
	for rest == "" || rest[0] != quote {
		character, isMultibyte, tail, err := strconv.UnquoteChar(rest, quote)
		isRawByte := !isMultibyte && character >= utf8.RuneSelf
		if err != nil || isRawByte && byteEscapePattern.MatchString(rest) {
			return "", "", errInvalidList
		}
		decoded.WriteRune(character)
		rest = tail
	}
	next := strings.TrimSpace(rest[1:])
	isAfterSpace := len(next) < len(rest)-1
	lacksSeparator := func() bool { return !isAfterSpace || next[0] != '\'' && next[0] != '"' }
	if next != "" && next[0] != ',' && lacksSeparator() {
		return "", "", errInvalidList
	}
	return decoded.String(), strings.TrimPrefix(next, ","), nil
}

// parsePostgreSQLArray reads the literal as PostgreSQL prints an array: apostrophes are text, and spaces are inside quotes.
func (l *listLiteral) parsePostgreSQLArray() (elements []string, isArray bool) {
	if l.opener != "{" {
		return nil, false
	}
	for rest := l.content; rest != ""; {
		var element string
		var err error
		if rest[0] == '"' {
			element, rest, err = cutQuotedElement(rest)
		} else {
			element, rest, _ = strings.Cut(rest, ",")
			err = checkUnquotedElement(element)
			if strings.ContainsAny(element, `"{}\`) || strings.Contains(element, "':") || strings.ContainsFunc(element, isASCIISpace) {
				return nil, false
			}
		}
		if err != nil {
			return nil, false
		}
		elements = append(elements, element)
	}
	return elements, elements != nil
}

func isASCIISpace(character rune) bool {
	return character < utf8.RuneSelf && unicode.IsSpace(character)
}

// mayBeNumPyArray reports whether the literal is like [101 102].
func (l *listLiteral) mayBeNumPyArray() bool {
	if l.opener != "[" || l.quotedCount > 0 || len(l.elements) != 1 {
		return false
	}
	words := strings.Fields(l.content)
	startsWithMissingValue := func() bool {
		return isMissingMarker(words[0]) && strings.ContainsAny(l.content[len(l.content)-1:], `'"`)
	}
	return len(words) > 1 && (startsWithMissingValue() ||
		!slices.ContainsFunc(words, func(word string) bool { return !scalarPattern.MatchString(word) && !nonValuePattern.MatchString(word) }))
}
