package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/go-json-experiment/json/jsontext"
)

const defaultListSeparator = "|"

// listStyle is how the first rows of a column spell lists. It resolves the cells that have two readings.
type listStyle struct {
	hasSeparator       bool   // Some cell is like a|b.
	hasLiteral         bool   // Some cell is like [a, b] or {a,b}.
	hasQuotedList      bool   // ['a', 'b']
	hasSparkList       bool   // [a, b]
	hasPythonSet       bool   // {'a', 'b'}
	hasPostgreSQLArray bool   // {a,b}
	hasRVector         bool   // c("a", "b")
	sequenceOpener     string // "<" if some cell is like <a><b>.

	// Of the cells without a known notation: all, those with a slash, with a match of joinerPattern, and with three or more words.
	plainCount, slashCount, joinerCount, threeWordCount int
}

// isFrequent reports whether count cells are too many to be single elements that happen to contain a separator.
func (s listStyle) isFrequent(count int) bool {
	return !s.hasLiteral && count > 1 && 3*count > s.plainCount
}

// hasOnlyRVectors reports whether a cell without brackets can be a vector, which R prints so if it is a range or has one element.
func (s listStyle) hasOnlyRVectors() bool {
	hasBracketedList, hasBracedList := s.hasQuotedList || s.hasSparkList, s.hasPythonSet || s.hasPostgreSQLArray
	return s.hasRVector && !hasBracketedList && !hasBracedList
}

var (
	errAmbiguousList        = errors.New("it can be a list or one element")
	errInvalidList          = errors.New(`expected an array of strings, such as ["a", "b"] or a|b`)
	errAmbiguousBar         = errors.New("its elements can have either of two separators; pass --list-separator ',', or --list-separator '|' if the brackets are text")
	errAmbiguousSparkList   = errors.New("its quotes, or its commas without a space, can be text; pass --list-separator ', ' if they are, or write it as a JSON array")
	errAmbiguousApostrophes = errors.New("its apostrophes can be quotes or text; pass --list-separator ',' if they are text, or write it as a JSON array")

	// otherListPattern matches the start of a list in a notation that is not read.
	otherListPattern = regexp.MustCompile(`^(?:(?:(?:np\.)?array|ARRAY|list|set|frozenset|tuple|dict_keys|tensor|Index|structure|factor|List|Set|Vector|(?:Wrapped)?Array(?:Seq|Buffer)?)[(\[]|\[-?\d+:\d+\]=\{)`)
	callPattern      = regexp.MustCompile(`(?s)^[\w.]*(\(.*\)|\[.*\]|\{.*\})$`)
	rangePattern     = regexp.MustCompile(`^-?\d+:-?\d+$`)
)

// parseList accepts an array in the notation of a programming language, or elements between list separators.
func (f *Format) parseList(input cell) ([]string, error) {
	if input.kind == cellJSONValue || strings.HasPrefix(input.text, "[") && strings.HasPrefix(strings.TrimSpace(input.text[1:]), `"`) {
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
	if elements, err := f.resolveListSequence(text, input.listStyle); elements != nil || err != nil {
		return elements, err
	}
	if literal, isLiteral := parseListLiteral(text); isLiteral {
		if elements, err := f.resolveListLiteral(literal, input.listStyle); elements != nil || err != nil {
			return elements, err
		}
	} else if err := f.checkPlainList(text, input.listStyle); err != nil {
		return nil, err
	}
	separator := cmp.Or(f.ListSeparator, defaultListSeparator)
	isSeparatorKnown := f.ListSeparator != "" || input.hasSeparator || strings.Contains(text, separator)
	if !isSeparatorKnown {
		if err := checkUnknownSeparator(text, input.listStyle); err != nil {
			return nil, err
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

// resolveListLiteral chooses among the readings of literal. It returns nil and no error if the brackets are text.
func (f *Format) resolveListLiteral(literal listLiteral, style listStyle) ([]string, error) {
	if elements, isArray := literal.parsePostgreSQLArray(); isArray && (literal.err != nil || !slices.Equal(elements, literal.elements)) {
		isPythonSet := literal.err == nil && literal.wordCount == 0
		suggestsPythonSet := style.hasPythonSet || len(elements) == len(literal.elements)
		suggestsArray := !style.hasPythonSet && (style.hasPostgreSQLArray || !isPythonSet)
		switch {
		case isPythonSet && !style.hasPostgreSQLArray && suggestsPythonSet:
			return literal.elements, nil
		case f.ListSeparator == "," || suggestsArray:
			return elements, nil
		}
		return nil, errAmbiguousApostrophes
	}
	if literal.opener == "[" && literal.content != "" {
		isSparkText := style.hasSparkList && len(literal.elements) == 1
		mayBeOneText := !style.hasQuotedList || strings.Contains(literal.content, ", ")
		isOneSparkText := isSparkText && mayBeOneText
		hasTextQuotes := literal.quotedCount > 0 && (literal.wordCount > 0 || isOneSparkText)
		spacedCount := strings.Count(literal.content, ", ")
		hasBareCommas := literal.quotedCount == 0 && spacedCount < len(literal.elements)-1
		hasTextCommas := hasBareCommas && (spacedCount > 0 || style.hasSparkList)
		mayBeText := hasTextQuotes || hasTextCommas && f.ListSeparator != ","
		switch {
		case f.ListSeparator == ", " && (literal.quotedCount == 0 || hasTextQuotes):
			return checkUnquotedElements(strings.Split(literal.content, ", "))
		case literal.err == nil && mayBeText:
			return nil, errAmbiguousSparkList
		}
	}
	separator := cmp.Or(f.ListSeparator, defaultListSeparator)
	areBracketsText := !style.hasLiteral && (f.ListSeparator != "" || style.hasSeparator)
	hasClearElements := literal.quotedCount > 0 || len(literal.elements) == 0
	suggestsLiteral := len(literal.elements) > 1 || style.hasSparkList || style.hasPostgreSQLArray
	switch {
	case literal.err != nil:
		return nil, literal.err
	case literal.mayBeNumPyArray() && separator == " " && !strings.HasSuffix(literal.content, "."):
		return checkUnquotedElements(strings.Fields(literal.content))
	case literal.mayBeNumPyArray() && (!areBracketsText || separator != defaultListSeparator):
		return nil, describeAmbiguity(errAmbiguousList, " ")
	case hasClearElements || separator[0] == ',' || strings.HasSuffix(literal.opener, "("):
		return literal.elements, nil
	case !strings.Contains(literal.content, separator):
		if len(literal.elements) > 1 || style.hasLiteral {
			return literal.elements, nil
		}
		if !areBracketsText && !strings.EqualFold(literal.opener+literal.content, "[none") {
			return nil, describeAmbiguity(errAmbiguousList, ",")
		}
	case style.hasLiteral && !style.hasSeparator && suggestsLiteral:
		return literal.elements, nil
	case separator != defaultListSeparator && len(literal.elements) == 1:
		return checkUnquotedElements(strings.Split(literal.content, separator))
	case separator != defaultListSeparator || !areBracketsText:
		return nil, errAmbiguousBar
	}
	return nil, nil
}

// checkPlainList refuses text that is no listLiteral, but whose parts are not its elements either.
func (f *Format) checkPlainList(text string, style listStyle) error {
	if text == "" {
		return nil
	}
	startsLiteral := text[0] == '[' || text[0] == '{' || strings.HasPrefix(text, "c(")
	isClosed := strings.ContainsAny(text, "]})")
	isTruncated := !isClosed && strings.Contains(text, ",")
	hasListSyntax := func() bool { return text[0] == '[' || isOneCall(text) || strings.ContainsAny(text, `'"`) }
	suggestsBrokenLiteral := style.hasLiteral && !style.hasSeparator || isTruncated
	switch {
	case strings.HasPrefix(text, "['"), strings.HasPrefix(text, `["`), strings.HasPrefix(text, `c("`):
		return errInvalidList // It is truncated.
	case f.ListSeparator == defaultListSeparator:
		return nil
	case startsLiteral && suggestsBrokenLiteral,
		otherListPattern.MatchString(text) && hasListSyntax(),
		style.hasLiteral && isMissingMarker(text),
		style.hasOnlyRVectors() && rangePattern.MatchString(text):
		return errInvalidList
	case style.hasOnlyRVectors() && f.ListSeparator == "" && strings.Contains(text, defaultListSeparator):
		return fmt.Errorf("%w; pass --list-separator '|' for a list, or --list-separator ';' to keep it whole", errAmbiguousList)
	case style.hasOnlyRVectors() && f.ListSeparator != "" && strings.Contains(text, f.ListSeparator):
		return fmt.Errorf("%w of an R vector; pass --list-separator '|' to keep it whole", errAmbiguousList)
	case isClosed && f.ListSeparator != "" && strings.Contains(text, f.ListSeparator):
		if isOneCall(text) {
			return errInvalidList
		}
	}
	return nil
}

// isOneCall reports whether text is a name and one pair of brackets with their content.
func isOneCall(text string) bool {
	match := callPattern.FindStringSubmatch(text)
	return match != nil && isEnclosed(match[1])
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

// observeValue updates the style with one cell of the column. A cell with two readings shows nothing.
func (s *listStyle) observeValue(text string) {
	if sequence := parseListSequence(text); len(sequence.elements) > 1 {
		s.sequenceOpener = sequence.brackets[0]
		return
	}
	literal, isLiteral := parseListLiteral(text)
	hasSeparator := strings.Contains(text, defaultListSeparator)
	if !isLiteral {
		s.hasSeparator = s.hasSeparator || hasSeparator
		if text != "" {
			s.plainCount++
		}
		if hasSlash(text) {
			s.slashCount++
		}
		if joinerPattern.MatchString(text) {
			s.joinerCount++
		}
		if strings.Count(text, " ") >= 2 {
			s.threeWordCount++
		}
		return
	}
	isPlainList := hasSeparator && literal.quotedCount == 0
	if literal.err != nil || len(literal.elements) == 1 || isPlainList {
		return
	}
	s.hasLiteral = true
	elements, isArray := literal.parsePostgreSQLArray()
	switch {
	case isArray:
		s.hasPostgreSQLArray = s.hasPostgreSQLArray || slices.Equal(elements, literal.elements)
	case literal.opener == "{" && literal.quotedCount > 0, text == "set()":
		s.hasPythonSet = true
	case literal.opener == "c(":
		s.hasRVector = true
	case literal.quotedCount > 0 && literal.wordCount == 0:
		s.hasQuotedList = true
	case literal.opener == "[" && literal.wordCount > 0 && strings.Contains(text, ", "):
		s.hasSparkList = true
	}
}
