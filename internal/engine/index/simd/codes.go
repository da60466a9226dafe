package simd

import (
	"encoding/binary"
	"math"
)

// A block of codes holds BlockLength vectors with 2 bits a dimension. It has a row of 64 bytes for every CodeRowDimensions,
// and then a row with a float32 scale and one with a uint32 label for each vector. In a vector's lane, bits 2p and 2p+1 of byte j are the dimension 4p+j of the row.

const (
	// CodeRowDimensions is the number of codes in one lane.
	CodeRowDimensions = 16
	// MaxCode is the highest code, which is also the mask of one.
	MaxCode = 3
	// CodeCenter is the code that stands for 0.
	CodeCenter = MaxCode / 2.0
)

// MeasureCodeBlock returns the size of a block of codes.
func MeasureCodeBlock(dimensions int) (sizeBytes int) {
	return ((dimensions+CodeRowDimensions-1)/CodeRowDimensions + 2) * rowBytes
}

// StoreCodes sets one vector of a block. The length of codes is a multiple of CodeRowDimensions.
func StoreCodes(block []byte, lane int, codes []uint8, scale float32, label uint32) {
	order := binary.LittleEndian
	for block = block[lane*laneBytes:]; len(codes) > 0; block, codes = block[rowBytes:], codes[CodeRowDimensions:] {
		order.PutUint32(block, order.Uint32(codes)|order.Uint32(codes[4:])<<2|order.Uint32(codes[8:])<<4|order.Uint32(codes[12:])<<6)
	}
	order.PutUint32(block, math.Float32bits(scale))
	order.PutUint32(block[rowBytes:], label)
}

// LoadLabel returns the label of one vector of the block that ends at blockEnd.
func LoadLabel(blocks []byte, blockEnd, lane int) uint32 {
	return binary.LittleEndian.Uint32(blocks[blockEnd-rowBytes+lane*laneBytes:])
}

// Sum returns the sum of the components.
func (q *DotQuery) Sum() int32 { return q.sum }

// SelectCodes reads a block of codes for each element of masks, which is not empty. For each vector it stores the estimate
// scale * (the product of its codes and query + offset), and sets its bit in masks if that is at least minimum.
func (q *DotQuery) SelectCodes(estimates []float32, masks []uint16, blocks []byte, offset, minimum float32) {
	rowCount := len(q.components) / CodeRowDimensions
	blocks, estimates = blocks[:len(masks)*(rowCount+2)*rowBytes], estimates[:len(masks)*BlockLength]
	switch {
	case hasVNNI:
		selectCodesVNNI(&estimates[0], &masks[0], &blocks[0], len(masks), rowCount, &q.components[0], offset, minimum)
	case hasAVX2:
		selectCodesAVX2(&estimates[0], &masks[0], &blocks[0], len(masks), rowCount, &q.components[0], offset, minimum)
	default:
		clear(masks)
		for index := range estimates {
			estimates[index] = q.estimateLane(blocks[index/BlockLength*(rowCount+2)*rowBytes+index%BlockLength*laneBytes:], offset)
			if estimates[index] >= minimum {
				masks[index/BlockLength] |= 1 << (index % BlockLength)
			}
		}
	}
}

func (q *DotQuery) estimateLane(lanes []byte, offset float32) float32 {
	dot := int32(0)
	for components := q.components; len(components) > 0; lanes, components = lanes[rowBytes:], components[CodeRowDimensions:] {
		for index, codes := range lanes[:laneBytes] {
			dot += int32(codes&MaxCode)*int32(int8(components[index])) + int32(codes>>2&MaxCode)*int32(int8(components[4+index])) +
				int32(codes>>4&MaxCode)*int32(int8(components[8+index])) + int32(codes>>6)*int32(int8(components[12+index]))
		}
	}
	return (float32(dot) + offset) * math.Float32frombits(binary.LittleEndian.Uint32(lanes))
}
