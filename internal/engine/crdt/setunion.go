package crdt

import (
	"cmp"
	"container/heap"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// cursorHeap orders cursors that are at an element by its key.
type cursorHeap []*SetCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(a, b int) bool { return h[a].compareKey(&h[b].Element) < 0 }
func (h cursorHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*SetCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// keyReserveBytes is the spare capacity for the versions of one key, so that append does not copy a large set in one step.
// A merge can be several times as large as its inputs, because interleaved elements no longer share their stamps.
const keyReserveBytes = 16 << 10

// MergeSets returns the merge of sets. Unlike MergeElements it needs no memory for each element.
// It calls afterKey for each key.
func MergeSets(sets []Set, afterKey func()) (_ Set, err error) {
	var cursors cursorHeap
	sizeBytes := 0
	for _, set := range sets {
		cursor := set.NewCursor()
		if cursor.Next() {
			heap.Push(&cursors, &cursor)
		}
		sizeBytes, err = sizeBytes+len(set), cmp.Or(err, cursor.Err())
	}
	m := setMerger{setWriter: setWriter{set: codec.AllocateUncleared[byte](sizeBytes + sizeBytes/8 + keyReserveBytes)}}
	for len(cursors) > 0 && err == nil {
		first := cursors[0].Element
		for isFirst := true; len(cursors) > 0 && cursors[0].compareKey(&first) == 0; isFirst = false {
			if !isFirst {
				m.versions = append(m.versions, decodeVersion(&cursors[0].Element))
			}
			if cursors[0].Next() {
				heap.Fix(&cursors, 0)
			} else {
				err = cmp.Or(err, heap.Pop(&cursors).(*SetCursor).Err())
			}
		}
		m.set = codec.Grow(m.set, keyReserveBytes)
		m.mergeKey(&first)
		afterKey()
	}
	return applyTombstone(m.set, err)
}
