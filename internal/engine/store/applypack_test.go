package store

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentPacksAndEntriesMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		h, snapshots := newHarness(t, seed, Options{WriteBufferBytes: 16 << 10, IdentityCacheBytes: int64(seed % 2)}), map[shard.ID][]byte{}
		for step := range 10 {
			var writers errgroup.Group
			for _, entries := range packtest.SplitStreams(h.appendToLog(h.DrawEntries(h.Random.IntN(2000))...)) {
				sources, plainCount := packtest.BuildPacks(t, entries, 1+h.Random.IntN(len(entries))), h.Random.IntN(1+len(entries)/2)
				writers.Go(func() error {
					return errors.Join(h.store.Apply(entries[:plainCount]), h.store.ApplyPacks(sources, runtime.Gosched))
				})
			}
			err := errors.Join(writers.Wait(), h.compareStore())
			h.runRandomEvent(snapshots)
			err = errors.Join(err, h.replayAndCompare())
			if err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		h.closeStore()
	}
}

// A pack inserts an identity before it applies the increment. Nothing may observe the state in between.
func TestCallsWaitForAPartialPack(t *testing.T) {
	for name, interrupt := range map[string]func(s *Store, duplicate stream.Entry) error{
		"checkpoint": func(s *Store, _ stream.Entry) error {
			_, err := s.Checkpoint()
			return err
		},
		"lookup": func(s *Store, duplicate stream.Entry) error {
			var op operation.Op
			err := op.Decode(duplicate.Payload)
			return errors.Join(err, s.FindIdentities([]identity.Lookup{{Shard: duplicate.Shard, Identity: op.Identity}}))
		},
		"duplicate": func(s *Store, duplicate stream.Entry) error { return s.Apply([]stream.Entry{duplicate}) },
	} {
		h := newHarness(t, 1, Options{})
		op := operation.Op{
			ID: crdttest.FormatID(0), Identity: operation.Identity{High: uint64(h.Now.UnixMilli()) << 16},
			Changes: []operation.Change{{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 1}},
		}
		entry := stream.Entry{Shard: shard.ForEntity(op.ID, testShardCount), Origin: 1, Sequence: 1, Timestamp: hlc.FromTime(h.Now), Payload: op.AppendTo(nil)}
		source := packtest.BuildPack(t, []stream.Entry{entry})
		entry.Origin++
		var interruptions errgroup.Group
		assertion.RequireNoError(t, h.store.ApplyPacks([]pack.Pack{source}, func() {
			interruptions.Go(func() error {
				err := interrupt(h.store, entry)
				if applied := h.store.Applied(entry.Shard); !slices.Contains(applied, stream.Position{Origin: source.Origin, Sequence: 1}) {
					t.Errorf("%s returned at version vector %v, expected it to wait for the pack", name, applied)
				}
				return err
			})
			time.Sleep(20 * time.Millisecond)
		}))
		assertion.RequireNoError(t, interruptions.Wait())
	}
}
