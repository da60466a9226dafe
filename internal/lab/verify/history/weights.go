package history

// A run also has a collection of fixed items, and of viewers with weights. One client sends a viewer's ops, each after the
// token of the previous one, and stops at the first failure. Any client may send an acknowledged one again.
const (
	KindCreateWeights Kind = "create_weights"
	KindWriteWeights  Kind = "write_weights"
	KindGetWeights    Kind = "get_weights"
	KindQueryWeights  Kind = "query_weights"
)

const (
	// FieldInterests is a weights field. Each op uses its own key and KeyShared.
	FieldInterests = "interests"
	KeyShared      = "shared"
	// InterestsHalfLife is so long that the audit can ignore decay.
	InterestsHalfLife = "2000000h"
	// FieldTopics holds keys of FieldInterests. An item's base score is log2(1 + FieldSerial).
	FieldTopics = "topics"
)
