package cli

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

func TestFileOfOpsRefusesValuesThatDecodingWouldChange(t *testing.T) {
	for _, text := range []string{`{"add": {"seen": ["a", null]}}`, `{"remove": {"seen": ["a", 1]}}`, `{"initial_decayed": {"heat": {"at": "2027-01-01T00:00:00Z"}}}`} {
		var op api.Op
		if err := decodeRequest([]byte(text), &op); client.GetCode(err) != api.CodeInvalidValue {
			t.Errorf("%s: %+v with the error %v, expected invalid_value", text, op, err)
		}
	}
}
