package request

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const searchBoxQuery = `{"collection": "films", "text": "sta", "text_match": {"prefix": true, "min_words": 2, "weight": 1.5}}`

func createFilms(opFormat int, isFuzzy bool) (*schema.Catalog, error) {
	definition := api.Schema{Fields: map[string]api.Field{"note": {Type: "text"}, "title": {Type: "text", Fuzzy: isFuzzy}}}
	return (&schema.Catalog{OpFormat: opFormat}).Evolve("films", definition, nil)
}

func TestTextMatchAndFuzzyAreRefusedDuringAnUpgrade(t *testing.T) {
	catalog, err := createFilms(schema.MinOpFormat, false)
	assertion.RequireNoError(t, err)
	_, queryErr := new(QueryParser).Parse([]byte(searchBoxQuery), catalog, 4)
	_, schemaErr := createFilms(schema.MinOpFormat, true)
	for key, err := range map[string]error{"text_match": queryErr, "title.fuzzy": schemaErr} {
		if message := fmt.Sprint(err); !strings.Contains(message, key) || !strings.Contains(message, "finish the upgrade") {
			t.Errorf("%s gives the error %q, expected one that names it and the upgrade", key, message)
		}
	}
}

func TestTextMatchReachesTheNodesWithItsFuzzyFields(t *testing.T) {
	catalog, err := createFilms(schema.LatestOpFormat, true)
	assertion.RequireNoError(t, err)
	var parser QueryParser
	var decoded query.Plan // Both are reused, as on a server.
	for _, testCase := range []struct {
		body     string
		expected query.TextMatch
	}{
		{searchBoxQuery, query.TextMatch{Prefix: true, FuzzyFields: schema.FieldList{1}, MinWords: 2, Weight: 1.5}},
		{strings.Replace(searchBoxQuery, `"sta"`, `" "`, 1), query.TextMatch{}},
	} {
		parsed, refusal := parser.Parse([]byte(testCase.body), catalog, 4)
		if refusal != nil {
			t.Fatal(refusal)
		}
		assertion.RequireNoError(t, decoded.Decode(parsed.Plan.AppendTo(nil)))
		if !reflect.DeepEqual(decoded.TextMatch, testCase.expected) {
			t.Errorf("%s gives %+v, expected %+v", testCase.body, decoded.TextMatch, testCase.expected)
		}
	}
}
