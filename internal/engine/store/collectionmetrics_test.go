package store

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/prometheus/client_golang/prometheus"
)

func TestCollectionMetricsFollowTheSizeOfTheValues(t *testing.T) {
	const entityCount = 4000
	registry := prometheus.NewRegistry()
	h := newHarness(t, 1, Options{Registry: registry})
	for number := range entityCount {
		caption := schema.StringValue(schema.TypeText, strings.Repeat("word ", 100+number%2*300))
		op := operation.Op{ID: crdttest.FormatID(number), Changes: []operation.Change{{Kind: operation.KindSet, Field: crdttest.FieldCaption, Bytes: caption}}}
		assertion.RequireNoError(t, h.store.Apply([]stream.Entry{h.LogOp(0, &op)}))
	}
	families, err := registry.Gather()
	assertion.RequireNoError(t, err)
	valuePerEntity := map[string]float64{} // By the last label.
	name := crdttest.Catalog.Collections[0].Name
	for _, family := range families {
		for _, sample := range family.GetMetric() {
			if labels := sample.GetLabel(); strings.HasPrefix(family.GetName(), "feeddb_collection_") && labels[0].GetValue() == name {
				valuePerEntity[labels[len(labels)-1].GetValue()] = sample.GetGauge().GetValue() / entityCount
			}
		}
	}
	for label, bounds := range map[string][2]float64{name: {1, 1}, "values": {250, 550}, "mapped_values": {1000, 1250}, "indexes": {8, 1000}} {
		if value := valuePerEntity[label]; value < bounds[0] || value > bounds[1] {
			t.Errorf("%s = %g for each entity, expected %g to %g", label, value, bounds[0], bounds[1])
		}
	}
}
