package schema

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

const (
	decayedFields = `"fields": {"views": {"type": "counter"}, "posted": {"type": "timestamp"},
		"hourly": {"type": "counter", "half_life": "60m"}, "daily": {"type": "counter", "half_life": "24h"}}`
	rateProfile = `{"weights": {"hourly": 1}, "divide_by": {"weights": {"views": 1}, "prior": 100}}`
)

func formatDecayedSchema(profile string) string {
	return `{` + decayedFields + `, "rank_profiles": {"p": ` + profile + `}}`
}

func expectErrorCode(t *testing.T, err error, code api.Code, text string) {
	t.Helper()
	if apiError, ok := errors.AsType[*api.Error](err); !ok || apiError.Code != code || !strings.Contains(apiError.Message, text) {
		t.Errorf("error = %v, expected %s with %q", err, code, text)
	}
}

func TestHalfLivesAndDivisorsAreValidated(t *testing.T) {
	catalog, err := evolveFromJSON(t, &Catalog{}, formatDecayedSchema(rateProfile), nil)
	if err != nil {
		t.Fatal(err)
	}
	for profile, text := range map[string]string{
		`{"weights": {"hourly": 1, "views": 1}}`:                                "weights only those",
		`{"weights": {"hourly": 1, "daily": 1}}`:                                `"24h"`,
		`{"weights": {"hourly": 1}, "time_field": "posted", "half_life": "1h"}`: "cannot have a time_field",
		`{"divide_by": {"weights": {"views": 1}}}`:                              "p.divide_by.prior",
		`{"divide_by": {"weights": {"views": 1}, "prior": -1}}`:                 "p.divide_by.prior is -1",
		`{"divide_by": {"prior": 1}}`:                                           "p.divide_by.weights is empty",
		`{"divide_by": {"weights": {"posted": 1}, "prior": 1}}`:                 `p.divide_by.weights names "posted"`,
		`{"divide_by": {"weights": {"daily": 1}, "prior": 1}}`:                  `decayed counter "daily"`,
	} {
		_, err := evolveFromJSON(t, catalog, formatDecayedSchema(profile), nil)
		expectErrorCode(t, err, api.CodeInvalidSchema, text)
	}
	for field, code := range map[string]api.Code{
		`"a": {"type": "number", "half_life": "1h"}`:       api.CodeInvalidSchema,
		`"a": {"type": "counter", "half_life": "0s"}`:      api.CodeInvalidSchema,
		`"views": {"type": "counter", "half_life": "1h"}`:  api.CodeSchemaConflict,
		`"hourly": {"type": "counter", "half_life": "2h"}`: api.CodeSchemaConflict,
		`"hourly": {"type": "counter"}`:                    api.CodeSchemaConflict,
	} {
		_, err := evolveFromJSON(t, catalog, `{"fields": {`+field+`}}`, nil)
		expectErrorCode(t, err, code, "half_life")
	}
}

func TestDivisorIsPartOfTheDefinition(t *testing.T) {
	catalog, err := evolveFromJSON(t, &Catalog{}, formatDecayedSchema(rateProfile), nil)
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := json.Marshal(catalog)
	if decoded := new(Catalog); json.Unmarshal(encoded, decoded) != nil || !reflect.DeepEqual(decoded, catalog) {
		t.Errorf("decoded catalog = %+v, expected that of %s", decoded, encoded)
	}
	if repeated, err := catalog.Evolve("videos", catalog.Collections[0].Definition(), nil); repeated != catalog {
		t.Errorf("Evolve with the same definition = %+v, %v, expected no change", repeated, err)
	}
	for old, replacement := range map[string]string{"100": "99", `"views": 1`: `"views": 2`} {
		next, err := evolveFromJSON(t, catalog, formatDecayedSchema(strings.Replace(rateProfile, old, replacement, 1)), nil)
		if err != nil || next.Collections[0].Profiles[0].Version != 2 {
			t.Errorf("Evolve with %s = %+v, %v, expected version 2 of the profile", replacement, next, err)
		}
	}
}
