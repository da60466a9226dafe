package request

import (
	"fmt"
	"testing"
	"time"
)

func TestDecayedIncrementWaitsForItsOpID(t *testing.T) {
	rules := newTrendRules(t)
	for _, testCase := range []struct {
		change  string
		lead    time.Duration
		isEarly bool
	}{
		{`"increment":{"heat":1}`, 9 * time.Minute, true},
		{`"increment":{"heat":1}`, 30 * time.Second, false},
		{`"increment":{"views":1},"initial":{"heat":1}`, 9 * time.Minute, false},
	} {
		body := fmt.Appendf(nil, `{"ops":[{"collection":"trends","id":"v1","op_id":%q,%s}]}`, generateOpID(rules.Now.Add(testCase.lead)), testCase.change)
		if batch, _, err := new(WriteParser).Parse(body, rules); err != nil || batch.Ops[0].IsEarly != testCase.isEarly {
			t.Errorf("%+v: IsEarly differs, or error = %v", testCase, err)
		}
	}
}
