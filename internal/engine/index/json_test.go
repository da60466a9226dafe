package index

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// The fragments of a template are copied in chunks of 16 bytes, and have another header from 255 bytes on.
func TestHitsAreRenderedForEveryLengthOfIDAndValue(t *testing.T) {
	const maxLength = 300
	counterName := strings.Repeat("n", 40)
	f := newFixture(t, api.Schema{Fields: map[string]api.Field{
		"before": {Type: "text"}, counterName: {Type: "counter"}, "likes": {Type: "counter"}, "after": {Type: "text"},
	}}, Options{ShardCount: 256})
	for length := 1; length <= maxLength; length++ {
		values := f.newValues(map[string]schema.Value{
			"before": schema.StringValue(schema.TypeText, strings.Repeat("b", length)), "after": schema.StringValue(schema.TypeText, strings.Repeat("a", maxLength-length)),
			counterName: schema.CounterValue(-1 << (length % 64)), "likes": schema.CounterValue(1 << (length % 63)),
		})
		idLength := min(length, api.MaxIDBytes)
		f.putEntity(strings.Repeat("v", idLength), values)
		f.putEntity(strings.Repeat("v", idLength-1)+`"`, values)
		f.putEntity(strings.Repeat("\x01", idLength), nil)
	}
	for _, names := range [][]string{{}, {"likes"}, {"after"}, {counterName, "likes"}, {"before", counterName, "likes", "after"}} {
		var plan query.Plan
		for _, name := range names {
			plan.Fields = append(plan.Fields, f.findField(name))
		}
		if hits := f.checkSearch(&plan, f.newScope(len(f.entities))); len(hits) != len(f.entities) {
			t.Errorf("fields %q: %d hits, expected %d", names, len(hits), len(f.entities))
		}
	}
}
