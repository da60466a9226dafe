package follower

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Selection names the collections of the viewer copies. A copy lacks the earlier entities of a collection that joins it,
// and would miss the purges of one that leaves it. So the copies and outboxes start afresh whenever it changes.
// The zero value selects nothing.
type Selection struct {
	Collections schema.CollectionSet
	Key         uint64 // It also differs between clusters, and between collections that have had one id.
}

// SelectViewers returns the Selection of a catalog.
func SelectViewers(catalog *schema.Catalog) (selection Selection) {
	var description []byte
	hasher := shard.Hasher{Secret: catalog.Secret, ShardCount: 1}
	for _, collection := range catalog.ListCollections() {
		if catalog.HasViewerCopy(collection.ID) {
			selection.Collections.Add(collection.ID)
			description = codec.AppendUvarint(codec.AppendUvarint(description, collection.ID), collection.ClearedVersion)
			selection.Key = hasher.ComputeKey(description)
		}
	}
	return selection
}

// IsEmpty reports whether no collection has a copy.
func (s Selection) IsEmpty() bool { return s.Collections == schema.CollectionSet{} }

// omission is a range of one stream, (after, through], in which no entry is selected.
type omission struct {
	origin         stream.Origin
	after, through uint64
}

func (o omission) toEntry(id shard.ID) pulledEntry {
	return pulledEntry{stream.Entry{Shard: id, Origin: o.origin, Sequence: o.through}, o.through - o.after - 1}
}

// entryFilter encodes the entries that a query can see in a viewer. The others only become a count, in the next
// such entry of their stream or before the next proof. So the traffic of items and counters costs no bytes and no wakeups.
type entryFilter struct {
	Selection
	omissions [shard.MaxCount][]omission // Those that are not encoded yet.
	op        operation.Op
}

func (f *entryFilter) isSelected(payload []byte) bool {
	if len(payload) == 0 {
		return false
	}
	if f.op.DecodeHeader(payload); !f.Collections.Contains(f.op.Collection) {
		return false
	}
	return len(payload) >= operation.MinAbridgedBytes || f.op.Decode(payload) != nil || !f.op.Commutes()
}

func (f *entryFilter) appendEntry(buffer []byte, entry *stream.Entry) []byte {
	omissions := f.omissions[entry.Shard]
	index := slices.IndexFunc(omissions, func(o omission) bool { return o.origin == entry.Origin })
	if index < 0 {
		index, omissions = len(omissions), append(omissions, omission{origin: entry.Origin})
		f.omissions[entry.Shard] = omissions
	}
	omitted := &omissions[index]
	if omitted.through+1 != entry.Sequence { // The source has installed a snapshot, or repeats entries.
		buffer = omitted.appendTo(buffer, entry.Shard)
		omitted.after = entry.Sequence - 1
	}
	omitted.through = entry.Sequence
	if !f.isSelected(entry.Payload) {
		return buffer
	}
	selected := pulledEntry{*entry, entry.Sequence - omitted.after - 1}
	omitted.after = entry.Sequence
	return selected.appendTo(buffer, formatViewerCopy)
}

func (o omission) appendTo(buffer []byte, id shard.ID) []byte {
	if o.after == o.through {
		return buffer
	}
	entry := o.toEntry(id)
	return entry.appendTo(buffer, formatViewerCopy)
}

// appendOmissions encodes the remaining ones of a shard.
func (f *entryFilter) appendOmissions(buffer []byte, id shard.ID) []byte {
	for _, omitted := range f.omissions[id] {
		buffer = omitted.appendTo(buffer, id)
	}
	f.omissions[id] = f.omissions[id][:0]
	return buffer
}
