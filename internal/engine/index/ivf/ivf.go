// Package ivf is an inverted file of the vectors of one segment: k-means divides them into lists, and a search reads the lists
// whose centroids are nearest to its target. It only proposes ranks. Scores come from the entities' own vectors.
//
// An entry keeps its residual, the difference to its centroid, in 2 bits a dimension. With its rank and a scale, one of 128
// dimensions takes 40 bytes. Centroids belong to one segment, so nothing is trained across nodes, and none outlives the vectors
// that it was trained on.
package ivf

import (
	"iter"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const (
	meanListLength = 256
	// A search compares its target with every centroid, so there are at most listsPerRoot times the square root of the entries.
	listsPerRoot   = 4
	samplesPerList = 32

	// A code is a component of a residual, in steps of the residual's root mean square, plus simd.CodeCenter and rounded.
	// That step has the least error for normally distributed components: codeError steps, as a standard deviation.
	codeError = 0.37
)

// Index is immutable.
type Index struct {
	Lists        []List
	sublists     []sublist // By list, and then by partition.
	frequentKeys []uint64  // By partition.
	centroids    Matrix
	// spreads holds the root mean square of the residuals in each dimension. Dividing by it lets one step suit all dimensions.
	spreads    []float32
	blockBytes int
	blocks     offheap.Buffer[byte] // Their labels are ranks.
}

// List is the entries of one centroid.
type List struct {
	Length     int32
	MiddleRank uint32 // Of its longest sublist.
	// meanCosine is that of the entries with the centroid, which times meanCosine is the origin of their residuals.
	meanCosine float32
	meanStep   float32
}

// Entry is an entry of a segment that has a vector.
type Entry struct {
	Rank   uint32
	Vector vector.Vector // Valid until the next entry.
	Key    uint64        // Decides its partition.
}

// Source iterates over the entries among every stride-th rank.
type Source func(stride int) iter.Seq[Entry]

// unassigned stands for the sublist of a rank without a vector.
const unassigned = -1

// Build returns the index of about vectorCount vectors among rankCount ranks. It reads source three times, and leaves out
// a rank that is absent in one of those passes.
func Build(source Source, rankCount, vectorCount int) *Index {
	listCount := max(min(vectorCount/meanListLength, int(listsPerRoot*math.Sqrt(float64(vectorCount)))), 1)
	sample, keyCounts := readSample(source, max(vectorCount/(samplesPerList*listCount), 1))
	if len(sample) == 0 {
		return &Index{}
	}
	centroids := trainCentroids(sample, min(listCount, len(sample)))
	x := &Index{Lists: make([]List, len(centroids)), centroids: newMatrixOf(centroids), blockBytes: simd.MeasureCodeBlock(len(sample[0].Components()))}
	x.frequentKeys = findFrequentKeys(keyCounts, len(sample))
	x.sublists = make([]sublist, len(x.Lists)*x.countPartitions())
	sublistIndexes := offheap.NewBuffer[int32](rankCount)
	defer sublistIndexes.Free()
	x.assignLists(source, centroids, sublistIndexes.Items)
	x.measureSpreads(sample, centroids)
	x.encodeEntries(source, centroids, sublistIndexes.Items)
	return x
}

func readSample(source Source, stride int) (sample []vector.Vector, keyCounts map[uint64]int) {
	const chunkBytes = 256 << 10
	var memory []byte
	keyCounts = map[uint64]int{}
	for entry := range source(stride) {
		next := entry.Vector
		keyCounts[entry.Key]++
		if len(next) > cap(memory)-len(memory) {
			memory = make([]byte, 0, chunkBytes)
		}
		memory = append(memory, next...)
		sample = append(sample, memory[len(memory)-len(next):])
	}
	if len(sample) == 0 && stride > 1 { // The ranks with vectors follow a pattern.
		return readSample(source, 1)
	}
	return sample, keyCounts
}

// assignLists sets sublistIndexes, and allocates the blocks of empty sublists.
func (x *Index) assignLists(source Source, centroids []vector.Vector, sublistIndexes []int32) {
	for rank := range sublistIndexes {
		sublistIndexes[rank] = unassigned
	}
	assigner := newAssigner(centroids)
	for entry := range source(1) {
		index, cosine := assigner.findNearest(entry.Vector)
		list, sublistIndex := &x.Lists[index], int(index)*x.countPartitions()+x.findPartition(entry.Key)
		sublistIndexes[entry.Rank], list.Length = int32(sublistIndex), list.Length+1
		x.sublists[sublistIndex].end++
		list.meanCosine += (cosine - list.meanCosine) / float32(list.Length)
	}
	position := int32(0)
	for index, counted := range x.sublists {
		x.sublists[index], position = sublist{position, position}, position+counted.end
	}
	x.blocks = offheap.NewHugeBuffer[byte](simd.CountBlocks(int(position)) * x.blockBytes)
}

func (x *Index) measureSpreads(sample, centroids []vector.Vector) {
	const maxSampleCount, minSpread = 2048, 1e-4
	x.spreads = make([]float32, len(sample[0].Components()))
	assigner, stride := newAssigner(centroids), len(sample)/maxSampleCount+1
	for position := 0; position < len(sample); position += stride {
		next := sample[position]
		index, _ := assigner.findNearest(next)
		origin, originScale := centroids[index].Components(), centroids[index].Scale()*x.Lists[index].meanCosine
		for dimension, component := range next.Components() {
			residual := float32(int8(component))*next.Scale() - float32(int8(origin[dimension]))*originScale
			x.spreads[dimension] += residual * residual
		}
	}
	for dimension, sum := range x.spreads {
		x.spreads[dimension] = float32(math.Sqrt(float64(sum)*float64(stride)/float64(len(sample)))) + minSpread
	}
}

func (x *Index) encodeEntries(source Source, centroids []vector.Vector, sublistIndexes []int32) {
	e := newEncoder(x.spreads)
	for index := range x.Lists {
		x.Lists[index].Length = 0
	}
	for entry := range source(1) {
		index := int(sublistIndexes[entry.Rank])
		if index == unassigned {
			continue
		}
		list, position := &x.Lists[index/x.countPartitions()], int(x.sublists[index].end)
		step := e.encodeResidual(entry.Vector, centroids[index/x.countPartitions()], list.meanCosine)
		simd.StoreCodes(x.blocks.Items[position/simd.BlockLength*x.blockBytes:], position%simd.BlockLength, e.codes, step, entry.Rank)
		x.sublists[index].end++
		list.Length++
		list.meanStep += (step - list.meanStep) / float32(list.Length)
	}
	for index := range x.Lists {
		if list := &x.Lists[index]; list.Length > 0 {
			longest := slices.MaxFunc(x.getSublists(index), func(a, b sublist) int { return int(a.end-a.start) - int(b.end-b.start) })
			list.MiddleRank = x.loadRank(int(longest.start + (longest.end-longest.start)/2))
		}
	}
}

// loadRank returns that of the entry at position among the lanes of all blocks.
func (x *Index) loadRank(position int) uint32 {
	return simd.LoadLabel(x.blocks.Items, (position/simd.BlockLength+1)*x.blockBytes, position%simd.BlockLength)
}

// encoder holds the memory of encodeResidual. Its lists are padded with zeros to whole rows of codes.
type encoder struct {
	inverseSpreads, residuals []float32
	components, origin        []byte
	codes                     []uint8
}

func newEncoder(spreads []float32) *encoder {
	length := len(spreads) + -len(spreads)&(simd.CodeRowDimensions-1)
	e := &encoder{make([]float32, length), make([]float32, length), make([]byte, length), make([]byte, length), make([]uint8, length)}
	for dimension, spread := range spreads {
		e.inverseSpreads[dimension] = 1 / spread
	}
	return e
}

// encodeResidual sets codes, and returns the step with which they estimate the product of the residual and any target without bias.
func (e *encoder) encodeResidual(encoded, centroid vector.Vector, meanCosine float32) (step float32) {
	dimensions := copy(e.components, encoded.Components())
	copy(e.origin, centroid.Components())
	squaredLength := simd.ComputeResiduals(e.residuals, e.components, e.origin, e.inverseSpreads, encoded.Scale(), centroid.Scale()*meanCosine)
	if squaredLength < 1e-12 {
		return 0
	}
	return squaredLength / simd.RoundToCodes(e.codes, e.residuals, float32(math.Sqrt(float64(dimensions)/float64(squaredLength))))
}

// SizeBytes returns the memory of the index.
func (x *Index) SizeBytes() int {
	return len(x.blocks.Items) + len(x.Lists)*(20+len(x.spreads)) + 8*len(x.sublists)
}

// Free releases the memory. There must be no reader.
func (x *Index) Free() { x.blocks.Free() }
