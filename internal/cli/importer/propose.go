package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

// proposalRowCount is the number of rows that ProposeSchema examines.
const proposalRowCount = 10_000

var (
	invalidNamePattern = regexp.MustCompile(`[^\pL\pM\pN_]+`)
	leadingZeroPattern = regexp.MustCompile(`^0\d+$`)
	// shortDatePattern matches a date with a two-digit year, and no version like 1.2.10.
	shortDatePattern    = regexp.MustCompile(`^(?:\d\d?/\d\d?/|\d\d[.-]\d\d[.-])\d\d\b`)
	wordBoundaryPattern = regexp.MustCompile(`(\p{Ll})(\p{Lu})|[^\pL\pN]+`)

	// These match the result of splitWords. They recognize columns whose values alone would suggest another type.
	idNamePattern      = regexp.MustCompile(`\bid$`)
	codeNamePattern    = regexp.MustCompile(`\b(id|code)$`)
	textNamePattern    = regexp.MustCompile(`(title|caption|description|summary|body|\btext)$`)
	listNamePattern    = regexp.MustCompile(`(tags|\b(topics|keywords|categories|genres|labels|languages|interests|ids))$`)
	setNamePattern     = regexp.MustCompile(`\b(follow(s|ed|ing|ees)|block(s|ed)|mute[sd]|hid(es|den)|seen|watched|viewed|liked|subscriptions|friends|history)\b`)
	timeNamePattern    = regexp.MustCompile(`\b(at|on|ts|utc|epoch|unix|date|datetime|time|timestamp|created|updated|modified|posted|published|uploaded|expires|joined|until|since)\b`)
	countNamePattern   = regexp.MustCompile(`\b(count|total|views|plays|likes|shares|impressions|clicks|streams|downloads|bytes|size)\b`)
	measureNamePattern = regexp.MustCompile(`\b(year|age|duration|length|width|height|size|price|date)\b`)
	viewerNamePattern  = regexp.MustCompile(`^(user|viewer)(s| id)?$`)

	// Unless a column's name says that it holds times, only Unix times from this one on count as such.
	minLikelyUnixTime = time.Date(2005, 1, 1, 0, 0, 0, 0, time.UTC)
)

// splitWords maps "viewCount" and "View_Count" to "view count".
func splitWords(name string) string {
	return strings.ToLower(strings.TrimSpace(wordBoundaryPattern.ReplaceAllString(name, "$1 $2")))
}

// columnProfile summarizes the values of a column that are not empty.
type columnProfile struct {
	column      string
	valueCount  int
	matchCounts map[string]int // By field type.
	listStyle
	listCount             int
	ambiguousListCount    int // Values like "a,b".
	ambiguousIntegerCount int // Values like "1.200".
	maxListLength         int
	phraseCount           int // Values with several words, or too long for a label.
	absentTimeCount       int // Values like 0 or false, which a timestamp reads as no value.
	recentInstantCount    int // Timestamps from minLikelyUnixTime to the present.
	hasNestedJSON         bool
	hasIdentifier         bool // Some value is a number with a leading zero, or too long for a count.
	hasFutureInstant      bool
}

// ProposeSchema infers field types from the first rows of input, with a rank profile as a starting point.
func ProposeSchema(input io.Reader, options Options) (api.Schema, error) {
	profiles, rowCount, err := profileColumns(input, &options)
	if err != nil {
		return api.Schema{}, err
	}
	proposal := api.Schema{Fields: map[string]api.Field{}}
	var fields []proposedField
	isViewerFile := viewerNamePattern.MatchString(splitWords(options.IDColumn)) || viewerNamePattern.MatchString(options.Collection) ||
		slices.ContainsFunc(profiles, func(profile *columnProfile) bool { return profile.inferType() == "set" })
	for _, profile := range profiles {
		name := strings.Trim(invalidNamePattern.ReplaceAllString(profile.column, "_"), "_")
		for column, field := range options.Renames {
			if isColumnFor(column, profile.column, nil) {
				name = field
			}
		}
		if name == "" {
			continue
		}
		fieldType := profile.inferType()
		if fieldType == "keywords" && isViewerFile {
			fieldType = "set" // Only a set can be a viewer's list in a query.
		}
		if count := max(profile.matchCounts["number"], profile.matchCounts["timestamp"]); fieldType == "keyword" && 2*count > profile.valueCount && 10*count < 9*profile.valueCount {
			options.warnf("column %q is proposed as a keyword, because only %d of its %d values are numbers or dates", profile.column, count, profile.valueCount)
		}
		proposal.Fields[name] = api.Field{Type: fieldType}
		fields = append(fields, proposedField{profile, name, fieldType, splitWords(name)})
	}
	if len(proposal.Fields) == 0 {
		return proposal, errors.New("the file has no readable row with a column other than the id")
	}
	if ranking := proposeRanking(fields, rowCount, &options); ranking.Weights != nil || ranking.TimeField != "" {
		proposal.RankProfiles = map[string]api.RankProfile{"default": ranking}
	}
	return proposal, nil
}

// profileColumns returns a profile of every column except the id, in the order of the file, and the number of rows with an id that it has read.
func profileColumns(input io.Reader, options *Options) (profiles []*columnProfile, rowCount int, err error) {
	file, err := options.open(input)
	if err != nil {
		return nil, 0, err
	}
	profileByColumn := map[string]*columnProfile{} // nil for the id column.
	skippedCount := 0
	var firstSkipped row
	for err == nil && rowCount < proposalRowCount {
		var rows []row
		rows, err = file.readBatch()
		if rowCount == 0 {
			if err := checkSampleIDs(rows, options, file.header); err != nil {
				return nil, 0, err
			}
		}
		rowCount += len(rows)
		for _, current := range rows {
			idError := errEmptyID
			for _, value := range current.cells {
				if value.column == api.ExportVisibleKey {
					continue
				}
				profile, isKnown := profileByColumn[value.column]
				if !isKnown && !current.isIDColumn(value.column, options.IDColumn, file.header) {
					profile = &columnProfile{column: value.column, matchCounts: map[string]int{}}
					profiles = append(profiles, profile)
				}
				profileByColumn[value.column] = profile
				if profile != nil {
					profile.addValue(&options.Format, value)
				} else if value.text != "" {
					idError = checkIdentifier(value)
				}
			}
			current.syntaxError = cmp.Or(current.syntaxError, idError)
			if current.syntaxError != nil && skippedCount == 0 {
				firstSkipped = current
			}
			if current.syntaxError != nil {
				skippedCount++
			}
		}
	}
	if skippedCount > 0 {
		options.warnf("%d of the first %d rows have no usable id in %q, and would be refused; line %d: %v",
			skippedCount, rowCount, options.IDColumn, firstSkipped.line, firstSkipped.syntaxError)
	}
	return profiles, rowCount - skippedCount, ignoreEOF(err)
}

func (o *Options) warnf(format string, arguments ...any) {
	if o.OnWarning != nil {
		o.OnWarning(fmt.Sprintf(format, arguments...))
	}
}

var errEmptyID = errors.New("the id is empty or absent")

func (p *columnProfile) addValue(format *Format, value cell) {
	value.text = strings.TrimSpace(value.text)
	if value.text == "" || isMissingMarker(value.text) {
		return
	}
	p.valueCount++
	for _, fieldType := range []string{"counter", "number", "boolean", "timestamp"} {
		examinedCount := p.valueCount
		if fieldType == "timestamp" {
			if isAbsentTime(value.text) {
				p.absentTimeCount++
				continue
			}
			examinedCount -= p.absentTimeCount
		}
		if examinedCount > 100 && p.matchCounts[fieldType] == 0 {
			continue
		}
		// An ambiguous value has the type; the import then asks how to read it.
		_, err := format.parseCell(fieldType, value)
		isAmbiguousNumber := errors.Is(err, errAmbiguousNumber) && fieldType == "number"
		if err == nil || isAmbiguousTimestamp(value.text, err) || isAmbiguousNumber {
			p.matchCounts[fieldType]++
		} else if errors.Is(err, errAmbiguousNumber) {
			p.ambiguousIntegerCount++
		}
	}
	if p.matchCounts["timestamp"] > 0 {
		instant, _ := format.parseTimestamp(value.text) // The zero time is neither recent nor in the future.
		if time.Until(instant) > api.MaxTimeFieldAhead {
			p.hasFutureInstant = true
		} else if instant.After(minLikelyUnixTime) {
			p.recentInstantCount++
		}
	}
	p.hasIdentifier = p.hasIdentifier || leadingZeroPattern.MatchString(value.text) || longIntegerPattern.MatchString(value.text)
	p.addListValue(format, value)
	if strings.Count(value.text, " ")-strings.Count(value.text, ", ") >= 2 || utf8.RuneCountInString(value.text) > 100 {
		p.phraseCount++
	}
}

func isAmbiguousTimestamp(text string, err error) bool {
	hasAmbiguousYear := errors.Is(err, errAmbiguousYear) && shortDatePattern.MatchString(text)
	return errors.Is(err, errAmbiguousDate) || errors.Is(err, errAmbiguousZone) || hasAmbiguousYear
}

func (p *columnProfile) addListValue(format *Format, value cell) {
	p.observeValue(value.text)
	value.listStyle = p.listStyle
	elements, err := format.parseList(value)
	p.maxListLength = max(p.maxListLength, len(elements))
	switch {
	case errors.Is(err, errAmbiguousList):
		p.ambiguousListCount++
	case errors.Is(err, errPossibleList):
	case errors.Is(err, errInvalidList):
		p.hasNestedJSON = p.hasNestedJSON || jsontext.Value(value.text).IsValid()
	case len(elements) != 1 || elements[0] != value.text:
		p.listCount++
	}
}

// holdsTimestamps ignores the values that stand for no time. Numbers must also be named like a time, or be recent.
func (p *columnProfile) holdsTimestamps(words string) bool {
	isUsual := func(count int) bool { return count > 0 && 10*count >= 9*(p.valueCount-p.absentTimeCount) }
	switch {
	case !isUsual(p.matchCounts["timestamp"]):
		return false
	case 10*p.matchCounts["number"] < 9*p.valueCount:
		return true
	case countNamePattern.MatchString(words):
		return false
	}
	return timeNamePattern.MatchString(words) || isUsual(p.recentInstantCount) && !p.hasIdentifier
}

// inferType tolerates one value in ten of another type, since the import names each such row.
func (p *columnProfile) inferType() string {
	isUsual := func(count int) bool { return p.valueCount > 0 && 10*count >= 9*p.valueCount }
	words := splitWords(p.column)
	isNumeric := isUsual(p.matchCounts["number"])
	isCount := countNamePattern.MatchString(words)
	hasListName := listNamePattern.MatchString(words) || setNamePattern.MatchString(words)
	isList := 4*p.listCount > p.valueCount || hasListName && p.listCount > 0
	hasCounts := isNumeric && isCount
	switch {
	case p.hasNestedJSON:
		return "json"
	case textNamePattern.MatchString(words):
		return "text"
	case isList:
	case codeNamePattern.MatchString(words):
		return "keyword"
	case p.holdsTimestamps(words):
		return "timestamp"
	case p.hasIdentifier:
		return "keyword"
	case isUsual(p.matchCounts["counter"]) && p.matchCounts["counter"] >= p.matchCounts["number"] && !measureNamePattern.MatchString(words):
		return "counter"
	case hasCounts && isUsual(p.matchCounts["counter"]+p.ambiguousIntegerCount) && !measureNamePattern.MatchString(words):
		return "counter"
	case isNumeric:
		return "number"
	case isUsual(p.matchCounts["boolean"]):
		return "boolean"
	case hasListName:
	case 4*p.phraseCount > p.valueCount:
		return "text"
	case p.listCount == 0 && 4*p.ambiguousListCount <= p.valueCount:
		return "keyword"
	}
	if setNamePattern.MatchString(words) || p.maxListLength > api.MaxKeywords {
		return "set"
	}
	return "keywords"
}
