package crdt

import (
	"bytes"
	"slices"

	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// SkipApplied narrows packs of one stream, which are in order, to those entries that neither the applied
// positions nor an earlier pack cover. One that would leave a gap is an error.
func SkipApplied(applied stream.Vector, sources []pack.Pack) (remaining []pack.Pack, _ error) {
	applied = slices.Clone(applied)
	for _, source := range sources {
		if _, err := CheckSequence(applied, &stream.Entry{Shard: source.Shard, Origin: source.Origin, Sequence: source.After + 1}); err != nil {
			return nil, err
		}
		source.After = applied.Get(source.Origin)
		if source.After < source.Through {
			remaining = append(remaining, source)
			applied.Advance(source.Origin, source.Through)
		}
	}
	return remaining, nil
}

// ApplyPacks has the effect of Apply on each entry of packs of one stream.
func (s *State) ApplyPacks(sources ...pack.Pack) (err error) {
	sources, err = SkipApplied(s.applied, sources)
	if len(sources) == 0 {
		return err
	}
	var coalescer pack.Coalescer
	err = coalescer.ReadRows(sources, func() {})
	for isDone := false; !isDone && err == nil; {
		isDone, err = coalescer.InsertIdentities(s.identities)
	}
	if err != nil {
		return err
	}
	for last := sources[len(sources)-1]; ; {
		var op operation.Op
		timestamp, found, err := coalescer.NextOp(&op)
		if !found {
			s.applied.Advance(last.Origin, last.Through)
			return err
		}
		for index := range op.Changes {
			op.Changes[index].Bytes = bytes.Clone(op.Changes[index].Bytes)
		}
		s.fetchEntity(AppendKey(nil, op.Collection, op.ID)).applyOp(&op, StampOf(&op, timestamp, last.Origin))
	}
}
