package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unsafe"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxJSONLineBytes holds an exported entity of the largest size, with every byte escaped.
	maxJSONLineBytes = 512 << 20
	maxJSONDepth     = 10_000
)

// jsonLinesReader reads one JSON object from each line. Its keys are the columns.
type jsonLinesReader struct {
	scanner      *bufio.Scanner
	maxLineBytes int
	document     jsontree.Document
	cells        []cell
	line         int
}

func newJSONLinesReader(input io.Reader, maxLineBytes int) *jsonLinesReader {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	searchedBytes := 0 // Without it, each read of a pipe would search the whole line again.
	scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
		if !isAtEOF && bytes.IndexByte(data[searchedBytes:], '\n') < 0 {
			searchedBytes = len(data)
			return 0, nil, nil
		}
		searchedBytes = 0
		return bufio.ScanLines(data, isAtEOF)
	})
	return &jsonLinesReader{scanner: scanner, maxLineBytes: maxLineBytes}
}

func (r *jsonLinesReader) readRow() (row, error) {
	for r.scanner.Scan() {
		r.line++
		text := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff"))) // A concatenated file may bring its byte order mark.
		if len(text) == 0 || IsCommentLine(text) {
			continue
		}
		if err := r.splitObject(text); err != nil {
			return row{line: r.line, syntaxError: fmt.Errorf("%.40q is not one JSON object: %w", text, err)}, nil
		}
		if len(r.cells) == 1 && r.cells[0].column == api.ExportErrorKey {
			return row{}, fmt.Errorf("line %d ends an incomplete export, which failed with %.300s", r.line, r.cells[0].text)
		}
		return row{line: r.line, cells: r.cells}, nil
	}
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return row{}, fmt.Errorf("line %d: a row exceeds the limit of %d bytes", r.line+1, r.maxLineBytes)
	case err != nil:
		return row{}, err
	default:
		return row{}, io.EOF
	}
}

// splitObject sets r.cells, whose strings share one copy of text.
func (r *jsonLinesReader) splitObject(text []byte) error {
	if text[0] != '{' {
		return errors.New("it does not start with '{'")
	}
	object, err := r.document.Parse(bytes.Clone(bytes.TrimSuffix(text, []byte(","))), maxJSONDepth)
	if err != nil {
		return err
	}
	r.cells = r.cells[:0]
	for name, value := range object.Members {
		r.cells = append(r.cells, newJSONCell(aliasString(name), value))
	}
	return nil
}

// aliasString requires that text never changes.
func aliasString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// newJSONCell aliases the text of value's document.
func newJSONCell(column string, value jsontree.Value) cell {
	switch value.Kind() {
	case jsontext.KindNull:
		return cell{column: column, kind: cellEmpty}
	case jsontext.KindString:
		return cell{column: column, text: aliasString(value.Text()), kind: cellJSONString}
	default:
		return cell{column: column, text: aliasString(value.Raw()), kind: cellJSONValue}
	}
}
