package request

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
)

var weightsSchema = api.Schema{Fields: map[string]api.Field{"interests": {Type: "weights", HalfLife: "1h"}, "seen": {Type: "set"}, "topics": {Type: "keywords"}}}

func newWeightsRules(t testing.TB) WriteRules {
	rules := newRules(t)
	var err error
	rules.Catalog, err = rules.Catalog.Evolve("trends", weightsSchema, nil)
	assertion.RequireNoError(t, err)
	return rules
}

func TestCopiesOfAWeightsOpAreEqual(t *testing.T) {
	rules, later := newWeightsRules(t), newWeightsRules(t)
	later.Now = later.Now.Add(time.Minute)
	longList := `"` + strings.Repeat(`v", "`, operation.MinAbridgedBytes/4) + `v"`
	for _, seen := range []string{`"v"`, longList} {
		common := fmt.Sprintf(`"op_id": %q, "add": {"seen": [%s]}, `, generateOpID(rules.Now), seen)
		first, invalid := parseTrendOp(t, rules, common+`"increment_weights": {"interests": {"a": 1, "b": 2}}, "set": {"interests": {"c": 3}}`)
		second, _ := parseTrendOp(t, later, common+`"set": {"interests": {"value": {"c": 3.0}}}, "increment_weights": {"interests": {"b": 2, "a": 1}}`)
		if invalid != nil || !bytes.Equal(first.AppendTo(nil), second.AppendTo(nil)) {
			t.Fatalf("the copies are %+v and %+v (error %v), expected equal ones", first, second, invalid)
		}
		writes := first.ListWeightsWrites(0)
		if len(writes) != 2 || writes[0].GetOpIDTime() != rules.Now.UnixMilli() || !first.HasIncrement() {
			t.Errorf("with %d bytes of elements the writes are %x, expected two with the time of the op_id", len(seen), writes)
		}
	}
}

func TestEarlyWeightsIncrementWaits(t *testing.T) {
	rules := newWeightsRules(t)
	body := fmt.Appendf(nil, `{"ops": [{"collection": "trends", "id": "u", "op_id": %q, "increment_weights": {"interests": {"a": 1}}}]}`, generateOpID(rules.Now.Add(5*time.Minute)))
	if batch, _, invalid := new(WriteParser).Parse(body, rules); invalid != nil || !batch.Ops[0].IsEarly {
		t.Errorf("batch = %+v (error %v), expected an early op", batch, invalid)
	}
}

func TestWeightsAreRefusedUntilEveryNodeIsUpgraded(t *testing.T) {
	catalog := *newWeightsRules(t).Catalog
	catalog.OpFormat = 3
	_, schemaError := catalog.Evolve("viewers", weightsSchema, nil)
	_, queryError := new(QueryParser).Parse([]byte(`{"collection": "trends", "sources": [{"field": "topics", "weighted_by": {"a": 1}}]}`), &catalog, 4)
	for _, err := range []error{schemaError, queryError} {
		if !strings.Contains(fmt.Sprint(err), "finish the upgrade") {
			t.Errorf("error = %v, expected one that names the upgrade", err)
		}
	}
}

func FuzzWeights(f *testing.F) {
	for _, seed := range []string{`{"a": 1.5, "value": -1}`, `{"value": {"a": 1e300}, "at": "2020-01-01T00:00:00Z"}`, `null`, `{"value": null}`, `{"a": 5e-324}`} {
		f.Add(seed)
	}
	rules := newWeightsRules(f)
	f.Fuzz(func(t *testing.T, value string) {
		_, _ = new(QueryParser).Parse([]byte(`{"collection": "trends", "sources": [{"field": "topics", "weighted_by": `+value+`}]}`), rules.Catalog, 4)
		for _, key := range []string{"set", "initial", "increment_weights"} {
			op, _ := parseTrendOp(t, rules, fmt.Sprintf(`"op_id": %q, %q: {"interests": %s}`, generateOpID(rules.Now), key, value))
			for _, write := range op.ListWeightsWrites(0) {
				if !write.IsValidInOp() {
					t.Errorf("%s gives the invalid write %x", key, write)
				}
			}
		}
	})
}
