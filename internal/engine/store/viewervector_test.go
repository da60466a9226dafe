package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/vector"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// The ops alternate between one follow with one vector, and no follow with another.
func TestViewerListsAndVectorAreOfOneInstant(t *testing.T) {
	for _, cacheBytes := range []int64{1 << 20, 16} {
		t.Run(fmt.Sprintf("cacheBytes=%d", cacheBytes), func(t *testing.T) {
			catalog, viewers := *crdttest.Catalog, *crdttest.Catalog.Collections[0]
			tasteField := schema.FieldID(len(viewers.Fields))
			viewers.Fields = append(slices.Clip(viewers.Fields), schema.Field{Name: "taste", Type: schema.TypeVector, Dimensions: 2})
			catalog.Collections = []*schema.Collection{&viewers, catalog.Collections[1]}
			h := newHarness(t, 1, Options{ListCacheBytes: cacheBytes})
			h.options.Catalog, h.options.Directory = &catalog, "vectors"
			assertion.RequireNoError(t, h.reopenStore(h.options.FS))

			var entries []stream.Entry
			var vectorByFollowCount [2]query.KeyList
			for version := range 4000 {
				followCount := 1 - version%2
				value, err := vector.AppendQuantized([]byte{byte(schema.TypeVector)}, []float32{1, float32(followCount)})
				assertion.RequireNoError(t, err)
				vectorByFollowCount[followCount] = query.PadList(slices.Clone(value[1:]))
				follow := operation.Change{Kind: []operation.Kind{operation.KindRemove, operation.KindAdd}[followCount], Field: crdttest.FieldFollows, Bytes: []byte("ada")}
				entries = append(entries, h.LogOp(0, newOp(0, follow, operation.Change{Kind: operation.KindSet, Field: tasteField, Bytes: value})))
			}
			assertion.RequireNoError(t, h.store.Apply(entries[:1]))
			applied := make(chan error, 1)
			go func() {
				var err error
				for index := 1; index < len(entries) && err == nil; index++ {
					err = h.store.Apply(entries[index : index+1])
				}
				applied <- err
			}()
			for len(applied) == 0 {
				lists, err := h.store.ReadLists(0, crdttest.FormatID(0), []schema.FieldID{crdttest.FieldFollows, tasteField}, nil, func() {})
				if err != nil || !bytes.Equal(lists[1], vectorByFollowCount[len(lists[0])/8]) {
					t.Errorf("lists = %x, error = %v; expected the follows and the vector of one op", lists, err)
					break
				}
			}
			assertion.RequireNoError(t, <-applied)
		})
	}
}
