package request

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestKnownIssueResendOverwritesLaterWriteInOpFormat1(t *testing.T) {
	findViolation := func(rules WriteRules) error {
		createBody := func(language string) []byte {
			return fmt.Appendf(nil, `{"ops":[{"collection":"videos","id":"v1","set":{"language":%q},"op_id":%q}]}`, language, generateOpID(rules.Now))
		}
		first, state := createBody("en"), crdt.NewState()
		var op operation.Op
		// Each request reaches another origin, one second after the previous one.
		for index, body := range [][]byte{first, createBody("fr"), first} {
			batch, _, invalid := new(WriteParser).Parse(body, rules)
			if invalid != nil {
				t.Fatal(invalid)
			}
			assertion.RequireNoError(t, op.Decode(batch.Ops[0].Payload))
			if op.WindowMillis != 0 {
				op.WindowMillis = 6000 // An origin replaces it with the distance to the floor.
			}
			timestamp := hlc.FromTime(rules.Now.Add(time.Duration(index) * time.Second))
			assertion.RequireNoError(t, state.Apply(stream.Entry{Origin: stream.Origin(index + 1), Sequence: 1, Timestamp: timestamp, Payload: op.AppendTo(nil)}))
		}
		if resent := op.Changes[0]; bytes.Equal(state.Entity(op.Collection, op.ID).Field(resent.Field).Value, resent.Bytes) {
			return fmt.Errorf("with op format %d, a resent op overwrites a later write", rules.Catalog.OpFormat)
		}
		return nil
	}
	rules := newRules(t)
	assertion.RequireNoError(t, findViolation(rules))
	rules.Catalog.OpFormat = 1
	assertion.ExpectFailure(t, findViolation(rules))
}
