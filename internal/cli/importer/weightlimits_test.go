package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestLargeRowWithExcessiveWeightsIsRefusedBeforeItsFirstPart(t *testing.T) {
	longKeys := map[string]float64{}
	for index := range api.MaxEntitySetBytes / api.MaxKeywordBytes {
		longKeys[fmt.Sprintf("%*d", api.MaxKeywordBytes, index)] = 1
	}
	for expected, values := range map[string]map[string]float64{"sets and weights have": longKeys, `weight -1e+19 for the key "cats"`: {"cats": -1e19}} {
		op := api.Op{Set: map[string]any{"interests": api.Weights{Value: values}}}
		if err := checkLimits(&op, map[string]api.Field{"interests": {Type: "weights"}}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%d keys: error %v, expected %s", len(values), err, expected)
		}
	}
}
