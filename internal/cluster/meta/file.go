package meta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/durable"
)

// A metadata file is fileMagic, the format version, the payload and an xxHash64 of all three.
const (
	fileMagic         = "FDBMETA"
	fileFormatVersion = 1
	checksumSize      = 8
)

func encodeFile(payload []byte) []byte {
	data := append(append([]byte(fileMagic), fileFormatVersion), payload...)
	return codec.AppendUint64(data, xxhash.Sum64(data))
}

// decodeFile returns the payload. Corruption is reported as codec.ErrMalformed.
func decodeFile(data []byte) ([]byte, error) {
	end := len(data) - checksumSize
	if end <= len(fileMagic) || string(data[:len(fileMagic)]) != fileMagic {
		return nil, fmt.Errorf("%w: file of %d bytes has no valid header", codec.ErrMalformed, len(data))
	}
	if stored, computed := binary.LittleEndian.Uint64(data[end:]), xxhash.Sum64(data[:end]); stored != computed {
		return nil, fmt.Errorf("%w: checksum is %016x, expected %016x", codec.ErrMalformed, computed, stored)
	}
	if version := data[len(fileMagic)]; version != fileFormatVersion {
		return nil, fmt.Errorf("format version is %d, but this binary reads version %d", version, fileFormatVersion)
	}
	return data[len(fileMagic)+1 : end], nil
}

// readFile returns the payload of a metadata file. A missing or corrupt file gives nil: other
// nodes hold its content, and the caller recovers as it does from an empty disk.
func readFile(path string, logger *slog.Logger) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = decodeFile(data)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, codec.ErrMalformed):
		logger.Error("metadata file is corrupt; recovering its content from other nodes", "path", path, "error", err)
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// writeFile replaces a metadata file atomically and durably.
func writeFile(path string, payload []byte) error {
	return durable.WriteFile(path, encodeFile(payload), 0o600)
}
