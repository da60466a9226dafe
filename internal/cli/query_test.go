package cli

import (
	"slices"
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
