package simulation

import (
	"errors"
	"time"

	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/storagenode/packcache"
	"github.com/feeddb/feeddb/internal/storagenode/storage"
)

const maxPackingInterval = 2 * time.Second

func (p *process) updatePacks() {
	p.machine.SetMergeWidth(1 + int(p.world.now%4))
	err := p.storage.UpdatePacks(p.machine.PlanPacking(p.storage.Packs().PackedThrough()), new([]byte), func() bool { return false })
	isInjectedFault := errors.Is(err, errDiskFault) || errors.Is(err, packcache.ErrDamagedFile) && p.disk.isDamaged
	if err != nil && !isInjectedFault {
		p.world.failf("storage", "%s: %v", p.ID, err)
	}
	p.scheduleStep(p.world.drawDuration(maxPackingInterval), p.updatePacks)
}

func applyRuns(store storage.Store, runs []replication.Run) (err error) {
	for len(runs) > 0 && err == nil {
		if runs[0].IsPacked() {
			packs, rest := replication.CutPacks(runs)
			err, runs = store.ApplyPacks(packs, func() {}), rest
			continue
		}
		var entries []stream.Entry
		for run := runs[0]; run.Len() > 0; {
			entries = append(entries, run.Pop())
		}
		err, runs = store.Apply(entries), runs[1:]
	}
	return err
}

func (s *store) ApplyPacks(sources []pack.Pack, _ func()) error {
	for _, source := range sources {
		if err := s.checkPack(source); err != nil {
			return err
		}
		if s.process.viewers != nil {
			s.process.viewers.outbox.AppendPack(source)
		}
	}
	if len(sources) > 1 {
		s.process.world.record("packs applied together", s.process.ID, len(sources))
	}
	s.shards[sources[0].Shard].isDirty = true
	return s.shards[sources[0].Shard].ApplyPacks(sources...)
}

func (s *store) checkPack(source pack.Pack) error {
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
	return nil
}
