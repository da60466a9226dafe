package request

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestOpHasAnotherIdentityInEachSuccessorOfItsCollection(t *testing.T) {
	rules := newRules(t)
	body := fmt.Appendf(nil, `{"ops":[{"collection":"videos","id":"v1","increment":{"views":1},"op_id":%q}]}`, generateOpID(rules.Now))
	definition, isUsed := rules.Catalog.FindCollection("videos").Definition(), map[operation.Identity]bool{}
	for deletionCount := range 3 * schema.MaxCollections {
		batch, _, invalid := new(WriteParser).Parse(body, rules)
		if invalid != nil {
			t.Fatal(invalid)
		}
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(batch.Ops[0].Payload))
		if isUsed[op.Identity] {
			t.Fatalf("after %d deletions, the op has an identity that it had before", deletionCount)
		}
		isUsed[op.Identity] = true
		deleted, err := rules.Catalog.DeleteCollection("videos", nil)
		assertion.RequireNoError(t, err)
		rules.Catalog, err = deleted.Evolve("videos", definition, nil)
		assertion.RequireNoError(t, err)
		rules.Catalog.FindCollection("videos").AssignIdentitySalt(0)
	}
}
