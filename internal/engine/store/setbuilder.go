package store

import (
	"cmp"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// maxDecodedElements bounds the decoded elements of a setBuilder, each of which takes several times its encoded size.
const maxDecodedElements = 16 << 10

// setBuilder merges the writes to one set in memory of about twice their encoded size. The zero value is empty.
type setBuilder struct {
	elements []crdt.Element
	runs     []crdt.Set
	err      error
}

// addOperand adds an operand of the write buffer, which it aliases.
func (b *setBuilder) addOperand(operand []byte) {
	b.elements = appendOperandElements(b.elements, operand)
	b.encodeExcessElements()
}

// addSet adds an encoded set, which it aliases.
func (b *setBuilder) addSet(set crdt.Set) {
	if len(set) > 8*maxDecodedElements {
		b.runs = append(b.runs, set)
	} else if b.err == nil {
		b.elements, b.err = set.AppendElements(b.elements)
		b.encodeExcessElements()
	}
}

func (b *setBuilder) encodeExcessElements() {
	if len(b.elements) >= maxDecodedElements {
		b.runs = append(b.runs, crdt.BuildSet(nil, b.elements))
		b.elements = b.elements[:0]
		concurrency.Yield()
	}
}

// finishSet empties the builder, and returns its merge with base. The result may alias base
// or memory, which it may replace with a larger buffer.
func (b *setBuilder) finishSet(memory *[]byte, base crdt.Set) (merged crdt.Set, err error) {
	if len(b.runs) > 0 || len(b.elements) > 0 && len(base) >= minLargeSetBytes { // MergeElements does not yield.
		var yielder concurrency.Yielder
		merged, err = crdt.MergeSets(append(b.runs, base, crdt.BuildSet(nil, b.elements)), func() { yielder.Advance(16) })
		*b, err = setBuilder{}, cmp.Or(b.err, err)
		return merged, err
	}
	merged, err = base, b.err
	if len(b.elements) > 0 && err == nil {
		merged, err = base.MergeElements(*memory, b.elements)
		*memory = merged
	}
	b.elements, b.err = b.elements[:0], nil
	return merged, err
}
