package store

import (
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// maxDecodedElements bounds the decoded elements of a setBuilder, each of which takes several times its encoded size.
const maxDecodedElements = 16 << 10

// setBuilder merges the writes to one set in memory of about twice their encoded size. The zero value is empty.
type setBuilder struct {
	elements []crdt.Element
	runs     []crdt.Set // Invariant: each is over twice as long as the next.
	pacer    concurrency.Pacer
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
		b.addRun(set)
	} else if b.err == nil {
		b.elements, b.err = set.AppendElements(b.elements)
		b.encodeExcessElements()
	}
}

func (b *setBuilder) encodeExcessElements() {
	if len(b.elements) >= maxDecodedElements {
		b.addRun(crdt.BuildSet(nil, b.elements))
		b.elements = b.elements[:0]
	}
}

func (b *setBuilder) addRun(run crdt.Set) {
	for len(b.runs) > 0 && len(b.runs[len(b.runs)-1]) <= 2*len(run) {
		run = b.mergeLastRun(run)
	}
	b.runs = append(b.runs, run)
}

// mergeLastRun removes the last run, and returns its merge with set.
func (b *setBuilder) mergeLastRun(set crdt.Set) crdt.Set {
	last := len(b.runs) - 1
	merged := b.runs[last]
	b.runs[last], b.runs = nil, b.runs[:last]
	if len(set) > 0 && b.err == nil {
		merged, b.err = merged.MergeSet(nil, set, func() { b.pacer.Advance(8) })
	}
	return merged
}

// finishSet empties the builder, and returns its merge with base. The result may alias base, the
// added sets and memory, which it may replace with a larger buffer.
func (b *setBuilder) finishSet(memory *[]byte, base crdt.Set) (merged crdt.Set, err error) {
	if len(b.runs) > 0 {
		merged = crdt.BuildSet(nil, b.elements)
		for len(b.runs) > 0 {
			merged = b.mergeLastRun(merged)
		}
		b.runs = append(b.runs, merged)
		merged = b.mergeLastRun(base)
		*b, err = setBuilder{}, b.err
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
