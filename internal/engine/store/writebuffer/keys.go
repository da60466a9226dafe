package writebuffer

import (
	"iter"
	"slices"
)

// SnapshotKeys returns an iterator over the current keys, in an unspecified order. It may run while the
// buffer is written, because keys never move or change.
func (b *Buffer) SnapshotKeys() iter.Seq[[]byte] {
	snapshot := Buffer{slots: slices.Clone(b.slots), chunks: b.chunks}
	return func(yield func([]byte) bool) {
		for record := range snapshot.Records() {
			if !yield(snapshot.Key(record)) {
				return
			}
		}
	}
}
