package entity

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// This file lets a router read rows and render templates that it has received, without a Store.

// NewDetachedLayout returns a layout without storage. It gives each fixed-width field the Position that every node does.
func NewDetachedLayout(fields []schema.Field) *Layout { return Layout{}.extend(fields) }

// TrimTemplate returns t without its padding and whatever follows, or nil if t lacks one of the format's fragments.
func (f *HitFormat) TrimTemplate(t Template) Template {
	const fixedFragmentCount = 4
	end := 0
	for range fixedFragmentCount + len(f.counters) {
		switch {
		case end < len(t) && t[end] != longFragment:
			end += 1 + int(t[end])
		case end+5 <= len(t):
			end += 5 + int(binary.LittleEndian.Uint32(t[end+1:]))
		default:
			return nil
		}
	}
	if end > len(t) {
		return nil
	}
	return t[:end]
}

// AppendPaddedTemplate appends a result of TrimTemplate, with the padding that AppendJSON needs.
func AppendPaddedTemplate(buffer []byte, trimmed Template) Template {
	return append(append(buffer, trimmed...), make([]byte, 1+copyStepBytes)...)
}
