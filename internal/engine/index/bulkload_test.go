package index

import (
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
)

func TestBulkLoadEqualsBruteForce(t *testing.T) {
	for seed := range uint64(2) {
		g := generator{newFixture(t, newPropertySchema(), Options{ShardCount: 5, MaxSegmentEntities: 700}), rand.New(rand.NewPCG(seed, 2)), 2000, 1_800_000_000}
		for round := range 6 {
			bulk := g.index.BeginBulkLoad()
			for number := range 400 { // The other writes free slots, and change entities that have no entry yet.
				if g.applyRandomWrite(); round == 3 && number == 200 {
					g.changeSchema()
				}
				id := g.drawID()
				g.entities[id] = g.drawValues()
				bulk.Put([]byte(id), g.entities[id])
			}
			bulk.Finish()
			for range 15 {
				g.checkRandomQuery()
			}
			for _, profile := range g.collection.Profiles {
				g.checkSearch(&query.Plan{Profile: profile, DecayTime: 1000 * g.newestTime}, g.newScope(g.idCount))
			}
		}
	}
}
