package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The values of Options.Quotes.
const (
	QuotesEscaped = "escaped" // A quote at the start of a cell encloses it, as in RFC 4180.
	QuotesLiteral = "literal" // Quotes are text, and each line is a row.
)

// quoteEvidence is what the records so far show about the program that wrote the file.
type quoteEvidence struct {
	hasEscaped         bool // A record is valid only if quotes enclose cells.
	hasEnclosingQuotes bool // The header is quoted, or a record's first line fits it only if quotes enclose cells.
	hasLiteral         bool // A TSV record is valid only if quotes are text.
	// hasExactRow is set if a row has no more cells than the header, so a surplus delimiter may be part of a value.
	hasExactRow bool
}

// quotedRecord is the result of parsing a record with a quote as RFC 4180.
type quotedRecord struct {
	lines []string // The text that the parser consumed. Neither the first nor the last line is empty.
	cells []string
	err   error
}

// resolveQuotes returns the cells of a record. If isOneLine is set they are those of its first line, and the
// other lines are further rows. Most TSV writers do not escape quotes, so a cell such as `"Night drive`
// would otherwise absorb every row up to the next quote.
func (r *delimitedReader) resolveQuotes(record quotedRecord) (cells []string, isOneLine bool, err error) {
	literalCells := func() []string { return strings.Split(record.lines[0], string(r.header.delimiter)) }
	isTSV, isMultiline := r.header.delimiter == '\t', len(record.lines) > 1
	if r.quotes == QuotesLiteral {
		return literalCells(), true, nil
	}
	mayHaveLiteralQuotes := r.quotes == "" && (isTSV || isMultiline)
	if mayHaveLiteralQuotes && r.areLinesRows(record.lines) {
		isValid := record.err == nil && r.hasHeaderWidth(record.cells)
		r.hasEscaped = r.hasEscaped || isValid && slices.ContainsFunc(record.cells, hasQuote)
		suggestsLiteralQuotes := !r.hasEscaped && (isMultiline || r.hasLiteral)
		isValidMultiline := isValid && isMultiline
		switch {
		case isTSV && (!isValid || suggestsLiteralQuotes):
			r.hasLiteral = r.hasLiteral || isMultiline || !isValid
			return literalCells(), true, nil
		case isValidMultiline && (isTSV || r.mayBeUnescapedCSV(record)):
			return nil, false, record.newAmbiguityError()
		}
	}
	mayBeSeveralTSVRows := r.quotes == "" && isTSV && isMultiline
	isUndecided := mayBeSeveralTSVRows && !r.hasEscaped
	switch {
	case record.err == nil && isUndecided && record.mayBeUnevenTSVRows():
		return nil, false, record.newAmbiguityError()
	case record.err == nil:
		impliesEscaping := !isTSV || isMultiline || r.line == r.header.line
		r.hasEscaped = r.hasEscaped || impliesEscaping || slices.ContainsFunc(record.cells, hasQuote)
		needsQuotes := func() bool { return r.line == r.header.line || !r.hasHeaderWidth(literalCells()) }
		r.hasEnclosingQuotes = r.hasEnclosingQuotes || r.hasHeaderWidth(record.cells) && needsQuotes()
		return record.cells, false, nil
	case errors.Is(record.err, errRowTooLong):
		return nil, false, record.err
	case isMultiline:
		return nil, false, fmt.Errorf("a quote is not closed, so all rows up to line %d are refused; correct %.60q or pass --quotes literal", r.line+len(record.lines)-1, record.lines[0])
	case errors.Is(record.err, csv.ErrBareQuote):
		parser := newCSVReader(strings.NewReader(record.lines[0]), r.header.delimiter)
		parser.LazyQuotes = true
		if cells, _ := parser.Read(); r.hasHeaderWidth(cells) { // A failure leaves too few cells.
			return cells, false, nil
		}
	}
	return nil, false, fmt.Errorf("%.60q has a quote that is not escaped; enclose its cell in quotes and double it, or pass --quotes literal", record.lines[0])
}

func (q quotedRecord) newAmbiguityError() error {
	return fmt.Errorf("%.60q and the next %d lines can be one row with a quoted cell, or separate rows; pass --quotes escaped or --quotes literal",
		q.lines[0], len(q.lines)-1)
}

// mayBeUnevenTSVRows reports whether the lines can be rows of which some lack their last cells:
// every line has a tab, a quoted cell has one too, and no quote is escaped.
func (q quotedRecord) mayBeUnevenTSVRows() bool {
	hasTab := func(text string) bool { return strings.Contains(text, "\t") }
	return slices.ContainsFunc(q.cells, hasTab) && !slices.ContainsFunc(q.cells, hasQuote) &&
		!slices.ContainsFunc(q.lines, func(line string) bool { return strings.TrimSpace(line) != "" && !hasTab(line) })
}

func hasQuote(text string) bool { return strings.Contains(text, `"`) }

// areLinesRows reports whether the first line and most others that are not empty have the header's width, if quotes are text.
func (r *delimitedReader) areLinesRows(lines []string) bool {
	balance := 0
	for index, line := range lines {
		switch isRow := r.hasHeaderWidth(strings.Split(line, string(r.header.delimiter))); {
		case index == 0 && !isRow:
			return false
		case index == 0 || strings.TrimSpace(line) == "":
		case isRow:
			balance++
		default:
			balance--
		}
	}
	return len(lines) == 1 || balance > 0
}

// mayBeUnescapedCSV excludes the records whose lines have the header's width by chance: those with an
// escaped quote, and prose, in which a space follows the delimiter although none does in the header.
// Rows can hold prose too, so that needs a second sign: hasEnclosingQuotes, or a word in a column of numbers.
func (r *delimitedReader) mayBeUnescapedCSV(record quotedRecord) bool {
	isProse := !r.hasSpacedHeader && slices.ContainsFunc(record.cells, func(text string) bool { return strings.Contains(text, string(r.header.delimiter)+" ") })
	isOneRow := isProse && (r.hasEnclosingQuotes || r.hasWordForNumber(record))
	return !isOneRow && !slices.ContainsFunc(record.cells, hasQuote)
}

// hasWordForNumber reports whether the first or last line, as a row, has a word in a column in which the record has a number or a time.
func (r *delimitedReader) hasWordForNumber(record quotedRecord) bool {
	const digits = "0123456789"
	for _, line := range []string{record.lines[0], record.lines[len(record.lines)-1]} {
		texts := strings.Split(line, string(r.header.delimiter))
		for index, value := range record.cells[:min(len(texts), len(record.cells))] {
			isNumber, text := strings.ContainsAny(value, digits) && strings.Trim(value, digits+"+-.,:/ TZ") == "", strings.TrimSpace(texts[index])
			hasValue := text != "" && text != nullMarker && !isMissingMarker(text)
			if isNumber && hasValue && !strings.ContainsAny(text, digits) {
				return true
			}
		}
	}
	return false
}
