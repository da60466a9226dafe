package schema

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

const videoFields = `"views": {"type": "counter"}, "created_at": {"type": "timestamp"}, "seen": {"type": "set", "ttl": "168h"}`

func evolveFromJSON(t *testing.T, catalog *Catalog, text string, ifVersion *uint64) (*Catalog, error) {
	t.Helper()
	var definition api.Schema
	if err := json.Unmarshal([]byte(text), &definition); err != nil {
		t.Fatal(err)
	}
	return catalog.Evolve("videos", definition, ifVersion)
}

func newVideoCatalog(t *testing.T) *Catalog {
	t.Helper()
	catalog, err := evolveFromJSON(t, &Catalog{}, `{"fields": {`+videoFields+`},
		"rank_profiles": {"hot": {"weights": {"views": 1}, "time_field": "created_at", "half_life": "24h"}}}`, new(uint64))
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func TestRepeatedDefinitionChangesNothing(t *testing.T) {
	catalog := newVideoCatalog(t)
	next, err := catalog.Evolve("videos", catalog.FindCollection("videos").Definition(), nil)
	if err != nil || next != catalog {
		t.Errorf("Evolve = %+v, %v, expected the same catalog", next, err)
	}
}

func TestEvolveKeepsFieldIDsAndThePreviousProfile(t *testing.T) {
	catalog := newVideoCatalog(t)
	next, err := evolveFromJSON(t, catalog, `{"fields": {"age": {"type": "Number"}, `+videoFields+`}, "rank_profiles": {"hot": {"weights": {"age": 2}}}}`, nil)
	if err != nil {
		t.Fatal(err)
	}
	collection := next.Collection(0)
	if id, _ := collection.FindField("age"); id != 3 || len(catalog.Collection(0).Fields) != 3 {
		t.Errorf("new field has id %d, expected 3 and an unmodified earlier catalog", id)
	}
	if profile := collection.FindProfile("hot"); profile.Version != 2 || profile.Previous.Version != 1 {
		t.Errorf("profile = %+v, expected version 2 with previous version 1", profile)
	}
}

func TestEvolveRefusesInvalidDefinitions(t *testing.T) {
	for _, testCase := range []struct {
		definition      string
		ifVersion       *uint64
		expectedCode    api.Code
		expectedMessage string
	}{
		{`{"fields": {` + videoFields + `}}`, new(uint64(7)), api.CodeVersionMismatch, "7"},
		{`{"fields": {"views": {"type": "counter"}}}`, nil, api.CodeSchemaConflict, "created_at"},
		{`{"fields": {"views": {"type": "number"}}}`, nil, api.CodeSchemaConflict, "views"},
		{`{"fields": {"seen": {"type": "set", "ttl": "1h"}}}`, nil, api.CodeSchemaConflict, "168h"},
		{`{"fields": {"a": {"type": "tensor"}}}`, nil, api.CodeInvalidSchema, "tensor"},
		{`{"fields": {"a\"b": {"type": "text"}}}`, nil, api.CodeInvalidSchema, "field name"},
		{`{"fields": {"a": {"type": "text", "ttl": "1h"}}}`, nil, api.CodeInvalidSchema, "only a set"},
		{`{"fields": {` + videoFields + `}, "rank_profiles": {"p": {"weights": {"seen": 1}}}}`, nil, api.CodeInvalidSchema, "seen"},
		{`{"fields": {` + videoFields + `}, "rank_profiles": {"p": {"time_field": "created_at"}}}`, nil, api.CodeInvalidSchema, "half_life"},
	} {
		_, err := evolveFromJSON(t, newVideoCatalog(t), testCase.definition, testCase.ifVersion)
		if apiError, ok := errors.AsType[*api.Error](err); !ok || apiError.Code != testCase.expectedCode || !strings.Contains(apiError.Message, testCase.expectedMessage) {
			t.Errorf("%s: error = %v, expected %s naming %q", testCase.definition, err, testCase.expectedCode, testCase.expectedMessage)
		}
	}
}

func TestScore(t *testing.T) {
	profile := RankProfile{HalfLife: time.Second}
	for _, testCase := range []struct {
		weightedSum float64
		unixMicros  int64
		expected    float64
	}{{7, 2_000_999, 5}, {-3, 0, 0}, {math.NaN(), 0, 0}, {math.Inf(1), 0, 1024}, {0, -1, -0.001}} {
		if score := profile.Score(testCase.weightedSum, testCase.unixMicros); score != testCase.expected {
			t.Errorf("Score(%v, %d) = %v, expected %v", testCase.weightedSum, testCase.unixMicros, score, testCase.expected)
		}
	}
}

func TestValueJSON(t *testing.T) {
	for expected, value := range map[string]Value{
		`"a\"\n猫"`:                 StringValue(TypeText, "a\"\n猫"),
		`{"a":1}`:                  StringValue(TypeJSON, `{"a":1}`),
		`["","b"]`:                 KeywordsValue("", "b"),
		`[]`:                       KeywordsValue(),
		`-9223372036854775808`:     CounterValue(math.MinInt64),
		`0.1`:                      NumberValue(0.1),
		`true`:                     BooleanValue(true),
		`"1970-01-01T00:00:01.5Z"`: TimestampValue(time.UnixMilli(1500)),
	} {
		if actual := string(value.AppendJSON(nil)); actual != expected {
			t.Errorf("AppendJSON = %s, expected %s", actual, expected)
		}
	}
}
