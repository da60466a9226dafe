package crdt

import (
	"encoding/binary"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/zeebo/xxh3"
)

// AppendKey appends the key of an entity. No key is a prefix of another.
func AppendKey(buffer []byte, collection schema.CollectionID, id []byte) []byte {
	return codec.AppendBytes(append(buffer, byte(collection)), id)
}

// ReadKey decodes the output of AppendKey.
func ReadKey(reader *codec.Reader) (collection schema.CollectionID, id []byte) {
	return schema.CollectionID(reader.Byte()), reader.Bytes()
}

// KeyHash is the 128-bit hash of an entity's key. Its methods return the entity's terms of a digest.
//
// The digest of a shard is the sum, modulo 2^128, of one term for each lifecycle, register, counter
// and set, so it does not depend on order and can be maintained incrementally. A counter's term is
// its total times an odd hash: an increment changes the digest by an amount that is known without
// reading the counter. Stamps, removed elements and expired elements have no term.
type KeyHash Int128

// HashKey hashes the output of AppendKey.
func HashKey(key []byte) KeyHash {
	hash := xxh3.Hash128(key)
	return KeyHash{High: hash.Hi, Low: hash.Lo}
}

// lifecycleField is the field number under which the lifecycle is hashed. No real field has it.
const lifecycleField = schema.MaxFields

func (k KeyHash) hashContent(field schema.FieldID, content []byte) Int128 {
	hash := xxh3.Hash128Seed(content, k.Low+uint64(field))
	return Int128{High: hash.Hi ^ k.High, Low: hash.Lo | 1}
}

// DigestCounter returns the term of a counter with the given total. It is linear in total.
func (k KeyHash) DigestCounter(field schema.FieldID, total Int128) Int128 {
	return k.hashContent(field, nil).multiply(total)
}

// DigestDecayedSum returns the term of the increments of a decayed counter. Its initial value has the term of a counter.
func (k KeyHash) DigestDecayedSum(field schema.FieldID, sum decay.Sum) Int128 {
	if sum.IsCancelled() {
		return Int128{}
	}
	return k.hashContent(field, sum.AppendTo(make([]byte, 0, decay.SumSize)))
}

// SetDigester sums the terms of sets as of one time.
type SetDigester struct {
	Sum      Int128
	Validity Interval // Sum is the same at every time in it.
	asOf     int64
	content  []byte
}

// NewSetDigester returns an empty sum as of the Unix millisecond asOf.
func NewSetDigester(asOf int64) *SetDigester {
	return &SetDigester{Validity: UnboundedInterval(), asOf: asOf}
}

// AddField adds the terms of the record of a field with the given definition.
func (d *SetDigester) AddField(entity KeyHash, field schema.FieldID, set Set, definition *schema.Field) error {
	if definition.Type == schema.TypeWeights {
		return d.addWeights(entity, field, set, definition.HalfLife)
	}
	return d.AddSet(entity, field, set, definition.TTL)
}

// AddSet adds the hash of the values of a set's present elements. It takes their order on trust,
// since checking it would cost a hash for each.
func (d *SetDigester) AddSet(entity KeyHash, field schema.FieldID, set Set, ttl time.Duration) error {
	var element Element
	content := d.content[:0]
	for len(set) > 0 {
		header, start, end := element.Stamp.decodeElement(set)
		if end == 0 {
			return newTruncatedError(set)
		}
		sameStampSize, _ := measureSameStamp(set[end:], len(set))
		if header&1 == 0 {
			end += sameStampSize // Those adds are present if this one is, and are encoded as they are hashed.
		}
		element.Removed = header&1 != 0
		if element.IsPresent(ttl, d.asOf, &d.Validity) {
			content = append(binary.AppendUvarint(content, header<<stampFlagCount), set[start:end]...)
		}
		set = set[end:]
	}
	d.content = content
	if len(content) > 0 {
		d.Sum = d.Sum.Add(entity.hashContent(field, content))
	}
	return nil
}

// DigestRegister returns the term of a register with the given value.
func (k KeyHash) DigestRegister(field schema.FieldID, value schema.Value) Int128 {
	if value.IsAbsent() || isSetBasis(value) {
		return Int128{}
	}
	return k.hashContent(field, value)
}

// DigestEntity returns the sum of the terms of an entity's lifecycle, registers and counters.
func (k KeyHash) DigestEntity(entity *Entity) (digest Int128) {
	if header := entity.computeHeader(); header != 0 {
		digest = k.DigestCounter(lifecycleField, Int128{Low: header})
	}
	for index := range entity.Fields {
		field := &entity.Fields[index]
		digest = digest.Add(k.DigestRegister(field.ID, field.Value))
		if total := field.computeWideTotal(); total != (Int128{}) {
			digest = digest.Add(k.DigestCounter(field.ID, total))
		}
		if field.DecayedSum != nil {
			digest = digest.Add(k.DigestDecayedSum(field.ID, field.DecayedCounter().Increments))
		}
	}
	return digest
}
