package request

import (
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
)

// ParseSchema checks the structure of a collection's definition. schema.Catalog.Evolve checks its meaning.
func ParseSchema(body []byte) (api.Schema, *api.Error) {
	var r reader
	var fields, profiles, defaultProfile, version jsontree.Value
	if !r.parseBody(body) || !r.bindObject(r.root, required("fields", &fields), optional("rank_profiles", &profiles),
		optional("default_rank_profile", &defaultProfile), optional("version", &version)) {
		return api.Schema{}, r.err
	}
	definition := api.Schema{Fields: map[string]api.Field{}, DefaultRankProfile: r.readOptionalString(defaultProfile)}
	if version.IsPresent() {
		definition.Version = uint64(r.readInteger(version, 0, math.MaxInt64))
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
	var fieldType, ttl jsontree.Value
	r.bindObject(value, required("type", &fieldType), optional("ttl", &ttl))
	return api.Field{Type: r.readOptionalString(fieldType), TTL: r.readOptionalString(ttl)}
}

func (r *reader) readProfileDefinition(value jsontree.Value) api.RankProfile {
	var weights, timeField, halfLife jsontree.Value
	r.bindObject(value, optional("weights", &weights), optional("time_field", &timeField), optional("half_life", &halfLife))
	profile := api.RankProfile{TimeField: r.readOptionalString(timeField), HalfLife: r.readOptionalString(halfLife)}
	if r.hasMembers(weights) {
		profile.Weights = map[string]float64{}
		for name, weight := range weights.Members {
			profile.Weights[string(name)] = r.readNumber(weight)
		}
	}
	return profile
}

func (r *reader) readOptionalString(value jsontree.Value) string {
	if !value.IsPresent() {
		return ""
	}
	return string(r.readKeyword(value))
}
