package simulation

import (
	"errors"
	"time"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/pack"
	"github.com/feeddb/feeddb/internal/replica/storage"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/stream"
)

const maxPackingInterval = 2 * time.Second

func (p *process) updatePacks() {
	err := p.storage.UpdatePacks(p.machine.PlanPacking(p.storage.Packs().PackedThrough()), func() bool { return false })
	if isDamagedFile := errors.Is(err, codec.ErrMalformed); err != nil && !isDamagedFile && !errors.Is(err, errDiskFault) {
		p.world.failf("storage", "%s: %v", p.ID, err)
	}
	p.after(p.world.drawDuration(maxPackingInterval), p.updatePacks)
}

func applyRun(store storage.Store, run replication.Run) error {
	if run.IsPacked() {
		return store.ApplyPack(run.Pack(), func() {})
	}
	var entries []stream.Entry
	for run.Len() > 0 {
		entries = append(entries, run.Pop())
	}
	return store.Apply(entries)
}

func (s *store) ApplyPack(source pack.Pack, _ func()) error {
	for entry, err := range source.Entries() {
		if err != nil {
			return err
		}
		s.process.checkEntry(&entry)
	}
	kind := "pack applied"
	if whole, _ := pack.Parse(source.Data); whole.Len() > source.Len() {
		kind = "part of a pack applied"
	}
	s.process.world.record(kind, s.process.ID, source.Shard, source.Origin, source.After, source.Through)
	s.shards[source.Shard].isDirty = true
	return s.shards[source.Shard].ApplyPack(source)
}
