package tier

import (
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// member is an entity that the copy holds.
type member struct {
	record entity.Reference // Of the values that were sent, or 0 if they may have been replaced.
	slot   entity.Slot
	round  uint32 // The last selection.round in which it was sent.
}

const minMemberTableSize = 16

// memberTable maps the keys of ids to members. The zero value is empty.
//
// Every write is looked up in it, after queries have emptied the caches. It probes linearly because, unlike
// with a Go map, the lookups can then be prefetched together. journal/write-classes.md has the measurements.
type memberTable struct {
	// Invariant: the length is 0 or a power of two, at most 3/4 are used, and none is unused between an entry and its first index.
	entries []memberEntry
	count   int
}

type memberEntry struct {
	idKey uint64
	member
	isUsed bool
}

// getFirstIndex mixes the key, because the keys of a node's shards have some bits in common.
func (t *memberTable) getFirstIndex(idKey uint64) int {
	index, _ := bits.Mul64(idKey*0x9e3779b97f4a7c15, uint64(len(t.entries)))
	return int(index)
}

func (t *memberTable) getNextIndex(index int) int { return (index + 1) & (len(t.entries) - 1) }

// findIndex returns the index of the key's entry, or else of the unused one that it would take.
func (t *memberTable) findIndex(idKey uint64) int {
	index := t.getFirstIndex(idKey)
	for t.entries[index].isUsed && t.entries[index].idKey != idKey {
		index = t.getNextIndex(index)
	}
	return index
}

func (t *memberTable) prefetchKey(idKey uint64) {
	if t.count > 0 {
		prefetch.Line(&t.entries[t.getFirstIndex(idKey)])
	}
}

func (t *memberTable) find(idKey uint64) (_ member, isMember bool) {
	if t.count == 0 {
		return member{}, false
	}
	entry := &t.entries[t.findIndex(idKey)]
	return entry.member, entry.isUsed
}

func (t *memberTable) put(idKey uint64, value member) {
	if 4*(t.count+1) > 3*len(t.entries) {
		previous := t.entries
		t.entries = make([]memberEntry, max(2*len(previous), minMemberTableSize))
		for _, entry := range previous {
			if entry.isUsed {
				t.entries[t.findIndex(entry.idKey)] = entry
			}
		}
	}
	entry := &t.entries[t.findIndex(idKey)]
	if !entry.isUsed {
		t.count++
	}
	*entry = memberEntry{idKey, value, true}
}

func (t *memberTable) remove(idKey uint64) {
	if _, isMember := t.find(idKey); !isMember {
		return
	}
	gap, mask := t.findIndex(idKey), len(t.entries)-1
	for index := t.getNextIndex(gap); t.entries[index].isUsed; index = t.getNextIndex(index) {
		if probeLength := (index - t.getFirstIndex(t.entries[index].idKey)) & mask; probeLength >= (index-gap)&mask {
			t.entries[gap], gap = t.entries[index], index
		}
	}
	t.entries[gap] = memberEntry{}
	t.count--
}

func (t *memberTable) listKeys() []uint64 {
	keys := make([]uint64, 0, t.count)
	for index := range t.entries {
		if t.entries[index].isUsed {
			keys = append(keys, t.entries[index].idKey)
		}
	}
	return keys
}
