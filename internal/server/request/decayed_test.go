package request

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
)

type fixedClock time.Time

func (c fixedClock) GetClusterTime() time.Time { return time.Time(c) }

func newTrendRules(t testing.TB) WriteRules {
	rules := newRules(t)
	definition, invalid := ParseSchema([]byte(`{"fields": {"heat": {"type": "counter", "half_life": "1h"}, "views": {"type": "counter"}},
		"rank_profiles": {"rising": {"weights": {"heat": 1}, "divide_by": {"weights": {"views": 2}, "prior": 0.5}}}}`))
	catalog, err := rules.Catalog.Evolve("trends", definition, nil)
	if invalid != nil || err != nil {
		t.Fatal(invalid, err)
	}
	rules.Catalog = catalog
	return rules
}

func parseTrendOp(t *testing.T, rules WriteRules, members string) (op operation.Op, _ *api.Error) {
	batch, _, invalid := new(WriteParser).Parse([]byte(`{"ops":[{"collection":"trends","id":"v1",`+members+`}]}`), rules)
	if invalid != nil {
		return op, invalid
	}
	if err := op.Decode(batch.Ops[0].Payload); err != nil {
		t.Fatal(err)
	}
	return op, nil
}

func parseTrendFilter(rules WriteRules, operators string) (*Query, *api.Error) {
	parser := QueryParser{Clock: fixedClock(rules.Now)}
	return parser.Parse([]byte(`{"collection":"trends","filters":[{"field":"heat",`+operators+`}]}`), rules.Catalog, 256)
}

func TestDecayedChangesCountFromTheirTimes(t *testing.T) {
	rules, later := newTrendRules(t), newTrendRules(t)
	later.Now = later.Now.Add(time.Minute)
	opID := fmt.Sprintf(`,"op_id":%q`, generateOpID(rules.Now.Add(-2*time.Hour)))
	for members, expected := range map[string]float64{
		`"increment":{"heat":-8}`:                                      -2,
		`"initial":{"heat":2.5}`:                                       2.5,
		`"set":{"heat":8}`:                                             8,
		`"set":{"heat":null}`:                                          0,
		`"initial_decayed":{"heat":{"value":8}}`:                       8,
		`"set":{"heat":{"value":8,"at":"2027-01-07T23:00:00Z"}}`:       4,
		`"initial":{"heat":{"value":8,"at":"2027-01-07T21:00:00Z"}}`:   1,
		`"increment":{"views":1,"heat":1},"set":{"views":1,"heat":16}`: 16,
	} {
		op, err := parseTrendOp(t, rules, members+opID)
		resent, _ := parseTrendOp(t, later, members+opID)
		if err != nil || op.Identity != resent.Identity {
			t.Fatalf("%s: error = %v and identities %v and %v, expected equal ones", members, err, op.Identity, resent.Identity)
		}
		if value := decay.NewFactor(rules.Now.UnixMilli(), time.Hour).ToValue(decay.Amount(op.Changes[0].Integer)); math.Abs(value-expected) > 1e-9 {
			t.Errorf("%s: value = %v, expected %v", members, value, expected)
		}
	}
}

func TestInvalidUsesOfDecayedCounters(t *testing.T) {
	rules := newTrendRules(t)
	for _, testCase := range []errorCase{
		{`"increment":{"heat":1}`, api.CodeOpIDRequired, "op_id"},
		{`"increment":{"heat":0.5}`, api.CodeInvalidValue, "increment.heat is 0.5"},
		{`"increment":{"heat":{"value":1e19,"at":"2027-01-07T00:00:00Z"}}`, api.CodeInvalidValue, "64-bit"},
		{`"increment":{"heat":{"value":null,"at":"2027-01-07T00:00:00Z"}}`, api.CodeMissingKey, `"value"`},
		{`"increment":{"views":{"value":1,"at":"2027-01-07T00:00:00Z"}}`, api.CodeInvalidValue, "increment.views"},
		{`"increment":{"heat":1},"increment_decayed":{"heat":{"value":1}}`, api.CodeInvalidValue, `also in "increment"`},
		{`"set":{"heat":"1"}`, api.CodeInvalidValue, "expected a number"},
		{`"set":{"heat":{}}`, api.CodeMissingKey, `"value"`},
		{`"set":{"heat":{"value":1,"at":"2027-01-08T00:11:00Z"}}`, api.CodeInvalidValue, "set.heat.at"},
		{`"set":{"heat":{"value":1,"at":"1969-01-01T00:00:00Z"}}`, api.CodeInvalidValue, "from 1970"},
		{`"set":{"heat":1},"initial_decayed":{"heat":1}`, api.CodeInvalidValue, "both set.heat and initial.heat"},
		{`"initial":{"heat":1},"initial_decayed":{"heat":1}`, api.CodeInvalidValue, `also in "initial"`},
		{`"initial_decayed":{"views":1}`, api.CodeInvalidValue, "half_life"},
	} {
		_, err := parseTrendOp(t, rules, testCase.input)
		testCase.check(t, err)
	}
	_, err := parseTrendFilter(rules, `"in":[1]`)
	errorCase{"in", api.CodeInvalidValue, "only gt, gte, lt and lte"}.check(t, err)
}

func TestFilterOnDecayedCounterAgreesWithItsValue(t *testing.T) {
	rules := newTrendRules(t)
	factor := decay.NewFactor(rules.Now.UnixMilli(), time.Hour)
	for operators, accepts := range map[string]func(float64) bool{
		`"gt":2.5`:          func(value float64) bool { return value > 2.5 },
		`"gte":2.5`:         func(value float64) bool { return value >= 2.5 },
		`"gte":0,"lt":2.5`:  func(value float64) bool { return 0 <= value && value < 2.5 },
		`"gt":0,"lte":2.5`:  func(value float64) bool { return 0 < value && value <= 2.5 },
		`"gte":-2.5,"lt":0`: func(value float64) bool { return -2.5 <= value && value < 0 },
		`"gt":2.5,"lt":2.5`: func(float64) bool { return false },
	} {
		parsed, err := parseTrendFilter(rules, operators)
		var plan query.Plan
		if err != nil || plan.Decode(parsed.Plan.AppendTo(nil)) != nil || plan.DecayTime != rules.Now.UnixMilli() || fmt.Sprint(plan.Profile) != fmt.Sprint(parsed.Plan.Profile) {
			t.Fatalf("%s: error = %v, decoded plan = %+v", operators, err, plan)
		}
		filter, bound := plan.Filters[0], factor.ToAmount(2.5)
		for _, amount := range []decay.Amount{-bound - 1, -bound, 0, decay.NewFactor(0, time.Hour).ToAmount(1), bound - 1, bound, bound + 1} {
			key := query.IntegerKey(int64(amount))
			if matches := filter.Operator == query.OperatorRange && filter.Minimum <= key && key <= filter.Maximum; matches != accepts(factor.ToValue(amount)) {
				t.Errorf("%s: match of %v = %t", operators, factor.ToValue(amount), matches)
			}
		}
	}
}

func FuzzParseDecayed(f *testing.F) {
	rules := newTrendRules(f)
	f.Add(fmt.Sprintf(`"increment":{"heat":1},"set":{"heat":{"value":1e300,"at":"2027-01-07T23:00:00Z"}},"op_id":%q`, generateOpID(rules.Now)))
	f.Add(`"initial_decayed":{"heat":{"value":5e-324}},"initial":{"views":1}`)
	f.Add(`"gte":-1.7976931348623157e308,"lt":1e-300`)
	f.Fuzz(func(t *testing.T, members string) {
		_, writeErr := parseTrendOp(t, rules, members)
		_, queryErr := parseTrendFilter(rules, members)
		for _, err := range []*api.Error{writeErr, queryErr} {
			if err != nil && err.Code.HTTPStatus() != 400 {
				t.Errorf("error = %v, expected one with status 400", err)
			}
		}
	})
}

func TestDatedIncrementsCountFromTheirTimeAtThePrecisionOfTheirOpID(t *testing.T) {
	rules := newTrendRules(t)
	now := decay.NewFactor(rules.Now.UnixMilli(), time.Hour)
	for _, key := range []string{"increment", "increment_decayed"} {
		for _, ageHours := range []int{0, 4, 30, 60, 500} {
			at := rules.Now.Add(-time.Duration(ageHours) * time.Hour).Format(time.RFC3339)
			op, err := parseTrendOp(t, rules, fmt.Sprintf(`%q:{"heat":{"value":-1.5,"at":%q}},"op_id":%q`, key, at, generateOpID(rules.Now)))
			if err != nil {
				t.Fatal(err)
			}
			var empty, cancelled decay.Sum // Of a replica that has dropped an earlier sum, and of one that has not.
			cancelled.Add(now.ToAmount(1))
			cancelled.Add(now.ToAmount(-1))
			for _, change := range op.Changes {
				empty.Add(decay.Amount(change.Integer))
				cancelled.Add(decay.Amount(change.Integer))
			}
			value, expected := now.ToValue(empty.Round()), math.Ldexp(-1.5, -ageHours)
			if empty != cancelled || math.Abs(value-expected) > max(-expected/1000, 0x1p-50) {
				t.Errorf("%s at %s: value = %v with sums %v and %v, expected %v with equal sums", key, at, value, empty, cancelled, expected)
			}
		}
	}
}

func TestIncrementDatedAheadIsEarly(t *testing.T) {
	rules := newTrendRules(t)
	body := fmt.Appendf(nil, `{"ops":[{"collection":"trends","id":"v1","op_id":%q,"increment":{"heat":{"value":1,"at":"2027-01-08T00:05:00Z"}}}]}`, generateOpID(rules.Now))
	if batch, _, err := new(WriteParser).Parse(body, rules); err != nil || !batch.Ops[0].IsEarly {
		t.Errorf("batch = %+v and error = %v, expected an early op", batch, err)
	}
}
