package ranking

import (
	"slices"
	"sync"
)

// builderMemory bounds the temporary memory of the parts that one build indexes at a time.
//
// That memory depends on the number of distinct terms, which is known only afterwards. So each part reports its size as it grows,
// and waits while the sum exceeds the limit. The oldest part never waits, so the others cannot wait for each other.
type builderMemory struct {
	limitBytes int

	mutex     sync.Mutex // Guards the fields below.
	released  sync.Cond
	holders   []*memoryHolder // The oldest first.
	usedBytes int             // Invariant: it is the sum of the holders' sizes.
}

type memoryHolder struct {
	memory    *builderMemory
	sizeBytes int
}

func newBuilderMemory(limitBytes int) *builderMemory {
	memory := &builderMemory{limitBytes: limitBytes}
	memory.released.L = &memory.mutex
	return memory
}

// addHolder returns an empty holder, which the caller must release.
func (m *builderMemory) addHolder() *memoryHolder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	holder := &memoryHolder{memory: m}
	m.holders = append(m.holders, holder)
	return holder
}

// waitForRoom records that the holder has grown to sizeBytes, and returns once it may grow further.
func (h *memoryHolder) waitForRoom(sizeBytes int) {
	m := h.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes, h.sizeBytes = m.usedBytes-h.sizeBytes+sizeBytes, sizeBytes
	for m.usedBytes > m.limitBytes && m.holders[0] != h {
		m.released.Wait()
	}
}

func (h *memoryHolder) release() {
	m := h.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes -= h.sizeBytes
	m.holders = slices.DeleteFunc(m.holders, func(other *memoryHolder) bool { return other == h })
	m.released.Broadcast()
}
