package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
)

// A snapshot is an S2 stream of length-prefixed keys and values in ascending order of key. The last
// record has an empty key, and its value is the hash of the others. S2 checks each block; the hash
// also detects a block that is missing or repeated.

const (
	streamBlockBytes = 256 << 10
	// readStepBytes bounds what is allocated ahead of the data, whatever length a stream declares.
	readStepBytes = 1 << 20
)

type recordWriter struct {
	compressor *s2.Writer
	hash       xxh3.Hasher
	buffer     []byte
}

func newRecordWriter(destination io.Writer) *recordWriter {
	return &recordWriter{compressor: s2.NewWriter(destination, s2.WriterConcurrency(1), s2.WriterBlockSize(streamBlockBytes))}
}

func hashRecord(hash *xxh3.Hasher, key, value []byte) {
	_, _ = hash.Write(key) // A hash never returns an error.
	_, _ = hash.Write(value)
}

func (w *recordWriter) writeRecord(key, value []byte) error {
	hashRecord(&w.hash, key, value)
	w.buffer = codec.AppendBytes(codec.AppendBytes(w.buffer[:0], key), value)
	_, err := w.compressor.Write(w.buffer)
	return err
}

func (w *recordWriter) finishStream() error {
	if err := w.writeRecord(nil, w.hash.Sum(nil)); err != nil {
		return err
	}
	return w.compressor.Close()
}

type recordReader struct {
	decompressor *s2.Reader
	hash         xxh3.Hasher
	key, value   []byte // Of the current record. An empty key is the verified end of the stream.
	previousKey  []byte
}

func newRecordReader(source io.Reader) *recordReader {
	return &recordReader{decompressor: s2.NewReader(source, s2.ReaderMaxBlockSize(streamBlockBytes))}
}

func (r *recordReader) readRecord() (err error) {
	r.key, r.previousKey = r.previousKey, r.key
	r.key, err = r.readBytes(r.key[:0])
	if err == nil {
		r.value, err = r.readBytes(r.value[:0])
	}
	switch {
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	case err != nil:
		return err
	case len(r.key) == 0:
		if actual := r.hash.Sum(nil); !bytes.Equal(actual, r.value) {
			return newMalformedError("the records have hash %x, expected %.8x", actual, r.value)
		}
	case bytes.Compare(r.key, r.previousKey) <= 0:
		return newMalformedError("key %.64x follows key %.64x", r.key, r.previousKey)
	}
	hashRecord(&r.hash, r.key, r.value)
	return nil
}

func (r *recordReader) readBytes(buffer []byte) ([]byte, error) {
	remaining, err := binary.ReadUvarint(r.decompressor)
	for remaining > 0 && err == nil {
		start, step := len(buffer), int(min(remaining, readStepBytes))
		buffer = slices.Grow(buffer, step)[:start+step]
		_, err = io.ReadFull(r.decompressor, buffer[start:])
		remaining -= uint64(step)
	}
	return buffer, err
}
