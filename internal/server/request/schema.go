package request

import (
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
)

// ParseSchema checks the structure of a collection's definition. schema.Catalog.Evolve checks its meaning.
func ParseSchema(body []byte) (api.Schema, *api.Error) {
	var r reader
	var fields, profiles, defaultProfile, retention, version jsontree.Value
	if !r.parseBody(body) || !r.bindObject(r.root, required("fields", &fields), optional("rank_profiles", &profiles),
		optional("default_rank_profile", &defaultProfile), optional("retention", &retention), optional("version", &version)) {
		return api.Schema{}, r.err
	}
	definition := api.Schema{Fields: map[string]api.Field{}, DefaultRankProfile: r.readOptionalString(defaultProfile)}
	if version.IsPresent() {
		definition.Version = uint64(r.readInteger(version, 0, math.MaxInt64))
	}
	if retention.IsPresent() {
		definition.Retention = r.readRetention(retention)
	}
	if r.hasMembers(fields) {
		for name, field := range fields.Members {
			definition.Fields[string(name)] = r.readFieldDefinition(field)
		}
	}
	if r.hasMembers(profiles) {
		definition.RankProfiles = map[string]api.RankProfile{}
		for name, profile := range profiles.Members {
			definition.RankProfiles[string(name)] = r.readProfileDefinition(profile)
		}
	}
	return definition, r.err
}

func (r *reader) readFieldDefinition(value jsontree.Value) api.Field {
	var fieldType, fuzzy, ttl, halfLife, dimensions jsontree.Value
	r.bindObject(value, required("type", &fieldType), optional("fuzzy", &fuzzy), optional("ttl", &ttl), optional("half_life", &halfLife), optional("dimensions", &dimensions))
	field := api.Field{Type: r.readOptionalString(fieldType), Fuzzy: r.readFlag(fuzzy), TTL: r.readOptionalString(ttl), HalfLife: r.readOptionalString(halfLife)}
	if dimensions.IsPresent() {
		field.Dimensions = int(r.readInteger(dimensions, 1, api.MaxDimensions))
	}
	return field
}

func (r *reader) readProfileDefinition(value jsontree.Value) api.RankProfile {
	var weights, timeField, halfLife, divisor jsontree.Value
	r.bindObject(value, optional("weights", &weights), optional("time_field", &timeField), optional("half_life", &halfLife), optional("divide_by", &divisor))
	return api.RankProfile{TimeField: r.readOptionalString(timeField), HalfLife: r.readOptionalString(halfLife), Weights: r.readWeights(weights), DivideBy: r.readDivisor(divisor)}
}

func (r *reader) readDivisor(value jsontree.Value) *api.Divisor {
	var weights, prior jsontree.Value
	if !value.IsPresent() || !r.bindObject(value, optional("weights", &weights), optional("prior", &prior)) {
		return nil
	}
	divisor := &api.Divisor{Weights: r.readWeights(weights)}
	if prior.IsPresent() {
		divisor.Prior = r.readNumber(prior)
	}
	return divisor
}

func (r *reader) readWeights(value jsontree.Value) map[string]float64 {
	if !r.hasMembers(value) {
		return nil
	}
	weights := map[string]float64{}
	for name, weight := range value.Members {
		weights[string(name)] = r.readNumber(weight)
	}
	return weights
}

func (r *reader) readOptionalString(value jsontree.Value) string {
	if !value.IsPresent() {
		return ""
	}
	return string(r.readKeyword(value))
}
