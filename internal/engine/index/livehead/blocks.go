package livehead

import (
	"math"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

const lineWords = 8 // Of a cache line.

// blockIndex is the offset of a block, in cache lines. No block has the index 0.
type blockIndex uint32

// block holds the values of one entity: a header, the words of its row, and its template, which is empty if the
// entity is large. That of a standard item has typicalBlockLines.
type block []uint64

const typicalBlockLines = 2

// The words of a block's header.
const (
	scoreWord = iota // The base score.
	boundWord
	recordWord // The entity.Reference of the row.
	templateLengthWord
	headerWords
)

func countBlockLines(wordCount, templateBytes int) int {
	return (headerWords + wordCount + (templateBytes+7)/8 + lineWords - 1) / lineWords
}

func (b block) score() float64 { return math.Float64frombits(b[scoreWord]) }

func (b block) bound() bound { return bound(math.Float64frombits(b[boundWord])) }

func (b block) setBound(next bound) { b[boundWord] = math.Float64bits(float64(next)) }

func (b block) words(wordCount int) []uint64 { return b[headerWords:][:wordCount] }

func (b block) template(wordCount int) entity.Template {
	length := int(b[templateLengthWord])
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(b[headerWords+wordCount:][:(length+7)/8]))), length)
}

func (b block) setRow(score float64, row *entity.Row) {
	b[scoreWord], b[recordWord] = math.Float64bits(score), uint64(row.Record)
	copy(b[headerWords:], row.Words)
}

// blockArena allocates the blocks of one head.
type blockArena struct {
	memory      []uint64
	wordCount   int                  // Of a row.
	freeByLines map[int][]blockIndex // By countBlockLines.
}

func newBlockArena(wordCount, blockCount int) blockArena {
	return blockArena{make([]uint64, lineWords, (1+blockCount*typicalBlockLines)*lineWords), wordCount, map[int][]blockIndex{}}
}

func (a *blockArena) prefetchBlock(index blockIndex) {
	prefetch.Range(&a.getBlock(index)[0], typicalBlockLines*8*lineWords)
}

// getBlock returns a block that other memory may follow.
func (a *blockArena) getBlock(index blockIndex) block { return a.memory[int(index)*lineWords:] }

// allocateBlock returns a block that holds template. It fails once a blockIndex would not fit in a bound.
func (a *blockArena) allocateBlock(template entity.Template) (index blockIndex, isAllocated bool) {
	lineCount := countBlockLines(a.wordCount, len(template))
	if free := a.freeByLines[lineCount]; len(free) > 0 {
		index, a.freeByLines[lineCount] = free[len(free)-1], free[:len(free)-1]
	} else if index = blockIndex(len(a.memory) / lineWords); index <= blockIndexMask {
		a.memory = append(a.memory, make([]uint64, lineCount*lineWords)...)
	} else {
		return 0, false
	}
	allocated := a.getBlock(index)
	allocated[templateLengthWord] = uint64(len(template))
	copy(allocated.template(a.wordCount), template)
	return index, true
}

func (a *blockArena) freeBlock(index blockIndex) {
	lineCount := countBlockLines(a.wordCount, int(a.getBlock(index)[templateLengthWord]))
	a.freeByLines[lineCount] = append(a.freeByLines[lineCount], index)
}
