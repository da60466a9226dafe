package storagenode

import (
	"math"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// TestSalvageMergesNoRegisterThatAClearingMayCover in package replication checks the effect of HasRetention.
func TestMachineSeesTheRetentionOfTheCurrentCatalog(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	hasRetention := c.nodes[0].buildMachineOptions().HasRetention
	if hasRetention == nil {
		t.Fatal("HasRetention is nil, so a salvage merges old registers of expiring entities")
	}
	permanent, expiring := testCatalog.Collections[0], &schema.Collection{
		ID: 1, Name: "stories", Version: 2, Fields: []schema.Field{{Name: "posted", Type: schema.TypeTimestamp}},
		Retention: &schema.Retention{MaxAge: time.Hour, MinCutoff: math.MinInt64},
	}
	catalog := &schema.Catalog{Version: 2, Collections: []*schema.Collection{permanent, expiring}}
	assertion.RequireNoError(t, c.nodes[0].options.Meta.Install(&meta.State{Version: 2, Catalog: catalog, Map: c.state.Map}))
	if hasRetention(permanent.ID) || !hasRetention(expiring.ID) {
		t.Errorf("HasRetention = %t without retention and %t with it", hasRetention(permanent.ID), hasRetention(expiring.ID))
	}
}
