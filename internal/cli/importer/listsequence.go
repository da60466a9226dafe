package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// sequenceBrackets are the pairs that can enclose each element of a list, as in <knitting><wool>. A pair precedes its prefixes.
var sequenceBrackets = [][2]string{
	{"<", ">"}, {"&lt;", "&gt;"}, {"[[", "]]"}, {"[", "]"}, {"{{", "}}"}, {"{", "}"}, {"(", ")"}, {`"`, `"`}, {"'", "'"},
	{"【", "】"}, {"「", "」"}, {"《", "》"}, {"«", "»"}, {"“", "”"},
}

var (
	// errPossibleList is errAmbiguousList for a notation that single values often have too, so it is no evidence for a column's type.
	errPossibleList = errors.New("it can be one element or a list")

	// prefixedElementsPattern matches #a#b, @a @b and :a:b:. Its first group that is not empty is the separator.
	prefixedElementsPattern = regexp.MustCompile(`^(?:[#＃].*( )[#＃]|@.*( )@|#[^#]+(#)[^#]|:[^:]+(:).+:$)`)
	// rareSeparatorPattern matches separators that are seldom part of an element.
	rareSeparatorPattern = regexp.MustCompile(`[\t\r\x01\x02\x1e\x1f•｜¦،؛]|\^\^|~~| (?:[/>»+~^\\·→]|[-=]>|&&|::) |<br ?/?>|</li>\s*<li>`)
	// joinerPattern matches separators that are also part of names, such as std::vector.
	joinerPattern = regexp.MustCompile(`[·・]|::`)
)

// listSequence is a list whose elements each have their own brackets.
type listSequence struct {
	brackets [2]string
	elements []string // Empty if the text is no such list.
}

func parseListSequence(text string) listSequence {
	index := slices.IndexFunc(sequenceBrackets, func(pair [2]string) bool { return strings.HasPrefix(text, pair[0]) })
	if index < 0 {
		return listSequence{}
	}
	sequence := listSequence{brackets: sequenceBrackets[index]}
	for text != "" {
		rest, isOpened := strings.CutPrefix(text, sequence.brackets[0])
		element, rest, isClosed := strings.Cut(rest, sequence.brackets[1])
		element = strings.TrimSpace(element)
		lacksBrackets := !isOpened || !isClosed
		if lacksBrackets || element == "" || strings.Contains(element, sequence.brackets[0]) {
			return listSequence{}
		}
		sequence.elements, text = append(sequence.elements, element), strings.TrimSpace(rest)
	}
	return sequence
}

// resolveListSequence returns nil and no error if text is no listSequence, or if its brackets are part of the elements.
func (f *Format) resolveListSequence(text string, style listStyle) ([]string, error) {
	if f.ListSeparator == defaultListSeparator {
		return nil, nil
	}
	sequence := parseListSequence(text)
	separator := sequence.brackets[1] + sequence.brackets[0]
	hasColumnNotation := style.sequenceOpener != "" && strings.HasPrefix(text, style.sequenceOpener)
	elementCount := len(sequence.elements)
	isOnlyNotation := hasColumnNotation && !style.hasSeparator && !style.hasLiteral
	switch {
	case text == "<NA>" && hasColumnNotation, elementCount == 0 && isOnlyNotation:
		return nil, errInvalidList // It is missing or truncated.
	case elementCount == 0, elementCount == 1 && style.hasLiteral:
		return nil, nil
	case f.ListSeparator == separator:
		return sequence.elements, nil
	case elementCount > 1 && style.hasSeparator:
		return nil, describeAmbiguity(errAmbiguousList, separator)
	case style.hasSeparator:
		return nil, nil
	case elementCount > 1, hasColumnNotation:
		return sequence.elements, nil
	case separator == "><" && f.ListSeparator == "":
		return nil, describeAmbiguity(errPossibleList, separator)
	}
	return nil, nil
}

// checkUnknownSeparator refuses text that may have a separator other than the default one.
func checkUnknownSeparator(text string, style listStyle) error {
	if index := strings.IndexAny(text, ",;，、；\n"); index >= 0 {
		return describeAmbiguity(errAmbiguousList, string([]rune(text[index:])[0]))
	}
	if strings.IndexAny(text, "#＃@:") == 0 {
		if match := prefixedElementsPattern.FindStringSubmatch(text); match != nil {
			return describeAmbiguity(errAmbiguousList, strings.Join(match[1:], ""))
		}
	}
	if separator := rareSeparatorPattern.FindString(text); separator != "" {
		return describeAmbiguity(errPossibleList, separator)
	}
	switch joiner := joinerPattern.FindString(text); {
	case joiner != "" && (style.isFrequent(style.joinerCount) || style.joinerCount == style.plainCount):
		return describeAmbiguity(errPossibleList, joiner)
	case style.isFrequent(style.slashCount) && hasSlash(text):
		return describeAmbiguity(errPossibleList, "/")
	case style.isFrequent(style.threeWordCount) && strings.Contains(text, " "):
		return describeAmbiguity(errPossibleList, " ")
	}
	return nil
}

// hasSlash reports whether text has a slash, and is no URL.
func hasSlash(text string) bool { return strings.Contains(text, "/") && !strings.Contains(text, "://") }

// UnescapeSeparator decodes the escapes, such as \t, with which messages spell a separator that is a control character.
func UnescapeSeparator(text string) string {
	if decoded, err := strconv.Unquote(`"` + text + `"`); err == nil && strings.ContainsFunc(decoded, unicode.IsControl) {
		return decoded
	}
	return text
}

func describeAmbiguity(cause error, separator string) error {
	if strings.ContainsFunc(separator, unicode.IsControl) {
		separator = strings.Trim(strconv.Quote(separator), `"`)
	}
	return fmt.Errorf("%w; pass --list-separator '%s' for a list, or --list-separator '%s' to keep it whole", cause, separator, defaultListSeparator)
}
