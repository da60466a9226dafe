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
	first := v.document.text[v.document.nodes[v.index].start]
	if first == '-' || (first >= '0' && first <= '9') {
		return jsontext.KindNumber
	}
	return jsontext.Kind(first)
}

// IsPresent reports whether the value was given and is not null.
func (v Value) IsPresent() bool { return v.Kind() != jsontext.KindNull }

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
	nodes := v.document.nodes
	for key := v.index + 1; key < nodes[v.index].next; key = nodes[key+1].next {
		if !yield(Value{v.document, key}.Text(), Value{v.document, key + 1}) {
			return
		}
	}
}

// Len counts the elements of an array.
func (v Value) Len() (count int) {
	for range v.Elements {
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
