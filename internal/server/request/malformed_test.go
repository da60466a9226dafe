package request

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestMalformedOpIsNamed(t *testing.T) {
	rules := newTrendRules(t)
	const validOp = `{"collection":"trends","id":"v1","delete":true},`
	start := `{"ops":[` + strings.Repeat(validOp, 57)
	for _, malformed := range []string{`"id":"\ud83d"`, "\"id\":\"\xff\"", `"id":"a","id":"b"`, `"id":` + strings.Repeat("[", 200) + strings.Repeat("]", 200), `"id":NaN`} {
		_, invalidOps, err := new(WriteParser).Parse([]byte(start+`{"collection":"trends",`+malformed+`}]}`), rules)
		if err == nil || len(invalidOps) != 1 || invalidOps[0] != (InvalidOp{57, err}) {
			t.Errorf("%.30q: invalid ops = %v with the error %v, expected op 57", malformed, invalidOps, err)
		}
	}
	if _, invalidOps, err := new(WriteParser).Parse([]byte(start+`{"collection":"tre`), rules); err == nil || len(invalidOps) > 0 {
		t.Errorf("a truncated body gives the invalid ops %v with the error %v, expected an error for no op", invalidOps, err)
	}
}

func TestMalformedObjectOfOpsNamesNoOp(t *testing.T) {
	rules := newTrendRules(t)
	for _, key := range []string{"-5", "+5", "007", "1000000"} {
		if _, invalidOps, err := new(WriteParser).Parse([]byte(`{"ops":{"`+key+`":NaN}}`), rules); err == nil || len(invalidOps) > 0 {
			t.Errorf("key %q gives the invalid ops %v with the error %v, expected an error for no op", key, invalidOps, err)
		}
	}
}

func TestDefaultLimitCoversIDs(t *testing.T) {
	rules := newTrendRules(t)
	for _, testCase := range []struct {
		idCount       int
		members       string
		expectedLimit int // 0 for an error.
	}{{5, "", 20}, {500, "", 500}, {500, `,"limit":7`, 7}, {1000, "", 1000}, {1001, "", 0}, {1001, `,"limit":50`, 50}} {
		ids := `"v0"`
		for number := range testCase.idCount {
			ids += fmt.Sprintf(`,"v%d"`, number)
		}
		parser := QueryParser{Clock: fixedClock(rules.Now)}
		parsed, err := parser.Parse([]byte(`{"collection":"trends","ids":[`+ids+`]`+testCase.members+`}`), rules.Catalog, 256)
		if testCase.expectedLimit == 0 {
			errorCase{"1001 ids", api.CodeLimitExceeded, `"limit"`}.check(t, err)
		} else if err != nil || parsed.Limit != testCase.expectedLimit {
			t.Errorf("%+v: query = %+v and error = %v", testCase, parsed, err)
		}
	}
}
