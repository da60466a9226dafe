package request

import (
	"bytes"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

const followOps = `"ops": [{"collection": "users", "id": "u1", "op_id": "01a2f261-6980-7000-8000-000000000000", "add": {"follows": ["ada"]}}]`

func TestVisibilityIsNoPartOfAnOp(t *testing.T) {
	var parser WriteParser
	var firstPayload []byte
	for _, testCase := range []struct {
		member             string
		expectedIsEventual bool
	}{{`"visibility": "eventual",`, true}, {``, false}, {`"visibility": "immediate",`, false}} {
		batch, _, err := parser.Parse([]byte(`{`+testCase.member+followOps+`}`), newRules(t))
		if err != nil {
			t.Fatalf("member %s: %v", testCase.member, err)
		}
		if firstPayload == nil {
			firstPayload = bytes.Clone(batch.Ops[0].Payload)
		}
		if batch.IsEventual != testCase.expectedIsEventual || !bytes.Equal(batch.Ops[0].Payload, firstPayload) {
			t.Errorf("member %s: IsEventual = %v and payload = %x, expected %v and %x",
				testCase.member, batch.IsEventual, batch.Ops[0].Payload, testCase.expectedIsEventual, firstPayload)
		}
	}
}

func TestInvalidVisibility(t *testing.T) {
	for _, testCase := range []errorCase{
		{`"Eventual"`, api.CodeInvalidValue, `visibility is "Eventual"; expected "immediate" or "eventual"`},
		{`""`, api.CodeInvalidValue, `expected "immediate" or "eventual"`},
		{`true`, api.CodeInvalidValue, `visibility is true`},
	} {
		_, _, err := new(WriteParser).Parse([]byte(`{"visibility": `+testCase.input+`, `+followOps+`}`), newRules(t))
		testCase.check(t, err)
	}
}

func TestWaitForARoundCountsTowardLateness(t *testing.T) {
	rules := newRules(t)
	createdAt := rules.Now.Add(-time.Hour)
	for _, testCase := range []struct {
		holdTime       time.Duration
		expires        string
		expectedIsLate bool
	}{{0, "", false}, {50 * time.Millisecond, "", false}, {80 * time.Millisecond, "", true}, {80 * time.Millisecond, "1", false}} {
		rules.Now, rules.Expires = createdAt.Add(350*time.Millisecond), []byte(testCase.expires)
		batch, _, err := new(WriteParser).Parse([]byte(`{`+followOps+`}`), rules)
		if err != nil {
			t.Fatal(err)
		}
		if sentAfter := batch.GetSentAfter(testCase.holdTime); (sentAfter == hlc.FromTime(createdAt)) != testCase.expectedIsLate {
			t.Errorf("%+v: sentAfter = %x for an op that was created at %x", testCase, sentAfter, hlc.FromTime(createdAt))
		}
	}
}
