package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestKnownIssuePunctuatedTextIsOverestimated(t *testing.T) {
	const valueCount, memoryLimitBytes = 15, 1 << 30
	value := schema.StringValue(schema.TypeText, strings.Repeat("12,3.4,2027-01-05,1,17\n", 43_000))
	indexBytes, buildBytes := EstimateIndexBytes(newTextFixture(t, 1).collection, value)
	var violation error
	if estimatedBytes := valueCount * (indexBytes + buildBytes); estimatedBytes > memoryLimitBytes {
		violation = fmt.Errorf("admission asks for %d MiB for 15 MB of one repeated line", estimatedBytes>>20)
	}
	assertion.ExpectFailure(t, violation)
}
