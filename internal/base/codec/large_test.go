package codec

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestLargeCopiesEqualAppend(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var actual, expected []byte
	for _, size := range []int{0, 1, copyStepSize, copyStepSize + 1, 3 * copyStepSize, 1 << 20} {
		data := make([]byte, size)
		_, _ = random.Read(data)
		actual, expected = Grow(AppendRaw(actual, data), size), append(expected, data...)
		if !bytes.Equal(actual, expected) || cap(actual)-len(actual) < size {
			t.Fatalf("size %d: the content differs, or capacity %d is below %d", size, cap(actual), len(actual)+size)
		}
	}
}

func TestUnclearedSliceSurvivesGarbageCollection(t *testing.T) {
	for _, capacity := range []int{0, 1, minUnclearedBytes/8 - 1, minUnclearedBytes / 8, minUnclearedBytes + 1} {
		values := AllocateUncleared[uint64](capacity)
		for index := range capacity {
			values = append(values, uint64(index))
		}
		if len(values) != capacity || cap(values) != capacity {
			t.Fatalf("length = %d, capacity = %d, expected %d", len(values), cap(values), capacity)
		}
		runtime.GC()
		clear(AllocateUncleared[uint64](capacity)[:capacity])
		for index, value := range values {
			if value != uint64(index) {
				t.Fatalf("capacity %d: values[%d] = %d", capacity, index, value)
			}
		}
	}
}
