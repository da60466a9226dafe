package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxRowsAboveHeader bounds the search for the header.
const maxRowsAboveHeader = 50

// headerCandidate is one of the first records of a file under one delimiter.
type headerCandidate struct {
	delimiter rune
	line      int
	columns   []string
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	reader.TrimLeadingSpace = delimiter != '\t' // It would also consume the tabs of empty cells.
	return reader
}

// listHeaderCandidates returns the first records of sample by line, and within a line the widest first.
func listHeaderCandidates(sample []byte, delimiters string) (candidates []headerCandidate) {
	for _, delimiter := range delimiters {
		reader := newCSVReader(bytes.NewReader(sample), delimiter)
		for range maxRowsAboveHeader {
			if record, err := reader.Read(); err == nil {
				line, _ := reader.FieldPos(0)
				candidates = append(candidates, headerCandidate{delimiter, line, trimCells(record)})
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b headerCandidate) int {
		if a.line != b.line {
			return a.line - b.line
		}
		return len(b.columns) - len(a.columns)
	})
	return candidates
}

// trimCells returns the cells without surrounding spaces and without the empty cells at the end.
func trimCells(record []string) []string {
	trimmed, length := make([]string, len(record)), 0
	for index, text := range record {
		if trimmed[index] = strings.TrimSpace(text); trimmed[index] != "" {
			length = index + 1
		}
	}
	return trimmed[:length]
}

// findHeader returns the first record that names the id column. Rows above it are titles or comments.
func findHeader(sample []byte, options *Options) (headerCandidate, error) {
	delimiters := ",\t;|"
	if options.Delimiter != 0 {
		delimiters = string(options.Delimiter)
	}
	idColumn := normalizeName(options.IDColumn)
	var likelyColumns []string
	for _, candidate := range listHeaderCandidates(sample, delimiters) {
		if slices.ContainsFunc(candidate.columns, func(column string) bool { return normalizeName(column) == idColumn }) {
			return candidate, nil
		}
		if len(likelyColumns) < 2 && len(candidate.columns) > len(likelyColumns) {
			likelyColumns = candidate.columns
		}
	}
	return headerCandidate{}, fmt.Errorf("no header row has the id column %q; the columns seem to be %.40q; name one with --id-column",
		options.IDColumn, likelyColumns[:min(len(likelyColumns), 40)])
}

// delimitedReader reads the rows of a CSV or TSV file.
type delimitedReader struct {
	parser *csv.Reader
	input  *recordingReader
	header headerCandidate
	cells  []cell
	line   int // Of the latest record.
}

func openDelimited(input io.Reader, sample []byte, options *Options) (*source, error) {
	header, err := findHeader(sample, options)
	if err != nil {
		return nil, err
	}
	reader := &delimitedReader{input: &recordingReader{input: input}, header: header}
	reader.parser = newCSVReader(reader.input, header.delimiter)
	reader.parser.ReuseRecord = true
	columns := slices.Clone(header.columns)
	for index := range columns {
		if columns[index] == "" {
			columns[index] = fmt.Sprintf("column %d", index+1)
		}
		reader.cells = append(reader.cells, cell{column: columns[index]})
	}
	return &source{rowReader: reader, header: columns, delimiter: header.delimiter}, nil
}

func (r *delimitedReader) readRow() (row, error) {
	for {
		record, err := r.parser.Read()
		rawRecord := r.input.takeUpTo(r.parser.InputOffset())
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			r.line = parseError.StartLine
			record, err = r.splitWithLiteralQuotes(rawRecord, parseError)
		} else if errors.Is(err, errRowTooLong) {
			return row{}, fmt.Errorf("after line %d: %w; a closing quote may be missing", r.line, err)
		} else if err != nil {
			return row{}, err
		} else {
			r.line, _ = r.parser.FieldPos(0)
		}
		if r.line <= r.header.line {
			continue
		}
		if err != nil {
			return row{line: r.line, syntaxError: err}, nil
		}
		trimmed := trimCells(record)
		if len(trimmed) == 0 || slices.Equal(trimmed, r.header.columns) {
			continue // An empty row, or the header of a concatenated file.
		}
		if len(record) < len(r.cells) || len(trimmed) > len(r.cells) {
			return row{line: r.line, syntaxError: fmt.Errorf("the row starting with %.40q has a cell count of %d; the header has %d", record[0], len(record), len(r.cells))}, nil
		}
		r.fillCells(record, rawRecord)
		return row{line: r.line, cells: r.cells}, nil
	}
}

// fillCells drops the spaces around a value, unless they are inside its quotes.
func (r *delimitedReader) fillCells(record []string, rawRecord []byte) {
	for index := range r.cells {
		text, kind := strings.TrimSpace(record[index]), cellText
		if text == "" {
			kind = cellEmpty
		} else if text != record[index] && isQuotedIn(rawRecord, record[index]) {
			text = record[index]
		}
		r.cells[index].text, r.cells[index].kind = text, kind
	}
}

func isQuotedIn(rawRecord []byte, value string) bool {
	quoted := `"` + strings.ReplaceAll(value, `"`, `""`) + `"`
	return strings.Contains(strings.ReplaceAll(string(rawRecord), "\r\n", "\n"), quoted)
}

// splitWithLiteralQuotes reads a line from a writer that does not escape quotes, as is usual in TSV.
// The result counts only if it has as many cells as the header.
func (r *delimitedReader) splitWithLiteralQuotes(rawRecord []byte, parseError *csv.ParseError) ([]string, error) {
	if parseError.Line != parseError.StartLine {
		return nil, fmt.Errorf("a quote is not closed, so all rows up to line %d are refused", parseError.Line)
	}
	line := strings.Trim(string(rawRecord), "\r\n")
	var record []string
	if r.header.delimiter == '\t' {
		record = strings.Split(line, "\t")
	} else if errors.Is(parseError, csv.ErrBareQuote) {
		parser := newCSVReader(strings.NewReader(line), r.header.delimiter)
		parser.LazyQuotes = true
		record, _ = parser.Read() // A failure leaves too few cells.
	}
	if len(record) != len(r.cells) {
		return nil, fmt.Errorf("byte %d: %w", parseError.Column, parseError.Err)
	}
	return record, nil
}

var errRowTooLong = fmt.Errorf("a row exceeds the limit of %d bytes", maxRowBytes)

// recordingReader keeps the bytes of the record that is being parsed, and bounds their number.
type recordingReader struct {
	input    io.Reader
	recorded bytes.Buffer
	offset   int64 // Of the first byte of recorded.
}

func (r *recordingReader) Read(buffer []byte) (int, error) {
	if r.recorded.Len() > maxRowBytes {
		return 0, errRowTooLong
	}
	count, err := r.input.Read(buffer)
	r.recorded.Write(buffer[:count])
	return count, err
}

// takeUpTo removes and returns the bytes before offset. They are valid until the next Read.
func (r *recordingReader) takeUpTo(offset int64) []byte {
	taken := r.recorded.Next(int(offset - r.offset))
	r.offset = offset
	return taken
}
