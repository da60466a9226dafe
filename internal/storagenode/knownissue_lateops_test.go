package storagenode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestKnownIssueSecondOriginRefusesAResendAgain(t *testing.T) {
	c, sentAt := startTestCluster(t, 1), time.Now().Add(-time.Minute)
	op := operation.Op{
		CatalogVersion: 1, ID: []byte("v1"), WindowMillis: 1, Changes: []operation.Change{{Kind: operation.KindSetCounter}},
		Identity: operation.Identity{High: uint64(sentAt.UnixMilli()) << 16, Low: c.random.Uint64()},
	}
	isRefused := func(node *Node) bool {
		return slices.Equal(listLateRefusals(t, node, sentAt, [][]byte{op.AppendTo(nil)}), []storageapi.WriteFailure{{Code: api.CodeResendRequired}})
	}
	c.write(0, [][]byte{c.newIncrement(1)})
	c.waitUntilConverged()
	if !isRefused(c.nodes[0]) {
		t.Fatal("the first origin admitted the late op")
	}
	var violation error
	if isRefused(c.nodes[1]) {
		violation = fmt.Errorf("the resend got %q from a second origin", api.CodeResendRequired)
	}
	assertion.ExpectFailure(t, violation)
}
