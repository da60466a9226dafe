package importer

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// storedWeightBytes is the least size of a stored weight beside its key: a length and a float64.
const storedWeightBytes = 1 + 8

var errNotWeights = errors.New(`expected an object of numbers such as {"cats": 1.5}, or {"value": {"cats": 1.5}, "at": "2027-01-31T08:00:00Z"}`)

// ParseWeightMap parses a JSON object of numbers. It refuses a null member, which would become 0.
func ParseWeightMap(text []byte) (map[string]float64, error) {
	var members map[string]*float64
	if json.Unmarshal(text, &members) != nil || members == nil {
		return nil, errors.New(`expected an object of numbers such as {"cats": 1.5}`)
	}
	values := make(map[string]float64, len(members))
	for key, value := range members {
		if value == nil {
			return nil, errors.New("a weight is null; expected a number")
		}
		values[key] = *value
	}
	return values, nil
}

// ParseWeights parses the value of a weights field: a plain map, or one with its time.
func ParseWeights(text []byte) (api.Weights, error) {
	if values, err := ParseWeightMap(text); err == nil {
		return api.Weights{Value: values}, nil
	}
	var dated struct {
		Value jsontext.Value `json:"value"`
		At    time.Time      `json:"at"`
	}
	if json.Unmarshal(text, &dated, json.RejectUnknownMembers(true)) != nil {
		return api.Weights{}, errNotWeights
	}
	values, err := ParseWeightMap(dated.Value)
	if err != nil {
		return api.Weights{}, errNotWeights
	}
	return api.Weights{Value: values, At: dated.At}, nil
}

// addWeightsCell replaces the map, so that a second import of a file changes nothing. With CountersInitial, the increments stay.
func (m *columnMapper) addWeightsCell(op *api.Op, input cell) error {
	if text := strings.TrimSpace(input.text); text == "" || input.isQuoted && text == nullMarker {
		return nil
	}
	value, err := ParseWeights([]byte(input.text))
	switch {
	case err != nil:
	case m.options.Counters == CountersInitial:
		putEntry(&op.InitialWeights, input.field, value)
	default:
		putEntry(&op.Set, input.field, any(value))
	}
	return err
}

func hasTooManyWeights(op *api.Op) bool {
	for _, value := range op.Set {
		if weights, isWeights := value.(api.Weights); isWeights && len(weights.Value) > api.MaxWeightKeys {
			return true
		}
	}
	return false
}

// splitWeights leaves in the sets of op only the keys that fit a small op, and returns increments for the others, which must follow it.
func splitWeights(op *api.Op, fields map[string]api.Field, now time.Time) (increments []api.Op) {
	for field, value := range op.Set {
		weights, isWeights := value.(api.Weights)
		if !isWeights {
			continue
		}
		factor := 1.0 // An increment decays from its op_id.
		if halfLife, err := time.ParseDuration(fields[field].HalfLife); err == nil && !weights.At.IsZero() {
			factor = math.Exp2(float64(weights.At.Sub(now)) / float64(halfLife))
		}
		for index, part := range chunkWeights(weights.Value) {
			if index == 0 {
				op.Set[field] = api.Weights{Value: part, At: weights.At}
				continue
			}
			for key := range part {
				part[key] *= factor
			}
			increments = append(increments, api.Op{Collection: op.Collection, ID: op.ID, IncrementWeights: map[string]map[string]float64{field: part}})
		}
	}
	return increments
}

// chunkWeights returns maps of about maxAddedBytes.
func chunkWeights(values map[string]float64) (parts []map[string]float64) {
	const numberBytes = 24
	sizeBytes := maxAddedBytes
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if sizeBytes >= maxAddedBytes {
			parts, sizeBytes = append(parts, map[string]float64{}), 0
		}
		parts[len(parts)-1][key], sizeBytes = values[key], sizeBytes+len(key)+numberBytes
	}
	return parts
}
