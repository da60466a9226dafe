package simd

import "slices"

// dotStepBytes is the number of components that one AVX2 instruction multiplies.
const dotStepBytes = 32

// ComputeDot returns the dot product of two lists of int8 of equal length, none of which is -128.
func ComputeDot(left, right []byte) (dot int32) {
	right, start := right[:len(left)], 0
	if hasAVX2 && len(left) >= dotStepBytes {
		start = len(left) &^ (dotStepBytes - 1)
		dot = computeDotAVX2(&left[0], &right[0], start)
	}
	for index := start; index < len(left); index++ {
		dot += int32(int8(left[index])) * int32(int8(right[index]))
	}
	return dot
}

// BlockLength is the number of vectors that the kernels below multiply at once, one in each 32-bit lane.
const BlockLength = 16

const (
	laneBytes = 4
	rowBytes  = BlockLength * laneBytes
)

// DotBlocks holds vectors of int8 in blocks. A block has a row of 64 bytes for every 4 dimensions, so a dot product needs no sum across lanes.
type DotBlocks struct {
	rowCount, length int
	data             []byte
}

// NewDotBlocks returns an empty list with room for capacity vectors.
func NewDotBlocks(dimensions, capacity int) DotBlocks {
	rowCount := (dimensions + laneBytes - 1) / laneBytes
	return DotBlocks{rowCount: rowCount, data: make([]byte, 0, CountBlocks(capacity)*rowCount*rowBytes)}
}

// CountBlocks returns the number of blocks that vectorCount vectors take.
func CountBlocks(vectorCount int) int { return (vectorCount + BlockLength - 1) / BlockLength }

// Len returns the number of vectors.
func (b *DotBlocks) Len() int { return b.length }

// getLanes returns the memory from the first lane of the vector at index on.
func (b *DotBlocks) getLanes(index int) []byte {
	return b.data[index/BlockLength*b.rowCount*rowBytes+index%BlockLength*laneBytes:]
}

func (b *DotBlocks) appendZeros() (lanes []byte) {
	if b.length%BlockLength == 0 {
		b.data = append(b.data, make([]byte, b.rowCount*rowBytes)...)
	}
	b.length++
	return b.getLanes(b.length - 1)
}

// Append adds a vector. Components that it lacks are 0.
func (b *DotBlocks) Append(components []byte) {
	lanes, offset := b.appendZeros(), 0
	for ; len(components) >= laneBytes; components, offset = components[laneBytes:], offset+rowBytes {
		*(*[laneBytes]byte)(lanes[offset:]) = [laneBytes]byte(components)
	}
	if len(components) > 0 {
		copy(lanes[offset:], components)
	}
}

// AppendFrom adds the vector of source at index.
func (b *DotBlocks) AppendFrom(source *DotBlocks, index int) {
	lanes, sourceLanes := b.appendZeros(), source.getLanes(index)
	for offset := 0; offset < b.rowCount*rowBytes; offset += rowBytes {
		*(*[laneBytes]byte)(lanes[offset:]) = [laneBytes]byte(sourceLanes[offset:])
	}
}

// DotQuery is a vector of int8 that is prepared for the kernels. It reuses its memory.
type DotQuery struct {
	components []byte // Padded with zeros to a multiple of CodeRowDimensions.
	magnitudes []byte // Of components. The VNNI kernels need none.
	ones       []byte
	sum        int32
}

// Reset replaces the vector. No component is -128.
func (q *DotQuery) Reset(components []byte) {
	q.components = append(append(q.components[:0], components...), make([]byte, -len(components)&(CodeRowDimensions-1))...)
	for len(q.ones) < len(q.components) {
		q.ones = append(q.ones, 1)
	}
	if q.sum = ComputeDot(q.components, q.ones); hasVNNI {
		return
	}
	magnitudes := slices.Grow(q.magnitudes[:0], len(q.components))[:len(q.components)]
	for index, component := range q.components {
		value := int32(int8(component))
		magnitudes[index] = byte((value ^ (value >> 31)) - (value >> 31)) // Unlike max, that takes no branch.
	}
	q.magnitudes = magnitudes
}

// ComputeDots stores the product of query and each vector from the block firstBlock on. The length of dots is a positive multiple of BlockLength.
func (b *DotBlocks) ComputeDots(dots []int32, query *DotQuery, firstBlock int) {
	blockCount := len(dots) / BlockLength
	blocks := b.data[firstBlock*b.rowCount*rowBytes : (firstBlock+blockCount)*b.rowCount*rowBytes : len(b.data)]
	components := query.components[:b.rowCount*laneBytes]
	switch {
	case hasVNNI:
		computeDotsVNNI(&dots[0], &blocks[0], blockCount, b.rowCount, &components[0], -128*query.sum)
	case hasAVX2:
		computeDotsAVX2(&dots[0], &blocks[0], blockCount, b.rowCount, &components[0], &query.magnitudes[0])
	default:
		clear(dots)
		for row := range blockCount * b.rowCount {
			addRowProducts((*[BlockLength]int32)(dots[row/b.rowCount*BlockLength:]), (*[rowBytes]byte)(blocks[row*rowBytes:]), components[row%b.rowCount*laneBytes:])
		}
	}
}

func addRowProducts(dots *[BlockLength]int32, row *[rowBytes]byte, factors []byte) {
	first, second, third, fourth := int32(int8(factors[0])), int32(int8(factors[1])), int32(int8(factors[2])), int32(int8(factors[3]))
	for lane := range dots {
		components := row[lane*laneBytes:][:laneBytes]
		dots[lane] += first*int32(int8(components[0])) + second*int32(int8(components[1])) + third*int32(int8(components[2])) + fourth*int32(int8(components[3]))
	}
}
