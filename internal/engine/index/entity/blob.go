package entity

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// Blob refers to a value that is stored outside the records of its entity, so that a new record shares it
// instead of copying it. Zero means none. Its memory is a blobHeader, the value's body, padding to 8 bytes and a Bloom filter.
type Blob uint64

type blobHeader struct {
	bodyBytes uint32
	// filterWords is the length of the Bloom filter, which holds the terms of a text value. It is 0 for other types.
	filterWords uint32
}

const (
	blobHeaderBytes = int(unsafe.Sizeof(blobHeader{}))
	// blobLength in place of a value's length in a Record announces the address of a blobHeader. No value is that long.
	blobLength       = 1 << 31
	blobAddressBytes = 8
	// termsPerFilterWord gives false positives for about 1 in 200 terms.
	termsPerFilterWord = 4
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

func (b *blobHeader) getFilterOffset() int { return blobHeaderBytes + (int(b.bodyBytes)+7)&^7 }

func (b *blobHeader) getFilter() []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Add(unsafe.Pointer(b), b.getFilterOffset())), b.filterWords)
}

func (b *blobHeader) getBody() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(b), blobHeaderBytes)), b.bodyBytes)
}

func (b *blobHeader) locateTerm(term uint64) (word *uint64, mask uint64) {
	key := TermKey(TextField, term)
	return &b.getFilter()[(key>>32)*uint64(b.filterWords)>>32], 1<<(key>>26%64) | 1<<(key>>20%64) | 1<<(key>>14%64) | 1<<(key>>8%64)
}

func (b *blobHeader) mayContainTerm(term uint64) bool {
	word, mask := b.locateTerm(term)
	return *word&mask == mask
}

// StoreBlob copies a keyword, keywords, text or json value of id. It overwrites scratch.
func (s *Store) StoreBlob(id []byte, value schema.Value, scratch *Terms) Blob {
	header := blobHeader{bodyBytes: uint32(len(value.Bytes()))}
	scratch.Keys = scratch.Keys[:0]
	if value.Type() == schema.TypeText {
		scratch.Keys = scratch.analyzer.AppendTerms(scratch.Keys, value.Bytes())
		header.filterWords = uint32(1 + len(scratch.Keys)/termsPerFilterWord)
	}
	handle := s.Lock(id)
	reference := handle.stripe.records.allocate(&s.arena, header.getFilterOffset()+8*int(header.filterWords))
	handle.Unlock()
	blob := (*blobHeader)(unsafe.Pointer(&s.arena.resolve(reference)[0]))
	*blob = header
	copy(blob.getBody(), value.Bytes())
	for _, term := range scratch.Keys {
		word, mask := blob.locateTerm(term)
		*word |= mask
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

// MayContainTerms reports false only if one of the text terms is in no text value of record.
// It reads no blob's text. It overwrites scratch.
func (l *Layout) MayContainTerms(record Record, terms []uint64, scratch *Terms) bool {
	blobs := make([]*blobHeader, 0, 8)
	scratch.Keys = scratch.Keys[:0]
	for position, body := range record.values() {
		switch blob := record.findBlob(body); {
		case position >= len(l.recordFields) || l.recordFields[position].Type != schema.TypeText:
		case blob != nil:
			blobs = append(blobs, blob)
		default:
			scratch.Keys = scratch.analyzer.AppendTerms(scratch.Keys, body)
		}
	}
	for _, term := range terms {
		if !slices.Contains(scratch.Keys, term) && !slices.ContainsFunc(blobs, func(blob *blobHeader) bool { return blob.mayContainTerm(term) }) {
			return false
		}
	}
	return true
}

// MeasureIndexedBytes returns about the size of the values from which ExtractTerms takes terms.
func (l *Layout) MeasureIndexedBytes(reference Reference) (sizeBytes int) {
	if !reference.IsLarge() {
		return reference.Size() // That saves the cache miss of reading the record.
	}
	for position, body := range Record(l.arena.resolve(reference)).values() {
		if position < len(l.recordFields) && l.recordFields[position].Type != schema.TypeJSON {
			sizeBytes += len(body)
		}
	}
	return sizeBytes
}
