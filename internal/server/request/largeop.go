package request

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// elementList is the array of one field in "add" or "remove".
type elementList struct {
	kind     operation.Kind
	field    schema.FieldID
	elements jsontree.Value
}

// readElements adds the changes of at most maxCount elements to p.op.
func (p *WriteParser) readElements(list elementList, maxCount int) {
	for index, element := range list.elements.Elements {
		if index == maxCount {
			break
		}
		p.op.Changes = append(p.op.Changes, operation.Change{Kind: list.kind, Field: list.field, Bytes: p.readKeyword(element)})
	}
}

// encodeAbridgedLists sets the EncodedSets of p.op. It holds the changes of one set at a time.
func (p *WriteParser) encodeAbridgedLists(collection *schema.Collection) {
	abridged, encoded := p.op.Changes, map[schema.FieldID][]byte{}
	p.op.Changes = nil
	for _, first := range p.abridgedLists {
		if encoded[first.field] != nil || p.err != nil {
			continue
		}
		p.op.Changes = p.op.Changes[:0]
		sizeBytes := 0
		for _, list := range p.abridgedLists {
			if list.field == first.field {
				p.op.Changes, sizeBytes = slices.Grow(p.op.Changes, list.elements.Len()), sizeBytes+len(list.elements.Raw())
				p.readElements(list, api.MaxSetElements)
			}
		}
		concurrency.Yield()
		p.op.Canonicalize()
		p.checkSetConflicts(collection)
		encoded[first.field] = p.op.AppendChanges(make([]byte, 0, sizeBytes+len(p.op.Changes)))
	}
	p.op.Changes, p.op.EncodedSets = abridged, encoded
}
