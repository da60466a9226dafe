package entity

import (
	"cmp"
	"encoding/binary"
	"iter"
	"sync/atomic"
	"unsafe"

	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Blob refers to a value that is stored outside the records of its entity, so that a new record shares it
// instead of copying it. Zero means none. Its memory is a blobHeader, the value's body and, for a text, padding to 8 bytes and the words of a TermFilter.
type Blob uint64

type blobHeader struct {
	bodyBytes     uint32
	isFilterBuilt atomic.Bool
}

const (
	blobHeaderBytes = int(unsafe.Sizeof(blobHeader{}))
	// blobLength in place of a value's length in a Record announces the address of a blobHeader. No value is that long.
	blobLength       = 1 << 31
	blobAddressBytes = 8
)

// resolveBlob returns the blob whose address is at the start of data. The address is outside the Go heap.
func resolveBlob(data []byte) *blobHeader {
	address := uintptr(binary.LittleEndian.Uint64(data))
	return *(**blobHeader)(unsafe.Pointer(&address))
}

func (a *arena) appendBlobAddress(record []byte, blob Blob) []byte {
	address := uintptr(unsafe.Pointer(&cmp.Or(a.parent, a).resolve(Reference(blob))[0]))
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(record, blobLength), uint64(address))
}

// findBlob returns the blob of a body that the record's values yield, or nil if the body is part of the record.
func (r Record) findBlob(body []byte) *blobHeader {
	if len(body) == 0 || uintptr(unsafe.Pointer(&body[0]))-uintptr(unsafe.Pointer(&r[0])) < uintptr(len(r)) {
		return nil
	}
	return (*blobHeader)(unsafe.Add(unsafe.Pointer(&body[0]), -blobHeaderBytes))
}

func (b *blobHeader) getBody() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(b), blobHeaderBytes)), b.bodyBytes)
}

// StoreBlob copies a keyword, keywords, text or json value of id. It overwrites scratch.
func (s *Store) StoreBlob(id []byte, value schema.Value, scratch *Terms) Blob {
	body, isText := value.Bytes(), value.Type() == schema.TypeText
	sizes := TermFilter{bodyBytes: uint32(len(body))}
	sizeBytes := sizes.getOffset()
	if isText {
		sizeBytes += 8 * sizes.countWords()
	}
	handle := s.Lock(id)
	reference := handle.stripe.records.allocate(&s.arena, sizeBytes)
	handle.Unlock()
	blob := (*blobHeader)(unsafe.Pointer(&s.arena.resolve(reference)[0]))
	*blob = blobHeader{bodyBytes: sizes.bodyBytes}
	copy(blob.getBody(), body)
	if filter := (*TermFilter)(blob); isText {
		clear(filter.getWords())
		writerAnalysisBudget.runIfAvailable(func() { filter.AddAllTerms(scratch.analyzer.ListTerms(s.Secret, body)) })
	}
	return Blob(reference)
}

// AppendBlobBody appends the value of a blob that the caller owns, without its type.
func (s *Store) AppendBlobBody(buffer []byte, blob Blob) []byte {
	header := unsafe.Pointer(&s.arena.resolve(Reference(blob))[0])
	return append(buffer, unsafe.Slice((*byte)(unsafe.Add(header, blobHeaderBytes)), (*blobHeader)(header).bodyBytes)...)
}

// ReleaseBlob frees a blob that no current record refers to, once the current readers have exited.
func (s *Store) ReleaseBlob(id []byte, blob Blob) {
	handle := s.Lock(id)
	defer handle.Unlock()
	handle.retireRecord(Reference(blob))
}

// ListTexts iterates over the text values of record, each with its filter, which is nil unless the value is a blob.
func (l *Layout) ListTexts(record Record) iter.Seq2[[]byte, *TermFilter] {
	return func(yield func([]byte, *TermFilter) bool) {
		for position, body := range record.values() {
			if position < len(l.recordFields) && l.recordFields[position].Type == schema.TypeText && !yield(body, (*TermFilter)(record.findBlob(body))) {
				return
			}
		}
	}
}

// A character of an unspaced script adds as many distinct terms as wideCharacterBytes more bytes of other text would.
const wideCharacterBytes, sampledTextBytes = 9, 48

// MeasureIndexedBytes returns about the size of the values from which ExtractTerms takes terms.
// In a large record, text of an unspaced script counts up to four times.
func (l *Layout) MeasureIndexedBytes(reference Reference) (sizeBytes int) {
	if !reference.IsLarge() {
		return reference.Size() // That saves the cache miss of reading the record.
	}
	for position, body := range Record(l.arena.resolve(reference)).values() {
		if position < len(l.recordFields) && l.recordFields[position].hasIndexedBody() {
			sample := body[len(body)/2:][:min(len(body)/2, sampledTextBytes)]
			sizeBytes += len(body) + len(body)*wideCharacterBytes*text.CountWideCharacters(sample)/sampledTextBytes
		}
	}
	return sizeBytes
}

func (f *Field) hasIndexedBody() bool {
	return f.Type != schema.TypeJSON && f.Type != schema.TypeVector
}
