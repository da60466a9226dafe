package ivf

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const (
	iterationCount = 5
	// Beyond maxUngroupedCount centroids, a vector is compared only with those of its probedGroupCount nearest groups.
	maxUngroupedCount = 256
	probedGroupCount  = 5
)

// Matrix holds vectors for comparing one target with all of them.
type Matrix struct {
	simd.DotBlocks
	Scales []float32 // Of each vector. That of an unknown one is 0.
}

// NewMatrix returns an empty matrix with room for capacity vectors.
func NewMatrix(dimensions, capacity int) Matrix {
	return Matrix{simd.NewDotBlocks(dimensions, capacity), make([]float32, 0, capacity)}
}

// Append adds a vector, or an unknown one for nil.
func (m *Matrix) Append(added vector.Vector) {
	if added == nil {
		m.DotBlocks.Append(nil)
		m.Scales = append(m.Scales, 0)
		return
	}
	m.DotBlocks.Append(added.Components())
	m.Scales = append(m.Scales, added.Scale())
}

// AppendFrom adds the vector of source at index.
func (m *Matrix) AppendFrom(source *Matrix, index int) {
	m.DotBlocks.AppendFrom(&source.DotBlocks, index)
	m.Scales = append(m.Scales, source.Scales[index])
}

// ExtendDots appends the products of target and whole blocks of vectors to dots, until it has at least count.
func (m *Matrix) ExtendDots(dots []int32, target *simd.DotQuery, count int) []int32 {
	start, end := len(dots), simd.CountBlocks(count)*simd.BlockLength
	if start >= end {
		return dots
	}
	dots = slices.Grow(dots, end-start)[:end]
	m.ComputeDots(dots[start:], target, start/simd.BlockLength)
	return dots
}

func newMatrixOf(vectors []vector.Vector) Matrix {
	matrix := NewMatrix(len(vectors[0].Components()), len(vectors))
	for _, next := range vectors {
		matrix.Append(next)
	}
	return matrix
}

// assigner finds about the nearest centroid of a vector. It is not safe for concurrent use.
type assigner struct {
	groups           []centroidGroup // None is empty.
	groupCenters     Matrix          // Of groups. It may be empty if there is one.
	target           simd.DotQuery
	dots, centerDots []int32
	yielder          concurrency.Yielder
}

type centroidGroup struct {
	Matrix
	indexes []int32 // Among all centroids.
}

func newAssigner(centroids []vector.Vector) *assigner {
	a, dimensions := &assigner{groups: make([]centroidGroup, 1)}, len(centroids[0].Components())
	var centers []vector.Vector
	findGroup := func(vector.Vector) (int32, float32) { return 0, 0 }
	if len(centroids) > maxUngroupedCount {
		centers = trainCentroids(centroids, min(int(2*math.Sqrt(float64(len(centroids)))), maxUngroupedCount))
		a.groups, findGroup = make([]centroidGroup, len(centers)), newAssigner(centers).findNearest
	}
	for index, centroid := range centroids {
		position, _ := findGroup(centroid)
		group := &a.groups[position]
		if group.indexes == nil {
			group.Matrix = NewMatrix(dimensions, 0)
		}
		group.Append(centroid)
		group.indexes = append(group.indexes, int32(index))
	}
	a.groupCenters = NewMatrix(dimensions, len(centers))
	for index, center := range centers {
		if a.groups[index].indexes != nil {
			a.groupCenters.Append(center)
		}
	}
	a.groups = slices.DeleteFunc(a.groups, func(group centroidGroup) bool { return group.indexes == nil })
	return a
}

// findNearest returns the index of a centroid, and its cosine with target.
func (a *assigner) findNearest(target vector.Vector) (index int32, cosine float32) {
	a.target.Reset(target.Components())
	a.centerDots = a.groupCenters.ExtendDots(a.centerDots[:0], &a.target, a.groupCenters.Len())
	bestProduct := float32(-math.MaxFloat32)
	for range min(probedGroupCount, len(a.groups)) {
		group := a.takeNearestGroup()
		a.dots = group.ExtendDots(a.dots[:0], &a.target, group.Len())
		if position, product := simd.FindLargestProduct(a.dots, group.Scales); product > bestProduct {
			index, bestProduct = group.indexes[position], product
		}
		a.yielder.Advance(group.Len() / 4)
	}
	return index, bestProduct * target.Scale()
}

// takeNearestGroup returns the nearest of the groups that it has not returned for the target yet.
func (a *assigner) takeNearestGroup() *centroidGroup {
	if len(a.groups) == 1 {
		return &a.groups[0]
	}
	index, _ := simd.FindLargestProduct(a.centerDots, a.groupCenters.Scales)
	a.centerDots[index] = math.MinInt32
	return &a.groups[index]
}

// trainCentroids runs spherical k-means. It starts from count evenly spaced elements of sample, which has at least that many.
func trainCentroids(sample []vector.Vector, count int) []vector.Vector {
	centroids, dimensions := make([]vector.Vector, count), len(sample[0].Components())
	for index := range centroids {
		centroids[index] = sample[index*len(sample)/count]
	}
	sums := make([]float32, count*dimensions)
	for range iterationCount {
		clear(sums)
		assigner := newAssigner(centroids)
		for _, next := range sample {
			index, _ := assigner.findNearest(next)
			sum, scale := sums[int(index)*dimensions:][:dimensions], next.Scale()
			for dimension, component := range next.Components() {
				sum[dimension] += float32(int8(component)) * scale
			}
		}
		for index := range centroids {
			if mean, err := vector.AppendQuantized(nil, sums[index*dimensions:][:dimensions]); err == nil { // Otherwise it has no members.
				centroids[index] = mean
			}
		}
	}
	return centroids
}
