package operation

import (
	"iter"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// An op may change millions of set elements. A Change for each would take ten times the op's size, and a garbage
// collection would have to scan them all. So such an op stays encoded, and is read in chunks.

const (
	// MinAbridgedBytes is the size from which an op is abridged.
	MinAbridgedBytes = 128 << 10
	// A chunk has about chunkBytes, in which each change counts for its Bytes and changeOverheadBytes.
	chunkBytes          = 32 << 10
	changeOverheadBytes = 4
)

// IsSetChange reports whether a change of this kind adds or removes an element.
func (k Kind) IsSetChange() bool { return k == KindAdd || k == KindRemove }

// DecodeAbridged is Decode, except that it abridges a large op. It then yields the processor at intervals.
func (o *Op) DecodeAbridged(payload []byte) error {
	if len(payload) < MinAbridgedBytes {
		return o.Decode(payload)
	}
	return o.abridgePayload(payload)
}

func (o *Op) abridgePayload(payload []byte) error {
	reader := codec.NewReader(payload)
	o.readHeader(reader)
	o.EncodedSets = map[schema.FieldID][]byte{}
	var yielder concurrency.Yielder
	for reader.Len() > 0 {
		start, firstIndex := len(payload)-reader.Len(), len(o.Changes)
		var change Change
		change.readFrom(reader)
		o.Changes = append(o.Changes, change)
		if !change.Kind.IsSetChange() {
			continue
		}
		field := change.Field
		for {
			yielder.Advance(skipShortElements(reader, payload[len(payload)-reader.Len():], o.Changes[firstIndex:]))
			next := *reader
			change.readFrom(&next)
			if next.Err() != nil || change.Field != field || !change.Kind.IsSetChange() {
				break
			}
			if len(o.Changes) == firstIndex+1 && change.Kind != o.Changes[firstIndex].Kind {
				o.Changes = append(o.Changes, change)
			}
			*reader = next
		}
		if o.EncodedSets[field] != nil { // The op is not canonicalized.
			return o.Decode(payload)
		}
		o.EncodedSets[field] = payload[start : len(payload)-reader.Len()]
	}
	return reader.Err()
}

// skipShortElements advances reader, which is at unread, over up to chunkBytes of changes that have
// the field and a kind of listed, and a length of one byte.
func skipShortElements(reader *codec.Reader, unread []byte, listed []Change) (sizeBytes int) {
	const headerSize = 3
	field, firstKind, lastKind := byte(listed[0].Field), byte(listed[0].Kind), byte(listed[len(listed)-1].Kind)
	for end := min(len(unread)-headerSize-0x80, chunkBytes); sizeBytes < end; {
		header := unread[sizeBytes:][:headerSize]
		hasOtherKind := header[0] != firstKind && header[0] != lastKind
		if hasOtherKind || header[1] != field || header[2] >= 0x80 {
			break
		}
		sizeBytes += headerSize + int(header[2])
	}
	reader.Raw(sizeBytes)
	return sizeBytes
}

// expandChange returns the encoded changes for which the set change at index of an abridged op stands.
func (o *Op) expandChange(index int) []byte {
	field := o.Changes[index].Field
	if index > 0 && o.Changes[index-1].Field == field && o.Changes[index-1].Kind.IsSetChange() {
		return nil
	}
	return o.EncodedSets[field]
}

// ChunkSetChanges iterates over all adds and removes of the op, also if it is abridged. A chunk is valid until the next.
func (o *Op) ChunkSetChanges() iter.Seq[[]Change] {
	return func(yield func([]Change) bool) {
		var chunk []Change
		sizeBytes := 0
		for change := range o.iterateSetChanges {
			if sizeBytes >= chunkBytes {
				if !yield(chunk) {
					return
				}
				chunk, sizeBytes = chunk[:0], 0
			}
			chunk = append(chunk, change)
			sizeBytes += len(change.Bytes) + changeOverheadBytes
		}
		yield(chunk)
	}
}

func (o *Op) iterateSetChanges(yield func(Change) bool) {
	for index, change := range o.Changes {
		if !change.Kind.IsSetChange() {
			continue
		}
		if o.EncodedSets == nil && !yield(change) {
			return
		}
		for reader := codec.NewReader(o.expandChange(index)); reader.Len() > 0; {
			change.readFrom(reader)
			if !yield(change) {
				return
			}
		}
	}
}
