package workload

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"sync"
)

// With EmbeddingField, every item has an embedding and every viewer a taste, and a personalised page adds their weighted cosine.
// An item's is the sum of three random directions: of its first topic, of one of that topic's subtopics, and its own.
// A viewer's is the sum of three such topics and subtopics from its interests, and a direction of its own. Cosines then have a standard deviation of about 0.15.
const (
	EmbeddingDimensions = 128
	SimilarityWeight    = 10

	subtopicCount      = 16
	tasteTopicCount    = 3
	directionTableSize = 1 << 14
)

// Embedding holds the numbers that the load generator writes.
type Embedding [EmbeddingDimensions]float32

// StoredEmbedding is an Embedding as docs/formats/operation.md says that it is stored.
type StoredEmbedding struct {
	components [EmbeddingDimensions]int8
	scale      float32
}

// getDirections returns normal vectors whose variance falls as a power of the dimension, as that of real embeddings does.
var getDirections = sync.OnceValue(func() *[directionTableSize]Embedding {
	directions, random := new([directionTableSize]Embedding), Random{}
	for dimension := range EmbeddingDimensions {
		deviation := math.Pow(float64(dimension+1), -0.35)
		for index := range directions {
			directions[index][dimension] = float32(deviation * math.Sqrt(-2*math.Log(1-random.Float64())) * math.Cos(2*math.Pi*random.Float64()))
		}
	}
	return directions
})

func (e *Embedding) addDirection(key uint64, factor float32) {
	for dimension, number := range &getDirections()[key%directionTableSize] {
		e[dimension] += float32(factor * number) // The conversion forbids a fused multiply-add, so all generators agree.
	}
}

// addOwnDirection mixes two directions of the table, so that few entities have the same.
func (e *Embedding) addOwnDirection(random *Random) {
	e.addDirection(random.Uint64(), math.Sqrt2/2)
	e.addDirection(random.Uint64(), math.Sqrt2/2)
}

func (e *Embedding) addTopic(random *Random, topic uint16, revision Revision) {
	key := mixBits(uint64(topic)<<8 | uint64(revision))
	e.addDirection(key, 1)
	e.addDirection(mixBits(key+1+uint64(random.Uint32N(subtopicCount))), 1)
}

// ItemEmbedding returns an item's embedding at its upload or, if revision is Edited, after its OpReplaceEmbedding, as if from another model.
func (w *Workload) ItemEmbedding(item uint32, revision Revision) (embedding Embedding) {
	random, topics := w.deriveRandom(purposeItemEmbedding, uint64(item)<<1|uint64(revision)), w.Topics(item, Original)
	embedding.addTopic(&random, topics.Values()[0], revision)
	embedding.addOwnDirection(&random)
	return embedding
}

// ViewerTaste returns a viewer's embedding.
func (w *Workload) ViewerTaste(viewer uint32) (embedding Embedding) {
	random, interests := w.deriveRandom(purposeViewerTaste, uint64(viewer)), w.Interests(viewer)
	for _, topic := range interests.Topics.Values()[:tasteTopicCount] {
		embedding.addTopic(&random, topic, Original)
	}
	embedding.addOwnDirection(&random)
	return embedding
}

// Quantize returns the stored form.
func (e Embedding) Quantize() (stored StoredEmbedding) {
	largest, squaredLength := uint32(0), 0
	for _, number := range &e {
		largest = max(largest, math.Float32bits(number)&math.MaxInt32) // The bits of magnitudes have their order.
	}
	for dimension, number := range &e {
		component := int(math.Round(float64(number) * 127 / float64(math.Float32frombits(largest))))
		stored.components[dimension], squaredLength = int8(component), squaredLength+component*component
	}
	stored.scale = float32(1 / math.Sqrt(float64(squaredLength)))
	return stored
}

// ComputeBonus returns what a viewer with this taste adds to the score of an item.
func (s *StoredEmbedding) ComputeBonus(item StoredEmbedding) float64 {
	dot := 0
	for dimension, component := range &s.components {
		dot += int(component) * int(item.components[dimension])
	}
	return SimilarityWeight * min(max(float64(dot)*float64(s.scale)*float64(item.scale), -1), 1)
}

// appendEmbedding appends `"name":"base64",`.
func appendEmbedding(buffer []byte, name string, embedding Embedding) []byte {
	var encoded [4 * EmbeddingDimensions]byte
	for dimension, number := range &embedding {
		binary.LittleEndian.PutUint32(encoded[4*dimension:], math.Float32bits(number))
	}
	return append(base64.StdEncoding.AppendEncode(appendStrings(buffer, `"`, name, `":"`), encoded[:]), `",`...)
}
