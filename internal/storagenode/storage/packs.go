package storage

import (
	"cmp"
	"fmt"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/storagenode/packcache"
)

// Packs returns the packs that the node has prepared for other replicas.
func (s *Storage) Packs() *packcache.Cache { return s.packs }

// UpdatePacks performs a plan, one at a time, in the memory of *buffer.
// After an error the node may carry on: the log has the entries.
func (s *Storage) UpdatePacks(plan *replication.PackingPlan, buffer *[]byte, isCanceled func() bool) (firstErr error) {
	s.packs.Retain(plan.NeededAfter)
	*buffer = plan.Unpacked.Reserve(*buffer)
	for !isCanceled() {
		runs, err := s.Read(&plan.Unpacked)
		if err != nil || len(runs) == 0 {
			return cmp.Or(firstErr, err)
		}
		for _, run := range runs {
			if err := s.packs.Add(run, s.options.Yield); err != nil && firstErr == nil {
				firstErr = fmt.Errorf("pack %d entries of shard %d: %w", run.Len(), run.Shard(), err)
			}
			s.options.Yield()
		}
	}
	return firstErr
}

// ReadForPeer returns the reply to a fetch: packs, in the memory of *buffer, or else what Read returns.
func (s *Storage) ReadForPeer(plan *replication.ReadPlan, buffer *[]byte) ([]replication.Run, error) {
	*buffer = (*buffer)[:0]
	if s.packs.Size() > int64(plan.Size) {
		*buffer = codec.Grow(*buffer, 3*plan.Size/2) // Growing in steps would fault in the pages of each.
	}
	readPack := func(id replication.StreamID, after uint64) (pack.Pack, bool) { return s.packs.Read(id, after, buffer) }
	if runs := plan.CollectPacks(readPack); len(runs) > 0 {
		return runs, nil
	}
	*buffer = plan.Reserve(*buffer)
	return s.Read(plan)
}
