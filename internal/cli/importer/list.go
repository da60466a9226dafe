package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/go-json-experiment/json/jsontext"
)

const defaultListSeparator = "|"

// listStyle is how the first rows of a column spell lists. It resolves the cells that have two readings.
type listStyle struct {
	hasSeparator bool // Some cell is like a|b.
	hasLiteral   bool // Some cell is like [a, b] or {a,b}.
}

var (
	errAmbiguousList = errors.New("it can be a list or one element")
	errInvalidList   = errors.New(`expected an array of strings, such as ["a", "b"] or a|b`)

	// listLiteralPattern matches a list as JSON, Python, NumPy, R, Java, Spark or PostgreSQL print it.
	listLiteralPattern = regexp.MustCompile(`(?s)^(?:\[(.*)\]|\{(.*)\}|c?\((\s*['"].*)\)|(?:set)?\(\))$`)
)

// parseList accepts an array in the notation of a programming language, or elements between list separators.
func (f *Format) parseList(input cell) ([]string, error) {
	if input.kind == cellJSONValue || strings.HasPrefix(input.text, `["`) {
		document := documentPool.Get().(*jsontree.Document)
		defer documentPool.Put(document)
		if array, err := document.Parse([]byte(input.text), maxJSONDepth); err == nil && array.Kind() == jsontext.KindBeginArray {
			return convertJSONArray(array)
		}
	}
	text, err := parseString(input)
	if err != nil {
		return nil, errInvalidList
	}
	separator := cmp.Or(f.ListSeparator, defaultListSeparator)
	isSeparatorKnown := f.ListSeparator != "" || input.hasSeparator || strings.Contains(text, separator)
	if literal, isLiteral := parseListLiteral(text); isLiteral {
		switch {
		case literal.err != nil:
			return nil, literal.err
		case literal.hasQuotes || len(literal.elements) == 0 || separator == ",":
			return literal.elements, nil
		case strings.Contains(text, separator): // Like [a|b].
		case len(literal.elements) > 1 || input.hasLiteral:
			return literal.elements, nil
		case !isSeparatorKnown && !strings.EqualFold(text, "[none]"):
			return nil, newAmbiguousListError(",")
		}
	} else if strings.HasPrefix(text, "['") || strings.HasPrefix(text, `["`) {
		return nil, errInvalidList // It is truncated.
	}
	if !isSeparatorKnown {
		if index := strings.IndexAny(text, ",;，、；\n"); index >= 0 {
			candidate, _ := utf8.DecodeRuneInString(text[index:])
			return nil, newAmbiguousListError(strings.ReplaceAll(string(candidate), "\n", `\n`))
		}
		if strings.HasPrefix(text, "#") && strings.Contains(text, " #") {
			return nil, newAmbiguousListError(" ")
		}
	}
	elements := make([]string, 0, strings.Count(text, separator)+1)
	for element := range strings.SplitSeq(text, separator) {
		if trimmed := strings.TrimSpace(element); trimmed != "" {
			elements = append(elements, trimmed)
		}
	}
	return elements, nil
}

func newAmbiguousListError(separator string) error {
	return fmt.Errorf("%w; pass --list-separator '%s' for a list, or --list-separator '%s' to keep it whole", errAmbiguousList, separator, defaultListSeparator)
}

var documentPool = sync.Pool{New: func() any { return new(jsontree.Document) }}

func convertJSONArray(array jsontree.Value) ([]string, error) {
	elements := make([]string, 0, array.Len())
	for _, value := range array.Elements {
		element, err := parseString(newJSONCell("", value))
		if err != nil || value.Kind() == 'n' {
			return nil, errInvalidList
		}
		if value.Kind() == '0' && isRoundedNumber(element) {
			return nil, errRoundedNumber
		}
		elements = append(elements, element)
	}
	return elements, nil
}

// observeValue updates the style with one cell of the column.
func (s *listStyle) observeValue(text string) {
	if literal, isLiteral := parseListLiteral(text); isLiteral {
		s.hasLiteral = s.hasLiteral || literal.err == nil && len(literal.elements) != 1
	} else {
		s.hasSeparator = s.hasSeparator || strings.Contains(text, defaultListSeparator)
	}
}

type listLiteral struct {
	elements  []string
	hasQuotes bool
	err       error // Set if the text has quoted elements but is not a flat list.
}

// parseListLiteral reads elements between brackets. Commas separate them, or spaces if they are quoted.
func parseListLiteral(text string) (literal listLiteral, isLiteral bool) {
	if text == "" || strings.IndexByte("]})", text[len(text)-1]) < 0 {
		return literal, false
	}
	match := listLiteralPattern.FindStringSubmatch(text)
	if match == nil {
		return literal, false
	}
	literal.elements = []string{}
	for rest := strings.TrimSpace(cmp.Or(match[1:]...)); rest != ""; {
		var element string
		if strings.HasPrefix(rest, "u'") || strings.HasPrefix(rest, `u"`) {
			rest = rest[1:] // Python 2.
		}
		if rest[0] == '\'' || rest[0] == '"' {
			literal.hasQuotes = true
			element, rest, literal.err = cutQuotedElement(rest)
		} else {
			element, rest, _ = strings.Cut(rest, ",")
			element = strings.TrimSpace(element)
			hasBracket := strings.ContainsAny(element, "[]{}")
			if hasBracket && !literal.hasQuotes && !strings.ContainsAny(element[:1], "[{") {
				return literal, false // Like [HD]|[Live].
			}
			if hasBracket || strings.Contains(element, "('") || slices.Contains([]string{"", "...", "None", "NULL", "null", "nan"}, element) {
				literal.err = errInvalidList
			}
		}
		if literal.err != nil {
			break
		}
		literal.elements, rest = append(literal.elements, element), strings.TrimSpace(rest)
	}
	return literal, true
}

// cutQuotedElement decodes the string at the start of text, and removes it and a following comma.
func cutQuotedElement(text string) (element, rest string, err error) {
	quote, rest := text[0], text[1:]
	var decoded strings.Builder
	for rest == "" || rest[0] != quote {
		var character rune
		character, _, rest, err = strconv.UnquoteChar(rest, quote)
		if err != nil {
			return "", "", errInvalidList
		}
		decoded.WriteRune(character)
	}
	next := strings.TrimSpace(rest[1:])
	isAfterSpace := len(next) < len(rest)-1
	if next != "" && next[0] != ',' && (!isAfterSpace || next[0] != '\'' && next[0] != '"') {
		return "", "", errInvalidList
	}
	return decoded.String(), strings.TrimPrefix(next, ","), nil
}
