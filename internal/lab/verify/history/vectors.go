package history

// A run also has a collection of entities with vectors, each of which is both an item and a viewer. An entity's ops
// replace or clear its vector, each after the token of the previous one, until one fails.
const (
	KindCreateVectors Kind = "create_vectors"
	KindWriteVector   Kind = "write_vector"
	KindQuerySimilar  Kind = "query_similar"
)

// FieldEmbedding is a vector field whose numbers are -1, 0 or 1, which quantization keeps. An entity's base score is log2(1 + FieldSerial).
const (
	FieldEmbedding      = "embedding"
	EmbeddingDimensions = 4
)
