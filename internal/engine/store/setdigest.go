package store

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// digestRangeBytes is about the size of the sets that a digest reads again because one of them has changed.
const digestRangeBytes = 16 << 10

// setDigest caches the digest terms of a shard's sets by key range. Sets are written without being read, so a write
// cannot update a term. Instead a digest reads the ranges in which a set has changed or an element has expired.
type setDigest struct {
	computing sync.Mutex // Held during a digest, and acquired before the shard's mutex, which guards the fields below.
	// The cache is valid while generation is the shard's.
	generation uint64
	setVersion uint64        // The shard's, when its write buffer was last searched for changed sets.
	ranges     []digestRange // Immutable, ascending, and covering every key.
	// changedKeys holds the suffixes of the changed sets that are no longer marked in the active write buffer.
	changedKeys []string
}

// digestRange covers the sets from the key suffix start to that of the next range.
type digestRange struct {
	start     string
	sum       crdt.Int128
	validity  crdt.Interval // Of sum. It is empty after a change.
	sizeBytes int
}

func (r *digestRange) addRange(other *digestRange) {
	r.sum, r.sizeBytes = r.sum.Add(other.sum), r.sizeBytes+other.sizeBytes
	r.validity = crdt.Interval{Start: max(r.validity.Start, other.validity.Start), End: min(r.validity.End, other.validity.End)}
}

func findDigestRange(ranges []digestRange, suffix string) int {
	index, found := slices.BinarySearchFunc(ranges, suffix, func(r digestRange, suffix string) int { return strings.Compare(r.start, suffix) })
	if found {
		return index
	}
	return index - 1
}

// collectChangedSets moves the marks of the active write buffer to changedKeys. It drops the
// cache once that would save little, so checkpoints do no work for digests that nobody asks for.
func (s *shardState) collectChangedSets() {
	const minRetainedKeys = 256
	cache := &s.setDigest
	if cache.generation != s.generation || cache.setVersion == s.setVersion {
		return
	}
	cache.setVersion = s.setVersion
	for record := range s.active.sets.Records() {
		if s.active.sets.TakeChangeMark(record) {
			cache.changedKeys = append(cache.changedKeys, string(s.active.sets.Key(record)))
		}
		if len(cache.changedKeys) > minRetainedKeys+2*len(cache.ranges) {
			cache.generation, cache.ranges, cache.changedKeys = 0, nil, nil
			return
		}
	}
}

// digestScan is a consistent view of the outdated ranges of one shard.
type digestScan struct {
	shard       *shardState
	collections *collections
	asOf        int64
	ranges      []digestRange
	spans       []*setScan // By range; nil for a current one. Adjacent outdated ranges share a scan, which has no iterator yet.
	iterator    *pebble.Iterator
	slice       concurrency.Slice
}

// openDigestScan takes no disk read. The caller holds the shard's mutex and setDigest.computing.
func (s *shardState) openDigestScan(asOf int64) (_ *digestScan, err error) {
	cache, layers := &s.setDigest, s.listLayers()
	s.collectChangedSets()
	if cache.generation != s.generation {
		cache.generation, cache.setVersion, cache.ranges, cache.changedKeys = s.generation, s.setVersion, make([]digestRange, 1), nil
		for record := range s.active.sets.Records() {
			s.active.sets.TakeChangeMark(record)
		}
	}
	scan := &digestScan{shard: s, collections: s.store.collections.Load(), asOf: asOf, ranges: slices.Clone(cache.ranges), spans: make([]*setScan, len(cache.ranges))}
	for _, suffix := range cache.changedKeys {
		scan.ranges[findDigestRange(scan.ranges, suffix)].validity = crdt.Interval{}
	}
	cache.ranges, cache.changedKeys = scan.ranges, nil
	if !scan.createSpans() {
		return scan, nil
	}
	for _, layer := range layers {
		for record := range layer.sets.Records() {
			if span := scan.spans[findDigestRange(scan.ranges, string(layer.sets.Key(record)))]; span != nil {
				span.addBuffered(layer, record)
			}
		}
	}
	scan.iterator, err = s.stored.NewIter(keyspaceSet.computeBounds(s.id))
	return scan, s.store.recordFailure(err)
}

func (d *digestScan) createSpans() (isOutdated bool) {
	for index := range d.ranges {
		switch {
		case d.ranges[index].validity.Contains(d.asOf):
		case index > 0 && d.spans[index-1] != nil:
			d.spans[index] = d.spans[index-1]
		default:
			d.spans[index], isOutdated = &setScan{store: d.shard.store, buffered: map[string]bufferedSet{}}, true
		}
	}
	return isOutdated
}

// computeRanges returns ranges that are all current, and closes the scan.
func (d *digestScan) computeRanges() (current []digestRange, err error) {
	if d.iterator == nil {
		return d.ranges, nil
	}
	defer func() { err = errors.Join(err, d.shard.store.recordFailure(d.iterator.Close())) }()
	for start, end := 0, 1; start < len(d.ranges) && err == nil; start, end = end, end+1 {
		if d.spans[start] == nil {
			current = append(current, d.ranges[start])
			continue
		}
		for end < len(d.ranges) && d.spans[end] == d.spans[start] {
			end++
		}
		current, err = d.appendSpan(current, start, end)
	}
	return current, err
}

// appendSpan reads the sets of d.ranges[start:end], and appends the ranges that replace those.
func (d *digestScan) appendSpan(current []digestRange, start, end int) (_ []digestRange, err error) {
	span, bounds := d.spans[start], keyspaceSet.computeBounds(d.shard.id)
	bounds.LowerBound = append(bounds.LowerBound, d.ranges[start].start...)
	if end < len(d.ranges) {
		bounds.UpperBound = keyspaceSet.appendKey(nil, d.shard.id, []byte(d.ranges[end].start))
	}
	span.iterator, err = d.iterator.Clone(pebble.CloneOptions{IterOptions: bounds})
	if err != nil {
		return nil, span.store.recordFailure(err)
	}
	sets, err := d.digestSets(span)
	current = append(current, digestRange{start: d.ranges[start].start, validity: crdt.UnboundedInterval()})
	for index := range sets {
		if last := &current[len(current)-1]; last.sizeBytes == 0 || last.sizeBytes+sets[index].sizeBytes <= digestRangeBytes {
			last.addRange(&sets[index])
		} else {
			current = append(current, sets[index])
		}
	}
	return current, err
}

// digestSets returns one range for each set of span, in ascending order.
func (d *digestScan) digestSets(span *setScan) (sets []digestRange, err error) {
	const recordOverheadBytes = 128 // Reading a record costs as much as hashing that many bytes.
	digester := crdt.NewSetDigester(d.asOf)
	addSet := newDigestVisitor(d.collections, digester)
	err = span.visitSets(func(suffix []byte, set crdt.Set) error {
		digester.Sum, digester.Validity = crdt.Int128{}, crdt.UnboundedInterval()
		err := addSet(suffix, set)
		sets = append(sets, digestRange{string(suffix), digester.Sum, digester.Validity, recordOverheadBytes + len(set)})
		span.store.metrics.digestedBytes.Add(uint64(recordOverheadBytes + len(set)))
		scanThrottle.EndSlice(&d.slice)
		return err
	})
	slices.SortFunc(sets, func(a, b digestRange) int { return strings.Compare(a.start, b.start) })
	return sets, err
}
