package storagenode

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestOriginRefusesGrowthForAFullPeer(t *testing.T) {
	c := startTestCluster(t, 4)
	var usedPercent atomic.Int64
	c.stopNode(2)
	c.startNode(2, Options{ReadMemory: func() resourceusage.Usage {
		return resourceusage.Usage{Used: usedPercent.Load() << 20, Limit: 100 << 20, Usable: 100 << 20}
	}})
	title := operation.Change{Kind: operation.KindSet, Field: 1, Bytes: schema.StringValue(schema.TypeKeyword, "title")}
	c.write(0, [][]byte{c.newIncrement(0, title)})
	refusals := []storageapi.WriteFailure{{Index: 0, Code: api.CodeMemoryFull}, {Index: 2, Code: api.CodeMemoryFull}}
	entity := 0
	for _, stage := range []struct{ usedPercent, refusalCount int64 }{{80, 1}, {95, 2}, {70, 0}} {
		usedPercent.Store(stage.usedPercent)
		c.waitUntil("node a refuses exactly the ops that node c has no memory for", func() bool {
			entity += 2
			reply, err := c.tryWrite(0, [][]byte{c.newIncrement(entity, title), c.newIncrement(0), c.newIncrement(entity + 1)})
			return err == nil && slices.Equal(reply.Failures, refusals[:stage.refusalCount])
		})
		c.waitUntilConverged()
	}
}
