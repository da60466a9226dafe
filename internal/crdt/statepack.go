package crdt

import (
	"bytes"

	"github.com/feeddb/feeddb/internal/operation"
	"github.com/feeddb/feeddb/internal/pack"
	"github.com/feeddb/feeddb/internal/stream"
)

// SkipApplied narrows a pack to its entries after the applied positions. One that would leave a gap is an error.
func SkipApplied(applied stream.Vector, source *pack.Pack) error {
	_, err := CheckSequence(applied, &stream.Entry{Shard: source.Shard, Origin: source.Origin, Sequence: source.After + 1})
	source.After = min(max(source.After, applied.Get(source.Origin)), source.Through)
	return err
}

// ApplyPack has the effect of Apply on each entry of a pack.
func (s *State) ApplyPack(source pack.Pack) error {
	if err := SkipApplied(s.applied, &source); err != nil {
		return err
	}
	var coalescer pack.Coalescer
	coalescer.Reset(source)
	if err := coalescer.ReadRows(s.identities, source.Len()); err != nil {
		return err
	}
	for {
		var op operation.Op
		timestamp, found, err := coalescer.NextOp(&op)
		if !found {
			s.applied.Advance(source.Origin, source.Through)
			return err
		}
		for index := range op.Changes {
			op.Changes[index].Bytes = bytes.Clone(op.Changes[index].Bytes)
		}
		s.fetchEntity(AppendKey(nil, op.Collection, op.ID)).applyOp(&op, Stamp{timestamp, source.Origin})
	}
}
