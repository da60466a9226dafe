package livehead

import (
	"math"
	"math/bits"
	"slices"
	"sort"
	"unsafe"
)

// bound is an upper bound of an entity's base score. The lowest blockIndexBits of its mantissa are the index of
// the entity's block, so a posting has 16 bytes, and no two entities of a head have the same bound.
type bound float64

const (
	blockIndexBits = 20
	blockIndexMask = 1<<blockIndexBits - 1
)

// newBound rounds a finite score up, by at most 2^-31 of its magnitude.
func newBound(score float64, block blockIndex) bound {
	const smallestMagnitude = 0x1p-900 // Keeps bounds off zero, and off the slow subnormal numbers.
	if math.Abs(score) <= smallestMagnitude {
		score = smallestMagnitude
	}
	high := math.Float64bits(score) &^ blockIndexMask
	if score > 0 {
		high += blockIndexMask + 1
	} else {
		high -= blockIndexMask + 1
	}
	return bound(math.Float64frombits(high | uint64(block)))
}

func (b bound) block() blockIndex { return blockIndex(math.Float64bits(float64(b)) & blockIndexMask) }

// posting holds all that a search needs to order an entity and to exclude it.
type posting struct {
	bound bound
	idKey uint64
}

// postingList is in descending order of bounds. Its last element is endPosting, so a reader needs no length.
type postingList []posting

var (
	endPosting = posting{bound: bound(math.Inf(-1))}
	emptyList  = postingList{endPosting}
)

// findPosition returns the index of the first posting whose bound does not exceed target.
func (l postingList) findPosition(target bound) int {
	return sort.Search(len(l), func(index int) bool { return l[index].bound <= target })
}

// movePosting gives the posting with the bound previous the bound next.
func (l postingList) movePosting(previous, next bound) {
	from := l.findPosition(previous)
	moved, to := posting{next, l[from].idKey}, from
	for ; to > 0 && l[to-1].bound < next; to-- {
		l[to] = l[to-1]
	}
	for ; l[to+1].bound > next; to++ {
		l[to] = l[to+1]
	}
	l[to] = moved
}

// dictionary is a linear-probing hash table of posting lists that is at most half full. A list stays when it becomes empty.
type dictionary struct {
	entries      []term
	shift        uint // Of a key, to its home position.
	termCount    int
	postingBytes int // The capacity of all lists.
}

type term struct {
	key      uint64 // A result of entity.TermKey, or 0 in a vacant entry.
	postings postingList
}

const (
	minDictionaryLength = 64
	postingBytes        = int(unsafe.Sizeof(posting{}))
)

// newDictionary returns a dictionary with room for over termCount terms.
func newDictionary(termCount int) dictionary {
	length := max(minDictionaryLength, 2<<bits.Len(uint(termCount)))
	return dictionary{entries: make([]term, length), shift: uint(bits.LeadingZeros64(uint64(length - 1)))}
}

func (d *dictionary) getHome(key uint64) *term { return &d.entries[key>>(d.shift%64)] }

// findEntry returns the entry of key, or the vacant one that key would take.
func (d *dictionary) findEntry(key uint64) *term {
	for position := key >> (d.shift % 64); ; position = (position + 1) & uint64(len(d.entries)-1) {
		if entry := &d.entries[position]; entry.key == key || entry.key == 0 {
			return entry
		}
	}
}

func (d *dictionary) addPosting(key uint64, added posting) {
	if 2*d.termCount >= len(d.entries) {
		d.doubleLength()
	}
	entry := d.findEntry(key)
	d.postingBytes -= cap(entry.postings) * postingBytes
	if entry.key == 0 {
		*entry = term{key, postingList{added, endPosting}}
		d.termCount++
	} else {
		entry.postings = slices.Insert(entry.postings, entry.postings.findPosition(added.bound), added)
	}
	d.postingBytes += cap(entry.postings) * postingBytes
}

func (d *dictionary) removePosting(key uint64, removed bound) {
	entry := d.findEntry(key)
	position := entry.postings.findPosition(removed)
	entry.postings = slices.Delete(entry.postings, position, position+1)
}

func (d *dictionary) doubleLength() {
	doubled := newDictionary(d.termCount)
	for _, entry := range d.entries {
		if entry.key != 0 {
			*doubled.findEntry(entry.key) = entry
		}
	}
	d.entries, d.shift = doubled.entries, doubled.shift
}

func (d *dictionary) sizeBytes() int {
	return len(d.entries)*int(unsafe.Sizeof(term{})) + d.postingBytes
}
