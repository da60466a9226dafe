package importer

import (
	"errors"
	"io"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
)

// proposalRowCount is the number of rows that ProposeSchema examines.
const proposalRowCount = 10_000

var (
	invalidNamePattern = regexp.MustCompile(`[^\pL\pM\pN_]+`)
	// These two recognize columns whose values alone would suggest another type.
	identifierNamePattern = regexp.MustCompile(`(?i:(^|[^a-z])(id|code))$|[a-z](Id|ID|Code)$`)
	textNamePattern       = regexp.MustCompile(`(?i)(title|caption|description|summary|body|(^|[^a-z])text)$`)
	leadingZeroPattern    = regexp.MustCompile(`^0\d+$`)
)

// columnProfile summarizes the values of a column that are not empty.
type columnProfile struct {
	column           string
	valueCount       int
	matchCounts      map[string]int // By field type.
	listCount        int
	phraseCount      int // Values with several words, or too long for a label.
	hasNestedJSON    bool
	hasLeadingZero   bool
	hasFutureInstant bool
}

// ProposeSchema infers field types from the first rows of input, with a rank profile as a starting point.
func ProposeSchema(input io.Reader, options Options) (api.Schema, error) {
	profiles, err := profileColumns(input, &options)
	if err != nil {
		return api.Schema{}, err
	}
	proposal := api.Schema{Fields: map[string]api.Field{}}
	var ranking api.RankProfile
	for _, profile := range profiles {
		name := strings.Trim(invalidNamePattern.ReplaceAllString(profile.column, "_"), "_")
		if name == "" {
			continue
		}
		fieldType := profile.inferType()
		proposal.Fields[name] = api.Field{Type: fieldType}
		if fieldType == "counter" {
			putEntry(&ranking.Weights, name, 1)
		}
		if fieldType == "timestamp" && ranking.TimeField == "" && !profile.hasFutureInstant {
			ranking.TimeField, ranking.HalfLife = name, "24h"
		}
	}
	if len(proposal.Fields) == 0 {
		return proposal, errors.New("the file has no readable row with a column other than the id")
	}
	if ranking.Weights != nil || ranking.TimeField != "" {
		proposal.RankProfiles = map[string]api.RankProfile{"default": ranking}
	}
	return proposal, nil
}

// profileColumns returns a profile of every column except the id, in the order of the file.
func profileColumns(input io.Reader, options *Options) (profiles []*columnProfile, err error) {
	file, err := options.open(input)
	if err != nil {
		return nil, err
	}
	profileByColumn := map[string]*columnProfile{}
	for range proposalRowCount {
		current, err := file.readRow()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		for _, value := range current.cells {
			profile := profileByColumn[value.column]
			if profile == nil {
				profile = &columnProfile{column: value.column, matchCounts: map[string]int{}}
				profileByColumn[value.column] = profile
				if !isColumnFor(options.IDColumn, value.column, file.header) {
					profiles = append(profiles, profile)
				}
			}
			profile.addValue(&options.Format, value)
		}
	}
	return profiles, nil
}

func (p *columnProfile) addValue(format *Format, value cell) {
	if strings.TrimSpace(value.text) == "" {
		return
	}
	p.valueCount++
	for _, fieldType := range []string{"counter", "number", "boolean", "timestamp"} {
		if p.valueCount > 100 && p.matchCounts[fieldType] == 0 {
			continue
		}
		// An ambiguous value has the type; the import then asks how to read it.
		if _, err := format.parseCell(fieldType, value); err == nil || errors.Is(err, errAmbiguousDate) || errors.Is(err, errAmbiguousNumber) && fieldType == "number" {
			p.matchCounts[fieldType]++
		}
	}
	if p.matchCounts["timestamp"] > 0 {
		instant, _ := format.parseTimestamp(value.text) // The zero time is not in the future.
		p.hasFutureInstant = p.hasFutureInstant || time.Until(instant) > api.MaxTimeFieldAhead
	}
	elements, err := format.parseList(value)
	p.hasNestedJSON = p.hasNestedJSON || err != nil
	p.hasLeadingZero = p.hasLeadingZero || leadingZeroPattern.MatchString(value.text)
	if len(elements) > 1 || (value.kind == cellJSONValue && value.text[0] == '[') {
		p.listCount++
	}
	if strings.Count(value.text, " ") >= 2 || utf8.RuneCountInString(value.text) > 100 {
		p.phraseCount++
	}
}

// inferType tolerates one value in ten of another type, since the import names each such row.
func (p *columnProfile) inferType() string {
	hasType := func(fieldType string) bool { return p.valueCount > 0 && 10*p.matchCounts[fieldType] >= 9*p.valueCount }
	switch {
	case p.hasNestedJSON:
		return "json"
	case textNamePattern.MatchString(p.column):
		return "text"
	case 4*p.listCount > p.valueCount:
		return "keywords"
	case identifierNamePattern.MatchString(p.column) || p.hasLeadingZero:
		return "keyword"
	case hasType("counter") && p.matchCounts["counter"] >= p.matchCounts["number"]:
		return "counter"
	case hasType("number"):
		return "number"
	case hasType("boolean"):
		return "boolean"
	case hasType("timestamp"):
		return "timestamp"
	case 4*p.phraseCount > p.valueCount:
		return "text"
	default:
		return "keyword"
	}
}
