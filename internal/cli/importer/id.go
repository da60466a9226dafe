package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
)

// spreadsheetDigits is the number of significant digits that a spreadsheet keeps of a number.
const spreadsheetDigits = 15

var (
	errRoundedNumber = errors.New("it was rounded as a floating-point number, so different ids may have become equal; export the column again as text")
	errFloatID       = errors.New(`it was written as a floating-point number, and would differ from the id without ".0"; export the column again as text or integers`)
	errMarkerID      = errors.New("it is a spreadsheet's error or a marker of a missing value, which different rows share; export the column again as text")

	roundedNumberPattern = regexp.MustCompile(`^-?\d(?:[.,]\d+[eE]\+?|[eE]\+)\d\d$`)
	floatIDPattern       = regexp.MustCompile(`^-?\d+\.0$`)
	longIntegerPattern   = regexp.MustCompile(`^[1-9]\d{15,}$`)
)

func isRoundedNumber(text string) bool {
	mayBeNumber := len(text) >= len("1e+17") && text[0] <= '9'
	return mayBeNumber && strings.ContainsAny(text[len(text)-4:], "eE") && roundedNumberPattern.MatchString(text)
}

// checkIdentifier refuses an id that a spreadsheet or a data frame has changed. A JSON string is never refused.
func checkIdentifier(input cell) error {
	switch {
	case input.kind == cellJSONString:
		return nil
	case isRoundedNumber(input.text):
		return errRoundedNumber
	case strings.HasSuffix(input.text, ".0") && floatIDPattern.MatchString(input.text):
		return errFloatID
	}
	switch input.text {
	case "#NAME?", "#VALUE!", "#REF!", "#N/A", "#NUM!", "#DIV/0!", "#ERROR!", "#NULL!", "#SPILL!", "#CALC!":
		return errMarkerID
	case "NULL", "null", "NaN", "nan", "<NA>", "None", "undefined":
		if input.isID {
			return errMarkerID
		}
	}
	return nil
}

// getID returns the id of a row whose columns are bound, or "".
func (r *row) getID() string {
	for index := range r.cells {
		if r.cells[index].isID {
			return r.cells[index].text
		}
	}
	return ""
}

// isIDColumn is binding.isID for a row whose columns are not bound.
func (r *row) isIDColumn(column, idColumn string, header []string) bool {
	hasExportID := slices.ContainsFunc(r.cells, func(value cell) bool { return value.column == api.ExportIDKey })
	if hasExportID && isColumnFor(idColumn, api.ExportIDKey, header) {
		return column == api.ExportIDKey
	}
	return isColumnFor(idColumn, column, header)
}

// checkSampleIDs refuses a file of which no first row has the id column, or whose long numeric ids all
// end in zeros after the digits that a spreadsheet keeps.
func checkSampleIDs(sample []row, options *Options, header []string) error {
	var keys []string
	var firstRounded *row
	var firstID string
	hasIDColumn, hasDuplicate, roundedIDs := false, false, map[string]bool{}
	for index, input := range sample {
		for _, value := range input.cells {
			if header == nil && !hasIDColumn && len(keys) < min(len(input.cells), 40) {
				keys = append(keys, value.column)
			}
			if hasIDColumn && !longIntegerPattern.MatchString(value.text) || !isColumnFor(options.IDColumn, value.column, header) {
				continue
			}
			hasIDColumn = true
			if !longIntegerPattern.MatchString(value.text) {
				continue
			}
			if value.kind == cellJSONString || strings.Trim(value.text[spreadsheetDigits:], "0") != "" {
				return nil
			}
			if firstRounded == nil {
				firstRounded, firstID = &sample[index], value.text
			}
			hasDuplicate, roundedIDs[value.text] = hasDuplicate || roundedIDs[value.text], true
		}
	}
	switch {
	case !hasIDColumn && keys != nil:
		return fmt.Errorf("no row up to line %d has the id key %q; the keys seem to be %.40q; name one with --id-column", sample[len(sample)-1].line, options.IDColumn, keys)
	case hasDuplicate || len(roundedIDs)*(len(firstID)-spreadsheetDigits) >= 6: // By chance, one file in a million.
		return fmt.Errorf("line %d has the id %q, and every id of that length ends in zeros after %d digits: a spreadsheet has rounded them; export the column again as text",
			firstRounded.line, firstID, spreadsheetDigits)
	}
	return nil
}

// isValidID reports whether a router accepts id.
func isValidID(id string) bool { return id != "" && len(id) <= api.MaxIDBytes && utf8.ValidString(id) }
