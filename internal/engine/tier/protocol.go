package tier

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const protocolVersion = 1

const (
	maxHoldTime = 400 * time.Millisecond
	// A lease lasts leaseMargin longer than the hold time of its poll, and a Publisher honours it for clockMargin more.
	leaseMargin = 400 * time.Millisecond
	clockMargin = 10 * time.Millisecond
	maxRules    = 512
	maxRuleSize = math.MaxInt32
	// replacementMode encodes poll.replacesSource in the byte of holdsWrites. A node of 0.3.0 refuses it.
	replacementMode = 2
)

// poll asks for the next update of a subscription, and confirms that all earlier ones are applied.
type poll struct {
	subscriptionID uint64
	sequence       uint64 // The number of updates that are applied.
	shards         shard.Set
	holdTime       time.Duration // The longest wait for the update.
	// holdsWrites makes the node acknowledge a write only once the copy has it, or its lease has expired.
	holdsWrites bool
	// replacesSource is set, with holdsWrites, if the copy is serving most other shards. All of its queries then call this node until it has loaded.
	replacesSource bool
	// If hasRules is set, rules replaces those of the subscription. No rules end it.
	hasRules bool
	rules    []ruleDefinition
}

// ruleDefinition asks for the best matches of an encoded query.Plan.
type ruleDefinition struct {
	id        uint64
	sizeBytes int // Over all shards of the cluster.
	plan      []byte
}

func (p *poll) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(append(buffer, protocolVersion), p.subscriptionID), p.sequence)
	buffer = codec.AppendBool(codec.AppendUvarint(p.shards.AppendTo(buffer), p.holdTime), p.holdsWrites)
	if p.replacesSource {
		buffer[len(buffer)-1] = replacementMode
	}
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, p.hasRules), len(p.rules))
	for _, rule := range p.rules {
		buffer = codec.AppendBytes(codec.AppendUvarint(codec.AppendUvarint(buffer, rule.id), rule.sizeBytes), rule.plan)
	}
	return buffer
}

// decodePoll returns a poll that aliases data.
func decodePoll(data []byte) (poll, error) {
	reader := codec.NewReader(data)
	if version := reader.Byte(); version != protocolVersion {
		reader.Failf("top tier protocol version is %d, expected %d", version, protocolVersion)
	}
	p := poll{
		subscriptionID: reader.Uint64(), sequence: reader.Uvarint(), shards: shard.ReadSet(reader),
		holdTime: time.Duration(reader.Bounded(int(maxHoldTime))),
	}
	mode := reader.Bounded(replacementMode)
	p.holdsWrites, p.replacesSource, p.hasRules = mode > 0, mode == replacementMode, reader.Bool()
	for range reader.Bounded(maxRules) {
		p.rules = append(p.rules, ruleDefinition{reader.Uvarint(), reader.Bounded(maxRuleSize), reader.Bytes()})
	}
	return p, reader.Finish()
}

// freshness is a node's proofs for the shards of a subscription, at one instant.
type freshness struct {
	current, stale       shard.Set
	currentLag, staleLag time.Duration // The age of the oldest proof of each set.
}

// update answers a poll. A copy applies its changes, then its bounds, then its evictions.
type update struct {
	heldTime       time.Duration // From the poll's arrival to the instant that the update describes.
	catalogVersion uint64
	// freshness is empty if the copy is no state of the node during or after the changes.
	freshness
	// If hasBounds is set, bounds replaces those of all rules.
	hasBounds          bool
	bounds             []ruleBound
	changes, evictions []byte // Sequences of encoded changes.
}

type ruleBound struct {
	ruleID    uint64
	sizeBytes int // Of the definition that the bound results from.
	bound
	// valueCounts is a prefix of the query.ValueCounts of the node's entities that the copy lacks, and zeros follow it.
	// It is empty if they are unknown, and for a rule that is not general.
	valueCounts string
}

// A change is its kind, a collection and an id, followed by the values of its kind.
const (
	changeRemove   = iota
	changeCounters // A count, and that many totals.
	changePut      // A count, and that many schema.Values.
)

func (u *update) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendVarint(buffer, u.heldTime), u.catalogVersion)
	buffer = codec.AppendVarint(u.current.AppendTo(buffer), u.currentLag)
	buffer = codec.AppendVarint(u.stale.AppendTo(buffer), u.staleLag)
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, u.hasBounds), len(u.bounds))
	for _, rule := range u.bounds {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, rule.ruleID), rule.sizeBytes)
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendFloat64(buffer, rule.score), rule.id), rule.valueCounts)
	}
	return codec.AppendBytes(codec.AppendBytes(buffer, u.changes), u.evictions)
}

// decodeUpdate returns an update that aliases data.
func decodeUpdate(data []byte) (update, error) {
	reader := codec.NewReader(data)
	u := update{heldTime: time.Duration(reader.Varint()), catalogVersion: reader.Uvarint()}
	u.current, u.currentLag = shard.ReadSet(reader), time.Duration(reader.Varint())
	u.stale, u.staleLag = shard.ReadSet(reader), time.Duration(reader.Varint())
	u.hasBounds = reader.Bool()
	for range reader.Bounded(maxRules) {
		u.bounds = append(u.bounds, ruleBound{
			reader.Uvarint(), reader.Bounded(maxRuleSize), bound{reader.Float64(), reader.Text()}, string(reader.Raw(reader.Bounded(schema.MaxFields))),
		})
	}
	u.changes, u.evictions = reader.Bytes(), reader.Bytes()
	return u, reader.Finish()
}
