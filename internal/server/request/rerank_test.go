package request

import (
	"bytes"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
)

const (
	rerankMembers = `"rerank":{"candidates":200,"expression":"score + w * log2(1 + likes)","parameters":{"w":2}},` +
		`"sources":[{"field":"language","in":["en"],"max_hits":3},{}],"diversity":[{"field":"creator","min_gap":2}]`
	exploreMembers = `"explore":{"positions":[14,4],"filters":[{"field":"views","lt":500}]}`
)

func TestRerankAndExploreAreRefusedUntilEveryNodeIsUpgraded(t *testing.T) {
	catalog := newRules(t).Catalog
	catalog.OpFormat = 3
	for _, testCase := range []errorCase{
		{rerankMembers, api.CodeInvalidRequest, "rerank requires version 0.4.0"},
		{exploreMembers, api.CodeInvalidRequest, "explore requires version 0.4.0"},
	} {
		_, err := new(QueryParser).Parse([]byte(`{"collection":"videos",`+testCase.input+`}`), catalog, 256)
		testCase.check(t, err)
	}
}

func TestBlockListOfExploreRequiresTheViewer(t *testing.T) {
	parsed, err := parseVideosQuery(t, `"viewer":{"collection":"users","id":"u"},"explore":{"positions":[0],"filters":[{"field":"creator","not_in_viewer":"follows"}]}`)
	if err != nil || !parsed.ViewerRequired || len(parsed.Plan.Filters) != 0 {
		t.Errorf("query %+v with error %v, expected a required viewer and no filter of the ranked hits", parsed, err)
	}
}

// Nodes of version 0.3.0 refuse a plan with the extensions of an earlier query.
func TestReusedParserAndPlanKeepNothingOfARerankOrAnExploration(t *testing.T) {
	var parser QueryParser
	var decoded query.Plan
	catalog := newRules(t).Catalog
	roundTrip := func(body string) []byte {
		parsed, err := parser.Parse([]byte(body), catalog, 256)
		if err != nil {
			t.Fatal(err)
		}
		encoded := parsed.Plan.AppendTo(nil)
		if err := decoded.Decode(encoded); err != nil || !bytes.Equal(decoded.AppendTo(nil), encoded) || parsed.HasPageSteps() != (body != feedQuery) {
			t.Fatalf("%s: plan %+v becomes %+v with error %v", body, parsed.Plan, decoded, err)
		}
		return encoded
	}
	expected := roundTrip(feedQuery)
	roundTrip(`{"collection":"videos",` + rerankMembers + "," + exploreMembers + `}`)
	if actual := roundTrip(feedQuery); !bytes.Equal(actual, expected) {
		t.Errorf("the feed's plan is %x, expected %x", actual, expected)
	}
}
