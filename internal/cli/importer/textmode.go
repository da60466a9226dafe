package importer

import (
	"bufio"
	"bytes"
)

// textModeReader reverses the replacement of LF by CRLF that text mode makes on Windows.
// That turns the line ends of Python's csv module into CR CR LF.
type textModeReader struct{ input *bufio.Reader }

func (r textModeReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if err == nil && count > 0 && buffer[count-1] == '\r' {
		var next []byte
		if next, err = r.input.Peek(1); bytes.Equal(next, newline) {
			count--
		}
	}
	return copy(buffer, reverseTextMode(buffer[:count])), err
}

func reverseTextMode(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r\n"), newline) }

// detectTextMode reports whether the header's line ends in CR CR LF, and returns sample with reverseTextMode applied.
func detectTextMode(sample []byte, options *Options) (reversed []byte, isTextMode bool) {
	if !bytes.Contains(sample, []byte("\r\r\n")) {
		return nil, false
	}
	reversed = reverseTextMode(sample[:max(bytes.LastIndexByte(sample, '\n')+1, len(sample)%sampleBytes)])
	header, err := findHeader(reversed, options)
	if err != nil {
		return nil, false
	}
	return reversed, bytes.HasSuffix(bytes.Split(sample, newline)[header.line-1], []byte("\r\r"))
}
