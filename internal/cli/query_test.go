package cli

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestDoubleEqualsSignIsNotPartOfTheOperand(t *testing.T) {
	flags := queryFlags{sources: []string{"creator==mia^2"}, filters: []string{"creator == mia"}}
	var query api.QueryRequest
	if err := flags.addConditions(&query, func() (*api.Schema, error) { return &api.Schema{}, nil }); err != nil {
		t.Fatal(err)
	}
	if expected := api.Values("mia"); !slices.Equal(query.Sources[0].In, expected) || !slices.Equal(query.Filters[0].In, expected) {
		t.Errorf("the operands are %q and %q; expected %q", query.Sources[0].In, query.Filters[0].In, expected)
	}
}

func TestQueryIsNotChangedSilently(t *testing.T) {
	getSchema := func() (*api.Schema, error) {
		return &api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}, nil
	}
	for _, text := range []string{"topics=cats^.5", "topics=cats^5e-1", "topics=cats ^ 0.5"} {
		if source, err := parseSource(text, getSchema); err != nil || source.Boost != 0.5 || source.In[0] != "cats" {
			t.Errorf("%s: %+v with the error %v, expected cats with the boost 0.5", text, source, err)
		}
	}
	if filter, err := parseFilter("topics!==cats", getSchema); err != nil || filter.NotIn[0] != "cats" {
		t.Errorf("topics!==cats: %+v with the error %v, expected the operand cats", filter, err)
	}
	if filter, err := parseFilter("views=08,09", getSchema); err != nil || len(filter.In) != 2 {
		t.Errorf("views=08,09: %+v with the error %v, expected two operands", filter, err)
	}
	if filter, err := parseFilter("views=1,000", getSchema); err == nil {
		t.Errorf("views=1,000: %+v, expected an error", filter)
	}
	for _, text := range []string{`{"sources": [null]}`, `{"limit": 0}`, `{"page_after": {"id": "v1"}}`, `{"filters": [{"field": "a", "in": ["b"], "not_in_viewer": ""}]}`} {
		command := newQueryCommand()
		command.SetContext(t.Context())
		command.SetIn(strings.NewReader(text))
		if query, err := (&queryFlags{file: "-"}).buildQuery(command, []string{"videos"}); err == nil {
			t.Errorf("%s: %+v, expected an error", text, query)
		}
	}
}

func TestFlagsForExistsAndAny(t *testing.T) {
	flags, query := queryFlags{filters: []string{"title?", "caption=why?"}, anyFilters: []string{"min_age !? || min_age<=16"}}, api.QueryRequest{}
	err := flags.addConditions(&query, func() (*api.Schema, error) {
		return &api.Schema{Fields: map[string]api.Field{"min_age": {Type: "number"}}}, nil
	})
	const expected = `[{"any":[{"field":"min_age","exists":false},{"field":"min_age","lte":16}]},{"field":"title","exists":true},{"field":"caption","in":["why?"]}]`
	if actual, _ := json.Marshal(query.Filters); err != nil || string(actual) != expected {
		t.Errorf("filters %s and error %v, expected %s", actual, err, expected)
	}
}
