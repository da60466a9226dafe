package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestSetTombstoneAppliesToCachedListsHashedSetsAndLateAdds(t *testing.T) {
	for _, savesTombstone := range []bool{false, true} {
		h, id, origin := newHarness(t, 1, Options{}), crdttest.FormatID(0), stream.Origin(100)
		applyPayload := func(age time.Duration, payload []byte) {
			origin++
			entry := stream.Entry{Shard: shard.ForEntity(id, testShardCount), Origin: origin, Sequence: 1, Timestamp: hlc.FromTime(h.Now.Add(-age)), Payload: payload}
			assertion.RequireNoError(t, h.store.Apply([]stream.Entry{entry}))
		}
		applyPayload(time.Hour, newOp(0, newAdd(crdttest.FieldFollows, "expired")).AppendTo(nil))
		applyPayload(0, newOp(0, newAdd(crdttest.FieldFollows, "renewed")).AppendTo(nil))
		h.runCheckpoint()
		h.requireFollows(false, "expired", "renewed")

		expiry := crdt.Expiry{Collection: crdttest.Catalog.Collections[0], CatalogVersion: crdttest.Catalog.Version, Horizon: h.Now.Add(-time.Minute)}
		clearing := expiry.BeginClearing(id, &crdt.Entity{})
		assertion.RequireNoError(t, clearing.AddSet(crdttest.FieldFollows, crdt.BuildSet(nil, []crdt.Element{crdt.NewElement([]byte("expired"), crdt.Stamp{}, false)})))
		applyPayload(0, clearing.ListOps()[0])
		if savesTombstone {
			h.runCheckpoint()
		}
		h.requireFollows(true, "renewed")
		applyPayload(time.Hour, newOp(0, newAdd(crdttest.FieldFollows, "late")).AppendTo(nil))
		h.requireFollows(true, "renewed")
	}
}
