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
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestAbridgedOpHasTheSameEncodingAndErrors(t *testing.T) {
	fields := map[string]api.Field{"a": {Type: "set"}, "b": {Type: "counter", HalfLife: "1h"}, "c": {Type: "set"}, "d": {Type: "set"}}
	catalog, err := (&schema.Catalog{OpFormat: schema.LatestOpFormat}).Evolve("lists", api.Schema{Fields: fields}, nil)
	assertion.RequireNoError(t, err)
	rules := WriteRules{Catalog: catalog, Now: time.Now(), RetryWindow: time.Hour}
	opID := generateOpID(rules.Now)
	parseOp := func(members string, paddingBytes int) (payload []byte, message string) {
		body := fmt.Sprintf(`{"ops": [{"collection": "lists", "id": "e", "op_id": %q, %s%s}]}`, opID, members, strings.Repeat(" ", paddingBytes))
		batch, _, err := new(WriteParser).Parse([]byte(body), rules)
		if err != nil {
			return nil, err.Message
		}
		return batch.Ops[0].Payload, ""
	}
	for members, isValid := range map[string]bool{
		`"remove": {"c": ["z", "b"], "d": []}, "increment": {"b": 1}, "add": {"c": ["y", "a", "y"], "a": ["q", "p"]}`: true,
		`"add": {"d": []}`: true,
		`"add": {"c": ["x", "y"]}, "remove": {"c": ["w", "y"]}`: false,
		`"add": {"c": ["x", 7]}`:                                false,
	} {
		expectedPayload, expectedMessage := parseOp(members, 0)
		payload, message := parseOp(members, operation.MinAbridgedBytes)
		if !bytes.Equal(payload, expectedPayload) || message != expectedMessage || isValid != (message == "") {
			t.Errorf("%s: payload %x and error %q, expected %x and %q", members, payload, message, expectedPayload, expectedMessage)
		}
	}
}
