package request

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/google/uuid"
)

// Op is one validated op of a batch.
type Op struct {
	Payload     []byte // An encoded operation.Op.
	Fingerprint uint64 // Of the entity's id.
	// Commutes is set if the op only increments, so that neither its order nor a late copy matters.
	Commutes bool
	// HasIdentity is set if a replica that has the op does not log it again.
	HasIdentity bool
	// IsEarly is set if the op must wait for the time of its op_id, because a decayed increment would count too much before.
	IsEarly bool
}

// Batch is a validated body of POST /v1/write.
type Batch struct {
	After     hlc.Timestamp
	Ops       []Op
	ExpiresAt int64 // In Unix milliseconds, or 0.
	// IsEventual is set for api.VisibilityEventual.
	IsEventual  bool
	SetsCounter bool

	// sentAfter is the latest time known to precede the sending of the oldest ordered op with an op_id, or 0 if there is none.
	sentAfter hlc.Timestamp
	parsedAt  time.Time // By the cluster's clock.
}

// GetSentAfter returns the storageapi.WriteRequest.SentAfter of a batch that leaves the router holdTime after it was parsed.
// It is 0 unless an op may by then have been on its way for longer than a client has to wait, so that the client may have abandoned it.
func (b *Batch) GetSentAfter(holdTime time.Duration) hlc.Timestamp {
	if b.ExpiresAt != 0 || b.parsedAt.Add(holdTime).UnixMilli()-b.sentAfter.UnixMilli() <= storageapi.MaxWriteDelay.Milliseconds() {
		return 0
	}
	return b.sentAfter
}

// InvalidOp describes an op that failed validation.
type InvalidOp struct {
	Index int
	Err   *api.Error
}

// WriteRules holds what a batch is validated against.
type WriteRules struct {
	Catalog     *schema.Catalog
	Now         time.Time
	RetryWindow time.Duration
	Expires     []byte // The request's api.HeaderExpires.
}

// WriteParser parses batches and reuses its memory. The zero value is ready to use.
type WriteParser struct {
	reader
	rules    WriteRules
	batch    Batch
	op       operation.Op // The op that is being read.
	values   []byte       // Backs the register values of op.
	payloads []byte       // Backs every Op.Payload of batch.

	abridgedLists []elementList    // Those of op, if it is large.
	unscaled      []unscaledChange // Of op.
	hasWeights    bool             // op changes a weights field.
	weightEntries []weights.Entry[float64]
}

// Parse validates body. The batch is valid until the next call.
// If any op is invalid, Parse returns all such ops and the error of the first.
func (p *WriteParser) Parse(body []byte, rules WriteRules) (*Batch, []InvalidOp, *api.Error) {
	var ops, after, visibility jsontree.Value
	if !p.parseBody(body) {
		return nil, p.listMalformedOp(), p.err
	}
	if !p.bindObject(p.root, required("ops", &ops), optional("after", &after), optional("visibility", &visibility)) {
		return nil, nil, p.err
	}
	p.rules, p.payloads = rules, codec.Grow(p.payloads[:0], len(body))
	p.batch = Batch{After: p.readToken(after), IsEventual: p.readVisibility(visibility) == api.VisibilityEventual, Ops: p.batch.Ops[:0], parsedAt: rules.Now}
	if !p.hasElements(ops, api.MaxBatchOps) {
		return nil, nil, p.err
	}
	if p.batch.ExpiresAt, p.err = ParseExpiry(rules.Expires); p.err != nil {
		return nil, nil, p.err
	}
	var invalidOps []InvalidOp
	for index, op := range ops.Elements {
		p.root, p.opIndex, p.err = op, index, nil
		p.readOp(op)
		if p.err != nil {
			invalidOps = append(invalidOps, InvalidOp{Index: index, Err: p.err})
		}
		p.batch.SetsCounter = p.batch.SetsCounter || p.op.HasChange(operation.KindSetCounter)
	}
	if len(invalidOps) > 0 {
		return nil, invalidOps, invalidOps[0].Err
	}
	for index := 0; p.batch.SetsCounter && index < len(p.batch.Ops); index++ {
		p.batch.Ops[index].Commutes = false // A set cancels the increments that overtake it.
	}
	return &p.batch, nil, nil
}

// listMalformedOp returns the op at which parseBody failed, if any. The ops after it have not been read.
func (p *WriteParser) listMalformedOp() []InvalidOp {
	tokens := slices.Collect(p.malformedAt.Tokens())
	if len(tokens) < 2 || tokens[0] != "ops" || !p.document.HasFailedInArray(1) {
		return nil
	}
	index, err := strconv.Atoi(tokens[1])
	if err != nil {
		return nil
	}
	return []InvalidOp{{Index: index, Err: p.err}}
}

// ParseExpiry returns the Unix milliseconds of a value of api.HeaderExpires, or 0 if it is empty or invalid.
func ParseExpiry(header []byte) (int64, *api.Error) {
	if len(header) == 0 {
		return 0, nil
	}
	expiresAt, err := strconv.ParseInt(string(header), 10, 64)
	if err != nil || expiresAt <= 0 {
		return 0, api.Errorf(api.CodeInvalidValue, "the header %s is %.80q; expected a positive number of Unix milliseconds", api.HeaderExpires, header)
	}
	return expiresAt, nil
}

// AppendToken appends the token of a timestamp: 16 hexadecimal digits, so tokens sort by time.
func AppendToken(buffer []byte, timestamp hlc.Timestamp) []byte {
	return hex.AppendEncode(buffer, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(timestamp)))
}

func (p *WriteParser) readToken(value jsontree.Value) hlc.Timestamp {
	if !value.IsPresent() {
		return 0
	}
	token := p.readKeyword(value)
	timestamp, err := strconv.ParseUint(string(token), 16, 63)
	if len(token) > 0 && (len(token) != 16 || err != nil) {
		p.rejectf(api.CodeInvalidToken, value, "expected the token of an earlier write")
	}
	return hlc.Timestamp(timestamp)
}

func (p *WriteParser) readVisibility(value jsontree.Value) api.Visibility {
	if !value.IsPresent() {
		return api.VisibilityImmediate
	}
	switch string(p.readKeyword(value)) {
	case string(api.VisibilityEventual):
		return api.VisibilityEventual
	case string(api.VisibilityImmediate):
	default:
		p.rejectf(api.CodeInvalidValue, value, "expected %q or %q", api.VisibilityImmediate, api.VisibilityEventual)
	}
	return api.VisibilityImmediate
}

func (p *WriteParser) readOp(value jsontree.Value) {
	var collectionName, id, opID, initialDecayed, incrementDecayed, initialWeights, incrementWeights jsontree.Value
	var changes [operation.KindRemove + 1]jsontree.Value
	var flags [operation.LifecyclePurge + 1]jsontree.Value
	if !p.bindObject(value, required("collection", &collectionName), required("id", &id), optional("op_id", &opID),
		optional("increment", &changes[operation.KindIncrement]), optional("set", &changes[operation.KindSet]),
		optional("initial", &changes[operation.KindInitial]), optional("add", &changes[operation.KindAdd]),
		optional("remove", &changes[operation.KindRemove]), optional("delete", &flags[operation.LifecycleDelete]),
		optional("restore", &flags[operation.LifecycleRestore]), optional("purge", &flags[operation.LifecyclePurge]),
		optional("initial_decayed", &initialDecayed), optional("increment_decayed", &incrementDecayed),
		optional("increment_weights", &incrementWeights), optional("initial_weights", &initialWeights)) {
		return
	}
	var parsedOpID uuid.UUID
	if opID.IsPresent() { // Its expiry is final, so it takes precedence over the errors that a schema change resolves.
		parsedOpID = p.readOpID(opID)
	}
	collection := p.readCollection(collectionName, p.rules.Catalog)
	if p.err != nil {
		return
	}
	p.op = operation.Op{CatalogVersion: p.rules.Catalog.Version, Collection: collection.ID, ID: p.readID(id), Changes: p.op.Changes[:0]}
	p.values, p.abridgedLists, p.unscaled = codec.Grow(p.values[:0], len(value.Raw())), p.abridgedLists[:0], p.unscaled[:0]
	hasChanges := false
	p.hasWeights = false
	for kind, object := range changes {
		if p.hasMembers(object) {
			p.readChanges(operation.Kind(kind), object, collection)
			hasChanges = true
		}
	}
	if p.hasMembers(initialDecayed) {
		p.readTypedDecayedChanges(operation.KindInitial, initialDecayed, collection)
		hasChanges = true
	}
	if p.hasMembers(incrementDecayed) {
		p.readTypedDecayedChanges(operation.KindIncrement, incrementDecayed, collection)
		hasChanges = true
	}
	if p.hasMembers(initialWeights) {
		p.readWeightsChanges(weights.KindInitial, initialWeights, collection)
		hasChanges = true
	}
	if p.hasMembers(incrementWeights) {
		p.readWeightsChanges(weights.KindIncrement, incrementWeights, collection)
		hasChanges = true
	}
	p.readLifecycle(flags[:], hasChanges)
	p.op.Canonicalize()
	p.checkSetConflicts(collection)
	if len(p.abridgedLists) > 0 {
		p.encodeAbridgedLists(collection)
		p.encodeAbridgedWeights()
	}
	if opID.IsPresent() {
		binary.BigEndian.PutUint64(parsedOpID[8:], binary.BigEndian.Uint64(parsedOpID[8:])^collection.IdentitySalt)
		p.op.SetIdentity(parsedOpID)
	} else if p.op.HasIncrement() {
		p.failf(api.CodeOpIDRequired, value, `has %q, which requires a UUIDv7 to count once; add "op_id": %q`, getIncrementKey(incrementWeights), generateOpID(p.rules.Now))
	}
	if p.hasWeights {
		p.completeWeightsWrites()
	}
	p.scaleDecayedChanges(collection)
	if !p.op.Identity.IsZero() && !p.op.Commutes() {
		p.op.WindowMillis = 1
		sentAfter := max(p.batch.After, hlc.FromTime(time.UnixMilli(p.op.Identity.UnixMilli())))
		p.batch.sentAfter = min(cmp.Or(p.batch.sentAfter, sentAfter), sentAfter)
	}
	start := len(p.payloads)
	p.payloads = p.op.AppendTo(p.payloads)
	p.batch.Ops = append(p.batch.Ops, Op{
		Payload:     p.payloads[start:],
		Fingerprint: shard.Fingerprint(p.op.ID),
		Commutes:    p.op.Commutes(),
		HasIdentity: !p.op.Identity.IsZero(),
		IsEarly:     p.hasEarlyIncrement(collection) || p.hasEarlyWeights(collection),
	})
}

func getIncrementKey(incrementWeights jsontree.Value) string {
	if incrementWeights.IsPresent() {
		return "increment_weights"
	}
	return "increment"
}

// readLifecycle reads flags, which is indexed by operation.Lifecycle.
func (p *WriteParser) readLifecycle(flags []jsontree.Value, hasChanges bool) {
	for lifecycle, flag := range flags {
		if !p.readFlag(flag) {
			continue
		}
		if hasChanges || p.op.Lifecycle != operation.LifecycleNone {
			p.rejectf(api.CodeInvalidValue, flag, "delete, restore and purge each require an op with no other change")
		}
		p.op.Lifecycle = operation.Lifecycle(lifecycle)
	}
	if !hasChanges && p.op.Lifecycle == operation.LifecycleNone {
		p.rejectf(api.CodeMissingKey, p.root, "an op requires set, initial, increment, increment_weights, add or remove, or true for delete, restore or purge")
	}
}

func (p *WriteParser) readOpID(value jsontree.Value) uuid.UUID {
	now := p.rules.Now
	opID, err := uuid.ParseBytes(p.readKeyword(value))
	if err != nil || opID.Version() != 7 || opID.Variant() != uuid.RFC4122 {
		p.rejectf(api.CodeOpIDInvalid, value, "expected a UUIDv7 such as %q", generateOpID(now))
		return opID
	}
	created := time.UnixMilli(int64(binary.BigEndian.Uint64(opID[:]) >> 16)).UTC()
	switch ageMillis := now.UnixMilli() - created.UnixMilli(); {
	case ageMillis > p.rules.RetryWindow.Milliseconds():
		p.rejectf(api.CodeOpIDExpired, value, "its time %s is older than the retry window of %s", created.Format(time.RFC3339), p.rules.RetryWindow)
	case -ageMillis > api.MaxOpIDAhead.Milliseconds():
		p.rejectf(api.CodeOpIDInFuture, value, "its time %s is more than %s ahead", created.Format(time.RFC3339), api.MaxOpIDAhead)
	}
	return opID
}

// generateOpID returns a random UUIDv7 whose time is now, which may differ from the system clock.
func generateOpID(now time.Time) uuid.UUID {
	opID := uuid.New()
	binary.BigEndian.PutUint64(opID[:], uint64(now.UnixMilli())<<16|0x7000|uint64(opID[7]))
	return opID
}
