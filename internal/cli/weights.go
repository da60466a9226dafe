package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/go-json-experiment/json"
)

// parseWeightPairs adds the weights of a JSON object, or of KEY=NUMBER pairs between commas, to weights, which may be nil.
func parseWeightPairs(weights map[string]float64, text string) (map[string]float64, error) {
	if strings.HasPrefix(strings.TrimSpace(text), "{") && weights == nil {
		return importer.ParseWeightMap([]byte(text))
	}
	for pair := range strings.SplitSeq(text, ",") {
		separator := strings.LastIndex(pair, "=")
		number, err := strconv.ParseFloat(strings.TrimSpace(pair[separator+1:]), 64)
		if isFinite := math.Abs(number) <= math.MaxFloat64; separator < 0 || err != nil || !isFinite {
			return nil, fmt.Errorf("%q is no KEY=NUMBER with a finite number", pair)
		}
		key := strings.TrimSpace(pair[:separator])
		if _, exists := weights[key]; exists {
			return nil, fmt.Errorf("the key %q has two weights", key)
		}
		weights = setMember(weights, key, number)
	}
	return weights, nil
}

// parseWeightsValue parses the VALUE of --set or --initial for a weights field. Empty text is the empty map.
func parseWeightsValue(previous any, text string) (value api.Weights, err error) {
	switch text = strings.TrimSpace(text); {
	case previous != nil:
		return value, errors.New("expected one value for the field")
	case strings.HasPrefix(text, "{"):
		return importer.ParseWeights([]byte(text))
	case text != "":
		value.Value, err = parseWeightPairs(nil, text)
	}
	return value, err
}

// setSourceWeights takes the operand of FIELD%: weights, or the name of the viewer's weights field.
func setSourceWeights(source *api.Source, operand string) (err error) {
	if strings.Contains(operand, "=") {
		source.WeightedBy, err = parseWeightPairs(nil, operand)
	} else {
		source.WeightedByViewer = operand
	}
	return err
}

// weightMapUnmarshaler refuses a null weight, which would become 0.
var weightMapUnmarshaler = json.UnmarshalFunc(func(text []byte, values *map[string]float64) (err error) {
	if string(text) != "null" {
		*values, err = importer.ParseWeightMap(text)
	}
	return err
})
