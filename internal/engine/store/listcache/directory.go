package listcache

import "iter"

// directory finds blocks by 32 bits of their entity's hash, with linear probing. A search costs one
// cache miss, where a Go map costs three.
type directory struct {
	slots []directorySlot // The length is 0 or a power of 2.
	count int
}

type directorySlot struct {
	hash  uint32
	block uint32 // 1 + the offset in units of blockAlignment, or 0 in an empty slot.
}

func newDirectorySlot(hash uint32, offset int) directorySlot {
	return directorySlot{hash, uint32(1 + offset/blockAlignment)}
}

func (s directorySlot) getOffset() int { return int(s.block-1) * blockAlignment }

func (d *directory) getSlot(index uint32) *directorySlot {
	return &d.slots[int(index)&(len(d.slots)-1)]
}

func (d *directory) findOffsets(hash uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := hash; d.count > 0; index++ {
			if slot := d.getSlot(index); slot.block == 0 || slot.hash == hash && !yield(slot.getOffset()) {
				return
			}
		}
	}
}

func (d *directory) addSlot(added directorySlot) {
	if 2*d.count >= len(d.slots) {
		previous := d.slots
		*d = directory{slots: make([]directorySlot, max(2*len(previous), 16))}
		for _, slot := range previous {
			if slot.block != 0 {
				d.addSlot(slot)
			}
		}
	}
	index := added.hash
	for d.getSlot(index).block != 0 {
		index++
	}
	*d.getSlot(index) = added
	d.count++
}

// removeSlot deletes a slot that is present, and shifts later slots back so that no search ends early.
func (d *directory) removeSlot(removed directorySlot) {
	gap, mask := removed.hash, uint32(len(d.slots)-1)
	for *d.getSlot(gap) != removed {
		gap++
	}
	for index := gap + 1; d.getSlot(index).block != 0; index++ {
		if slot := *d.getSlot(index); (index-slot.hash)&mask >= (index-gap)&mask {
			*d.getSlot(gap), gap = slot, index
		}
	}
	*d.getSlot(gap) = directorySlot{}
	d.count--
}
