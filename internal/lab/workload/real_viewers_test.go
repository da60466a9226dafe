package workload

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestRealViewersHave2500SeenItems(t *testing.T) {
	const viewerCount = 400
	w, err := New(Config{Seed: 1, ItemCount: 600_000, Epoch: time.Unix(1_800_000_000, 0), HasRealViewers: true})
	if err != nil {
		t.Fatal(err)
	}
	seenCount := 0.0
	for viewer := range uint32(viewerCount) {
		seenCount += float64(len(w.GenerateViewerLists(viewer).Seen))
	}
	requireNear(t, "the mean of seen items", seenCount/viewerCount, 2500, 0.15)

	var request struct{ Ops []api.Op }
	if err := json.Unmarshal(w.AppendWriteJSON(nil, w.AppendLoadOps(nil, w.NewCreateViewerOp(0)), Immediate, nil), &request); err != nil {
		t.Fatal(err)
	}
	var loaded []string
	for _, op := range request.Ops {
		loaded = append(loaded, op.Add["seen"]...)
	}
	expected := w.GenerateViewerLists(0).Seen
	if len(request.Ops) != 1+seenImportOpCount || !slices.EqualFunc(loaded, expected, func(id string, item uint32) bool { return id == FormatID(ItemPrefix, item) }) {
		t.Errorf("%d ops add %v, expected %d ops that add %v", len(request.Ops), loaded, 1+seenImportOpCount, expected)
	}
}

func TestEveryViewAddsASeenItem(t *testing.T) {
	const drawCount = 100_000
	w, random := newTestWorkload(t, 1)
	counts := map[OpKind]float64{}
	for range drawCount {
		if op := w.DrawRealViewerOp(random, w.Epoch); op.HasID() {
			counts[op.Kind]++
		}
	}
	requireNear(t, "the count of adds with an op id", counts[OpAddSeen], counts[OpView], 0.03)
	requireNear(t, "the views per query", counts[OpView]/drawCount*RealViewerOpsPerQuery, 0.77*OpsPerQuery, 0.03)
}

func TestLaggingOpIDsCoverEveryHour(t *testing.T) {
	w, random := newTestWorkload(t, 1)
	var counts [MaxQueueLag / time.Hour]float64
	for range 60_000 {
		if op := w.DrawLaggingOp(random, w.Epoch); op.HasID() {
			counts[w.Epoch.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(op.ID[:])>>16)+1))/time.Hour]++
		}
	}
	for _, count := range counts {
		requireNear(t, "the op count of one hour", count, 8600, 0.05)
	}
}
