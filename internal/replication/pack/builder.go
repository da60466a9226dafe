package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Builder encodes consecutive entries and packs of one stream as one pack.
// It reuses its memory, and is not safe for concurrent use.
type Builder struct {
	// Yield, if set, is called about every 100 µs.
	Yield     func()
	stepCount uint

	shard  shard.ID
	origin stream.Origin
	after  uint64

	rows      []row      // Their template is an index in templates.
	templates []template // In the order of arrival, with repeats.
	bodies    []byte     // The memory of the bodies that AddEntry has encoded.
	op        operation.Op

	order                        []sortKey
	numbers                      []uint32 // For each of templates, its number in the pack.
	distinct                     [][]sortKey
	encodedRows, encodedEntities []byte
}

// sortKey stands for a template. Comparing prefixes as integers avoids most cache misses.
type sortKey struct {
	high, low uint64
	index     uint32
}

// Reset starts a pack whose first entry follows after.
func (b *Builder) Reset(id shard.ID, origin stream.Origin, after uint64) {
	b.shard, b.origin, b.after = id, origin, after
	clear(b.templates)
	b.rows, b.templates, b.bodies = b.rows[:0], b.templates[:0], b.bodies[:0]
}

func (b *Builder) countStep() {
	const stepsPerYield = 4096
	b.stepCount++
	if b.stepCount%stepsPerYield == 0 && b.Yield != nil {
		b.Yield()
	}
}

func (b *Builder) checkNext(id shard.ID, origin stream.Origin, after uint64, count int) error {
	if through := b.after + uint64(len(b.rows)); id != b.shard || origin != b.origin || after != through {
		return fmt.Errorf("entry %d of stream %x of shard %d does not follow entry %d of stream %x of shard %d", after+1, origin, id, through, b.origin, b.shard)
	}
	if len(b.rows)+count > MaxEntryCount {
		return fmt.Errorf("a pack of %d entries exceeds the maximum %d", len(b.rows)+count, MaxEntryCount)
	}
	return nil
}

// AddEntry adds the next entry, whose payload must stay valid until AppendTo.
func (b *Builder) AddEntry(entry stream.Entry) error {
	if err := cmp.Or(b.checkNext(entry.Shard, entry.Origin, entry.Sequence-1, 1), b.op.Decode(entry.Payload)); err != nil {
		return err
	}
	b.countStep()
	b.rows = append(b.rows, row{uint32(len(b.templates)), entry.Timestamp, b.op.Identity})
	added, start := template{collection: b.op.Collection, id: b.op.ID, hasIdentity: !b.op.Identity.IsZero()}, len(b.bodies)
	b.op.Collection, b.op.ID, b.op.Identity = 0, nil, operation.Identity{}
	b.bodies = b.op.AppendTo(b.bodies)
	added.body = b.bodies[start:]
	b.templates = append(b.templates, added)
	return nil
}

// AddPack adds the selected entries of a pack, whose Data must stay valid until AppendTo.
// After an error the caller must call Reset.
func (b *Builder) AddPack(source Pack) error {
	if err := b.checkNext(source.Shard, source.Origin, source.After, source.Len()); err != nil {
		return err
	}
	firstRow, rows := len(b.rows), source.newRowCursor()
	b.numbers = append(b.numbers[:0], make([]uint32, source.templateCount)...)
	for rows.next() {
		b.countStep()
		b.rows, b.numbers[rows.template] = append(b.rows, rows.row), 1
	}
	templates := source.newTemplateCursor()
	for number := 0; templates.next(); number++ {
		b.countStep()
		if isUsed := b.numbers[number] != 0; isUsed {
			b.numbers[number], b.templates = uint32(len(b.templates)), append(b.templates, templates.template)
		}
	}
	for index := firstRow; index < len(b.rows); index++ {
		added := &b.rows[index]
		added.template = b.numbers[added.template]
		if !added.identity.IsZero() {
			b.templates[added.template].hasIdentity = true
		}
	}
	return cmp.Or(rows.err, templates.reader.Err())
}

// AppendTo encodes the pack.
func (b *Builder) AppendTo(buffer []byte) []byte {
	b.sortTemplates()
	b.numbers, b.encodedEntities = slices.Grow(b.numbers[:0], len(b.templates))[:len(b.templates)], b.encodedEntities[:0]
	templateCount := 0
	for unread := b.order; len(unread) > 0; {
		length := countLeading(unread, b.isSameEntity)
		templateCount += b.encodeEntity(unread[:length], templateCount)
		unread = unread[length:]
	}
	var encoder rowEncoder
	b.encodedRows = b.encodedRows[:0]
	for _, next := range b.rows {
		b.countStep()
		next.template = b.numbers[next.template]
		b.encodedRows = encoder.appendRow(b.encodedRows, next)
	}
	start := len(buffer)
	buffer = codec.AppendUvarint(codec.AppendUint64(codec.AppendUvarint(append(buffer, formatVersion), b.shard), b.origin), b.after)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, len(b.rows)), templateCount)
	buffer = codec.AppendRaw(codec.AppendRaw(codec.AppendUvarint(buffer, len(b.encodedRows)), b.encodedRows), b.encodedEntities)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable))
}

// sortTemplates orders by entity, then by body, then by arrival.
func (b *Builder) sortTemplates() {
	b.order = b.order[:0]
	for index := range b.templates {
		b.countStep()
		high, low := b.templates[index].computeSortPrefix()
		b.order = append(b.order, sortKey{high, low, uint32(index)})
	}
	slices.SortFunc(b.order, func(x, y sortKey) int {
		b.countStep()
		if x.high != y.high {
			return cmp.Compare(x.high, y.high)
		}
		if x.low != y.low {
			return cmp.Compare(x.low, y.low)
		}
		first, second := &b.templates[x.index], &b.templates[y.index]
		return cmp.Or(bytes.Compare(first.id, second.id), bytes.Compare(first.body, second.body), cmp.Compare(x.index, y.index))
	})
}

// countLeading returns the number of keys at the start that match the first.
func countLeading(keys []sortKey, matches func(first, other sortKey) bool) int {
	count := 1
	for count < len(keys) && matches(keys[0], keys[count]) {
		count++
	}
	return count
}

func (b *Builder) isSameEntity(x, y sortKey) bool {
	return x.high == y.high && x.low == y.low && bytes.Equal(b.templates[x.index].id, b.templates[y.index].id)
}

func (b *Builder) isSameBody(x, y sortKey) bool {
	return bytes.Equal(b.templates[x.index].body, b.templates[y.index].body)
}

// canShare reports whether the rows of equal templates may use one. A row that is ordered by its identity needs its own.
func (b *Builder) canShare(keys []sortKey) bool {
	hasIdentity := func(key sortKey) bool { return b.templates[key.index].hasIdentity }
	canShare := b.templates[keys[0].index].decodeOp(&b.op) == nil && !slices.ContainsFunc(b.op.Changes, preventsSharing)
	return canShare &&
		(b.op.Commutes() || !slices.ContainsFunc(keys, hasIdentity))
}

// preventsSharing reports whether change is an increment whose integer cannot be multiplied by a number of entries.
func preventsSharing(change operation.Change) bool {
	isDecayed := change.Kind == operation.KindDecayedIncrement || change.Kind == operation.KindDecayedSum
	return isDecayed || change.Kind == operation.KindIncrement && isLargeAmount(change.Integer)
}

func isLargeAmount(amount int64) bool { return amount > maxSharedAmount || amount < -maxSharedAmount }

// encodeEntity numbers and encodes the distinct templates of one entity in the order of their first
// use, so that an upload is applied before its edits. It returns their count.
func (b *Builder) encodeEntity(keys []sortKey, firstNumber int) int {
	entity := &b.templates[keys[0].index]
	for b.distinct = b.distinct[:0]; len(keys) > 0; {
		length := countLeading(keys, b.isSameBody)
		if length == 1 || b.canShare(keys[:length]) {
			b.distinct = append(b.distinct, keys[:length])
		} else {
			b.distinct = slices.AppendSeq(b.distinct, slices.Chunk(keys[:length], 1))
		}
		keys = keys[length:]
	}
	slices.SortFunc(b.distinct, func(x, y []sortKey) int { return cmp.Compare(x[0].index, y[0].index) })
	encoded := codec.AppendUvarint(codec.AppendBytes(codec.AppendUvarint(b.encodedEntities, entity.collection), entity.id), len(b.distinct)-1)
	for offset, repeats := range b.distinct {
		encoded = codec.AppendBytes(encoded, b.templates[repeats[0].index].body)
		for _, key := range repeats {
			b.countStep()
			b.numbers[key.index] = uint32(firstNumber + offset)
		}
	}
	b.encodedEntities = encoded
	return len(b.distinct)
}
