package blockfile

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/codec"
)

func readAll(file []byte) ([]uint32, error) {
	var block Block
	reader, err := Open(bytes.NewReader(file), int64(len(file)), &block)
	if err != nil {
		return nil, err
	}
	return ReadSlice[uint32](reader, block)
}

func writeAll(t testing.TB, items []uint32) []byte {
	var file bytes.Buffer
	writer := NewWriter(&file, func(int64) error { return nil })
	sizeBytes, err := writer.Finish(WriteArray(writer, items))
	if err != nil || sizeBytes != int64(file.Len()) {
		t.Fatalf("Finish = %d, %v, expected %d", sizeBytes, err, file.Len())
	}
	return file.Bytes()
}

func TestEveryFlippedBitAndTruncationIsDetected(t *testing.T) {
	expected := []uint32{1, 2, 3}
	file := writeAll(t, expected)
	if items, err := readAll(file); err != nil || !slices.Equal(items, expected) {
		t.Fatalf("items = %d, %v, expected %d", items, err, expected)
	}
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, file[:bit/8]} {
			if _, err := readAll(damaged); !errors.Is(err, codec.ErrMalformed) {
				t.Fatalf("file %q gives the error %v, expected ErrMalformed", damaged, err)
			}
		}
	}
}

func TestErrorOfPaceEndsTheFile(t *testing.T) {
	writer := NewWriter(io.Discard, func(writtenBytes int64) error {
		if writtenBytes > 0 {
			return io.ErrClosedPipe
		}
		return nil
	})
	if _, err := writer.Finish(WriteArray(writer, make([]byte, 2*writeStepBytes))); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error = %v, expected that of pace", err)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(writeAll(f, []uint32{1, 2, 3}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if items, _ := readAll(file); 4*len(items) > len(file) {
			t.Errorf("a file of %d bytes has %d items", len(file), len(items))
		}
	})
}
