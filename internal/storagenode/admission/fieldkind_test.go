package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestOriginRefusesChangeOfTheWrongKindForItsField(t *testing.T) {
	for field, expectedKinds := range map[schema.Field][]operation.Kind{
		{Type: schema.TypeCounter}:                      {operation.KindInitial, operation.KindSetCounter, operation.KindIncrement},
		{Type: schema.TypeCounter, HalfLife: time.Hour}: {operation.KindInitial, operation.KindSetCounter, operation.KindDecayedIncrement},
		{Type: schema.TypeSet}:                          {operation.KindAdd, operation.KindRemove},
		{Type: schema.TypeKeyword}:                      {operation.KindSet},
	} {
		catalog := &schema.Catalog{Version: 1, OpFormat: schema.LatestOpFormat, Collections: []*schema.Collection{{Name: "stories", Fields: []schema.Field{field}}}}
		for kind := operation.KindSet; kind <= operation.KindDecayedIncrement; kind++ {
			op := operation.Op{CatalogVersion: 1, ID: []byte("s1"), Identity: operation.Identity{High: 1 << 40, Low: 1}, Changes: []operation.Change{{Kind: kind}}}
			if err := decodeOp(new(operation.Op), op.AppendTo(nil), catalog); (err == nil) != slices.Contains(expectedKinds, kind) {
				t.Errorf("kind %d on field %+v: error = %v, expected none only for the kinds %v", kind, field, err, expectedKinds)
			}
		}
	}
}
