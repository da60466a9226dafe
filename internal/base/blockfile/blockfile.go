// Package blockfile reads and writes files of checksummed blocks, which many goroutines can read at once.
//
// A file is its blocks, then a manifest in JSON that refers to them, then a trailer that refers to the manifest.
// A reference holds the block's checksum, so the trailer vouches for every byte that a reader gets.
// docs/formats/saved-index.md gives the layout.
package blockfile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/zeebo/xxh3"
)

const (
	// The trailer is the size of the manifest, its checksum, and magic.
	trailerBytes = 24
	magic        = "feeddbB1"
	// A step of writeStepBytes takes about 50 µs, and one of readStepBytes is hashed while it is in the processor's cache.
	writeStepBytes = 64 << 10
	readStepBytes  = 256 << 10
	// readAheadBytes keeps the disk busy while blocks are decoded. Readers go through a file roughly in order.
	readAheadBytes = 32 << 20
)

// Block refers to a part of a file.
type Block struct {
	Offset   int64  `json:"offset"`
	Size     int64  `json:"size"`
	Checksum uint64 `json:"xxh3"`
}

// Writer writes one file. After the first error its methods do nothing, and Finish returns that error.
type Writer struct {
	destination io.Writer
	pace        func(writtenBytes int64) error
	open        Block
	hash        xxh3.Hasher
	err         error
}

// NewWriter returns a writer that calls pace before each step. pace may sleep, and its error ends the file.
func NewWriter(destination io.Writer, pace func(writtenBytes int64) error) *Writer {
	return &Writer{destination: destination, pace: pace}
}

// Pace separates two steps of the caller's work, and reports whether the writer has had no error.
func (w *Writer) Pace() bool {
	if w.err == nil {
		w.err = w.pace(w.open.Offset + w.open.Size)
	}
	return w.err == nil
}

// Append adds data to the open block.
func (w *Writer) Append(data []byte) {
	for step := range slices.Chunk(data, writeStepBytes) {
		if !w.Pace() {
			return
		}
		_, _ = w.hash.Write(step) // A hash never returns an error.
		_, w.err = w.destination.Write(step)
		w.open.Size += int64(len(step))
	}
}

// FinishBlock closes the open block, and opens the next.
func (w *Writer) FinishBlock() Block {
	finished := Block{w.open.Offset, w.open.Size, w.hash.Sum64()}
	w.open = Block{Offset: finished.Offset + finished.Size}
	w.hash.Reset()
	return finished
}

func viewBytes[T any](items []T) []byte {
	var item T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(item)))
}

// AppendArray adds the memory of items, whose type has no pointer, to the open block.
func AppendArray[T any](w *Writer, items []T) { w.Append(viewBytes(items)) }

// WriteArray is AppendArray and then FinishBlock.
func WriteArray[T any](w *Writer, items []T) Block {
	AppendArray(w, items)
	return w.FinishBlock()
}

// Finish writes the manifest and the trailer, and returns the size of the file.
func (w *Writer) Finish(manifest any) (sizeBytes int64, _ error) {
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return 0, fmt.Errorf("encode the manifest: %w", err)
	}
	block := WriteArray(w, encoded)
	w.Append(append(codec.AppendUint64(codec.AppendUint64(nil, uint64(block.Size)), block.Checksum), magic...))
	return w.open.Offset + w.open.Size, w.err
}

// NewMalformedError returns an error that wraps codec.ErrMalformed.
func NewMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", codec.ErrMalformed, fmt.Sprintf(format, arguments...))
}

// prefetcher is a file that can start to read a range into the page cache.
type prefetcher interface {
	Prefetch(offset, length int64) error
}

// Reader reads one file. It is safe for concurrent use.
type Reader struct {
	source    io.ReaderAt
	sizeBytes int64
}

// Open decodes the manifest of a file of sizeBytes, unless manifest is nil.
func Open(source io.ReaderAt, sizeBytes int64, manifest any) (*Reader, error) {
	if manifest == nil {
		return &Reader{source, sizeBytes}, nil
	}
	var trailer [trailerBytes]byte
	if sizeBytes < trailerBytes {
		return nil, NewMalformedError("the file has %d bytes, expected at least %d", sizeBytes, trailerBytes)
	}
	if count, err := source.ReadAt(trailer[:], sizeBytes-trailerBytes); count < trailerBytes {
		return nil, fmt.Errorf("read the trailer: %w", err)
	}
	if string(trailer[16:]) != magic {
		return nil, NewMalformedError("the file ends with %q, expected %q", trailer[16:], magic)
	}
	r, manifestBytes := &Reader{source, sizeBytes}, int64(binary.LittleEndian.Uint64(trailer[:]))
	encoded, err := r.ReadBytes(nil, Block{sizeBytes - trailerBytes - manifestBytes, manifestBytes, binary.LittleEndian.Uint64(trailer[8:])})
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	if err := json.Unmarshal(encoded, manifest); err != nil {
		return nil, NewMalformedError("manifest: %v", err)
	}
	return r, nil
}

// Size returns the size of the file.
func (r *Reader) Size() int64 { return r.sizeBytes }

func (r *Reader) checkBounds(block Block, itemBytes int64) error {
	isWithinFile := min(block.Offset, block.Size) >= 0 && block.Size <= r.sizeBytes-block.Offset
	if !isWithinFile || block.Size%itemBytes != 0 {
		return NewMalformedError("a block of %d bytes at offset %d is no array of %d-byte items in a file of %d bytes", block.Size, block.Offset, itemBytes, r.sizeBytes)
	}
	return nil
}

func (r *Reader) readInto(destination []byte, block Block) error {
	var hash xxh3.Hasher
	offset := block.Offset
	for step := range slices.Chunk(destination, readStepBytes) {
		if source, ok := r.source.(prefetcher); ok {
			_ = source.Prefetch(offset+readAheadBytes, int64(len(step))) // It is only a hint.
		}
		if count, err := r.source.ReadAt(step, offset); count < len(step) {
			return fmt.Errorf("read %d bytes at offset %d: %w", len(step), offset, err)
		}
		_, _ = hash.Write(step) // A hash never returns an error.
		offset += int64(len(step))
	}
	if actual := hash.Sum64(); actual != block.Checksum {
		return NewMalformedError("the block at offset %d has checksum %x, expected %x", block.Offset, actual, block.Checksum)
	}
	return nil
}

// ReadBytes returns a block in the memory of buffer, if that is large enough.
func (r *Reader) ReadBytes(buffer []byte, block Block) ([]byte, error) {
	if err := r.checkBounds(block, 1); err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(block.Size))[:block.Size]
	return buffer, r.readInto(buffer, block)
}

// ReadArray sets an empty buffer to the items of a block. The caller frees it, also after an error.
func ReadArray[T any](r *Reader, block Block, buffer *offheap.Buffer[T]) error {
	var item T
	if err := r.checkBounds(block, int64(unsafe.Sizeof(item))); err != nil {
		return err
	}
	if block.Size > 0 { // Items is nil for an empty block.
		*buffer = offheap.NewBuffer[T](int(block.Size) / int(unsafe.Sizeof(item)))
	}
	return r.readInto(viewBytes(buffer.Items), block)
}

// ReadSlice returns the items of a block on the Go heap.
func ReadSlice[T any](r *Reader, block Block) ([]T, error) {
	var item T
	if err := r.checkBounds(block, int64(unsafe.Sizeof(item))); err != nil {
		return nil, err
	}
	items := make([]T, int(block.Size)/int(unsafe.Sizeof(item)))
	return items, r.readInto(viewBytes(items), block)
}
