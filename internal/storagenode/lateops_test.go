package storagenode

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
)

func TestOpThatFollowsARefusedLateOpIsRefusedOnce(t *testing.T) {
	c := startTestCluster(t, 1)
	node, sentAt := c.nodes[0], time.Now().Add(-time.Minute)
	newTitleChange := func(title string) operation.Change {
		return operation.Change{Kind: operation.KindSet, Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, title)}
	}
	var lateOps [][]byte
	for _, change := range []operation.Change{{Kind: operation.KindSetCounter}, newTitleChange("first"), newTitleChange("second")} {
		op := operation.Op{
			CatalogVersion: 1, ID: []byte("v1"), WindowMillis: 1, Changes: []operation.Change{change},
			Identity: operation.Identity{High: uint64(sentAt.UnixMilli()) << 16, Low: c.random.Uint64()},
		}
		lateOps = append(lateOps, op.AppendTo(nil))
	}
	listRefusals := func() []storageapi.WriteFailure {
		return listLateRefusals(t, node, sentAt, slices.Clone(lateOps))
	}

	c.write(0, [][]byte{c.newIncrement(1)}) // Conflicts only with the counter set.
	expected := []storageapi.WriteFailure{{Code: api.CodeResendRequired}, {Index: 1, Code: api.CodeResendRequired}, {Index: 2, Code: api.CodeResendRequired}}
	if actual := listRefusals(); !slices.Equal(actual, expected) {
		t.Fatalf("first attempt: failures = %+v, expected %+v", actual, expected)
	}
	c.write(0, [][]byte{c.newIncrement(1, newTitleChange("newer"))})
	if actual := listRefusals(); len(actual) > 0 {
		t.Errorf("second attempt: failures = %+v, expected none", actual)
	}
}

// listLateRefusals admits ops that a client has sent after sentAt, and does not submit them.
func listLateRefusals(t *testing.T, node *Node, sentAt time.Time, payloads [][]byte) []storageapi.WriteFailure {
	var write admission.Write
	write.Begin(&node.origin, &writeLimits{node: node}, &storageapi.WriteRequest{SentAfter: hlc.FromTime(sentAt), Ops: payloads}, 0)
	for _, expected := range []admission.Step{admission.StepAwaitWrites, admission.StepSubmit} {
		if step, err := write.Advance(); step != expected || err != nil {
			t.Fatalf("step = %d and error = %v, expected step %d", step, err, expected)
		}
	}
	write.Finish()
	return write.Reply.Failures
}
