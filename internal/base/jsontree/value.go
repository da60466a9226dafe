package jsontree

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// Value is one value of a Document. The zero Value stands for a key that was not given.
type Value struct {
	document *Document
	index    uint32
}

// Raw returns the value's JSON text.
func (v Value) Raw() []byte {
	node := &v.document.nodes[v.index]
	return v.document.text[node.start:node.end:node.end]
}

// Kind returns the kind of the value's first token. The zero Value is null.
func (v Value) Kind() jsontext.Kind {
	if v.document == nil {
		return jsontext.KindNull
	}
	return kindByFirstByte[v.document.text[v.document.nodes[v.index].start]]
}

var kindByFirstByte = func() (kinds [256]jsontext.Kind) {
	for first := range kinds {
		kinds[first] = jsontext.Kind(first)
	}
	for _, first := range "-0123456789" {
		kinds[first] = jsontext.KindNumber
	}
	return kinds
}()

// IsPresent reports whether the value was given and is not null.
func (v Value) IsPresent() bool {
	return v.document != nil && v.document.text[v.document.nodes[v.index].start] != 'n'
}

// GetPlainText is Text for a string in a text without escape sequences. For any other value it returns nil.
// It is short enough to be inlined.
func (v Value) GetPlainText() []byte {
	if d := v.document; d != nil && !d.hasEscapes {
		if node := d.nodes[v.index]; d.text[node.start] == '"' {
			return d.text[node.start+1 : node.end-1 : node.end-1]
		}
	}
	return nil
}

// GetDecimal returns a number as digits/10^scale, if it has no exponent and at most 15 digits. A float64 holds both parts exactly.
func (v Value) GetDecimal() (digits int64, scale int, isShort bool) {
	const maxDigitCount = 15
	raw, sign := v.Raw(), int64(1)
	if raw[0] == '-' {
		raw, sign = raw[1:], -1
	}
	if len(raw) > maxDigitCount {
		return 0, 0, false
	}
	for index, character := range raw {
		switch {
		case character-'0' <= 9:
			digits = 10*digits + int64(character-'0')
		case character == '.':
			scale = len(raw) - 1 - index
		default:
			return 0, 0, false
		}
	}
	return sign * digits, scale, digits != 0 || sign > 0 // An int64 has no negative zero.
}

// Text returns the content of a string. It allocates only if the string has an escape sequence.
func (v Value) Text() []byte {
	raw := v.Raw()
	if !v.document.hasEscapes || bytes.IndexByte(raw, '\\') < 0 {
		return raw[1 : len(raw)-1 : len(raw)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, raw) // Parse validated the string.
	return text
}

// Elements iterates over an array.
func (v Value) Elements(yield func(index int, element Value) bool) {
	nodes := v.document.nodes
	for index, child := 0, v.index+1; child < nodes[v.index].next; index, child = index+1, nodes[child].next {
		if !yield(index, Value{v.document, child}) {
			return
		}
	}
}

// Members iterates over an object.
func (v Value) Members(yield func(key []byte, value Value) bool) {
	for cursor := v.OpenMembers(); cursor.HasMember(); cursor.Advance() {
		if !yield(cursor.Key().Text(), cursor.Value()) {
			return
		}
	}
}

// MemberCursor is a position among the members of an object. A loop with one makes no call for each member.
type MemberCursor struct {
	document      *Document
	keyIndex, end uint32
}

// OpenMembers returns a cursor at the first member of an object.
func (v Value) OpenMembers() MemberCursor {
	return MemberCursor{v.document, v.index + 1, v.document.nodes[v.index].next}
}

// HasMember is false after the last member.
func (c *MemberCursor) HasMember() bool { return c.keyIndex < c.end }

// Advance moves to the next member.
func (c *MemberCursor) Advance() { c.keyIndex = c.document.nodes[c.keyIndex+1].next }

// Key returns the name of the member, as a string.
func (c *MemberCursor) Key() Value { return Value{c.document, c.keyIndex} }

// Value returns the value of the member.
func (c *MemberCursor) Value() Value { return Value{c.document, c.keyIndex + 1} }

// Len counts the elements of an array.
func (v Value) Len() (count int) {
	nodes := v.document.nodes
	for child, end := v.index+1, nodes[v.index].next; child < end; child = nodes[child].next {
		count++
	}
	return count
}

// FormatPath returns the path from v to its descendant target, such as ".filters[2].in".
func (v Value) FormatPath(target Value) string {
	switch v.Kind() {
	case jsontext.KindBeginArray:
		for index, element := range v.Elements {
			if element.contains(target) {
				return fmt.Sprintf("[%d]%s", index, element.FormatPath(target))
			}
		}
	case jsontext.KindBeginObject:
		for key, member := range v.Members {
			if member.contains(target) {
				return fmt.Sprintf(".%.80s%s", key, member.FormatPath(target))
			}
		}
	}
	return ""
}

func (v Value) contains(target Value) bool {
	return v.index <= target.index && target.index < v.document.nodes[v.index].next
}
