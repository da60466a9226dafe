package request

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/vector"
)

func FuzzVector(f *testing.F) {
	for _, seed := range []string{`[1, 0, -2]`, `[1e38, 1e39, 1e-46]`, `[0, 0, 1e-45]`, `"AACAPwAAAAAAAMB/"`, `"AACAPwAAAAAAAIA/"`, `null`, `[]`, `[1, 2, 3], "exact": true`} {
		f.Add(seed)
	}
	const dimensions = 3
	rules := newRules(f)
	var err error
	rules.Catalog, err = rules.Catalog.Evolve("trends", api.Schema{Fields: map[string]api.Field{"embedding": {Type: "vector", Dimensions: dimensions}}}, nil)
	assertion.RequireNoError(f, err)
	f.Fuzz(func(t *testing.T, value string) {
		_, writeErr := parseTrendOp(t, rules, `"set": {"embedding": `+value+`}`)
		parsed, queryErr := new(QueryParser).Parse([]byte(`{"collection": "trends", "similarity": {"field": "embedding", "weight": 1, "to": `+value+`}}`), rules.Catalog, 4)
		for _, err := range []*api.Error{writeErr, queryErr} {
			if err != nil && err.Code.HTTPStatus() != 400 {
				t.Errorf("error = %v, expected one with status 400", err)
			}
		}
		if queryErr != nil || len(parsed.TargetID) > 0 {
			return
		}
		var decoded query.Plan
		assertion.RequireNoError(t, decoded.Decode(parsed.Plan.AppendTo(nil)))
		target := decoded.Similarity.Target
		if writeErr = checkStoredJSON(rules, target); writeErr != nil {
			t.Errorf("the JSON of the stored vector %x is refused: %v", target, writeErr)
		}
	})
}

func checkStoredJSON(rules WriteRules, stored vector.Vector) *api.Error {
	_, _, invalid := new(WriteParser).Parse([]byte(`{"ops": [{"collection": "trends", "id": "v1", "set": {"embedding": `+string(stored.AppendJSON(nil))+`}}]}`), rules)
	return invalid
}
