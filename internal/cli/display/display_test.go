package display

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestPrintAnswerAlignsEscapesAndNamesShards(t *testing.T) {
	var output strings.Builder
	NewPrinter(&output).PrintAnswer(&api.QueryResponse{
		Hits: []api.Hit{
			{ID: "猫猫", Score: 2, Fields: api.Fields{"caption": []byte(`"\u001b[31ma\nb"`), "views": []byte("9223372036854775807")}},
			{ID: "v2", Score: 1, Fields: api.Fields{"caption": []byte(`"` + strings.Repeat("x", 41) + `"`), "topics": []byte(`["a","b"]`)}},
		},
		Coverage: api.Coverage{Degraded: true, MissingShards: []int{3, 7, 8, 9}, StaleShards: []int{17}, MaxLagMS: 8200, Reasons: []string{"timeout"}},
		TookMS:   45.3,
	}, nil)
	const expected = `id    score  caption                                   topics  views
猫猫  2.000  \x1b[31ma\nb                                      9223372036854775807
v2    1.000  xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx…  a, b
2 hits in 45.3 ms: *** DEGRADED *** (timeout)
  4 shards MISSING, absent from this answer: 3, 7-9
  1 shard STALE, included but up to 8.2 s behind: 17
`
	if output.String() != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", &output, expected)
	}
}
