package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// recordCursor reads stored records of one shard in roughly ascending order. It keeps each level's
// table open and positioned, where Pebble's Get searches every level anew. The zero value is ready for use.
type recordCursor struct {
	iterator *pebble.Iterator
	view     cursorView
}

// cursorView changes whenever a checkpoint moves records from memory into Pebble.
type cursorView struct {
	space  keyspace
	frozen *frozenChanges
	active *changes
}

// appendValue is appendStoredValue. The caller holds the shard's mutex.
func (c *recordCursor) appendValue(buffer []byte, state *shardState, key []byte) (_ []byte, err error) {
	if view := (cursorView{keyspace(key[0]), state.frozen, state.active}); view != c.view {
		c.closeIterator()
		c.iterator, err = state.stored.NewIter(view.space.computeBounds(state.id))
		if err != nil {
			return buffer, err
		}
		c.view = view
	}
	if c.iterator.SeekGE(key) && bytes.Equal(c.iterator.Key(), key) {
		buffer = append(buffer, c.iterator.Value()...)
	}
	if err := c.iterator.Error(); err != nil {
		return buffer, fmt.Errorf("read key %x: %w", key, err)
	}
	return buffer, nil
}

func (c *recordCursor) closeIterator() {
	if c.iterator != nil {
		_ = c.iterator.Close() // It only repeats an error of appendValue.
	}
	*c = recordCursor{}
}
