package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonLinesReader reads one JSON object from each line. Its keys are the columns.
type jsonLinesReader struct {
	scanner *bufio.Scanner
	decoder jsontext.Decoder
	cells   []cell
	line    int
}

func newJSONLinesReader(input io.Reader) *jsonLinesReader {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxRowBytes)
	return &jsonLinesReader{scanner: scanner}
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
		return row{line: r.line, cells: r.cells}, nil
	}
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return row{}, fmt.Errorf("line %d: %w", r.line+1, errRowTooLong)
	case err != nil:
		return row{}, err
	default:
		return row{}, io.EOF
	}
}

func (r *jsonLinesReader) splitObject(text []byte) error {
	r.cells = r.cells[:0]
	r.decoder.Reset(bytes.NewBuffer(text))
	if token, err := r.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.New("it does not start with '{'")
	}
	for {
		name, err := r.decoder.ReadToken()
		if err != nil {
			return err
		}
		if name.Kind() == '}' {
			break
		}
		column := name.String()
		value, err := r.decoder.ReadValue()
		if err != nil {
			return err
		}
		r.cells = append(r.cells, newJSONCell(column, value))
	}
	if rest := text[r.decoder.InputOffset():]; len(rest) > 0 && string(rest) != "," {
		return fmt.Errorf("%.20q follows the object", rest)
	}
	return nil
}

func newJSONCell(column string, value jsontext.Value) cell {
	switch value.Kind() {
	case 'n':
		return cell{column: column, kind: cellEmpty}
	case '"':
		text, _ := jsontext.AppendUnquote(nil, value) // The decoder has validated it.
		return cell{column: column, text: string(text), kind: cellJSONString}
	default:
		return cell{column: column, text: string(value), kind: cellJSONValue}
	}
}
