package api

// WriteRequest is the body of POST /v1/write. The batch is not atomic; ops on one entity apply in order.
type WriteRequest struct {
	// After is the Token of an earlier response. It orders this batch after that write.
	After string `json:"after,omitzero"`
	// Visibility defaults to VisibilityImmediate. It is no part of an op's identity.
	Visibility Visibility `json:"visibility,omitzero"`
	Ops        []Op       `json:"ops"`
}

// Visibility says whether the acknowledgement of a write waits until queries see it. Both classes are equally durable.
type Visibility string

// The classes of write.
const (
	// VisibilityImmediate acknowledges a write once it is in two logs and the region's next query sees it.
	VisibilityImmediate Visibility = "immediate"
	// VisibilityEventual acknowledges a write once it is in two logs. The router may first hold it for up to 100 ms,
	// to combine it with others. Queries normally see it within 1 s.
	VisibilityEventual Visibility = "eventual"
)

// Op is an atomic change to one entity.
type Op struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// OpID is a UUIDv7. Copies of an op with the same OpID and content take effect once. Increment requires it.
	OpID string `json:"op_id,omitzero"`
	// Set assigns registers, the totals of counters and the maps of weights fields. A nil value clears one.
	Set map[string]any `json:"set,omitzero"`
	// Initial assigns the values that counters' increments are added to.
	Initial map[string]int64 `json:"initial,omitempty"`
	// InitialDecayed is Initial for decayed counters, whose values need not be integers.
	InitialDecayed map[string]DecayedValue `json:"initial_decayed,omitempty"`
	Increment      map[string]int64        `json:"increment,omitempty"`
	// IncrementDecayed is Increment for decayed counters, from a past time. {Value: -1, At: likedAt} withdraws what is left of a like.
	IncrementDecayed map[string]DecayedValue `json:"increment_decayed,omitempty"`
	// IncrementWeights adds to keys of weights fields.
	IncrementWeights map[string]map[string]float64 `json:"increment_weights,omitempty"`
	// InitialWeights is Initial for weights fields.
	InitialWeights map[string]Weights `json:"initial_weights,omitempty"`
	// Add and Remove change the elements of sets.
	Add    map[string][]string `json:"add,omitempty"`
	Remove map[string][]string `json:"remove,omitempty"`
	// Delete hides the entity until a later Restore. Purge erases it permanently.
	Delete  bool `json:"delete,omitzero"`
	Restore bool `json:"restore,omitzero"`
	Purge   bool `json:"purge,omitzero"`
	// RetryState belongs to the Go client, which sets it with OpID after a failed write. It is not sent.
	RetryState any `json:"-"`
}

// WriteResponse is the response to POST /v1/write. Error and Failures are set unless the status is 200.
type WriteResponse struct {
	Error        *Error `json:"error,omitzero"`
	Acknowledged int    `json:"acknowledged"`
	// Token covers the acknowledged ops. Of two tokens, the greater by bytes is the later.
	Token    string         `json:"token,omitzero"`
	Failures []WriteFailure `json:"failures,omitempty"`
	// Ignored counts the acknowledged ops that have no effect because their entity is purged.
	Ignored int `json:"ignored"`
	// Hidden lists those ops, and the acknowledged field changes of deleted entities, in ascending order of Index.
	Hidden []HiddenOp `json:"hidden,omitempty"`
}

// EntityState says why reads do not show an acknowledged op.
type EntityState string

// The states.
const (
	EntityPurged  EntityState = "purged"  // The op has no effect.
	EntityDeleted EntityState = "deleted" // The op is recorded, and shows after a Restore.
)

// HiddenOp describes an acknowledged op whose entity was purged or deleted at the replica that logged it.
type HiddenOp struct {
	Index  int         `json:"index"` // In WriteRequest.Ops.
	Entity EntityState `json:"entity"`
}

// CountIgnored returns the number of ops in hidden whose entity is purged.
func CountIgnored(hidden []HiddenOp) (count int) {
	for _, op := range hidden {
		if op.Entity == EntityPurged {
			count++
		}
	}
	return count
}

// Outcome says whether an op that was not acknowledged can still take effect.
type Outcome string

// The outcomes.
const (
	OutcomeRefused Outcome = "refused" // This attempt never takes effect.
	OutcomeUnknown Outcome = "unknown" // This attempt may take effect, so the op must be sent again.
)

// WriteFailure describes an op that was not acknowledged.
type WriteFailure struct {
	Index     int     `json:"index"` // In WriteRequest.Ops.
	Outcome   Outcome `json:"outcome"`
	Code      Code    `json:"code"`
	Message   string  `json:"message,omitzero"`
	Retryable bool    `json:"retryable"`
}
