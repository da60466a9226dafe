package crdt

import (
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// FreeExpired drops the entities that are completely cleared, and returns the clearing ops of the others that are due.
// horizon is as in Reclaim.
func (s *State) FreeExpired(catalog *schema.Catalog, horizon, now time.Time, ages *IncrementAges) (payloads [][]byte) {
	defer ages.FinishPass()
	for _, key := range slices.Sorted(maps.Keys(s.entities)) {
		collection, id := ReadKey(codec.NewReader([]byte(key)))
		expiry, entity := &Expiry{catalog.Collection(collection), catalog.Version, horizon}, s.entities[key]
		if expiry.Collection.Retention == nil || !expiry.IsDue(&entity.Entity) {
			continue
		}
		clearing := expiry.BeginClearing(id, &entity.Entity)
		for field := range expiry.Collection.Fields {
			if expiry.Collection.Fields[field].Type.HasSetRecord() {
				assertNoError(clearing.AddSet(schema.FieldID(field), entity.sets[schema.FieldID(field)]))
			}
		}
		if clearing.IsComplete() {
			delete(s.entities, key)
		} else if ages.IsBehindHorizon(expiry, HashKey([]byte(key)), &entity.Entity, now) {
			payloads = append(payloads, clearing.ListOps()...)
		}
	}
	return payloads
}
