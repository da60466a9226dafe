package request

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/jsontree"
)

func TestIntegerMustBeExactInDecimal(t *testing.T) {
	for text, isValid := range map[string]bool{"1e-400": false, "1.0000000000000000001": false, "-0.0": true, "10.50E1": true, "-0.012e4": true} {
		var r reader
		r.parseBody([]byte(`{"value": ` + text + `}`))
		var value jsontree.Value
		r.bindObject(r.root, required("value", &value))
		if r.readInteger(value, -1000, 1000); (r.err == nil) != isValid {
			t.Errorf("%s: error = %v, expected validity %t", text, r.err, isValid)
		}
	}
}
