package crdt

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/radixsort"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// HashedSet is derived from a Set, so that a query need not decode, hash or sort its elements. For each query key it bounds
// the time of the latest add and that of the latest remove, whatever copies of their ops arrive. The bounds
// of a merge of sets are the maxima of their bounds. Where they overlap each other or an expiry, only the Set can decide.
type HashedSet []byte

const (
	// An entry is: key (8 bytes), latest tick (4), width code << 1 | removed (1). Entries ascend by key and then by removed.
	hashedEntrySize = 13
	// tickShift gives ticks of 1,024 ms. maxTick stands for every later time too.
	tickShift = 10
	maxTick   = math.MaxUint32
	// A width code up to maxExactWidth is a number of ticks. Each higher one doubles that, up to 1<<32.
	maxExactWidth = 64
	maxWidthCode  = maxExactWidth + 26
	// maxUnsortedEntries bounds the temporary memory of ComputeHashedSet.
	maxUnsortedEntries = 16 << 10
)

// hashedEntry states that the latest add, or the latest remove, of key takes effect within the ticks [earliest, latest].
type hashedEntry struct {
	key              uint64
	earliest, latest int64
	removed          byte // 0 or 1.
}

func convertToTick(timestamp hlc.Timestamp) int64 {
	return min(timestamp.UnixMilli()>>tickShift, maxTick)
}

// computeTickStart returns the lowest timestamp of tick.
func computeTickStart(tick int64) hlc.Timestamp {
	return hlc.FromTime(time.UnixMilli(tick << tickShift))
}

var widthsByCode = func() (widths [128]int64) {
	for code := range widths {
		widths[code] = int64(min(code, maxExactWidth)) << max(min(code, maxWidthCode)-maxExactWidth, 0)
	}
	return widths
}()

func (h HashedSet) decodeFirst() hashedEntry {
	encoded := (*[hashedEntrySize]byte)(h)
	latest := int64(binary.LittleEndian.Uint32(encoded[8:]))
	return hashedEntry{binary.LittleEndian.Uint64(encoded[:]), latest - widthsByCode[encoded[12]>>1], latest, encoded[12] & 1}
}

// appendTo may round earliest down.
func (e hashedEntry) appendTo(set HashedSet) HashedSet {
	code := e.latest - e.earliest
	if code > maxExactWidth {
		code = maxExactWidth + int64(bits.Len64(uint64(code-1)/maxExactWidth))
	}
	return append(binary.LittleEndian.AppendUint32(codec.AppendUint64(set, e.key), uint32(e.latest)), byte(code<<1)|e.removed)
}

func (e hashedEntry) precedes(other hashedEntry) bool {
	return e.key < other.key || e.key == other.key && e.removed < other.removed
}

// appendEntry combines entry with the last one of h, unless that precedes it.
func (h HashedSet) appendEntry(entry hashedEntry) HashedSet {
	if start := len(h) - hashedEntrySize; start >= 0 {
		if last := h[start:].decodeFirst(); !last.precedes(entry) {
			h, entry.earliest, entry.latest = h[:start], max(entry.earliest, last.earliest), max(entry.latest, last.latest)
		}
	}
	return entry.appendTo(h)
}

// Validate returns an error if h does not consist of whole entries.
func (h HashedSet) Validate() error {
	if len(h)%hashedEntrySize != 0 {
		return fmt.Errorf("%w: %d bytes of a hashed set are not a multiple of %d", codec.ErrMalformed, len(h), hashedEntrySize)
	}
	return nil
}

// MergeHashedSets encodes the merge of two valid sets into the memory of buffer, which must not overlap them. A long merge yields.
func MergeHashedSets(buffer []byte, a, b HashedSet) HashedSet {
	if len(a) > len(b) {
		a, b = b, a
	}
	merged := HashedSet(codec.Grow(buffer[:0], len(a)+len(b)))
	var yielder concurrency.Yielder
	for ; len(a) > 0; a = a[hashedEntrySize:] {
		entry := a.decodeFirst()
		end := b.measureThrough(entry)
		merged, b = HashedSet(codec.AppendRaw(merged, b[:end])).appendEntry(entry), b[end:]
		yielder.Advance(1 + end>>8)
	}
	return codec.AppendRaw(merged, b)
}

// measureThrough returns the size of the entries of h that limit does not precede.
func (h HashedSet) measureThrough(limit hashedEntry) (size int) {
	const stride = 8 * hashedEntrySize
	for size+stride < len(h) && binary.LittleEndian.Uint64(h[size+stride:]) < limit.key {
		size += stride
	}
	for size < len(h) && !limit.precedes(h[size:].decodeFirst()) {
		size += hashedEntrySize
	}
	return size
}

// SummarizeForQueries is Set.SummarizeForQueries for a valid hashed set, with a Validity that may be narrower and
// timestamps that may be higher. isDecided is false if the bounds of some key do not tell whether it is present.
func (h HashedSet) SummarizeForQueries(buffer []byte, ttl time.Duration, asOf int64) (_ Summary, isDecided bool) {
	expiringTick := int64(math.MinInt64) // The adds of earlier ticks have expired, and those of later ticks have not.
	if ttl != 0 {
		expiringTick = (asOf - ttl.Milliseconds()) >> tickShift
	}
	maxKeyBytes := len(h) / hashedEntrySize * 8
	list := query.KeyList(slices.Grow(buffer[:0], maxKeyBytes)[:maxKeyBytes])
	keys, keyCount := list.Elements(), 0
	var lastAdd, lastRemove, lastExpired, firstPresent int64 = -1, -1, -1, maxTick
	for len(h) >= hashedEntrySize {
		entry, remove := h.decodeFirst(), hashedEntry{earliest: math.MinInt64, latest: math.MinInt64}
		h = h[hashedEntrySize:]
		if entry.removed != 0 {
			lastRemove = max(lastRemove, entry.latest)
			continue
		}
		if len(h) >= hashedEntrySize && binary.LittleEndian.Uint64(h) == entry.key {
			remove = h.decodeFirst()
		}
		lastAdd = max(lastAdd, entry.latest)
		switch {
		case entry.earliest > max(expiringTick, remove.latest):
			binary.LittleEndian.PutUint64(keys[keyCount][:], entry.key)
			keyCount, firstPresent = keyCount+1, min(firstPresent, entry.earliest)
		case entry.latest < expiringTick:
			lastExpired = max(lastExpired, entry.latest)
		case entry.latest >= remove.earliest:
			return Summary{}, false
		}
	}
	summary := Summary{list[:8*keyCount], UnboundedInterval(), computeTickStart(lastAdd + 1), computeTickStart(lastRemove + 1), nil}
	if keyCount > 0 {
		summary.Validity.End = computeExpiry(computeTickStart(firstPresent), ttl)
	}
	if lastExpired >= 0 {
		summary.Validity.Start = computeExpiry(computeTickStart(lastExpired+1), ttl)
	}
	return summary, max(lastAdd, lastRemove) < maxTick
}

// hashedSetBuilder holds entries until they are sorted.
type hashedSetBuilder struct {
	entries []hashedEntry
	spans   []shard.Span // Of the value of each entry.
	keys    []uint64
	order   []radixsort.Pair
	sorter  radixsort.Sorter
}

var hashedSetBuilderPool = sync.Pool{New: func() any { return new(hashedSetBuilder) }}

// ComputeHashedSet encodes the set's HashedSet, if possible into the memory of buffer. It calls afterStep
// with the number of entries that each step has sorted or merged.
func (s Set) ComputeHashedSet(hasher *shard.Hasher, buffer []byte, afterStep func(entryCount int)) (HashedSet, error) {
	builder := hashedSetBuilderPool.Get().(*hashedSetBuilder)
	defer hashedSetBuilderPool.Put(builder)
	var runs []HashedSet // In descending order of size.
	var stamp Stamp
	for {
		size := builder.decodeEntries(s, &stamp)
		if size == 0 && len(s) > 0 {
			return nil, newTruncatedError(s)
		}
		run := builder.encodeEntries(hasher, s, buffer[:0])
		s, buffer = s[size:], nil
		afterStep(len(builder.entries))
		for last := len(runs) - 1; last >= 0 && (len(s) == 0 || len(runs[last]) < 2*len(run)); last-- {
			run, runs[last] = MergeHashedSets(nil, run, runs[last]), nil
			runs = runs[:last]
			afterStep(len(run) / hashedEntrySize)
		}
		if len(s) == 0 {
			return run, nil
		}
		runs = append(runs, run)
	}
}

// decodeEntries replaces the entries with those of the first elements of set, and returns their size. It stops before a malformed element.
func (b *hashedSetBuilder) decodeEntries(set Set, stamp *Stamp) (size int) {
	b.entries, b.spans = b.entries[:0], b.spans[:0]
	for size < min(len(set), math.MaxInt32) && len(b.entries) < maxUnsortedEntries {
		header, start, end := stamp.decodeElement(set[size:])
		if end == 0 {
			break
		}
		write := decodeVersion(&Element{Value: set[size+start : size+end], Removed: header&1 != 0})
		size += end
		// A duplicate only moves another copy of its op within that copy's bounds.
		if write.flags&^versionRemoved == 0 {
			latest := convertToTick(stamp.Timestamp)
			b.entries = append(b.entries, hashedEntry{0, min(convertToTick(stamp.LowerBound().Timestamp), latest), latest, byte(write.flags)})
			b.spans = append(b.spans, shard.Span{Start: uint32(size - len(write.content)), Length: uint32(len(write.content))})
		} else if write.flags == versionOfSet { // No entry can cancel those of other operands, so maxTick leaves the decision to the Set.
			b.entries, b.spans = append(b.entries, hashedEntry{0, maxTick, maxTick, 1}), append(b.spans, shard.Span{})
		}
	}
	return size
}

func (b *hashedSetBuilder) encodeEntries(hasher *shard.Hasher, set Set, encoded HashedSet) HashedSet {
	b.keys, b.order = slices.Grow(b.keys[:0], len(b.spans))[:len(b.spans)], b.order[:0]
	hasher.ComputeKeys(b.keys, set, b.spans)
	for index, key := range b.keys {
		b.entries[index].key = key
		b.order = append(b.order, radixsort.Pair{Key: key, Index: uint32(index)})
	}
	b.sorter.Sort(b.order)
	encoded = slices.Grow(encoded, len(b.order)*hashedEntrySize)
	var group []radixsort.Pair
	for rest := b.order; len(rest) > 0; {
		group, rest = radixsort.CutGroup(rest)
		if len(group) > 1 {
			slices.SortFunc(group, func(x, y radixsort.Pair) int {
				return int(b.entries[x.Index].removed) - int(b.entries[y.Index].removed)
			})
		}
		for _, pair := range group {
			encoded = encoded.appendEntry(b.entries[pair.Index])
		}
	}
	return encoded
}
