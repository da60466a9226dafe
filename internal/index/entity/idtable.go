package entity

import (
	"sync"
	"unsafe"

	"github.com/feeddb/feeddb/internal/index/offheap"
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
type idTable struct {
	directory []directoryEntry // Indexed by the top depth bits of a hash.
	depth     uint8
}

type directoryEntry struct {
	page  *idPage
	count uint16 // Valid only in the first of the entries that share a page.
	depth uint8  // The hashes in page agree in this many top bits.
}

// skewHash maps uniform hashes to hashes whose density falls by half from the lowest to the highest.
// Pages then split at different table sizes, and the load factor does not oscillate.
func skewHash(hash uint32) uint32 {
	value := uint64(hash)
	return uint32((2*value + value*value>>32) / 3)
}

// findPage returns the page for hash, or nil if the table has none yet.
func (t *idTable) findPage(hash uint32) *idPage {
	if t.directory == nil {
		return nil
	}
	return t.directory[hash>>(32-t.depth)].page
}

// findEntries returns the directory entries that share the page for hash.
func (t *idTable) findEntries(hash uint32) []directoryEntry {
	index := hash >> (32 - t.depth)
	count := uint32(1) << (t.depth - t.directory[index].depth)
	return t.directory[index&^(count-1):][:count]
}

func (t *idTable) insert(pool *pagePool, hash uint32, slot Slot) {
	if t.directory == nil {
		t.directory = []directoryEntry{{page: pool.allocate()}}
	}
	for t.findEntries(hash)[0].count == maxPageEntries {
		t.splitPage(pool, hash)
	}
	first := &t.findEntries(hash)[0]
	first.page.insert(newIDEntry(hash, slot))
	first.count++
}

func (t *idTable) remove(hash uint32, slot Slot) {
	first := &t.findEntries(hash)[0]
	first.page.remove(newIDEntry(hash, slot))
	first.count--
}

func (t *idTable) splitPage(pool *pagePool, hash uint32) {
	if len(t.findEntries(hash)) == 1 {
		doubled := make([]directoryEntry, 2*len(t.directory))
		for index := range doubled {
			doubled[index] = t.directory[index/2]
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	shared := t.findEntries(hash)
	original, depth := *shared[0].page, shared[0].depth+1
	halves := [2]directoryEntry{{page: shared[0].page, depth: depth}, {page: pool.allocate(), depth: depth}}
	clear(halves[0].page[:])
	for _, entry := range &original {
		if entry != 0 {
			half := &halves[entry>>(64-depth)&1]
			half.page.insert(entry)
			half.count++
		}
	}
	for index := range shared {
		shared[index] = halves[2*index/len(shared)]
	}
}
