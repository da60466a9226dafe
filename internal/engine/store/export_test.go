package store

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// exportCollection returns the fields of each exported id, with sorted sets, and the number of pages that ended within a set.
func (h *harness) exportCollection(collection schema.CollectionID, pageBytes int, afterPage func()) (fieldsByID map[string][]byte, splitCount int) {
	h.t.Helper()
	var text []byte
	for position := (query.ExportPosition{}); position.Shard < testShardCount; afterPage() {
		var err error
		text, position, err = h.store.AppendExportPage(text, collection, position, pageBytes)
		assertion.RequireNoError(h.t, err)
		if position.IsInSet {
			splitCount++
		}
	}
	fieldsByID = map[string][]byte{}
	for line := range bytes.Lines(text) {
		var members map[string]json.RawMessage
		assertion.RequireNoError(h.t, json.Unmarshal(line, &members))
		id := api.Fields(members).String("id")
		if fieldsByID[id] != nil {
			h.t.Fatalf("id %q is exported twice", id)
		}
		for _, field := range setFields {
			name := crdttest.Catalog.Collections[collection].Fields[field].Name
			elements := api.Fields(members).Strings(name)
			slices.Sort(elements)
			members[name], _ = json.Marshal(elements)
			if len(slices.Compact(elements)) < len(elements) {
				h.t.Fatalf("set %s repeats an element in %s", name, line)
			}
		}
		var heat api.DecayedValue
		assertion.RequireNoError(h.t, json.Unmarshal(members["heat"], &heat))
		importedAmount := decay.NewFactor(heat.At.UnixMilli(), crdttest.HeatHalfLife).ToAmount(heat.Value)
		members["heat"], _ = json.Marshal(decay.NewFactor(h.Now.UnixMilli(), crdttest.HeatHalfLife).ToValue(importedAmount))
		delete(members, "id")
		delete(members, api.ExportVisibleKey)
		fieldsByID[id], _ = json.Marshal(members)
	}
	return fieldsByID, splitCount
}

func TestExportEqualsTheModelAtEveryPageSize(t *testing.T) {
	totalSplitCount := 0
	for seed := range uint64(8) {
		h := newHarness(t, seed, Options{})
		for round := range 6 {
			h.applyRandomEntries(20 << round)
			for _, pageBytes := range []int{1, 20, 300, 1 << 20} {
				collection := schema.CollectionID(seed % 2)
				fieldsByID, splitCount := h.exportCollection(collection, pageBytes, func() {})
				totalSplitCount += splitCount
				for number := range h.EntityCount {
					id := crdttest.FormatID(number)
					if err := compareFields(string(id), fieldsByID[string(id)], h.model.Evaluate(collection, id, h.Now)); err != nil {
						t.Fatalf("seed %d, round %d, pageBytes %d: %v", seed, round, pageBytes, err)
					}
				}
			}
			h.runCheckpoint()
		}
	}
	if totalSplitCount == 0 {
		t.Error("no page ended within a set")
	}
}

func TestExportUnderWritesHasEachLastingEntityOnce(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(12) {
		h := newHarness(t, seed, Options{})
		h.applyRandomEntries(100)
		wasHidden := make([]bool, h.EntityCount)
		recordHiddenEntities := func() {
			for number := range wasHidden {
				wasHidden[number] = wasHidden[number] || h.model.Evaluate(0, crdttest.FormatID(number), h.Now) == nil
			}
		}
		recordHiddenEntities()
		fieldsByID, _ := h.exportCollection(0, 1+h.Random.IntN(2)*200, func() {
			h.applyRandomEntries(4)
			recordHiddenEntities()
			if h.Random.IntN(8) == 0 {
				h.runCheckpoint()
			}
		})
		for number, isExempt := range wasHidden {
			if id := string(crdttest.FormatID(number)); !isExempt && fieldsByID[id] == nil {
				t.Errorf("seed %d: the export lacks %s", seed, id)
			} else if !isExempt {
				checkedCount++
			}
		}
	}
	if checkedCount < 50 {
		t.Errorf("%d entities stayed visible, expected at least 50", checkedCount)
	}
}

func TestExportPositionWithinASetShowsNothingOfAHiddenEntity(t *testing.T) {
	hiddenCount := 0
	for seed := range uint64(16) {
		h := newHarness(t, seed, Options{})
		h.applyRandomEntries(60)
		for number := range h.EntityCount {
			id := crdttest.FormatID(number)
			if h.model.Evaluate(0, id, h.Now) != nil {
				continue
			}
			hiddenCount++
			start := query.ExportPosition{Shard: shard.ForEntity(id, testShardCount), ID: id, IsInSet: true, Field: slices.Min(setFields)}
			text, next, err := h.store.AppendExportPage(nil, 0, start, 1<<20)
			if string(text) != "]}\n" || next.IsInSet || err != nil {
				t.Fatalf("seed %d, entity %s: page %q, position %+v and error %v, expected only the end of the line", seed, id, text, next, err)
			}
		}
	}
	if hiddenCount == 0 {
		t.Error("no entity was hidden")
	}
}
