package store

import (
	"bytes"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// entityHistory is the crdt.History of one entity, in its set records and their archives. Its user holds the shard's mutex.
type entityHistory struct {
	shard  *shardState
	target entityReference
}

// openHistory returns a History that is valid until the next call.
func (s *shardState) openHistory(target *entityReference) crdt.History {
	s.scratch.history = entityHistory{s, *target}
	return &s.scratch.history
}

func (h *entityHistory) AddVersion(field schema.FieldID, element crdt.Element) {
	h.shard.writeElements([]operation.Change{{Kind: operation.KindRemove, Field: field, Bytes: element.Value}}, &h.target, element.Stamp)
	if len(element.Value) >= minUnlockedBytes/4 {
		h.shard.yieldToReaders(&h.target)
	}
}

func (h *entityHistory) ExpandValue(value schema.Value) schema.Value {
	if !isStub(value) || h.shard.findOutline(h.target.key) == nil {
		return value
	}
	return h.target.index.AppendBlobBody([]byte{value[0]}, stub(value).getBlob())
}

func (h *entityHistory) LoadVersions(field schema.FieldID) (versions crdt.Set, err error) {
	scan, err := h.shard.openEntitySetScan(h.target.key, []schema.FieldID{field})
	if err != nil {
		return nil, err
	}
	err = scan.visitSets(func(_ []byte, set crdt.Set) error {
		versions = bytes.Clone(set)
		return nil
	})
	return versions, err
}

func (h *entityHistory) ScanArchive(field schema.FieldID, prefix []byte, visit func(crdt.Set) bool) error {
	start := keyspaceArchive.appendKey(nil, h.shard.id, slices.Concat(h.target.key, []byte{byte(field)}, prefix))
	iterator, err := h.shard.stored.NewIter(computePrefixBounds(start))
	if err != nil {
		return err
	}
	isValid := iterator.Last()
	for isValid && visit(iterator.Value()) {
		isValid = iterator.Prev()
	}
	return iterator.Close()
}
