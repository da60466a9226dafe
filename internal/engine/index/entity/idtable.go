package entity

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/offheap"
)

const (
	pageEntries    = 512
	maxPageEntries = pageEntries * 7 / 8
)

// idPage is a linear-probing table. An entry is an id's hash above its slot plus one; zero is empty.
type idPage [pageEntries]uint64

func newIDEntry(hash uint32, slot Slot) uint64 { return uint64(hash)<<32 | uint64(slot+1) }

func findHome(entry uint64) uint32 { return uint32(entry>>32) % pageEntries }

func (p *idPage) insert(entry uint64) {
	position := findHome(entry)
	for p[position] != 0 {
		position = (position + 1) % pageEntries
	}
	p[position] = entry
}

// remove deletes an entry that is present, and shifts later entries back so that no probe ends early.
func (p *idPage) remove(entry uint64) {
	gap := findHome(entry)
	for p[gap] != entry {
		gap = (gap + 1) % pageEntries
	}
	for next := (gap + 1) % pageEntries; p[next] != 0; next = (next + 1) % pageEntries {
		if (next-findHome(p[next]))%pageEntries >= (next-gap)%pageEntries {
			p[gap], gap = p[next], next
		}
	}
	p[gap] = 0
}

// pagePool allocates the pages of all stripes.
type pagePool struct {
	mutex     sync.Mutex
	table     *offheap.Table // Rows of pageRowWords words.
	pageCount int
}

const pageRowWords = 2

func (p *pagePool) allocate() *idPage {
	const rowsPerPage = pageEntries / pageRowWords
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pageCount++
	p.table.Grow(p.pageCount * rowsPerPage)
	return (*idPage)(unsafe.Pointer(p.table.Word(uint32((p.pageCount-1)*rowsPerPage), 0)))
}

// idTable maps 32-bit hashes to slots by extendible hashing: it grows by splitting one page at a time.
// The stripe's mutex guards it. The pointers are atomic for prefetching, which takes no lock.
type idTable struct {
	directory atomic.Pointer[directory]
}

// directory has a length that is a power of two, and is indexed by the top bits of a hash.
type directory []directoryEntry

type directoryEntry struct {
	page  atomic.Pointer[idPage]
	count uint16 // Valid only in the first of the entries that share a page.
	depth uint8  // The hashes in page agree in this many top bits.
}

func (d directory) findIndex(hash uint32) int { return int(uint64(hash) * uint64(len(d)) >> 32) }

// skewHash maps uniform hashes to hashes whose density falls by half from the lowest to the highest.
// Pages then split at different table sizes, and the load factor does not oscillate.
func skewHash(hash uint32) uint32 {
	value := uint64(hash)
	return uint32((2*value + value*value>>32) / 3)
}

// findEntry returns the directory entry for hash, or nil if the table has no page yet.
func (t *idTable) findEntry(hash uint32) *directoryEntry {
	if current := t.directory.Load(); current != nil {
		return &(*current)[current.findIndex(hash)]
	}
	return nil
}

// findSlots iterates over the slots whose ids have hash.
func (t *idTable) findSlots(hash uint32) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		found := t.findEntry(hash)
		if found == nil {
			return
		}
		for page, position := found.page.Load(), hash; ; position++ {
			entry := atomic.LoadUint64(&page[position%pageEntries])
			if entry == 0 || (uint32(entry>>32) == hash && !yield(Slot(entry)-1)) {
				return
			}
		}
	}
}

// findSharedEntries returns the directory entries that share the page for hash.
func (t *idTable) findSharedEntries(hash uint32) []directoryEntry {
	current := *t.directory.Load()
	index := current.findIndex(hash)
	count := len(current) >> current[index].depth
	return current[index&^(count-1):][:count]
}

func (t *idTable) createFirstPage(pool *pagePool) {
	initial := make(directory, 1)
	initial[0].page.Store(pool.allocate())
	t.directory.Store(&initial)
}

func (t *idTable) insert(pool *pagePool, hash uint32, slot Slot) {
	if t.directory.Load() == nil {
		t.createFirstPage(pool)
	}
	first := &t.findSharedEntries(hash)[0]
	for ; first.count == maxPageEntries; first = &t.findSharedEntries(hash)[0] {
		t.splitPage(pool, hash)
	}
	first.insert(newIDEntry(hash, slot))
}

// reserve gives a table without pages those that inserting entries would, while they are empty and cheap to split.
func (t *idTable) reserve(pool *pagePool, entries []uint64) {
	maxDepth := bits.Len(uint(2 * len(entries) / maxPageEntries))
	ends := make([]int, 1+1<<maxDepth) // The number of entries below each value of the top maxDepth bits.
	for _, entry := range entries {
		ends[1+entry>>(64-maxDepth)]++
	}
	for prefix := range 1 << maxDepth {
		ends[prefix+1] += ends[prefix]
	}
	t.createFirstPage(pool)
	for prefix := 0; prefix < 1<<maxDepth; {
		hash := uint32(prefix << (32 - maxDepth))
		if width := 1 << (maxDepth - int(t.findEntry(hash).depth)); width > 1 && ends[prefix+width]-ends[prefix] > maxPageEntries {
			t.splitPage(pool, hash)
		} else {
			prefix += width
		}
	}
}

func (e *directoryEntry) insert(entry uint64) {
	e.page.Load().insert(entry)
	e.count++
}

func (t *idTable) remove(hash uint32, slot Slot) {
	first := &t.findSharedEntries(hash)[0]
	first.page.Load().remove(newIDEntry(hash, slot))
	first.count--
}

func (t *idTable) doubleDirectory() {
	current := *t.directory.Load()
	doubled := make(directory, 2*len(current))
	for index := range doubled {
		source := &current[index/2]
		doubled[index].page.Store(source.page.Load())
		doubled[index].count, doubled[index].depth = source.count, source.depth
	}
	t.directory.Store(&doubled)
}

func (t *idTable) splitPage(pool *pagePool, hash uint32) {
	if len(t.findSharedEntries(hash)) == 1 {
		t.doubleDirectory()
	}
	shared := t.findSharedEntries(hash)
	pages, depth := [2]*idPage{shared[0].page.Load(), pool.allocate()}, shared[0].depth+1
	for index := range shared {
		shared[index].page.Store(pages[2*index/len(shared)])
		shared[index].count, shared[index].depth = 0, depth
	}
	original := *pages[0]
	clear(pages[0][:])
	for _, entry := range &original {
		if entry != 0 {
			shared[int(entry>>(64-depth)&1)*len(shared)/2].insert(entry)
		}
	}
}
