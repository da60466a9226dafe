package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/api"
)

// parseTerms sets the weights and the divisor of profile.
func (c *Collection) parseTerms(profile *RankProfile, path string, definition api.RankProfile) (err error) {
	profile.Weights, err = c.parseWeights(path, definition.Weights)
	if err != nil {
		return err
	}
	for _, weight := range profile.Weights {
		first, field := &c.Fields[profile.Weights[0].Field], &c.Fields[weight.Field]
		if field.HalfLife != first.HalfLife {
			return newSchemaError("%s.weights names %q with the half_life %q and %q with the half_life %q; a profile that weights decayed counters weights only those, with one half_life",
				path, first.Name, formatDuration(first.HalfLife), field.Name, formatDuration(field.HalfLife))
		}
		profile.IsDecayed = field.IsDecayed()
	}
	if definition.DivideBy == nil {
		return nil
	}
	return c.parseDivisor(profile, path+".divide_by", definition.DivideBy)
}

func (c *Collection) parseDivisor(profile *RankProfile, path string, divisor *api.Divisor) (err error) {
	profile.Prior = divisor.Prior
	if !profile.HasDivisor() {
		return newSchemaError("%s.prior is %g or absent; expected a positive number", path, divisor.Prior)
	}
	if len(divisor.Weights) == 0 {
		return newSchemaError("%s.weights is empty; expected at least one counter or number field", path)
	}
	profile.DivisorWeights, err = c.parseWeights(path, divisor.Weights)
	for _, weight := range profile.DivisorWeights {
		if field := &c.Fields[weight.Field]; field.IsDecayed() {
			return newSchemaError("%s.weights names the decayed counter %q, with which the order would depend on the time of the query; use a counter without a half_life", path, field.Name)
		}
	}
	return err
}

// parseWeights returns the weights in the order of their fields.
func (c *Collection) parseWeights(path string, factors map[string]float64) (weights []Weight, err error) {
	for _, name := range slices.Sorted(maps.Keys(factors)) {
		id, found := c.FindField(name)
		if !found || (c.Fields[id].Type != TypeCounter && c.Fields[id].Type != TypeNumber) {
			return nil, newSchemaError("%s.weights names %.80q, which is not a counter or number field", path, name)
		}
		weights = append(weights, Weight{Field: id, Factor: factors[name]})
	}
	slices.SortFunc(weights, func(a, b Weight) int { return cmp.Compare(a.Field, b.Field) })
	return weights, nil
}

func (c *Collection) describeWeights(weights []Weight) map[string]float64 {
	factors := map[string]float64{}
	for _, weight := range weights {
		factors[c.Fields[weight.Field].Name] = weight.Factor
	}
	return factors
}
