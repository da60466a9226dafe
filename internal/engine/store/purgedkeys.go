package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// defaultKeyErasureBytes is about what a compaction of one key rewrites: its table in each level, and those that they overlap.
	defaultKeyErasureBytes = 1 << 30
	// maxListedPurges bounds the keys of one collection and shard. More would not be rewritten one by one.
	maxListedPurges = 256
)

// purgedKeys tells an erasure where a shard's purged entities are, so that purging an item does not rewrite the viewers' lists.
// It is in memory only. The zero value has no purge.
type purgedKeys struct {
	// byCollection has up to maxListedPurges entity keys, or one more if it has lost some.
	byCollection map[schema.CollectionID][][]byte
	isIncomplete bool // Any record of the shard may be shadowed.
}

func (p *purgedKeys) add(collection schema.CollectionID, key []byte) {
	if p.byCollection == nil {
		p.byCollection = map[schema.CollectionID][][]byte{}
	}
	if keys := p.byCollection[collection]; len(keys) <= maxListedPurges {
		p.byCollection[collection] = append(keys, bytes.Clone(key))
	}
}

func (p *purgedKeys) merge(other purgedKeys) {
	p.isIncomplete = p.isIncomplete || other.isIncomplete
	for collection, keys := range other.byCollection {
		for _, key := range keys {
			p.add(collection, key)
		}
	}
}

// keySpan is a range of keys, with both ends. Neither is the key of a record.
type keySpan struct{ first, last []byte }

var highestSuffix = bytes.Repeat([]byte{0xff}, 16)

func (k keyspace) computeShardSpan(first, last shard.ID) keySpan {
	return keySpan{k.appendKey(nil, first, nil), k.appendKey(nil, last, highestSuffix)}
}

// computeEntitySpan starts at the entity's key without its last byte, which is shorter than the length in it says.
func (k keyspace) computeEntitySpan(id shard.ID, key []byte) keySpan {
	return keySpan{k.appendKey(nil, id, key[:len(key)-1]), k.appendKey(nil, id, slices.Concat(key, highestSuffix))}
}

// listPurgedSpans returns spans that cover the shadowed records of one shard in space: those of each purged entity, or of its
// whole collection if that is less work.
func (e *eraser) listPurgedSpans(space keyspace, id shard.ID, purged purgedKeys) (spans []keySpan) {
	if purged.isIncomplete {
		return []keySpan{space.computeShardSpan(id, id)}
	}
	for _, collection := range slices.Sorted(maps.Keys(purged.byCollection)) {
		keys, bounds := purged.byCollection[collection], space.computeCollectionBounds(id, collection)
		whole := keySpan{bounds.LowerBound, bounds.UpperBound}
		if len(keys) > maxListedPurges || e.tableStore.estimateSpanBytes(whole) <= int64(len(keys))*e.options.keyErasureBytes {
			spans = append(spans, whole)
			continue
		}
		for _, key := range keys {
			spans = append(spans, space.computeEntitySpan(id, key))
		}
	}
	return spans
}

// estimateSpanBytes returns 0 after an error, which the compaction of the span meets too.
func (t *tableStore) estimateSpanBytes(span keySpan) int64 {
	sizeBytes, _ := t.database.EstimateDiskUsage(span.first, span.last)
	return int64(sizeBytes)
}
