package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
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
		trimmed[index] = strings.TrimSpace(text)
		if trimmed[index] != "" {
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
	quotes string // Options.Quotes.
	quoteEvidence
	backslashEvidence
	backslashes        string   // Options.Backslashes.
	idName             string   // The normalized name of the id column.
	columnNames        []string // Those of all columns.
	fieldNames         []string // Those of the collection's fields, if they are known.
	headerCellCount    int      // Of the latest header, with the empty cells at its end.
	headerLine         int      // Of the latest header.
	areLineEndsSwapped bool     // The input is a carriageReturnReader.
	hasSpacedHeader    bool     // A space follows a delimiter in the header.
	cells              []cell
	line               int // Where the latest record starts.
	lineCount          int // Of the records so far.
}

func openDelimited(input io.Reader, sample []byte, areLineEndsSwapped bool, options *Options) (*source, error) {
	header, err := findHeader(sample, options)
	if err != nil {
		return nil, err
	}
	if options.Backslashes == BackslashesEscaped && header.delimiter != '\t' {
		return nil, fmt.Errorf("the delimiter is %q; expected a tab with --backslashes escaped", header.delimiter)
	}
	columns := slices.Clone(header.columns)
	cells := make([]cell, len(columns))
	for index := range columns {
		if columns[index] == "" {
			columns[index] = fmt.Sprintf("column %d", index+1)
		}
		cells[index].column = columns[index]
	}
	newReader := func(input io.Reader, evidence quoteEvidence) *delimitedReader {
		reader := &delimitedReader{input: &recordingReader{input: input}, header: header, quotes: options.Quotes, backslashes: options.Backslashes, quoteEvidence: evidence, cells: cells, areLineEndsSwapped: areLineEndsSwapped}
		reader.idName, reader.columnNames = normalizeName(options.IDColumn), normalizeNames(header.columns)
		reader.restartParser()
		return reader
	}
	// The whole sample's evidence applies from the first row on.
	sampleReader := newReader(bytes.NewReader(sample[:max(bytes.LastIndexByte(sample, '\n'), len(sample)%sampleBytes)]), quoteEvidence{})
	for err == nil {
		_, err = sampleReader.readRow()
	}
	reader := newReader(input, sampleReader.quoteEvidence)
	reader.backslashEvidence = sampleReader.backslashEvidence
	return &source{rowReader: reader, header: columns, delimiter: header.delimiter}, nil
}

// restartParser continues at the first byte that has not been taken from the input.
func (r *delimitedReader) restartParser() {
	r.input.rewind()
	r.parser = newCSVReader(r.input, r.header.delimiter)
	r.parser.ReuseRecord = true
}

func (r *delimitedReader) readRow() (row, error) {
	for {
		record, err := r.parser.Read()
		rawRecord := r.input.peekUpTo(r.parser.InputOffset())
		if _, isSyntaxError := errors.AsType[*csv.ParseError](err); err != nil && !isSyntaxError && !errors.Is(err, errRowTooLong) {
			return row{}, err
		}
		text, isOneLine := bytes.TrimLeft(rawRecord, "\r\n"), false
		start := len(rawRecord) - len(text)
		r.line = r.lineCount + 1 + bytes.Count(rawRecord[:start], newline)
		firstLineEnd := bytes.IndexByte(text, '\n')
		isTextMode := !r.areLineEndsSwapped && !errors.Is(err, errRowTooLong) && bytes.HasSuffix(text, []byte("\r\r\n"))
		if isTextMode { // The parser has taken the first CR for a part of the last cell.
			text = reverseTextMode(text)
			record, err = newCSVReader(bytes.NewReader(text), r.header.delimiter).Read()
		}
		if bytes.IndexByte(text, '"') >= 0 && (firstLineEnd >= 0 || !errors.Is(err, errRowTooLong)) {
			record, isOneLine, err = r.resolveQuotes(quotedRecord{splitLines(text), record, err})
			isOneLine = isOneLine || r.line < r.header.line && err != nil // A title's quote does not absorb the header.
		}
		if errors.Is(err, errRowTooLong) && !isOneLine {
			return row{}, fmt.Errorf("line %d: %w; a closing quote may be missing", r.line, err)
		}
		hasMoreLines := isOneLine && firstLineEnd >= 0 && firstLineEnd+1 < len(text)
		if hasMoreLines {
			rawRecord = rawRecord[:start+firstLineEnd+1]
		}
		r.lineCount += bytes.Count(rawRecord, newline)
		r.input.discardBytes(len(rawRecord))
		if hasMoreLines {
			r.restartParser()
		}
		if r.line <= r.header.line {
			r.headerCellCount, r.headerLine = len(record), r.line
			r.hasSpacedHeader = bytes.Contains(rawRecord, []byte(string(r.header.delimiter)+" "))
			continue
		}
		if err != nil {
			return row{line: r.line, syntaxError: err}, nil
		}
		if r.isSkipped(record, rawRecord) {
			continue
		}
		if isHeader, isEqual := r.compareWithHeader(record); isEqual {
			r.headerCellCount, r.headerLine = len(record), r.line
			continue
		} else if isHeader {
			return row{}, fmt.Errorf("line %d is a header with the columns %.40q, but the first has %.40q; import the files separately", r.line, record, r.header.columns)
		}
		r.hasExactRow = r.hasExactRow || len(record) == len(r.cells)
		if !r.hasHeaderWidth(record) || r.hasExactRow && len(record) > max(r.headerCellCount, len(r.cells)) {
			return row{line: r.line, syntaxError: fmt.Errorf("the row starting with %.40q has a cell count of %d; the header has %d; add the missing cells, or quote a cell that holds %q",
				record[0], len(record), len(r.cells), r.header.delimiter)}, nil
		}
		if err := r.checkDecoration(record, rawRecord); err != nil {
			return row{line: r.line, syntaxError: err}, nil
		}
		if isTextMode {
			rawRecord = reverseTextMode(rawRecord)
		}
		r.fillCells(record, rawRecord)
		r.resolveBackslashes(record)
		return row{line: r.line, cells: r.cells}, nil
	}
}

var newline = []byte("\n")

func splitLines(text []byte) []string {
	return strings.Split(strings.ReplaceAll(string(bytes.TrimRight(text, "\r\n")), "\r\n", "\n"), "\n")
}

// isSkipped recognizes an empty row, a code fence, and the row under the header of a Markdown table.
func (r *delimitedReader) isSkipped(record []string, rawRecord []byte) bool {
	first := strings.TrimSpace(record[0])
	isBlank := (first == "" || first == codeFence) && len(trimCells(record[1:])) == 0
	followsTableHeader := r.header.delimiter == '|' && r.line == r.headerLine+1
	isTableSeparator := followsTableHeader && isSeparatorRow(record) && !bytes.ContainsRune(rawRecord, '"')
	return isBlank || isTableSeparator
}

// compareWithHeader recognizes the header of a concatenated file: it names the id column, and most of its cells name columns
// or fields, or else all are spelled like the header's.
func (r *delimitedReader) compareWithHeader(record []string) (isHeader, isEqual bool) {
	const maxDecorationBytes = 8 // Such as a byte order mark and quotes.
	if !slices.ContainsFunc(record, func(text string) bool {
		return len(text) <= len(r.idName)+maxDecorationBytes && normalizeName(text) == r.idName
	}) {
		return false, false
	}
	names := normalizeNames(trimCells(record))
	if slices.Equal(names, r.columnNames) && strings.ContainsFunc(strings.Join(record, ""), func(character rune) bool {
		return unicode.In(character, unicode.P, unicode.S) && !strings.ContainsRune(`_-."`+strings.Join(r.header.columns, ""), character)
	}) {
		return false, false // Its punctuation does not separate the words of a name.
	}
	knownCount := 0
	for index, name := range names {
		isKnownName := slices.Contains(r.columnNames, name) || slices.Contains(r.fieldNames, name)
		if name != "" && slices.Index(names, name) == index && isKnownName {
			knownCount++
		}
	}
	return knownCount > 1 && 2*knownCount > len(names) || r.hasHeaderSpelling(trimCells(record)), slices.Equal(names, r.columnNames)
}

// hasHeaderSpelling reports whether the id of cells is the id column's name, and the others can be names too.
// They start with a letter, and have upper case or spaces only if the header does.
func (r *delimitedReader) hasHeaderSpelling(cells []string) bool {
	idIndex := slices.Index(r.columnNames, r.idName)
	if len(cells) <= max(idIndex, 1) {
		return false
	}
	cells[0] = strings.TrimPrefix(cells[0], "\ufeff")
	header, text := strings.Join(r.header.columns, ""), strings.Join(cells, "")
	for _, isInClass := range []func(rune) bool{unicode.IsUpper, unicode.IsSpace} {
		if strings.ContainsFunc(text, isInClass) && !strings.ContainsFunc(header, isInClass) {
			return false
		}
	}
	return cells[idIndex] == r.header.columns[idIndex] && !slices.ContainsFunc(cells, func(name string) bool { return strings.IndexFunc(name, unicode.IsLetter) != 0 })
}

func normalizeNames(columns []string) (names []string) {
	for _, column := range columns {
		names = append(names, normalizeName(column))
	}
	return names
}

// hasHeaderWidth reports whether record has a cell for each column, and only empty ones after those.
func (r *delimitedReader) hasHeaderWidth(record []string) bool {
	return len(record) >= len(r.cells) && len(trimCells(record[len(r.cells):])) == 0
}

// nullMarker is NULL, as PostgreSQL and MySQL export it.
const nullMarker = `\N`

// fillCells drops the spaces around a value. It takes a quoted one from rawRecord, because the parser turns CRLF into LF.
func (r *delimitedReader) fillCells(record []string, rawRecord []byte) {
	rest, delimiter := "", string(r.header.delimiter)
	if bytes.IndexByte(rawRecord, '"') >= 0 {
		rest = string(rawRecord)
	}
	for index := range r.cells {
		value := &r.cells[index]
		rest = strings.TrimLeftFunc(rest, func(character rune) bool { return character != r.header.delimiter && unicode.IsSpace(character) })
		quoted, length := decodeQuotedCell(rest)
		value.text, value.kind, value.backslashes = strings.TrimSpace(record[index]), cellText, backslashesResolved
		value.isQuoted = length > 0 && strings.ReplaceAll(quoted, "\r\n", "\n") == record[index]
		if value.isQuoted {
			value.text, rest = quoted, rest[length:]
		}
		if r.areLineEndsSwapped {
			value.text = string(swapLineEnds([]byte(value.text)))
		}
		if value.text == "" || value.text == nullMarker && !value.isQuoted {
			value.text, value.kind = "", cellEmpty
		}
		_, rest, _ = strings.Cut(rest, delimiter)
	}
}

// decodeQuotedCell returns the value of the quoted cell at the start of text, and its length there, or 0.
func decodeQuotedCell(text string) (value string, length int) {
	for index := 1; index < len(text) && text[0] == '"'; index++ {
		if strings.HasPrefix(text[index:], `""`) {
			index++
		} else if text[index] == '"' {
			return strings.ReplaceAll(text[1:index], `""`, `"`), index + 1
		}
	}
	return "", 0
}

var errRowTooLong = fmt.Errorf("a row exceeds the limit of %d bytes", maxRowBytes)

// recordingReader keeps the bytes of the record that is being parsed, and bounds their number.
type recordingReader struct {
	input     io.Reader
	recorded  bytes.Buffer
	offset    int64 // Of the first byte of recorded, counted from the last rewind.
	readCount int   // The length of the prefix of recorded that Read has returned since then.
}

func (r *recordingReader) Read(buffer []byte) (count int, err error) {
	switch {
	case r.readCount < r.recorded.Len():
		count = copy(buffer, r.recorded.Bytes()[r.readCount:])
	case r.recorded.Len() > maxRowBytes:
		return 0, errRowTooLong
	default:
		count, err = r.input.Read(buffer)
		r.recorded.Write(buffer[:count])
	}
	r.readCount += count
	return count, err
}

// peekUpTo returns the recorded bytes before offset. They are valid until the next Read.
func (r *recordingReader) peekUpTo(offset int64) []byte { return r.recorded.Bytes()[:offset-r.offset] }

func (r *recordingReader) discardBytes(count int) {
	r.recorded.Next(count)
	r.offset, r.readCount = r.offset+int64(count), r.readCount-count
}

// rewind makes Read return the recorded bytes again.
func (r *recordingReader) rewind() { r.offset, r.readCount = 0, 0 }
