package request

import (
	"encoding/json"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A router sends the parsed schema to the schema leader as JSON, as the Go client does to the router.
func TestSchemaEncodingPreservesOptionalKeys(t *testing.T) {
	for _, body := range []string{
		`{"fields":{}}`,
		`{"fields":{},"rank_profiles":{}}`,
		`{"version":3,"fields":{},"rank_profiles":{"hot":{}},"default_rank_profile":"hot"}`,
	} {
		definition, invalid := ParseSchema([]byte(body))
		if encoded, err := json.Marshal(definition); invalid != nil || string(encoded) != body {
			t.Errorf("schema = %s (errors %v, %v), expected %s", encoded, invalid, err, body)
		}
	}
}

func TestQueryUsesTheDefaultProfile(t *testing.T) {
	definition, _ := ParseSchema([]byte(usersSchema))
	definition.DefaultRankProfile = "second"
	catalog, err := new(schema.Catalog).Evolve("users", definition, nil)
	assertion.RequireNoError(t, err)
	for members, expected := range map[string]string{``: "second", `,"rank_profile":"first"`: "first"} {
		parsed, invalid := new(QueryParser).Parse([]byte(`{"collection":"users"`+members+`}`), catalog, 256)
		if invalid != nil || parsed.Plan.Profile.Name != expected {
			t.Errorf("%q: query = %+v, error = %v, expected the profile %q", members, parsed, invalid, expected)
		}
	}
}

func TestEmptySourcesMatchNothing(t *testing.T) {
	for members, expected := range map[string]bool{`"sources":[]`: true, `"sources":[],"ids":["v1"]`: true, `"sources":null`: false, `"sources":[{}]`: false} {
		parsed, err := parseVideosQuery(t, members)
		if err != nil || (parsed.Plan.HasIDs && len(parsed.Plan.IDs) == 0) != expected {
			t.Errorf("%s: query = %+v, error = %v, expected an empty list of candidates = %t", members, parsed, err, expected)
		}
	}
}
