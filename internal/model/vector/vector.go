// Package vector defines the stored form of an embedding, and the cosine of two.
//
// A vector is normalized and quantized once, by the router that receives it. From then on only integers are multiplied
// and added, so every node, top tier and kernel computes the same bits, in any order.
package vector

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"
)

const (
	// MaxComponent is the largest magnitude of a component. Leaving out -128 lets a kernel negate any component.
	MaxComponent = 127

	scaleBytes = 4
)

// Errors of AppendQuantized.
var (
	ErrZero      = errors.New("every number is 0, so the vector has no direction")
	ErrNotFinite = errors.New("a number is NaN or infinite, or outside the range of float32")
)

// Vector is a little-endian float32 scale, followed by one int8 for each dimension. The components times the scale have length 1.
type Vector []byte

// SizeBytes returns the length of a Vector with the given number of dimensions.
func SizeBytes(dimensions int) int { return scaleBytes + dimensions }

// AppendQuantized appends the Vector with the direction of numbers. Quantizing the numbers of a Vector gives that Vector again.
func AppendQuantized(buffer []byte, numbers []float32) ([]byte, error) {
	largest := 0.0
	for _, number := range numbers {
		largest = max(largest, math.Abs(float64(number)))
	}
	switch {
	case math.IsNaN(largest) || math.IsInf(largest, 0):
		return buffer, ErrNotFinite
	case largest == 0:
		return buffer, ErrZero
	}
	start := len(buffer)
	buffer = append(buffer, make([]byte, SizeBytes(len(numbers)))...)
	components := Vector(buffer[start:]).Components()
	for index, number := range numbers {
		components[index] = byte(int8(math.Round(float64(number) * MaxComponent / largest)))
	}
	binary.LittleEndian.PutUint32(buffer[start:], math.Float32bits(computeScale(components)))
	return buffer, nil
}

func computeScale(components []byte) float32 {
	squaredLength := 0
	for _, component := range components {
		squaredLength += int(int8(component)) * int(int8(component))
	}
	return float32(1 / math.Sqrt(float64(squaredLength)))
}

// IsValid reports whether v is a result of AppendQuantized for that many dimensions.
func (v Vector) IsValid(dimensions int) bool {
	if dimensions <= 0 || len(v) != SizeBytes(dimensions) || slices.Contains(v.Components(), 0x80) {
		return false
	}
	scale := computeScale(v.Components())
	return v.Scale() == scale && scale <= 1.0/(MaxComponent-1)
}

// Scale returns the factor of the components.
func (v Vector) Scale() float32 { return math.Float32frombits(binary.LittleEndian.Uint32(v)) }

// Components returns one int8 for each dimension.
func (v Vector) Components() []byte { return v[scaleBytes:] }

// ToCosine returns the cosine of two vectors with the given scales whose components have the product dot.
func ToCosine(dot int32, leftScale, rightScale float32) float64 {
	switch cosine := float64(dot) * (float64(leftScale) * float64(rightScale)); {
	case cosine > 1: // The scales are rounded.
		return 1
	case cosine < -1:
		return -1
	default:
		return cosine
	}
}

// AppendJSON appends the vector as an array of float32 numbers.
func (v Vector) AppendJSON(buffer []byte) []byte {
	buffer = append(buffer, '[')
	for index, component := range v.Components() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = strconv.AppendFloat(buffer, float64(float32(int8(component))*v.Scale()), 'f', -1, 32)
	}
	return append(buffer, ']')
}
