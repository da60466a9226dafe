// Package pack re-encodes consecutive entries of one stream, so that a replica can merge them with
// one update for each distinct op instead of one for each entry.
//
// A template is an op without its identity. A pack holds each distinct template once, sorted by
// entity, and one short row for each entry: its template, timestamp and identity. The encoding is
// lossless, so a pack is logged, relayed, trimmed and replayed like the entries that it replaces.
// docs/formats/pack.md gives the layout. The package performs no I/O.
package pack

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	formatVersion = 2
	// MaxEntryCount is the most entries of one pack.
	MaxEntryCount = 1 << 22
	// maxSharedAmount is the largest increment, in magnitude, of a template that several rows may
	// use. Its product with MaxEntryCount fits an int64.
	maxSharedAmount = 1 << 40
	// maxPrefixedIDSize is the length up to which an id is wholly in its sort prefix.
	maxPrefixedIDSize = 14
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Pack is a view of an encoded pack.
type Pack struct {
	Shard  shard.ID
	Origin stream.Origin
	// After and Through select the entries in (After, Through]. The caller may narrow the range.
	After, Through uint64
	Data           []byte // The whole encoding, whatever the range.

	encodedAfter   uint64 // The sequence number before that of the first row.
	templateCount  int
	rows, entities []byte
}

// Parse decodes the header of a pack and selects all of its entries. The result aliases data.
func Parse(data []byte) (Pack, error) {
	reader := codec.NewReader(data)
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("pack has format version %d, expected %d", version, formatVersion)
	}
	p := Pack{Shard: shard.ReadID(reader), Origin: stream.Origin(reader.Uint64()), After: uint64(reader.Bounded(1 << 62)), Data: data}
	entryCount := reader.Bounded(min(MaxEntryCount, reader.Len()/minRowSize))
	p.encodedAfter, p.Through, p.templateCount = p.After, p.After+uint64(entryCount), reader.Bounded(entryCount)
	p.rows = reader.Bytes()
	p.entities = reader.Raw(max(reader.Len()-crc32.Size, 0))
	reader.Raw(crc32.Size)
	return p, reader.Err()
}

// Len returns the number of selected entries.
func (p *Pack) Len() int { return int(p.Through - p.After) }

// Validate verifies the checksum. Parse does not, since a log record has its own.
func (p *Pack) Validate() error {
	content := p.Data[:len(p.Data)-crc32.Size]
	if actual, expected := crc32.Checksum(content, checksumTable), binary.LittleEndian.Uint32(p.Data[len(content):]); actual != expected {
		return fmt.Errorf("%w: pack has checksum %08x, expected %08x", codec.ErrMalformed, actual, expected)
	}
	return nil
}

// Entries iterates over the selected entries, whose payloads are valid until the next one.
// An error is the last value.
func (p *Pack) Entries() iter.Seq2[stream.Entry, error] { return p.EntriesOf(schema.AllCollections()) }

// EntriesOf is Entries, except that the entries of other collections have no payload, which saves their decoding.
func (p *Pack) EntriesOf(collections schema.CollectionSet) iter.Seq2[stream.Entry, error] {
	return func(yield func(stream.Entry, error) bool) {
		templates, cursor := make([]template, 0, p.templateCount), p.newTemplateCursor()
		for cursor.next() {
			templates = append(templates, cursor.template)
		}
		var op operation.Op
		var payload []byte
		rows, err := p.newRowCursor(), cursor.reader.Err()
		for err == nil && rows.next() {
			payload = payload[:0]
			if source := &templates[rows.template]; collections.Contains(source.collection) {
				if err = source.decodeOp(&op); err != nil {
					break
				}
				op.Identity = rows.identity
				payload = op.AppendTo(payload)
			}
			if !yield(stream.Entry{Shard: p.Shard, Origin: p.Origin, Sequence: rows.sequence, Timestamp: rows.timestamp, Payload: payload}, nil) {
				return
			}
		}
		if err == nil {
			err = rows.err
		}
		if err != nil {
			yield(stream.Entry{}, err)
		}
	}
}

// HasCounterSet reports whether an op of the whole pack, selected or not, sets a counter. It reads no rows.
func (p *Pack) HasCounterSet() bool {
	for cursor := p.newTemplateCursor(); cursor.next(); {
		if operation.SetsCounter(cursor.body) {
			return true
		}
	}
	return false
}

// template is an op without its identity.
type template struct {
	collection  schema.CollectionID
	hasIdentity bool // In a Builder: one of its rows has an identity.
	id          []byte
	body        []byte // The encoding of the op with no identity, collection 0 and an empty id.
}

func (t *template) decodeOp(op *operation.Op) error {
	err := op.Decode(t.body)
	op.Collection, op.ID, op.Identity = t.collection, t.id, operation.Identity{}
	return err
}

// computeSortPrefix returns the first 16 bytes of the entity's key in the store.
func (t *template) computeSortPrefix() (high, low uint64) {
	if id, length := t.id, len(t.id); length >= 4 && length < 0x80 { // Loading words is several times faster than copying.
		first, second := uint64(binary.BigEndian.Uint32(id))<<32, uint64(0)
		if end := min(length, 16); length <= 8 {
			first |= uint64(binary.BigEndian.Uint32(id[length-4:])) << (64 - 8*length)
		} else {
			first, second = binary.BigEndian.Uint64(id), binary.BigEndian.Uint64(id[end-8:])<<(128-8*end)
		}
		return uint64(t.collection)<<56 | uint64(length)<<48 | first>>16, first<<48 | second>>16
	}
	var prefix [16]byte
	copy(prefix[len(codec.AppendUvarint(append(prefix[:0], byte(t.collection)), len(t.id))):], t.id)
	return binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])
}

// templateCursor iterates over the templates of a pack.
type templateCursor struct {
	template
	reader codec.Reader
	// unreadCount templates remain in the pack, and unreadInEntity of them belong to the current entity.
	unreadCount, unreadInEntity int
}

func (p *Pack) newTemplateCursor() templateCursor {
	return templateCursor{reader: *codec.NewReader(p.entities), unreadCount: p.templateCount}
}

// next returns false at the end and after an error, which is then in reader.
func (c *templateCursor) next() bool {
	if c.unreadCount == 0 {
		_ = c.reader.Finish() // The reader keeps the error.
		return false
	}
	if c.unreadInEntity == 0 {
		c.collection, c.id = schema.CollectionID(c.reader.Bounded(schema.MaxCollections-1)), c.reader.Bytes()
		c.unreadInEntity = 1 + c.reader.Bounded(c.unreadCount-1)
	}
	c.body, c.unreadCount, c.unreadInEntity = c.reader.Bytes(), c.unreadCount-1, c.unreadInEntity-1
	return c.reader.Err() == nil
}
