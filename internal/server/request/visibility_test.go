package request

import (
	"bytes"
	"testing"

	"github.com/feeddb/feeddb/api"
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
