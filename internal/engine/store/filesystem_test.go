package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestReadInStepsEqualsSingleRead(t *testing.T) {
	const offset = 7
	content, path := make([]byte, offset+3*maxTransferBytes), filepath.Join(t.TempDir(), "1.sst")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	assertion.RequireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := fileSystem{FS: vfs.Default}.Open(path)
	assertion.RequireNoError(t, err)
	defer file.Close()
	for _, size := range []int{0, 1, maxTransferBytes, maxTransferBytes + 1, 3 * maxTransferBytes, 3*maxTransferBytes + 1} {
		actual, expected := make([]byte, size), make([]byte, size)
		expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, offset)
		count, err := file.ReadAt(actual, offset)
		if count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
			t.Errorf("size %d: the read of %d bytes (error: %v) differs from the expected one of %d (error: %v)", size, count, err, expectedCount, expectedErr)
		}
	}
}
