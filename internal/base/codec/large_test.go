package codec

import (
	"bytes"
	"math/rand/v2"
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
