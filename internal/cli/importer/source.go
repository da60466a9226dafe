package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	"github.com/feeddb/feeddb/api"
	"golang.org/x/text/encoding/htmlindex"
	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	sampleBytes = 256 << 10 // The format and the header are found in this prefix of the file.
	maxRowBytes = 8 << 20   // Of a delimited file.
	codeFence   = "```"
)

type cellKind uint8

const (
	cellEmpty      cellKind = iota // An empty cell, or JSON null.
	cellText                       // A cell of a delimited file.
	cellJSONString                 // text is the decoded string.
	cellJSONValue                  // text is a JSON number, boolean, array or object.
)

type cell struct {
	column      string
	text        string
	kind        cellKind
	backslashes backslashState
	isQuoted    bool // The cell of a delimited file is enclosed in quotes, or decodeEscapes has set it.
	binding          // Set by columnMapper.bindColumns.
}

type row struct {
	line  int // Where the row starts, counted from 1.
	cells []cell
	// syntaxError is set if the row could not be split into cells. The following rows are unaffected.
	syntaxError error
	// increments are those of the row's entity, if its batch has looked them up.
	increments []api.IncrementedCounter
}

// isMarkedVisible reports whether the row is from an export, and its values alone would not make its entity visible.
func (r *row) isMarkedVisible() bool {
	for index := range r.cells {
		if r.cells[index].column == api.ExportVisibleKey {
			return r.cells[index].text == "true"
		}
	}
	return false
}

// rowReader streams the rows of a file. A row is valid until the next call. The last error is io.EOF.
type rowReader interface {
	readRow() (row, error)
}

// source is an opened file.
type source struct {
	rowReader
	header    []string // nil for JSON Lines.
	delimiter rune     // 0 for JSON Lines.
}

var (
	jsonArrayPattern = regexp.MustCompile(`^\[\s*\{`)
	jsonLinesPattern = regexp.MustCompile("^(?:(?:```|//|#).*\\s+)*\\{")
	binarySignatures = map[string]string{"PK\x03\x04": "a spreadsheet or ZIP archive", "\x1f\x8b": "gzip-compressed", "PAR1\x15": "a Parquet file"}
)

// openSource recognizes the format by the content, so that a pipe works like a file.
func openSource(input io.Reader, options *Options) (*source, error) {
	var decoder transform.Transformer = transform.Nop
	if options.Encoding != "" {
		encoding, err := htmlindex.Get(options.Encoding)
		if err != nil {
			return nil, fmt.Errorf("--encoding is %q; expected a name such as windows-1252 or shift_jis", options.Encoding)
		}
		if name, _ := htmlindex.Name(encoding); name != "utf-8" { // Its decoder would replace invalid bytes.
			decoder, options.hasLegacyEncoding = encoding.NewDecoder(), !strings.HasPrefix(name, "utf-")
		}
	}
	buffered := bufio.NewReaderSize(transform.NewReader(input, unicodeencoding.BOMOverride(decoder)), sampleBytes)
	sample, err := buffered.Peek(sampleBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	for signature, description := range binarySignatures {
		if bytes.HasPrefix(sample, []byte(signature)) {
			return nil, fmt.Errorf("the file is %s; expected plain CSV, TSV or JSON Lines", description)
		}
	}
	var text io.Reader = buffered
	content := bytes.TrimSpace(sample)
	areLineEndsSwapped := hasCRLineEnds(content)
	if areLineEndsSwapped {
		text, sample = carriageReturnReader{buffered}, swapLineEnds(bytes.Clone(sample))
	} else if reversed, isTextMode := detectTextMode(sample, options); isTextMode {
		text, sample = textModeReader{buffered}, reversed
	}
	switch {
	case len(content) == 0:
		return nil, errors.New("the file is empty")
	case jsonArrayPattern.Match(content):
		return nil, errors.New("the file is one JSON array; expected JSON Lines, which jq -c '.[]' converts it to")
	case jsonLinesPattern.Match(content):
		return &source{rowReader: newJSONLinesReader(text, maxJSONLineBytes)}, nil
	default:
		return openDelimited(text, sample, areLineEndsSwapped, options)
	}
}

// IsCommentLine reports whether a line between JSON values is a comment or a Markdown code fence.
func IsCommentLine(line []byte) bool {
	line = bytes.TrimSpace(line)
	isCodeFence := bytes.HasPrefix(line, []byte(codeFence)) && !bytes.ContainsAny(line, "{[")
	return bytes.HasPrefix(line, []byte("#")) || bytes.HasPrefix(line, []byte("//")) || isCodeFence
}

// containsUnquoted reports whether content has text outside of quotes.
func containsUnquoted(content []byte, text string) bool {
	isQuoted := false
	for part := range bytes.SplitSeq(content, []byte(`"`)) {
		if !isQuoted && bytes.Contains(part, []byte(text)) {
			return true
		}
		isQuoted = !isQuoted
	}
	return false
}

// hasCRLineEnds reports whether the first line of content ends in CR, and every LF is between quotes.
func hasCRLineEnds(content []byte) bool {
	index := bytes.IndexAny(content, "\r\n")
	endsWithBareReturn := index >= 0 && content[index] == '\r' && !bytes.HasPrefix(content[index+1:], newline)
	return endsWithBareReturn && !containsUnquoted(content, "\n")
}

// swapLineEnds exchanges CR and LF in place.
func swapLineEnds(text []byte) []byte {
	for index, character := range text {
		if character == '\r' || character == '\n' {
			text[index] = '\r' + '\n' - character
		}
	}
	return text
}

// carriageReturnReader applies swapLineEnds to a file whose lines end in CR alone.
type carriageReturnReader struct{ input io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	swapLineEnds(buffer[:count])
	return count, err
}

// normalizeName maps "View Count", "viewCount" and "view_count" to the same string.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) {
			return unicode.ToLower(character)
		}
		return -1
	}, norm.NFKC.String(name))
}
