// Package jsontree indexes the tokens of a JSON text, so that a caller can visit its values in
// any order without reflection or allocation. The jsontext package defines what is valid.
package jsontree

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// ErrTooDeep is wrapped by the error for a text that exceeds the nesting limit.
var ErrTooDeep = errors.New("nesting depth exceeds the limit")

// ValueError is an error of Parse that lies within one value.
type ValueError struct {
	Pointer jsontext.Pointer
	Err     error
}

func (e *ValueError) Error() string { return e.Err.Error() }

func (e *ValueError) Unwrap() error { return e.Err }

// minPresizedBytes is the size of a text from which growing its nodes could take milliseconds, in a copy that the runtime cannot preempt.
const minPresizedBytes = 1 << 20

// node is one value or member name. Nodes are stored in document order.
type node struct {
	start, end uint32 // Byte offsets in Document.text.
	next       uint32 // Index of the first node after this node's descendants.
}

// Document is a parsed JSON text. The zero value is ready for Parse, and can be reused.
type Document struct {
	text    []byte
	nodes   []node
	open    []uint32 // Indexes of the arrays and objects that are not closed yet.
	input   bytes.Buffer
	decoder jsontext.Decoder

	hasEscapes bool
}

// Parse validates text, which must be shorter than 4 GiB, and returns its top-level value.
// It skips a byte order mark, and refuses duplicate keys and invalid UTF-8.
// Values alias text and are valid until the next call.
func (d *Document) Parse(text []byte, maxDepth int) (Value, error) {
	d.text = bytes.TrimPrefix(text, []byte("\ufeff"))
	d.hasEscapes = bytes.IndexByte(d.text, '\\') >= 0
	if len(text) >= minPresizedBytes {
		d.reserveNodes()
	}
	if !d.scanText(maxDepth) {
		if err := d.tokenizeText(maxDepth); err != nil {
			return Value{}, err
		}
	}
	return Value{document: d}, nil
}

// HasFailedInArray reports, after Parse has returned a ValueError, whether the container at depth that encloses
// the error is an array. The top-level value has depth 0. A Pointer does not tell an index from a key.
func (d *Document) HasFailedInArray(depth int) bool {
	return depth < len(d.open) && d.text[d.nodes[d.open[depth]].start] == '['
}

func (d *Document) reserveNodes() {
	maxCount := 1
	for _, precedingByte := range []byte(",:[{") {
		maxCount += bytes.Count(d.text, []byte{precedingByte})
	}
	if capacity := min(maxCount, len(d.text)/2); cap(d.nodes) < capacity {
		d.nodes = make([]node, 0, capacity)
	}
}

func (d *Document) tokenizeText(maxDepth int) error {
	text := d.text
	d.nodes, d.open = d.nodes[:0], d.open[:0]
	d.input = *bytes.NewBuffer(text) // The decoder reads a bytes.Buffer without copying it.
	d.decoder.Reset(&d.input)
	for offset := uint32(0); ; {
		if _, err := d.decoder.ReadToken(); err != nil {
			return describeSyntaxError(err)
		}
		for isSeparator(text[offset]) {
			offset++
		}
		end := uint32(d.decoder.InputOffset())
		d.addToken(offset, end)
		if len(d.open) > maxDepth {
			return &ValueError{d.decoder.StackPointer(), fmt.Errorf("%w of %d at byte %d", ErrTooDeep, maxDepth, offset)}
		}
		offset = end
		if len(d.open) > 0 {
			continue
		}
		if rest := bytes.TrimLeft(text[end:], " \t\r\n"); len(rest) > 0 {
			return fmt.Errorf("unexpected %.20q after the top-level value, at byte %d", rest, len(text)-len(rest))
		}
		return nil
	}
}

func isSeparator(character byte) bool {
	return character <= ' ' || character == ',' || character == ':'
}

func (d *Document) addToken(start, end uint32) {
	index := uint32(len(d.nodes))
	switch d.text[start] {
	case '}', ']':
		container := &d.nodes[d.open[len(d.open)-1]]
		container.end, container.next = end, index
		d.open = d.open[:len(d.open)-1]
		return
	case '{', '[':
		d.open = append(d.open, index)
	}
	d.addNode(int(start), int(end))
}

func (d *Document) addNode(start, end int) {
	d.nodes = append(d.nodes, node{start: uint32(start), end: uint32(end), next: uint32(len(d.nodes) + 1)})
}

func describeSyntaxError(err error) error {
	if err == io.EOF {
		return errors.New("the text is empty")
	}
	syntax, isSyntactic := errors.AsType[*jsontext.SyntacticError](err)
	if !isSyntactic {
		return err
	}
	err = fmt.Errorf("%w at byte %d, path %.200q", syntax.Err, syntax.ByteOffset, syntax.JSONPointer)
	if errors.Is(err, io.ErrUnexpectedEOF) { // The text was cut off, which is no fault of its last value.
		return err
	}
	return &ValueError{syntax.JSONPointer, err}
}
