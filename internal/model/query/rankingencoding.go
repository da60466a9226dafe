package query

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// appendRanking encodes Profile and DecayTime. The members for decay and rates are present
// only if one is set, which the complement of the half-life marks.
func (p *Plan) appendRanking(buffer []byte) []byte {
	profile := &p.Profile
	buffer = append(codec.AppendUvarint(codec.AppendBytes(buffer, profile.Name), profile.Version), byte(profile.TimeField))
	if !profile.IsDecayed && !profile.HasDivisor() && p.DecayTime == 0 {
		return appendWeights(codec.AppendVarint(buffer, profile.HalfLife), profile.Weights)
	}
	buffer = appendWeights(codec.AppendVarint(buffer, ^profile.HalfLife), profile.Weights)
	buffer = appendWeights(codec.AppendFloat64(buffer, profile.Prior), profile.DivisorWeights)
	return codec.AppendVarint(codec.AppendBool(buffer, profile.IsDecayed), p.DecayTime)
}

func (p *Plan) readRanking(reader *codec.Reader) {
	profile := &p.Profile
	if name := reader.Bytes(); string(name) != profile.Name {
		profile.Name = string(name)
	}
	profile.Version = reader.Uvarint()
	profile.TimeField = schema.FieldID(reader.Byte())
	profile.HalfLife = time.Duration(reader.Varint())
	profile.Weights = readWeights(reader, profile.Weights)
	profile.Prior, profile.DivisorWeights, profile.IsDecayed, p.DecayTime = 0, profile.DivisorWeights[:0], false, 0
	if profile.HalfLife < 0 {
		profile.HalfLife = ^profile.HalfLife
		profile.Prior, profile.DivisorWeights = reader.Float64(), readWeights(reader, profile.DivisorWeights)
		profile.IsDecayed, p.DecayTime = reader.Bool(), reader.Varint()
	}
}

func appendWeights(buffer []byte, weights []schema.Weight) []byte {
	buffer = codec.AppendUvarint(buffer, len(weights))
	for _, weight := range weights {
		buffer = codec.AppendFloat64(append(buffer, byte(weight.Field)), weight.Factor)
	}
	return buffer
}

func readWeights(reader *codec.Reader, weights []schema.Weight) []schema.Weight {
	weights = weights[:0]
	for range reader.Count(9) {
		weights = append(weights, schema.Weight{Field: schema.FieldID(reader.Byte()), Factor: reader.Float64()})
	}
	return weights
}
