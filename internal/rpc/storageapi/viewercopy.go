package storageapi

// The calls to the viewer copy, which a shard's log replica keeps beside its own shards. A node of 0.3.0 knows neither.
const (
	// MethodCopyLookup takes a QueryRequest with a viewer, and returns a QueryReply with its lists and no hits.
	// The coverage has the viewer's shard if the copy is current, and is empty otherwise.
	MethodCopyLookup = 28
	// MethodCopyFence is MethodFence for the viewer copy. Its Origin may be in any region.
	MethodCopyFence = 29
)

// ViewerCopyState says what the origin of an immediate write knows about the viewer copy of its own region.
type ViewerCopyState uint8

// The states.
const (
	ViewerCopyUnaffected  ViewerCopyState = iota // No op is on a collection that has a copy.
	ViewerCopyConfirmed                          // The copy has the ops.
	ViewerCopyUnconfirmed                        // The copy may lack them.
)
