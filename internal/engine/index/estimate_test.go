package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestEstimateOfPunctuatedTextFollowsItsDistinctTerms(t *testing.T) {
	const valueCount, valueBytes, memoryLimitBytes = 15, 989_000, 1 << 30
	collection, random := newTextFixture(t, 1).collection, rand.New(rand.NewPCG(1, 1))
	for name, formatLine := range map[string]func() string{
		"one repeated line": func() string { return "12,3.4,2027-01-05,1,17\n" },
		"distinct lines": func() string {
			return fmt.Sprintf("%d,%.1f,2027-01-%02d,%d,%d\n", random.IntN(100_000), 100*random.Float64(), random.IntN(31), random.IntN(2), random.IntN(1000))
		},
	} {
		var content strings.Builder
		for content.Len() < valueBytes {
			content.WriteString(formatLine())
		}
		value := schema.StringValue(schema.TypeText, content.String())
		indexBytes, buildBytes := EstimateIndexBytes(collection, value)
		if estimatedBytes := valueCount * (indexBytes + buildBytes); estimatedBytes > memoryLimitBytes/2 {
			t.Errorf("admission asks for %d MiB for 15 MB of %s", estimatedBytes>>20, name)
		}
		terms := new(text.Analyzer).ListTerms(shard.Secret{}, value.Bytes())
		slices.Sort(terms)
		actualCount, estimatedCount := len(slices.Compact(terms)), text.EstimateDistinctTerms(value)
		if t.Logf("%s: %d terms, estimated as %d", name, actualCount, estimatedCount); estimatedCount < actualCount*9/10 {
			t.Error("the estimate is too low")
		}
	}
}
